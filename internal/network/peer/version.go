package peer

import (
	"reflect"
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// version3Types caches the result of hasVersion3Field by type.
var version3Types sync.Map

// encodeMessage encodes message, a pointer. Below cluster.Version3, it omits each field with the tag `since:"3"`.
func (e *Endpoint) encodeMessage(message any) []byte {
	data := codec.Marshal(message)
	if e.GetClusterVersion() >= cluster.Version3 {
		return data
	}
	messageType := reflect.TypeOf(message)
	hasField, isCached := version3Types.Load(messageType)
	if !isCached {
		hasField, _ = version3Types.LoadOrStore(messageType, hasVersion3Field(messageType, nil))
	}
	if !hasField.(bool) {
		return data
	}
	// message is immutable. If its decoding fails here, it fails at the receiver too.
	clone := reflect.New(messageType.Elem())
	if codec.Unmarshal(data, clone.Interface()) != nil {
		return data
	}
	clearVersion3Fields(clone)
	return codec.Marshal(clone.Interface())
}

func isVersion3Field(field reflect.StructField) bool { return field.Tag.Get("since") == "3" }

func hasVersion3Field(valueType reflect.Type, ancestors []reflect.Type) bool {
	if slices.Contains(ancestors, valueType) {
		return false
	}
	switch kind := valueType.Kind(); {
	case slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}, kind):
		return hasVersion3Field(valueType.Elem(), ancestors)
	case kind == reflect.Struct:
		for field := range valueType.Fields() {
			if isVersion3Field(field) || hasVersion3Field(field.Type, append(ancestors, valueType)) {
				return true
			}
		}
	}
	return false
}

func clearVersion3Fields(value reflect.Value) {
	switch value.Kind() {
	case reflect.Pointer:
		clearVersion3Fields(value.Elem())
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			clearVersion3Fields(value.Index(index))
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			clone := reflect.New(element.Type()).Elem()
			clone.Set(element)
			clearVersion3Fields(clone)
			value.SetMapIndex(key, clone)
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if isVersion3Field(field) {
				member.SetZero()
			} else if field.IsExported() || field.Anonymous {
				clearVersion3Fields(member)
			}
		}
	default:
	}
}
