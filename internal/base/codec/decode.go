package codec

import (
	"math"
	"reflect"
	"unsafe"
)

// parser decodes what a plan of the same type encodes. Each method reports false for anything else, such as an
// unknown field or a malformed item, and the parser is then unusable.
type parser struct{ unread []byte }

// readHead consumes the head of an item that has a definite argument.
func (r *parser) readHead() (major byte, argument uint64, isValid bool) {
	if len(r.unread) == 0 {
		return 0, 0, false
	}
	major, argument = r.unread[0]&majorMask, uint64(r.unread[0]&^majorMask)
	r.unread = r.unread[1:]
	if argument < oneByteArgument {
		return major, argument, true
	}
	size := 1 << (argument - oneByteArgument)
	if size > 8 || size > len(r.unread) {
		return 0, 0, false
	}
	argument = 0
	for _, digit := range r.unread[:size] {
		argument = argument<<8 | uint64(digit)
	}
	r.unread = r.unread[size:]
	return major, argument, true
}

// readLength consumes the head of a string, an array or a map, which has at least one byte per element.
func (r *parser) readLength(expectedMajor byte) (int, bool) {
	major, length, isValid := r.readHead()
	return int(length), isValid && major == expectedMajor && length <= uint64(len(r.unread))
}

// readString returns a part of the input.
func (r *parser) readString(major byte) (value []byte, isValid bool) {
	length, isValid := r.readLength(major)
	if isValid {
		value, r.unread = r.unread[:length], r.unread[length:]
	}
	return value, isValid
}

func (r *parser) skipItem(item byte) bool {
	isFound := len(r.unread) > 0 && r.unread[0] == item
	if isFound {
		r.unread = r.unread[1:]
	}
	return isFound
}

func (r *parser) readValue(p *plan, address unsafe.Pointer) bool {
	if p.isNil(address) && r.skipItem(itemNull) {
		return true
	}
	switch p.kind {
	case kindBool:
		isTrue := r.skipItem(itemTrue)
		isValid := isTrue || r.skipItem(itemFalse)
		if isValid {
			*(*bool)(address) = isTrue
		}
		return isValid
	case kindUnsigned, kindSigned:
		return r.readInteger(p, address)
	case kindString:
		value, isValid := r.readString(majorText)
		if isValid {
			*(*string)(address) = string(value)
		}
		return isValid
	case kindByteSlice:
		value, isValid := r.readString(majorBytes)
		if isValid {
			*(*[]byte)(address) = append([]byte{}, value...)
		}
		return isValid
	case kindByteArray:
		value, isValid := r.readString(majorBytes)
		return isValid && len(value) == int(p.size) && copy(unsafe.Slice((*byte)(address), p.size), value) > 0
	case kindPointer:
		target := (*unsafe.Pointer)(address)
		if *target == nil {
			*target = reflect.New(p.element.goType).UnsafePointer()
		}
		return r.readValue(p.element, *target)
	case kindSlice:
		return r.readSlice(p, address)
	case kindMap:
		var err error
		r.unread, err = decoder.UnmarshalFirst(r.unread, p.getValue(address).Addr().Interface())
		return err == nil
	case kindArrayStruct:
		count, isValid := r.readLength(majorArray)
		if p.hasOptionalField && count == len(p.fields)-1 {
			p.getLastField(address).SetZero()
		} else if count != len(p.fields) {
			return false
		}
		for index := 0; isValid && index < count; index++ {
			f := &p.fields[index]
			isValid = r.readValue(&f.plan, unsafe.Add(address, f.offset))
		}
		return isValid
	}
	return r.readKeyedStruct(p, address)
}

func (r *parser) readInteger(p *plan, address unsafe.Pointer) bool {
	major, argument, isValid := r.readHead()
	limit := uint64(math.MaxUint64) >> p.getUnusedBitCount()
	if p.kind == kindSigned {
		limit /= 2
	}
	switch {
	case !isValid || argument > limit:
		return false
	case major == majorNegative && p.kind == kindSigned:
		argument = ^argument
	case major != majorUnsigned:
		return false
	}
	p.storeInteger(address, argument)
	return true
}

// readSlice fills only a nil slice. It leaves a long one to the library, which checks the input before it allocates.
func (r *parser) readSlice(p *plan, address unsafe.Pointer) bool {
	const maxLength = 1024
	length, isValid := r.readLength(majorArray)
	if !isValid || length > maxLength || !p.isNil(address) {
		return false
	}
	p.getValue(address).Grow(max(length, 1))
	slice := (*sliceHeader)(address)
	slice.length, slice.capacity = length, length
	for index := range uintptr(length) {
		if !r.readValue(p.element, unsafe.Add(slice.data, index*p.element.size)) {
			return false
		}
	}
	return true
}

func (r *parser) readKeyedStruct(p *plan, address unsafe.Pointer) bool {
	count, isValid := r.readLength(majorMap)
	for fields := p.fields; isValid && count > 0; count-- {
		major, key, hasKey := r.readHead()
		for len(fields) > 0 && fields[0].key < key {
			fields = fields[1:]
		}
		if !hasKey || major != majorUnsigned || len(fields) == 0 || fields[0].key != key {
			return false
		}
		isValid, fields = r.readValue(&fields[0].plan, unsafe.Add(address, fields[0].offset)), fields[1:]
	}
	return isValid
}
