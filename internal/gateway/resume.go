package gateway

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// resumeAfter is the least time that a gateway has to finish its own bucket operation.
	resumeAfter   = 5 * time.Second
	resumeTimeout = time.Minute
)

// Leadership tells whether this node leads the control group.
type Leadership interface{ IsLeader() bool }

// StartResumer makes the gateway of the control leader finish the bucket operations that other gateways abandon,
// until Close.
func (g *Gateway) StartResumer(leadership Leadership) {
	g.tasks.Go(func() { g.resumeBucketOperations(leadership) })
}

// resumeBucketOperations resumes the operations that stay pending between two rounds.
func (g *Gateway) resumeBucketOperations(leadership Leadership) {
	var pendingRevisions map[cluster.BucketID]uint64
	for async.Sleep(g.tasks.Context(), resumeAfter) {
		previousRevisions := pendingRevisions
		pendingRevisions = map[cluster.BucketID]uint64{}
		if g.GetMap() == nil || !leadership.IsLeader() {
			continue
		}
		for _, bucket := range g.GetMap().Buckets {
			if bucket.DeletionAttempt == 0 && !bucket.NeedsDelivery() {
				continue
			}
			pendingRevisions[bucket.ID] = bucket.Revision
			if previousRevisions[bucket.ID] == bucket.Revision {
				g.resumeWithTimeout(bucket)
			}
		}
	}
}

func (g *Gateway) resumeWithTimeout(bucket *cluster.Bucket) {
	ctx, cancel := context.WithTimeout(g.tasks.Context(), resumeTimeout)
	defer cancel()
	if err := g.ResumeBucketOperation(ctx, bucket); err != nil && g.tasks.Context().Err() == nil {
		g.logger.Warn("resume a bucket operation", "bucket", bucket.Name, "error", err)
	}
}
