package codec

import (
	"cmp"
	"encoding"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

// plan is the layout of a type. It lets the common types be encoded and decoded by offset, which avoids the
// library's reflection on each field. The library defines the format: a type without a plan, and any input that
// a plan does not decode, is left to it.
type plan struct {
	kind   kind
	size   uintptr
	goType reflect.Type
	// element belongs to kindPointer and kindSlice.
	element *plan
	// fields are in encoding order.
	fields []field
	// hasOptionalField means that the last field of a kindArrayStruct has optionalTag.
	hasOptionalField bool
}

const optionalTag = `codec:"optional"`

type kind uint8

const (
	kindBool kind = iota
	kindUnsigned
	kindSigned
	kindString
	kindByteSlice
	kindByteArray
	kindPointer
	kindSlice
	// kindMap is delegated to the library.
	kindMap
	kindKeyedStruct
	kindArrayStruct
)

type field struct {
	plan
	key                   uint64
	offset                uintptr
	omitsEmpty, omitsZero bool
}

// sliceHeader is the representation of a slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

// plans maps a pointer type to the *plan of its target, which may be nil.
var plans sync.Map

// getPlan returns the plan and the address of the target of value, or nil unless value is a pointer with a plan.
func getPlan(value any) (*plan, unsafe.Pointer) {
	pointer := reflect.ValueOf(value)
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return nil, nil
	}
	cached, isCached := plans.Load(pointer.Type())
	if !isCached {
		cached, _ = plans.LoadOrStore(pointer.Type(), buildPlan(pointer.Type().Elem(), nil))
	}
	return cached.(*plan), pointer.UnsafePointer()
}

func hasCustomEncoding(goType reflect.Type) bool {
	return slices.ContainsFunc([]reflect.Type{
		reflect.TypeFor[cbor.Marshaler](), reflect.TypeFor[cbor.Unmarshaler](), reflect.TypeFor[interface{ IsZero() bool }](),
		reflect.TypeFor[encoding.BinaryMarshaler](), reflect.TypeFor[encoding.BinaryUnmarshaler](),
	}, reflect.PointerTo(goType).Implements)
}

// buildPlan returns nil if goType, or a type in it, is recursive or unsupported.
func buildPlan(goType reflect.Type, ancestors []reflect.Type) *plan {
	hasOptionalField := goType.Kind() == reflect.Struct && goType.NumField() > 0 && goType.Field(goType.NumField()-1).Tag == optionalTag
	if slices.Contains(ancestors, goType) || hasCustomEncoding(goType) && !hasOptionalField {
		return nil
	}
	ancestors = append(ancestors, goType)
	p := &plan{size: goType.Size(), goType: goType, hasOptionalField: hasOptionalField}
	switch goKind := goType.Kind(); {
	case goKind == reflect.Bool:
		p.kind = kindBool
	case goKind >= reflect.Uint && goKind <= reflect.Uint64:
		p.kind = kindUnsigned
	case goKind >= reflect.Int && goKind <= reflect.Int64:
		p.kind = kindSigned
	case goKind == reflect.String:
		p.kind = kindString
	case goKind == reflect.Map:
		p.kind = kindMap
	case goKind == reflect.Slice && goType.Elem().Kind() == reflect.Uint8:
		p.kind = kindByteSlice
	case goKind == reflect.Array && goType.Elem().Kind() == reflect.Uint8 && goType.Len() > 0:
		p.kind = kindByteArray
	case goKind == reflect.Pointer, goKind == reflect.Slice:
		if p.kind = kindSlice; goKind == reflect.Pointer {
			p.kind = kindPointer
		}
		if p.element = buildPlan(goType.Elem(), ancestors); p.element == nil {
			return nil
		}
	case goKind != reflect.Struct || !p.addFields(ancestors):
		return nil
	}
	return p
}

// addFields reports whether every exported field of a struct has a plan and, unless it is an array, a distinct key.
func (p *plan) addFields(ancestors []reflect.Type) bool {
	p.kind = kindKeyedStruct
	if marker, isFound := p.goType.FieldByName("_"); isFound && len(marker.Index) == 1 && marker.Tag.Get("cbor") == ",toarray" {
		p.kind = kindArrayStruct
	}
	for member := range p.goType.Fields() {
		if !member.IsExported() && !member.Anonymous {
			continue
		}
		memberPlan, tag := buildPlan(member.Type, ancestors), member.Tag.Get("cbor")
		options := strings.Split(tag, ",")
		key, keyError := strconv.ParseUint(options[0], 10, 16)
		switch {
		case memberPlan == nil:
			return false
		case p.kind == kindArrayStruct && (member.Tag == "" || member.Tag == optionalTag) && !member.Anonymous:
			p.fields = append(p.fields, field{plan: *memberPlan, key: uint64(len(p.fields)), offset: member.Offset})
		case p.kind == kindArrayStruct:
			return false
		case member.Anonymous && member.Tag == "" && memberPlan.kind == kindKeyedStruct:
			for _, promoted := range memberPlan.fields {
				promoted.offset += member.Offset
				p.fields = append(p.fields, promoted)
			}
		case keyError == nil && slices.Contains(options, "keyasint"):
			p.fields = append(p.fields, field{
				plan: *memberPlan, key: key, offset: member.Offset,
				omitsEmpty: slices.Contains(options, "omitempty"), omitsZero: slices.Contains(options, "omitzero"),
			})
		default:
			return false
		}
	}
	slices.SortFunc(p.fields, func(a, b field) int { return cmp.Compare(a.key, b.key) })
	return len(slices.CompactFunc(slices.Clone(p.fields), func(a, b field) bool { return a.key == b.key })) == len(p.fields)
}

func (p *plan) getValue(address unsafe.Pointer) reflect.Value {
	return reflect.NewAt(p.goType, address).Elem()
}

func (p *plan) getLastField(address unsafe.Pointer) reflect.Value {
	last := &p.fields[len(p.fields)-1]
	return last.getValue(unsafe.Add(address, last.offset))
}

// loadInteger returns the bits of an integer or a bool, extended with zeros.
func (p *plan) loadInteger(address unsafe.Pointer) uint64 {
	switch p.size {
	case 1:
		return uint64(*(*uint8)(address))
	case 2:
		return uint64(*(*uint16)(address))
	case 4:
		return uint64(*(*uint32)(address))
	}
	return *(*uint64)(address)
}

func (p *plan) storeInteger(address unsafe.Pointer, bits uint64) {
	switch p.size {
	case 1:
		*(*uint8)(address) = uint8(bits)
	case 2:
		*(*uint16)(address) = uint16(bits)
	case 4:
		*(*uint32)(address) = uint32(bits)
	default:
		*(*uint64)(address) = bits
	}
}

// getUnusedBitCount returns by how many bits an integer is narrower than 64.
func (p *plan) getUnusedBitCount() uintptr { return 64 - 8*p.size }
