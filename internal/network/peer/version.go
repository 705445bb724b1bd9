package peer

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// latestFieldVersions caches the result of findLatestFieldVersion by type.
var latestFieldVersions sync.Map

// encodeMessage encodes message, a pointer. It omits each field with a tag such as `since:"4"` while the cluster
// version is lower.
func (e *Endpoint) encodeMessage(message any) []byte {
	data, clusterVersion := codec.Marshal(message), e.GetClusterVersion()
	if clusterVersion >= cluster.SupportedVersion {
		return data
	}
	messageType := reflect.TypeOf(message)
	latestVersion, isCached := latestFieldVersions.Load(messageType)
	if !isCached {
		latestVersion, _ = latestFieldVersions.LoadOrStore(messageType, findLatestFieldVersion(messageType, nil))
	}
	if latestVersion.(uint32) <= clusterVersion {
		return data
	}
	// message is immutable. If its decoding fails here, it fails at the receiver too.
	clone := reflect.New(messageType.Elem())
	if codec.Unmarshal(data, clone.Interface()) != nil {
		return data
	}
	clearLaterFields(clone, clusterVersion)
	return codec.Marshal(clone.Interface())
}

// getFieldVersion returns the cluster version in the field's tag, or zero if it has none.
func getFieldVersion(field reflect.StructField) uint32 {
	tag, hasTag := field.Tag.Lookup("since")
	if !hasTag {
		return 0
	}
	version, err := strconv.ParseUint(tag, 10, 32)
	if err != nil || version > cluster.SupportedVersion {
		panic(fmt.Sprintf("field %s has the tag since:%q, expected a cluster version up to %d", field.Name, tag, cluster.SupportedVersion))
	}
	return uint32(version)
}

// findLatestFieldVersion returns the highest version among the fields that a value of valueType can contain.
func findLatestFieldVersion(valueType reflect.Type, ancestors []reflect.Type) (version uint32) {
	if slices.Contains(ancestors, valueType) {
		return 0
	}
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return findLatestFieldVersion(valueType.Elem(), ancestors)
	case reflect.Struct:
		for field := range valueType.Fields() {
			version = max(version, getFieldVersion(field), findLatestFieldVersion(field.Type, append(ancestors, valueType)))
		}
	default:
	}
	return version
}

func clearLaterFields(value reflect.Value, clusterVersion uint32) {
	switch value.Kind() {
	case reflect.Pointer:
		clearLaterFields(value.Elem(), clusterVersion)
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			return
		}
		for index := range value.Len() {
			clearLaterFields(value.Index(index), clusterVersion)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			clone := reflect.New(element.Type()).Elem()
			clone.Set(element)
			clearLaterFields(clone, clusterVersion)
			value.SetMapIndex(key, clone)
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if getFieldVersion(field) > clusterVersion {
				member.SetZero()
			} else if field.IsExported() || field.Anonymous {
				clearLaterFields(member, clusterVersion)
			}
		}
	default:
	}
}
