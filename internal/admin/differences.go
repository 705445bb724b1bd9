package admin

import (
	"bytes"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// listDifferentBuckets returns the buckets that exported and current both have, with other identities or settings.
// Identities are comparable only if isSameCluster.
func listDifferentBuckets(exported, current map[string]*cluster.Bucket, isSameCluster bool) []adminapi.BucketDifference {
	differences := []adminapi.BucketDifference{}
	for _, name := range slices.Sorted(maps.Keys(exported)) {
		if exported[name] == nil || current[name] == nil {
			continue
		}
		difference := adminapi.BucketDifference{
			Name: name, IsRecreated: isSameCluster && exported[name].ID != current[name].ID, Settings: listDifferentSettings(exported[name], current[name]),
		}
		if difference.IsRecreated || len(difference.Settings) > 0 {
			differences = append(differences, difference)
		}
	}
	return differences
}

// listDifferentSettings returns the names of the settings in which two buckets differ.
func listDifferentSettings(first, second *cluster.Bucket) (names []string) {
	for _, setting := range []struct {
		name string
		// extract returns a bucket with only this setting, whose encoding omits empty lists.
		extract func(*cluster.Bucket) cluster.Bucket
	}{
		{"prefix depth", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{PrefixDepth: b.PrefixDepth} }},
		{"versioning", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{Versioning: b.GetTargetVersioning()} }},
		{"object lock", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{ObjectLock: b.ObjectLock} }},
		{"lifecycle rules", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{LifecycleRules: b.LifecycleRules} }},
		{"CORS rules", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{CORSRules: b.CORSRules} }},
		{"tags", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{Tags: b.Tags} }},
		{"ACL", func(b *cluster.Bucket) cluster.Bucket {
			return cluster.Bucket{IsPublicList: b.IsPublicList, IsPublicRead: b.IsPublicRead}
		}},
		{"policy", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{Policy: b.Policy} }},
		{"public access block", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{PublicAccessBlock: b.PublicAccessBlock} }},
		{"object ownership", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{ObjectOwnership: b.ObjectOwnership} }},
		{"encryption", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{EncryptsByDefault: b.EncryptsByDefault} }},
		{"quota", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{Quota: b.Quota} }},
		{"notifications", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{Notifications: b.Notifications} }},
		{"replication", func(b *cluster.Bucket) cluster.Bucket {
			if b.Replication == nil {
				return cluster.Bucket{}
			}
			// The other fields change without an operator, or have no effect.
			return cluster.Bucket{Replication: &cluster.Replication{Remote: b.Replication.Remote, RemoteBucket: b.Replication.RemoteBucket}}
		}},
		{"replica role", func(b *cluster.Bucket) cluster.Bucket {
			if b.Replica == nil {
				return cluster.Bucket{}
			}
			// An Approval keeps a replica without a source from being encoded as no replica.
			return cluster.Bucket{Replica: &cluster.Replica{Source: b.Replica.Source, Approval: 1}}
		}},
		{"undelete period", func(b *cluster.Bucket) cluster.Bucket { return cluster.Bucket{UndeleteDays: b.GetUndeleteDays()} }},
	} {
		if !bytes.Equal(codec.Marshal(new(setting.extract(first))), codec.Marshal(new(setting.extract(second)))) {
			names = append(names, setting.name)
		}
	}
	return names
}

// listDifferentKeys returns the IDs of the access keys that exported and current both have, with other secrets or rights.
func listDifferentKeys(exported, current map[string]*cluster.AccessKey) []string {
	ids := []string{}
	for _, id := range slices.Sorted(maps.Keys(exported)) {
		if exported[id] != nil && current[id] != nil && !bytes.Equal(codec.Marshal(exported[id]), codec.Marshal(current[id])) {
			ids = append(ids, id)
		}
	}
	return ids
}
