package policy

import (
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
	return (bucket.PolicyKind != cluster.PrefixPolicy || other.PolicyKind != cluster.PrefixPolicy) && Intersect(bucket, other.Policy)
}
