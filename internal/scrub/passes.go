package scrub

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	startDelay      = time.Minute
	minPassInterval = 5 * time.Minute
	// maxBytesPerSecond bounds the CPU time of each kind of pass (journal/metadata-scrub.md).
	maxBytesPerSecond = 1 << 20
)

// passStep does the next part of a pass, and stores its cursor so that a restart continues there.
type passStep func(ctx context.Context) (byteCount int64, isDone bool, err error)

func (s *Service) runPasses(ctx context.Context, step passStep) {
	for delay := startDelay; async.Sleep(ctx, delay); {
		startTime := time.Now()
		var byteCount int64
		var err error
		for isDone := false; s.waitForBudget(ctx, byteCount) && !isDone && err == nil; {
			byteCount, isDone, err = step(ctx)
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the metadata scrub failed and will be resumed", "error", err)
		}
		delay = minPassInterval - time.Since(startTime)
	}
}

// waitForBudget waits for the time that byteCount takes at the scrub rate, and while the scrub is paused.
// It returns false when ctx ends.
func (s *Service) waitForBudget(ctx context.Context, byteCount int64) bool {
	for {
		var bytesPerSecond int64
		if m := s.config.Maps.GetMap(); m != nil {
			bytesPerSecond = min(m.Settings.ScrubBytesPerSecond, maxBytesPerSecond)
		}
		if byteCount < bytesPerSecond {
			return async.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)) && ctx.Err() == nil
		}
		if byteCount -= bytesPerSecond; !async.Sleep(ctx, time.Second) {
			return false
		}
	}
}

func (s *Service) scrubFiles(ctx context.Context) (byteCount int64, isDone bool, err error) {
	store, key := s.config.Metadata, metastore.SpaceNode.MakeNamedKey("scrub-files")
	request := &FileRequest{}
	if _, err := metastore.GetRow(store, key, &request.Cursor); err != nil {
		return 0, false, err
	}
	result, err := s.handleVerifyFile(ctx, 0, request)
	if err != nil {
		return 0, false, err
	}
	return result.ByteCount, result.Next == 0, store.Set(key, codec.Marshal(result.Next), pebble.NoSync)
}

// scrubStates compares the next page of the groups that this node leads. It counts the bytes of all voters,
// so the mean rate at which a node hashes is the scrub rate.
func (s *Service) scrubStates(ctx context.Context) (byteCount int64, isDone bool, err error) {
	if !CanCompare(s.config.Maps.GetMap()) {
		return 0, true, nil
	}
	store, key := s.config.Metadata, metastore.SpaceNode.MakeNamedKey("scrub-states")
	var cursor stateCursor
	if _, err := metastore.GetRow(store, key, &cursor); err != nil {
		return 0, false, err
	}
	for _, group := range s.config.Host.ListGroups() {
		number := uint64(group.ID())
		if number < cursor.Group || !group.GetStatus().IsLeader {
			continue
		}
		if number > cursor.Group {
			cursor = stateCursor{Group: number}
		}
		page, err := ComparePage(ctx, s.config.Endpoint, []cluster.NodeID{s.config.Endpoint.Node()}, group.ID(), cursor.Start)
		if ctx.Err() != nil {
			return 0, false, ctx.Err()
		} else if err != nil {
			// A group without a quorum must not block the others.
			s.config.Logger.Info("the metadata scrub skips a group until its next pass", "group", group.ID().String(), "error", err)
		}
		if cursor.Start = page.GetNext(); len(cursor.Start) == 0 {
			cursor.Group++
		}
		return page.SumBytes(), false, store.Set(key, codec.Marshal(cursor), pebble.NoSync)
	}
	return 0, true, store.Delete(key, pebble.NoSync)
}

// stateCursor names the next page of scrubStates. Group is wider than a group ID, so that it can follow the last one.
type stateCursor struct {
	Group uint64 `cbor:"1,keyasint,omitempty"`
	Start []byte `cbor:"2,keyasint,omitempty"`
}
