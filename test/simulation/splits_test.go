package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// maxSplitCount bounds the splits that one schedule requests, and maxSplitLead is how long before a fault it requests one.
	maxSplitCount = 8
	maxSplitLead  = 1500 * time.Millisecond
)

// hasSplits selects half of the seeds, independently of the other features that a seed selects.
func hasSplits(seed uint64) bool { return rand.New(rand.NewPCG(seed, 245)).IntN(2) == 0 }

// requestSplits splits random shards shortly before the faults of the schedule, so that those meet every step of a split.
func (r *run) requestSplits(ctx context.Context) {
	seed, startTime := r.schedule.cluster.Seed, time.Now()
	random, requestedCount := rand.New(rand.NewPCG(seed, 246)), 0
	for _, s := range r.schedule.steps {
		if !hasSplits(seed) || requestedCount == maxSplitCount || !async.Sleep(ctx, s.start-drawDuration(random, time.Millisecond, maxSplitLead)-time.Since(startTime)) {
			return
		}
		// The request is refused while a node is down, or the shard moves or splits.
		if _, err := runCommand(ctx, r, adminapi.SplitShard, adminapi.ShardRequest{Shard: uint32(r.drawShard(random))}); err == nil {
			requestedCount++
		}
	}
}

// enableAutomaticSplits starts the splits shortly before the first fault, since they are over within seconds.
func (r *run) enableAutomaticSplits(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.schedule.cluster.Seed, 247))
	if *hasAutomaticSplits && async.Sleep(ctx, r.schedule.steps[0].start-drawDuration(random, time.Millisecond, maxSplitLead)) {
		// Faults and an unfinished upgrade may refuse it until ctx ends.
		_ = r.setAutomaticSplits(ctx, "on")
	}
}

// setAutomaticSplits repeats the command until it succeeds. It does nothing without hasAutomaticSplits.
func (r *run) setAutomaticSplits(ctx context.Context, value string) (err error) {
	if !*hasAutomaticSplits {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, commandRetryInterval, func() bool {
		_, err = runCommand(ctx, r, adminapi.UpdateSettings, adminapi.Settings{AutoSplit: &value})
		return err == nil
	})
	return err
}

// requestSplitsAtRandom asks any running node, so each history of a fork may split shards.
func (r *run) requestSplitsAtRandom(ctx context.Context) {
	seed := r.schedule.cluster.Seed
	random := rand.New(rand.NewPCG(seed, uint64(time.Now().UnixNano())))
	for requestedCount := 0; hasSplits(seed) && requestedCount < maxSplitCount && async.Sleep(ctx, drawDuration(random, 500*time.Millisecond, 20*time.Second)); {
		if _, err := runCommand(ctx, r, adminapi.SplitShard, adminapi.ShardRequest{Shard: uint32(r.drawShard(random))}); err == nil {
			requestedCount++
		}
	}
}

// drawShard returns any shard that has been created, including a pending or abandoned child.
func (r *run) drawShard(random *rand.Rand) cluster.GroupID {
	shardCount := r.schedule.cluster.ShardCount
	if m := r.cluster.GetMap(); m != nil {
		shardCount = len(m.Shards)
	}
	return cluster.GroupID(random.IntN(shardCount))
}

// waitForSplits waits until every split has finished or was abandoned, and each replica has the rows of exactly its range.
func (r *run) waitForSplits() (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, healTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, time.Second, func() bool {
		err = r.findUnfinishedSplit()
		return err == nil
	})
	return err
}

func (r *run) findUnfinishedSplit() error {
	m := r.cluster.GetMap()
	if m == nil {
		return errors.New("no running node has a map")
	}
	for id := range m.IterateShards {
		if m.IsSplitting(id) {
			return fmt.Errorf("the split of shard %s has not ended", id)
		}
	}
	for _, replica := range r.sampleReplicas() {
		if replica.group == cluster.ControlGroup {
			continue
		}
		state, err := shard.ReadState(replica.node.Metadata, replica.group)
		switch split := state.Split; {
		case err != nil:
			return err
		case !m.GetPlacement(replica.group).IsServing():
			return fmt.Errorf("%s has a replica of the abandoned shard %s", replica.name, replica.group)
		case split.HasForeignRows() || split.HasOtherCounts() || cmp.Or(split.Range, m.GetInitialRange(replica.group)) != m.GetRange(replica.group):
			return fmt.Errorf("shard %s on %s has %+v, expected only the rows of %+v", replica.group, replica.name, split, m.GetRange(replica.group))
		}
	}
	return nil
}

// hasInheritableBody reports whether n has a body in the space of group, or in one from which that links it.
func hasInheritableBody(n *node.Node, m *cluster.Map, group cluster.GroupID, getSpace func(cluster.GroupID) chunkstore.SpaceID, id chunk.ID) (bool, error) {
	for _, owner := range append(m.ListAncestors(group), group) {
		if hasBody, err := chunkstore.HasBody(n.Metadata, getSpace(owner), id); hasBody || err != nil {
			return hasBody, err
		}
	}
	return false, nil
}
