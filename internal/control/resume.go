package control

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
)

const (
	// resumeAfter is the least time that a gateway has to finish its own bucket operation.
	resumeAfter   = 5 * time.Second
	resumeTimeout = time.Minute
)

// resumeBucketOperations, on the control leader, resumes the operations that stay pending between two rounds.
func (a *Agent) resumeBucketOperations() {
	var pendingRevisions map[cluster.BucketID]uint64
	for async.Sleep(a.ctx, resumeAfter) {
		previousRevisions := pendingRevisions
		pendingRevisions = map[cluster.BucketID]uint64{}
		if group := a.getControlGroup(); group == nil || !group.GetStatus().IsLeader {
			continue
		}
		for _, bucket := range a.GetMap().Buckets {
			if !hasPendingOperation(bucket) {
				continue
			}
			pendingRevisions[bucket.ID] = bucket.Revision
			if previousRevisions[bucket.ID] == bucket.Revision {
				a.resumeBucketOperation(bucket)
			}
		}
	}
}

func (a *Agent) resumeBucketOperation(bucket *cluster.Bucket) {
	ctx, cancel := context.WithTimeout(a.ctx, resumeTimeout)
	defer cancel()
	if err := a.services.ResumeBucketOperation(ctx, bucket); err != nil && a.ctx.Err() == nil {
		a.config.Logger.Warn("resume a bucket operation", "bucket", bucket.Name, "error", err)
	}
}
