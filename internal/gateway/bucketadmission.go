package gateway

import (
	"context"

	"github.com/kavrel/kavrel/internal/gateway/admission"
)

const (
	// bucketCreationBytes covers a control request and the changes of the map that its answer carries. It is a small
	// reservation, so a creation does not queue behind changes that wait for an unavailable shard.
	bucketCreationBytes = admission.MaxSmallBytes / 2
	// bucketBroadcastBytes covers shardclient.MaxParallelShardCount calls.
	bucketBroadcastBytes = 1 << 20
	// bucketCopyCount is the number of decoded and encoded copies of a record that its change holds at once.
	bucketCopyCount = 6
)

// runBucketChange runs change once the gateway has baseBytes and the memory for the record of the named bucket.
// It returns an object.ErrSlowDown if too many changes are in progress.
func (g *Gateway) runBucketChange(ctx context.Context, name string, baseBytes int, change func() error) error {
	if err := g.bucketChanges.AdmitRequest(); err != nil {
		return err
	}
	defer g.bucketChanges.FinishRequest()
	size := baseBytes
	if clusterMap := g.GetMap(); clusterMap != nil && clusterMap.Buckets[name] != nil {
		size += bucketCopyCount * clusterMap.Buckets[name].EstimateSettingsSize()
	}
	memory := g.bucketChanges.Memory.NewReservation()
	defer memory.Release()
	if err := memory.Grow(ctx, size); err != nil {
		return err
	}
	return change()
}
