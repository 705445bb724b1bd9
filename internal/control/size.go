package control

import (
	"cmp"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// maxRecordBytes bounds the size of all buckets, and separately that of all access keys. Every node keeps both in memory.
	maxRecordBytes = 16 << 20
	// policyReserveBytes beyond maxRecordBytes are for changes of policies, because a longer one may withdraw access.
	policyReserveBytes = 1 << 20
	// bucketBaseBytes stands for a bucket's name and scalar fields, so that a change of those is never refused.
	bucketBaseBytes = 128
)

// getBucketSize returns zero for nil.
func getBucketSize(bucket *cluster.Bucket) int {
	if bucket == nil {
		return 0
	}
	return bucketBaseBytes + len(codec.Marshal([]any{bucket.LifecycleRules, bucket.CORSRules, bucket.Tags, bucket.Policy, bucket.PublicPrefixes, bucket.Notifications}))
}

// getKeySize returns zero for nil.
func getKeySize(key *cluster.AccessKey) int {
	if key == nil {
		return 0
	}
	return len(codec.Marshal(key))
}

// getSettingsSize returns zero for nil. A short lifecycle rule takes ten times its encoded size.
func getSettingsSize(bucket *cluster.Bucket) int {
	if bucket == nil {
		return 0
	}
	return bucket.EstimateSettingsSize()
}

// recordSizes has the encoded bytes of buckets and of access keys, and the decoded bytes of the buckets' settings.
type recordSizes struct{ bucketBytes, keyBytes, settingsBytes int }

func (s recordSizes) add(other recordSizes) recordSizes {
	return recordSizes{s.bucketBytes + other.bucketBytes, s.keyBytes + other.keyBytes, s.settingsBytes + other.settingsBytes}
}

// getAddedSizes returns by how much the buckets and keys of d are larger than those of base that they replace.
func (d *delta) getAddedSizes(base *cluster.Map) (sizes recordSizes) {
	for name, bucket := range d.Buckets {
		sizes.bucketBytes += getBucketSize(bucket) - getBucketSize(base.Buckets[name])
		sizes.settingsBytes += getSettingsSize(bucket) - getSettingsSize(base.Buckets[name])
	}
	for id, key := range d.AccessKeys {
		sizes.keyBytes += getKeySize(key) - getKeySize(base.AccessKeys[id])
	}
	return sizes
}

// getRecordSizes returns the sizes of the buckets and keys of d.
func (d *delta) getRecordSizes() recordSizes { return d.getAddedSizes(&cluster.Map{}) }

// checkSizeLimit refuses a change that grows the buckets or the keys of the newest map beyond maxRecordBytes. An import
// does not count, so that the export of an older and larger cluster can be restored. change may be nil.
// maxSettingsBytes is that of Config.
func (h *history) checkSizeLimit(change *command, maxSettingsBytes int64) *refusal {
	if change == nil {
		return nil
	}
	h.mu.Lock()
	current, sizes := h.current.Load(), h.recordSizes
	h.mu.Unlock()
	if key := change.CreateAccessKey; key != nil && current.AccessKeys[key.ID] == nil && sizes.keyBytes+getKeySize(key) > maxRecordBytes {
		return newRefusal(ErrInvalidArgument, "the access keys would exceed %d MiB together; revoke some first", maxRecordBytes>>20)
	}
	bucket := cmp.Or(change.CreateBucket, change.UpdateBucket)
	if bucket == nil {
		return nil
	}
	previous, reserveBytes := current.Buckets[bucket.Name], 0
	if previous != nil && previous.Policy != bucket.Policy {
		reserveBytes = policyReserveBytes
	}
	if addedBytes := getBucketSize(bucket) - getBucketSize(previous); addedBytes > 0 && sizes.bucketBytes+addedBytes > maxRecordBytes+reserveBytes {
		return newRefusal(ErrInvalidArgument, "the buckets and their settings would exceed %d MiB together; delete some first", (maxRecordBytes+reserveBytes)>>20)
	}
	// An import, or a leader with more memory, can leave the settings far above this limit, so it refuses no policy.
	addedBytes := getSettingsSize(bucket) - getSettingsSize(previous)
	if addedBytes > 0 && reserveBytes == 0 && maxSettingsBytes > 0 && int64(sizes.settingsBytes+addedBytes) > maxSettingsBytes {
		return newRefusal(ErrInvalidArgument, "the settings of all buckets would take over %d MiB of each node's memory; delete some, or raise --memory", maxSettingsBytes>>20)
	}
	return nil
}
