package policy

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// RestrictGrants revokes all grants of bucket if its ACL or its PrefixPolicy allows more than other. It reports whether it has.
func RestrictGrants(bucket, other *cluster.Bucket) (isChanged bool) {
	if isChanged = grantsMoreAccess(bucket, other); isChanged {
		RevokeGrants(bucket)
	}
	return isChanged
}

// grantsMoreAccess reports whether the ACL or policy of bucket allows an anonymous request that other does not.
func grantsMoreAccess(bucket, other *cluster.Bucket) bool {
	hasCoveringPrefix := func(key string) bool {
		return slices.ContainsFunc(other.PublicPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}
	return bucket.IsPublicRead && !other.IsPublicRead || bucket.IsListable() && !other.IsListable() ||
		slices.ContainsFunc(bucket.PublicPrefixes, func(prefix string) bool { return !other.IsPublicRead && !hasCoveringPrefix(prefix) })
}

// RestrictStatements is Intersect, except for two policies that RestrictGrants compares by their meaning.
func RestrictStatements(bucket, other *cluster.Bucket) (isChanged bool) {
	return !arePrefixPolicies(bucket, other) && Intersect(bucket, other.Policy)
}

func arePrefixPolicies(bucket, other *cluster.Bucket) bool {
	return bucket.PolicyKind == cluster.PrefixPolicy && other.PolicyKind == cluster.PrefixPolicy
}

// NarrowStatements is RestrictStatements, but keeps of an edited Allow the principals, actions and resources that both name.
// Its result depends on the order of its arguments.
func NarrowStatements(bucket, other *cluster.Bucket) (isChanged bool) {
	return !arePrefixPolicies(bucket, other) && intersectStatements(bucket, other.Policy, func(text string, others []string) (narrowed string) {
		own, _ := parseMembers("", []byte(text))
		for _, otherText := range others {
			theirs, _ := parseMembers("", []byte(otherText))
			delete(theirs, "Sid")
			if id, hasID := own["Sid"]; hasID && theirs != nil {
				theirs["Sid"] = id
			}
			common := intersectMembers(own, theirs)
			if common != nil && maps.EqualFunc(common, own, isSameJSON) {
				return text
			} else if common != nil && narrowed == "" {
				narrowed = string(encodeJSON(common))
			}
		}
		return narrowed
	})
}

// intersectMembers returns nil unless two statements, or their principals, differ only in lists that have common elements.
func intersectMembers(own, other map[string]json.RawMessage) map[string]json.RawMessage {
	if len(own) == 0 || len(own) != len(other) {
		return nil
	}
	common := maps.Clone(own)
	for name, value := range own {
		switch {
		case other[name] == nil:
			return nil
		case isSameJSON(value, other[name]):
		case name == "Principal":
			ownKinds, _ := parseMembers("", value)
			otherKinds, _ := parseMembers("", other[name])
			kinds := intersectMembers(ownKinds, otherKinds)
			if kinds == nil {
				return nil
			} else if !maps.EqualFunc(kinds, ownKinds, isSameJSON) {
				common[name] = encodeJSON(kinds)
			}
		case name == "AWS" || name == "Action" || name == "Resource":
			elements, isNamed := listElements(value), map[string]bool{}
			for _, element := range listElements(other[name]) {
				isNamed[string(element)] = true
			}
			kept := slices.DeleteFunc(slices.Clone(elements), func(element json.RawMessage) bool { return !isNamed[string(element)] })
			if len(kept) == 0 {
				return nil
			} else if len(kept) < len(elements) {
				common[name] = encodeJSON(kept)
			}
		default:
			return nil
		}
	}
	return common
}

func isSameJSON(a, b json.RawMessage) bool { return bytes.Equal(a, b) }

func encodeJSON(value any) json.RawMessage {
	encoded, _ := json.Marshal(value) // Each value consists of valid JSON.
	return encoded
}
