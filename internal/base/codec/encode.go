package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"
)

// Initial bytes of CBOR items. The low five bits of a major type hold an argument or, from oneByteArgument on,
// its size.
const (
	majorUnsigned = 0 << 5
	majorNegative = 1 << 5
	majorBytes    = 2 << 5
	majorText     = 3 << 5
	majorArray    = 4 << 5
	majorMap      = 5 << 5
	majorMask     = 7 << 5
	itemFalse     = 0xf4
	itemTrue      = 0xf5
	itemNull      = 0xf6

	oneByteArgument = 24
)

func appendHead(output []byte, major byte, argument uint64) []byte {
	switch {
	case argument < oneByteArgument:
		return append(output, major|byte(argument))
	case argument <= math.MaxUint8:
		return append(output, major|oneByteArgument, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(output, major|(oneByteArgument+1)), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(output, major|(oneByteArgument+2)), uint32(argument))
	}
	return binary.BigEndian.AppendUint64(append(output, major|(oneByteArgument+3)), argument)
}

func appendString[T string | []byte](output []byte, major byte, value T) []byte {
	return append(appendHead(output, major, uint64(len(value))), value...)
}

// isNil reports whether the value is a nil pointer, slice or map.
func (p *plan) isNil(address unsafe.Pointer) bool {
	return (p.kind == kindPointer || p.kind == kindSlice || p.kind == kindByteSlice || p.kind == kindMap) &&
		*(*unsafe.Pointer)(address) == nil
}

func (p *plan) appendValue(output []byte, address unsafe.Pointer) []byte {
	if p.isNil(address) {
		return append(output, itemNull)
	}
	switch p.kind {
	case kindBool:
		return append(output, itemFalse+*(*byte)(address))
	case kindUnsigned:
		return appendHead(output, majorUnsigned, p.loadInteger(address))
	case kindSigned:
		value := int64(p.loadInteger(address)) << p.getUnusedBitCount() >> p.getUnusedBitCount()
		if value < 0 {
			return appendHead(output, majorNegative, uint64(^value))
		}
		return appendHead(output, majorUnsigned, uint64(value))
	case kindString:
		return appendString(output, majorText, *(*string)(address))
	case kindByteSlice:
		return appendString(output, majorBytes, *(*[]byte)(address))
	case kindByteArray:
		return appendString(output, majorBytes, unsafe.Slice((*byte)(address), p.size))
	case kindPointer:
		return p.element.appendValue(output, *(*unsafe.Pointer)(address))
	case kindSlice:
		slice := (*sliceHeader)(address)
		output = appendHead(output, majorArray, uint64(slice.length))
		for index := range uintptr(slice.length) {
			output = p.element.appendValue(output, unsafe.Add(slice.data, index*p.element.size))
		}
		return output
	case kindMap:
		return append(output, requireNoError(encoder.Marshal(p.getValue(address).Interface()))...)
	case kindArrayStruct:
		count := len(p.fields)
		if p.hasOptionalField && p.fields[count-1].isZero(unsafe.Add(address, p.fields[count-1].offset)) {
			count--
		}
		output = appendHead(output, majorArray, uint64(count))
		for index := range count {
			f := &p.fields[index]
			output = f.appendValue(output, unsafe.Add(address, f.offset))
		}
		return output
	}
	return p.appendKeyedStruct(output, address)
}

func (p *plan) appendKeyedStruct(output []byte, address unsafe.Pointer) []byte {
	headOffset, count := len(output), uint64(0)
	output = append(output, majorMap)
	for index := range p.fields {
		f := &p.fields[index]
		member := unsafe.Add(address, f.offset)
		if f.omitsEmpty && f.isEmpty(member) || f.omitsZero && f.isZero(member) {
			continue
		}
		output, count = f.appendValue(appendHead(output, majorUnsigned, f.key), member), count+1
	}
	var head [9]byte
	return slices.Replace(output, headOffset, headOffset+1, appendHead(head[:0], majorMap, count)...)
}

// isZero is reflect.Value.IsZero. It avoids reflection, which looks up a type, unless a value has padding or unencoded fields that decide.
func (p *plan) isZero(address unsafe.Pointer) bool {
	switch p.kind {
	case kindPointer, kindSlice, kindByteSlice, kindMap:
		return p.isNil(address)
	case kindKeyedStruct, kindArrayStruct:
		for index := range p.fields {
			if f := &p.fields[index]; !f.isZero(unsafe.Add(address, f.offset)) {
				return false
			}
		}
		return p.hasOnlyZeroBytes(address) || p.getValue(address).IsZero()
	case kindByteArray:
		return p.hasOnlyZeroBytes(address)
	default:
		return p.isEmpty(address)
	}
}

func (p *plan) hasOnlyZeroBytes(address unsafe.Pointer) bool {
	return bytes.Count(unsafe.Slice((*byte)(address), p.size), []byte{0}) == int(p.size)
}

// isEmpty reports whether omitempty omits the value.
func (p *plan) isEmpty(address unsafe.Pointer) bool {
	switch p.kind {
	case kindBool, kindUnsigned, kindSigned:
		return p.loadInteger(address) == 0
	case kindString:
		return *(*string)(address) == ""
	case kindByteSlice, kindSlice:
		return (*sliceHeader)(address).length == 0
	case kindPointer:
		return p.isNil(address)
	case kindMap:
		return p.isNil(address) || p.getValue(address).Len() == 0
	case kindByteArray:
		return false
	}
	for index := range p.fields {
		if f := &p.fields[index]; !f.omitsEmpty || !f.isEmpty(unsafe.Add(address, f.offset)) {
			return false
		}
	}
	return true
}
