package control

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// The peer filter follows the sender's persisted map, which may be older than a delta that it sends.
// The receiver would then store a record without the tagged field.
func TestReplicatedRecordsHaveNoVersionTag(t *testing.T) {
	visited := map[reflect.Type]bool{}
	var visit func(reflect.Type)
	visit = func(valueType reflect.Type) {
		if visited[valueType] {
			return
		}
		visited[valueType] = true
		switch valueType.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			visit(valueType.Elem())
		case reflect.Struct:
			for field := range valueType.Fields() {
				require.Empty(t, field.Tag.Get("since"), "field %s of %s", field.Name, valueType)
				visit(field.Type)
			}
		default:
		}
	}
	visit(reflect.TypeFor[delta]())
}
