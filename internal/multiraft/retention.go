package multiraft

import (
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	maxRetentionFactor = 32
	// criticalRetainedWeight replaces a higher Config.RetainedEntryCount while Config.LacksSpace is true.
	criticalRetainedWeight = 128
	minRetainedWeight      = 32
	// An entry weighs one, plus one for each entryWeightBytes of its data. So a limit on weight also limits bytes.
	entryWeightBytes = 2 << 10
)

// largeEntry has the weight in excess of one for each entry, summed through index.
type largeEntry struct{ index, excessWeight uint64 }

// logWeights lists the applied entries that weigh more than one, in order. It is empty until a replica applies
// the first such entry after its start or a snapshot.
type logWeights []largeEntry

func (w logWeights) countThrough(index uint64) int {
	return sort.Search(len(w), func(offset int) bool { return w[offset].index > index })
}

// getPosition returns a number that rises by the weight of each entry through index.
func (w logWeights) getPosition(index uint64) uint64 {
	if count := w.countThrough(index); count > 0 {
		return index + w[count-1].excessWeight
	}
	return index
}

func isLargeEntry(entry *raftpb.Entry) bool { return len(entry.GetData()) >= entryWeightBytes }

// recordWeights adds entries, which follow the applied index, to s.weights.
func (s *storage) recordWeights(entries []*raftpb.Entry) (err error) {
	addEntry := func(entry *raftpb.Entry) bool {
		if index := entry.GetIndex(); isLargeEntry(entry) {
			s.weights = append(s.weights, largeEntry{index, s.weights.getPosition(index) - index + uint64(len(entry.GetData())/entryWeightBytes)})
		}
		return true
	}
	if len(s.weights) == 0 && slices.ContainsFunc(entries, isLargeEntry) {
		err = s.readEntries(s.truncated.Index+1, s.applied.Index+1, addEntry)
	}
	for _, entry := range entries {
		addEntry(entry)
	}
	return err
}

// sentSnapshot is the latest snapshot for a member, which needs the entries after index.
type sentSnapshot struct {
	index uint64
	// deliveryIndex is the leader's applied index at the end of the transfer, or zero while that runs.
	deliveryIndex uint64
}

func (s sentSnapshot) isRunning() bool { return s.index != 0 && s.deliveryIndex == 0 }

// getRetainedWeight divides Config.RetainedLogBytes among the replicas. Writes are divided likewise, so the logs
// cover the same time at any shard count. A log exceeds the result by up to a quarter.
func (h *Host) getRetainedWeight() uint64 {
	if h.config.RetainedLogBytes == 0 {
		return h.config.RetainedEntryCount
	}
	share := h.config.RetainedLogBytes * 4 / 5 / entryWeightBytes / uint64(max(len(h.ListGroups()), 1))
	return min(h.config.RetainedEntryCount, max(share, minRetainedWeight))
}

// truncateLog keeps applied entries that weigh getRetainedWeight. For a member that is not retiring, a leader also keeps
// the entries that are written during a snapshot's transfer, and maxRetentionFactor times that weight while it catches up.
// Without space, it keeps only criticalRetainedWeight of the entries that no member is known to need.
func (g *Group) truncateLog(batch *pebble.Batch) error {
	retainedWeight, getPosition := g.host.getRetainedWeight(), g.storage.weights.getPosition
	truncated, applied := g.storage.truncated.Index, g.storage.applied.Index
	getWeightAfter := func(index uint64) uint64 { return getPosition(applied) - getPosition(index) }
	minWeight := retainedWeight
	if lacksSpace := g.host.config.LacksSpace; lacksSpace != nil && lacksSpace() {
		minWeight = min(retainedWeight, criticalRetainedWeight)
	}
	// Truncating in steps keeps range deletions rare.
	stepWeight := minWeight/4 + 1
	if getWeightAfter(truncated) < minWeight+stepWeight {
		return nil
	}
	findLimit := func(weight uint64) uint64 {
		return truncated + uint64(sort.Search(int(applied-truncated), func(offset int) bool {
			return getWeightAfter(truncated+uint64(offset)+1) < weight
		}))
	}
	limit, index := findLimit(retainedWeight), findLimit(minWeight)
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := cluster.ReplicaID(id)
		sent := g.sentSnapshots[member]
		if g.status.Load().IsLeader && progress.Match >= truncated {
			// A member that is short of space too could not store a snapshot.
			index = min(index, max(progress.Match, limit))
		}
		isCatchingUp := sent.index != 0 || progress.State == tracker.StateReplicate
		isWithinLimit := sent.isRunning() || getWeightAfter(max(truncated, sent.deliveryIndex)) < maxRetentionFactor*retainedWeight
		if isCatchingUp && isWithinLimit && !g.isRetiring(member) {
			index = min(index, max(progress.Match, sent.index))
		}
		if !sent.isRunning() && (progress.Match >= limit || !isWithinLimit || !g.status.Load().IsLeader) {
			delete(g.sentSnapshots, member)
		}
	})
	if index <= truncated || getWeightAfter(truncated)-getWeightAfter(index) < stepWeight {
		return nil
	}
	return g.truncateUnlessSuspended(batch, index)
}

func (g *Group) truncateUnlessSuspended(batch *pebble.Batch, index uint64) error {
	if isSuspended := g.host.config.IsTruncationSuspended; isSuspended != nil && isSuspended(g) {
		return nil
	}
	// The last element through index stays, because later positions include its sum.
	g.storage.weights = g.storage.weights[max(g.storage.weights.countThrough(index), 1)-1:]
	return g.storage.truncate(batch, index)
}

// ReadAppliedIndex returns an index that includes every row which a reader has seen. Status.AppliedIndex follows the rows.
func (g *Group) ReadAppliedIndex(ctx context.Context) (uint64, error) {
	return callInGroup(ctx, g, func() uint64 { return g.storage.applied.Index })
}

// TruncateLogThrough deletes the entries through index, so a member that lacks one of them needs a snapshot. It reports false,
// and deletes nothing, while index is not applied, the start-up check or the transfer of a snapshot runs, or truncation is suspended.
func (g *Group) TruncateLogThrough(ctx context.Context, index uint64) (isTruncated bool, err error) {
	return callInGroup(ctx, g, func() bool {
		isSending := slices.ContainsFunc(slices.Collect(maps.Values(g.sentSnapshots)), sentSnapshot.isRunning)
		if g.storage.truncated.Index < index && index <= g.storage.applied.Index && g.check == nil && !g.isRemoved && !isSending {
			batch := g.host.config.Metadata.NewBatch()
			defer batch.Close()
			g.host.requireNoError(g.truncateUnlessSuspended(batch, index))
			g.host.requireNoError(batch.Commit(pebble.NoSync))
		}
		return g.storage.truncated.Index >= index
	})
}
