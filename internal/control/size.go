package control

import (
	"cmp"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// maxRecordBytes bounds the sizes of all buckets and access keys, which every node keeps in memory.
	maxRecordBytes = 16 << 20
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

// getAddedBytes returns by how much the buckets and keys of d are larger than those of base that they replace.
func (d *delta) getAddedBytes(base *cluster.Map) (size int) {
	for name, bucket := range d.Buckets {
		size += getBucketSize(bucket) - getBucketSize(base.Buckets[name])
	}
	for id, key := range d.AccessKeys {
		size += getKeySize(key) - getKeySize(base.AccessKeys[id])
	}
	return size
}

// getRecordBytes returns the size of the buckets and keys of d.
func (d *delta) getRecordBytes() int { return d.getAddedBytes(&cluster.Map{}) }

// exceedsSizeLimit reports whether change grows the newest map beyond maxRecordBytes. An import does not count,
// so that the export of an older and larger cluster can be restored.
func (h *history) exceedsSizeLimit(change *command) bool {
	records := newDelta(0, header{})
	if bucket := cmp.Or(change.CreateBucket, change.UpdateBucket); bucket != nil {
		records.Buckets[bucket.Name] = bucket
	}
	if key := change.CreateAccessKey; key != nil {
		records.AccessKeys[key.ID] = key
	}
	h.mu.Lock()
	current, recordBytes := h.current.Load(), h.recordBytes
	h.mu.Unlock()
	addedBytes := records.getAddedBytes(current)
	return addedBytes > 0 && recordBytes+addedBytes > maxRecordBytes
}
