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
func (l *leader) resumeBucketOperations() {
	var pendingRevisions map[cluster.BucketID]uint64
	for async.Sleep(l.ctx, resumeAfter) {
		previousRevisions := pendingRevisions
		pendingRevisions = map[cluster.BucketID]uint64{}
		if group := l.getControlGroup(); group == nil || !group.GetStatus().IsLeader {
			continue
		}
		for _, bucket := range l.GetMap().Buckets {
			if !hasPendingOperation(bucket) {
				continue
			}
			pendingRevisions[bucket.ID] = bucket.Revision
			if previousRevisions[bucket.ID] == bucket.Revision {
				l.resumeBucketOperation(bucket)
			}
		}
	}
}

func (l *leader) resumeBucketOperation(bucket *cluster.Bucket) {
	ctx, cancel := context.WithTimeout(l.ctx, resumeTimeout)
	defer cancel()
	if err := l.services.ResumeBucketOperation(ctx, bucket); err != nil && l.ctx.Err() == nil {
		l.config.Logger.Warn("resume a bucket operation", "bucket", bucket.Name, "error", err)
	}
}
