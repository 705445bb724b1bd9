package siteapi

import (
	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// maxDeferredPolicyBytes bounds the Deny statements that a replica collects from successive policies while it defers grants.
const maxDeferredPolicyBytes = 256 << 10

// restrictingSetting protects the versions that were stored after its change, so a failback must not undo that.
type restrictingSetting struct {
	name string
	// isAccess means that the setting decides who can read a replica.
	isAccess bool
	assign   func(to, from *cluster.Bucket)
	// restrict adds to bucket what other forbids.
	restrict func(bucket, other *cluster.Bucket) (isChanged bool)
}

var restrictingSettings = []restrictingSetting{
	{"policy-and-acl", true, func(to, from *cluster.Bucket) {
		to.IsPublicList, to.IsPublicRead, to.Policy, to.PolicyKind, to.PublicPrefixes = from.IsPublicList, from.IsPublicRead, from.Policy, from.PolicyKind, from.PublicPrefixes
	}, func(bucket, other *cluster.Bucket) bool {
		isRevoked := policy.RestrictGrants(bucket, other)
		return policy.NarrowStatements(bucket, other) || isRevoked
	}},
	{"public-access-block-and-ownership", true, func(to, from *cluster.Bucket) {
		to.PublicAccessBlock, to.ObjectOwnership = from.PublicAccessBlock, from.ObjectOwnership
	}, (*cluster.Bucket).MergeAccessBlock},
	{"lifecycle", false, func(to, from *cluster.Bucket) {
		to.LifecycleRules = from.LifecycleRules
	}, func(bucket, other *cluster.Bucket) bool { return len(bucket.DisableRulesAbsentFrom(other)) > 0 }},
}

// encode returns a record with only this setting of bucket.
func (s *restrictingSetting) encode(bucket *cluster.Bucket) []byte {
	record := &cluster.Bucket{}
	s.assign(record, bucket)
	return codec.Marshal(record)
}

// merge is restrict, but takes the setting of other as it is if that allows nothing more than bucket.
func (s *restrictingSetting) merge(bucket, other *cluster.Bucket) (isChanged bool) {
	isOtherStricter := s.isAccess && !s.restrict(new(*other), bucket)
	if isChanged = s.restrict(bucket, other); isChanged && isOtherStricter {
		s.assign(bucket, other)
	}
	return isChanged
}

// findUnreplicatedSettings returns the cluster.Replica.OwnSettings of bucket, whose former replica has replicatedDigests.
func findUnreplicatedSettings(bucket *cluster.Bucket, replicatedDigests map[string]uint64) map[string][]byte {
	settings := map[string][]byte{}
	for _, setting := range restrictingSettings {
		if encoded := setting.encode(bucket); xxh3.Hash(encoded) != replicatedDigests[setting.name] {
			settings[setting.name] = encoded
		}
	}
	return settings
}

// restrictSettings follows the adoption of the settings of source. It modifies bucket.Replica.
func restrictSettings(bucket, source *cluster.Bucket) error {
	replica := bucket.Replica
	replica.SettingDigests, replica.KeptSettings = map[string]uint64{}, nil
	for _, setting := range restrictingSettings {
		replica.SettingDigests[setting.name] = xxh3.Hash(setting.encode(source))
		encoded, own := replica.OwnSettings[setting.name], &cluster.Bucket{}
		if encoded == nil {
			continue
		}
		if err := codec.Unmarshal(encoded, own); err != nil {
			return err
		}
		if setting.merge(bucket, own) {
			replica.KeptSettings = append(replica.KeptSettings, setting.name)
		}
	}
	return nil
}

// deferGrants limits the access to bucket, which has adopted new settings, to what its previous record allows too.
func deferGrants(bucket, previous *cluster.Bucket) {
	if len(previous.Policy) > maxDeferredPolicyBytes {
		// The empty policy has no Allow, and none of the earlier Deny statements.
		previous = new(*previous)
		policy.RemoveFrom(previous)
		bucket.Replica.HasDeferredGrants = true
	}
	for _, setting := range restrictingSettings {
		if setting.isAccess && setting.merge(bucket, previous) {
			bucket.Replica.HasDeferredGrants = true
		}
	}
}
