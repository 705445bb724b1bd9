package siteapi

import (
	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// restrictingSettings protect the versions that were stored after their change, so a failback must not undo that.
var restrictingSettings = []struct {
	name    string
	extract func(bucket *cluster.Bucket) cluster.Bucket
	// restrict adds to bucket what other forbids.
	restrict func(bucket, other *cluster.Bucket) (isChanged bool)
}{
	{"policy-and-acl", func(b *cluster.Bucket) cluster.Bucket {
		return cluster.Bucket{IsPublicList: b.IsPublicList, IsPublicRead: b.IsPublicRead, Policy: b.Policy, PolicyKind: b.PolicyKind, PublicPrefixes: b.PublicPrefixes}
	}, func(bucket, other *cluster.Bucket) bool {
		isRevoked := policy.RestrictGrants(bucket, other)
		return policy.RestrictStatements(bucket, other) || isRevoked
	}},
	{"public-access-block-and-ownership", func(b *cluster.Bucket) cluster.Bucket {
		return cluster.Bucket{PublicAccessBlock: b.PublicAccessBlock, ObjectOwnership: b.ObjectOwnership}
	}, (*cluster.Bucket).MergeAccessBlock},
	{"lifecycle", func(b *cluster.Bucket) cluster.Bucket {
		return cluster.Bucket{LifecycleRules: b.LifecycleRules}
	}, func(bucket, other *cluster.Bucket) bool { return len(bucket.DisableRulesAbsentFrom(other)) > 0 }},
}

// findUnreplicatedSettings returns the cluster.Replica.OwnSettings of bucket, whose former replica has replicatedDigests.
func findUnreplicatedSettings(bucket *cluster.Bucket, replicatedDigests map[string]uint64) map[string][]byte {
	settings := map[string][]byte{}
	for _, setting := range restrictingSettings {
		if encoded := codec.Marshal(new(setting.extract(bucket))); xxh3.Hash(encoded) != replicatedDigests[setting.name] {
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
		replica.SettingDigests[setting.name] = xxh3.Hash(codec.Marshal(new(setting.extract(source))))
		encoded, own := replica.OwnSettings[setting.name], &cluster.Bucket{}
		if encoded == nil {
			continue
		}
		if err := codec.Unmarshal(encoded, own); err != nil {
			return err
		}
		if setting.restrict(bucket, own) {
			replica.KeptSettings = append(replica.KeptSettings, setting.name)
		}
	}
	return nil
}
