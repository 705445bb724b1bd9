package encoder

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/pace"
)

// Fragments share the connections and the upload cap of repair, whose requests and credits wait behind them.
const (
	// maxUploadBacklog bounds the stripes in flight by the time that they take at the node's upload cap.
	maxUploadBacklog = 2 * time.Second
	// During a rebuild, a node codes one deferrable stripe at a time, and then pauses rebuildIdleFactor times as long as that took.
	// Coding does not stop, because a rebuild may wait for the space that it frees.
	rebuildIdleFactor   = 9
	rebuildPollInterval = 250 * time.Millisecond
)

var errRebuildHasPriority = errors.New("a rebuild has priority")

// admitStripe takes the memory first, which bounds the stripes that wait for the slow start, and so its floor.
func (s *Service) admitStripe(ctx context.Context, byteCount int64, cause stripeCause) (release func(), err error) {
	if cause.isUrgent {
		return s.memory.Acquire(ctx, 0, byteCount)
	}
	if release, err = s.acquireDeferrableMemory(ctx, byteCount); err != nil {
		return nil, err
	}
	if err := s.config.Repair.Pacer.WaitForAdmission(ctx, pace.NewStripe, byteCount); err != nil {
		release()
		return nil, err
	}
	if !s.isRebuildRunning() {
		return release, nil
	}
	// An urgent stripe may need the memory meanwhile.
	release()
	return s.admitDuringRebuild(ctx, byteCount)
}

func (s *Service) acquireDeferrableMemory(ctx context.Context, byteCount int64) (release func(), err error) {
	backlogBytes := maxUploadBacklog.Seconds() * float64(s.config.Repair.GetStatus().UploadLimitBytesPerSecond)
	share := min(float64(byteCount)/backlogBytes, 1)
	return s.memory.Acquire(ctx, fragments.PriorityMove, max(byteCount, int64(share*float64(s.config.MemoryBytes))))
}

func (s *Service) isRebuildRunning() bool {
	return s.config.Repair.IsRestoringCopies() || slices.ContainsFunc(s.config.Control.GetMap().Shards, (*cluster.Placement).IsRebuilding)
}

// admitDuringRebuild waits up to maxDeferrableStepDuration for the end of the previous stripe's pause, or of the rebuild.
func (s *Service) admitDuringRebuild(ctx context.Context, byteCount int64) (release func(), err error) {
	waitCtx, cancel := context.WithTimeout(ctx, maxDeferrableStepDuration)
	defer cancel()
	var resumeTime time.Time
	select {
	case resumeTime = <-s.resumeTime:
	case <-waitCtx.Done():
		return nil, errRebuildHasPriority
	}
	for time.Now().Before(resumeTime) && s.isRebuildRunning() {
		if !async.Sleep(waitCtx, min(time.Until(resumeTime), rebuildPollInterval)) {
			s.resumeTime <- resumeTime
			return nil, errRebuildHasPriority
		}
	}
	releaseMemory, err := s.acquireDeferrableMemory(ctx, byteCount)
	if err != nil || !s.isRebuildRunning() {
		s.resumeTime <- resumeTime
		return releaseMemory, err
	}
	startTime := time.Now()
	return func() {
		releaseMemory()
		s.resumeTime <- time.Now().Add(rebuildIdleFactor * time.Since(startTime))
	}, nil
}
