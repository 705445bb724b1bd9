package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const minReplaceAfter = time.Second

func (u *update) createBucket(bucket *cluster.Bucket) *refusal {
	if u.m.Buckets[bucket.Name] != nil {
		return newRefusal(ErrBucketExists, "name %q", bucket.Name)
	}
	u.Buckets[bucket.Name] = bucket
	return nil
}

func (u *update) updateBucket(bucket *cluster.Bucket) *refusal {
	if current := u.m.Buckets[bucket.Name]; current == nil || current.ID != bucket.ID || current.Revision+1 != bucket.Revision {
		return newRefusal(ErrConflict, "bucket %q is no longer at revision %d", bucket.Name, bucket.Revision-1)
	}
	if refused := u.checkSubscriptions(bucket); refused != nil {
		return refused
	}
	u.Buckets[bucket.Name] = bucket
	return nil
}

func (u *update) deleteBucket(bucket *cluster.Bucket) *refusal {
	current := u.m.Buckets[bucket.Name]
	if current == nil || current.ID != bucket.ID {
		return nil
	}
	if !isDeletionActive(current, bucket.DeletionAttempt) {
		return newRefusal(ErrConflict, "deletion attempt %d of bucket %q was canceled", bucket.DeletionAttempt, bucket.Name)
	}
	u.Buckets[bucket.Name] = nil
	return nil
}

func (u *update) createAccessKey(key *cluster.AccessKey) *refusal {
	if u.m.AccessKeys[key.ID] != nil {
		return newRefusal(ErrConflict, "access key %q exists", key.ID)
	}
	u.AccessKeys[key.ID] = key
	return nil
}

func (u *update) revokeAccessKey(id string) *refusal {
	if u.m.AccessKeys[id] == nil {
		return newRefusal(ErrNoSuchKey, "ID %q", id)
	}
	u.AccessKeys[id] = nil
	u.recordRevocation(id)
	return nil
}

func (u *update) setSettings(change *settingsChange) *refusal {
	if u.m.Settings != change.Expected {
		return newRefusal(ErrConflict, "the settings changed meanwhile")
	}
	return u.putSettings(change.Next)
}

func (u *update) putSettings(settings cluster.Settings) *refusal {
	if settings.ReplaceAfter < minReplaceAfter {
		return newRefusal(ErrInvalidArgument, "replace-after is %v, expected at least %v", settings.ReplaceAfter, minReplaceAfter)
	}
	if settings.RepairBytesPerSecond < 0 || settings.ScrubBytesPerSecond < 0 || settings.SpreadAfter < 0 {
		return newRefusal(ErrInvalidArgument, "repair rate %d, scrub rate %d and spread-after %v must not be negative",
			settings.RepairBytesPerSecond, settings.ScrubBytesPerSecond, settings.SpreadAfter)
	}
	if u.m.ClusterVersion < cluster.Version4 {
		// An export may have a field that the previous release skips.
		settings.ScrubPeriod = 0
	}
	if u.m.ClusterVersion < cluster.Version5 {
		settings.ErasureCode, settings.MaxFeedBytes, settings.SkipAbsentAfter, settings.AutoSplitNodeCount = 0, 0, 0, 0
	} else if err := erasure.NewCode(settings.ErasureCode).Validate(); err != nil && settings.ErasureCode != 0 {
		return newRefusal(ErrInvalidArgument, "%v", err)
	}
	if timeout := settings.SkipAbsentAfter; timeout != 0 && timeout < cluster.MinSkipAbsentAfter {
		return newRefusal(ErrInvalidArgument, "skip-absent-after is %v, expected 0 or at least %v", timeout, cluster.MinSkipAbsentAfter)
	}
	if settings.AutoSplitNodeCount < 0 {
		return newRefusal(ErrInvalidArgument, "auto-split is %d, expected a positive node count", settings.AutoSplitNodeCount)
	}
	u.Header.Settings = settings
	return nil
}

// importMap validates exported, because it comes from a file that an operator may have edited.
func (u *update) importMap(exported *cluster.Map) *refusal {
	for id, key := range exported.AccessKeys {
		if key == nil || key.ID != id || key.Secret == "" {
			return newRefusal(ErrInvalidArgument, "the export has an access key without its ID or secret")
		}
		if u.m.AccessKeys[id] == nil {
			u.AccessKeys[id] = key
		}
	}
	if refused := cmp.Or(u.importWebhooks(exported.Webhooks), u.importRemotes(exported.Remotes), u.importBuckets(exported.Buckets)); refused != nil {
		return refused
	}
	if exported.ClusterID == u.m.ClusterID && len(exported.Shards) <= len(u.m.Shards) {
		u.importPlacements(exported.Shards)
	}
	return u.putSettings(exported.Settings)
}

// importBuckets marks each added bucket as a canceled deletion. The bucket may have been deleted since the export,
// and the reconciler then removes the seals that this left in the shards.
func (u *update) importBuckets(buckets map[string]*cluster.Bucket) *refusal {
	names := map[cluster.BucketID]string{}
	for name, bucket := range u.m.Buckets {
		names[bucket.ID] = name
	}
	for name, bucket := range buckets {
		if bucket == nil || bucket.Name != name || bucket.ID == 0 || names[bucket.ID] != "" && names[bucket.ID] != name {
			return newRefusal(ErrInvalidArgument, "the export has a bucket without its name or a unique ID")
		}
		names[bucket.ID] = name
		if u.m.Buckets[name] == nil {
			restored := *bucket
			// A revision grows by at most one per map version, so this exceeds any that a shard has seen.
			restored.Revision += u.m.Version
			restored.DeletionAttempt, restored.IsDeletionCanceled = restored.Revision, true
			u.Buckets[name] = &restored
		}
	}
	return nil
}

func (u *update) importPlacements(shards []*cluster.Placement) {
	isActive := func(node *cluster.Node) bool { return node.State == cluster.NodeActive && !node.IsDown }
	for index, exported := range shards {
		current := u.m.Shards[index]
		// A placement that is not older than the export already reflects it or a later decision.
		if !exported.IsServing() || !current.IsServing() || exported.Version%recoveryVersionGap <= current.Version%recoveryVersionGap {
			continue
		}
		if !slices.Equal(exported.Nodes, current.Nodes) && areStorageNodes(u.m, exported.Nodes, isActive) {
			u.Placements[cluster.GroupID(index)] = current.Retarget(exported.Nodes, cluster.MoveRevert)
		}
	}
}
