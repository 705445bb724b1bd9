package multiraft

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A follower without space refuses the entries that add data, and so cannot reach the deletions that follow them.
// A snapshot skips both. Such a follower takes only one that frees space, and keeps its state until that is complete.

const (
	// maxShrunkPercent bounds the size of that snapshot, relative to the state and the log that it replaces.
	maxShrunkPercent = 75
	// stallTimeout is how long a member may lag without progress before OfferSnapshot sends one.
	stallTimeout = 5 * time.Second
	// The next transfer waits for one to two times stallTimeout plus shrinkBackoffFactor times the duration of the
	// previous one. maxShrinkBackoff bounds that sum.
	shrinkBackoffFactor = 4
	maxShrinkBackoff    = time.Minute
)

// memberPosition is the Match of a member and the leader's applied index at sampleTime.
type memberPosition struct {
	matchIndex, appliedIndex uint64
	sampleTime               time.Time
}

// OfferSnapshot sends member a snapshot if this replica leads, and member has lagged without progress since a call
// at least stallTimeout ago. Raft itself asks for one only after the log has been truncated.
func (g *Group) OfferSnapshot(member cluster.ReplicaID) {
	g.post(func() {
		previous := g.memberPositions[member]
		if time.Since(previous.sampleTime) < stallTimeout {
			return
		}
		progress, isMember := g.raft.Status().Progress[uint64(member)]
		g.memberPositions[member] = memberPosition{progress.Match, g.storage.applied.Index, time.Now()}
		if isMember && progress.Match == previous.matchIndex && progress.Match < previous.appliedIndex {
			g.queueSnapshotTransfer(member, func(current tracker.Progress) bool {
				// Raft's own request is dropped while this one is queued.
				return current.Match == progress.Match || isAwaitingSnapshot(current)
			})
		}
	})
}

// computeSnapshotLimit returns the highest size of a snapshot that begins now, or zero if there is no limit.
// The caller holds incomingSnapshot.
func (g *Group) computeSnapshotLimit() (limitBytes uint64, err error) {
	config := &g.host.config
	isDelayed := config.DelaysSnapshots != nil && config.DelaysSnapshots() && time.Now().Before(g.nextShrinkTime)
	if !isDelayed && (config.LacksSpace == nil || !config.LacksSpace()) {
		return 0, nil
	}
	if !isDelayed {
		for _, space := range []metastore.Space{metastore.SpaceLog, metastore.SpaceState} {
			prefix := space.MakeGroupKey(g.id)
			byteCount, estimateErr := g.host.config.Metadata.EstimateDiskUsage(prefix, metastore.GetPrefixEnd(prefix))
			limitBytes, err = limitBytes+byteCount*maxShrunkPercent/100, errors.Join(err, estimateErr)
		}
	}
	if err == nil && limitBytes == 0 {
		err = fmt.Errorf("receive a snapshot of group %s: %w", g.id, disk.ErrNoSpace)
	}
	return limitBytes, err
}

func (s *incomingSnapshot) checkSize() error {
	if s.limitBytes == 0 || s.batch != nil {
		return nil
	}
	if size := s.writer.Raw().EstimatedSize(); size > s.limitBytes {
		return fmt.Errorf("the snapshot has %d bytes or more, expected at most %d: %w", size, s.limitBytes, disk.ErrNoSpace)
	}
	return nil
}

// delayNextShrink follows the end of a transfer. The random part separates groups that compete for the same space.
// The caller holds incomingSnapshot.
func (g *Group) delayNextShrink(incoming *incomingSnapshot) {
	delay := min(stallTimeout+shrinkBackoffFactor*time.Since(incoming.startTime), maxShrinkBackoff)
	g.nextShrinkTime = time.Now().Add(delay + rand.N(delay))
}
