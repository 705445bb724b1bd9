package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// interruptWrites calls interrupt while clients overwrite objects of one chunk, whose bodies are synced late on most machines.
func (f *fault) interruptWrites(interrupt func()) {
	syncDelay := drawDuration(f.random, 5*time.Millisecond, 200*time.Millisecond)
	for _, h := range f.listHosts() {
		if f.random.IntN(4) > 0 {
			defer h.addInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
				if volume == simcluster.VolumeBodies && operation == disktest.OpWrite {
					time.Sleep(rand.N(syncDelay))
				}
				return nil
			})()
		}
	}
	recorder := f.addRecorder(history.Config{
		Prefix: fmt.Sprint("intents-", f.random.Uint64()), Seed: f.random.Uint64(), ClientCount: 2 * registerClientCount,
		HotKeyCount: 2 * registerClientCount, MaxSize: int64(f.schedule.cluster.ChunkSize), Interval: syncDelay / 2,
	})
	ctx, cancel := context.WithTimeout(f.ctx, 3*syncDelay)
	defer cancel()
	var clients sync.WaitGroup
	defer clients.Wait()
	clients.Go(func() { recorder.Run(ctx) })
	if async.Sleep(ctx, drawDuration(f.random, syncDelay, 2*syncDelay)) {
		interrupt()
	}
}

// findShardLeader returns the leader of a random shard, or else the target.
func (f *fault) findShardLeader() *host {
	leader := f.cluster.FindLeader(cluster.GroupID(f.random.IntN(f.schedule.cluster.ShardCount)))
	for _, h := range f.listHosts() {
		if h.Machine == leader {
			return h
		}
	}
	return f.target
}

// crashBeforeBodySyncs keeps a leader down, and restarts some other nodes.
func (f *fault) crashBeforeBodySyncs() {
	f.interruptWrites(func() {
		leader := f.findShardLeader()
		defer increment(&leader.downCount)()
		for _, h := range f.listHosts() {
			if h == leader || f.random.IntN(4) == 0 {
				f.drawCrash()(h)
			}
		}
		f.wait()
	})
}

// wipeBesideCrashedLeader can leave the only copy of an acknowledged write on a machine that is down.
func (f *fault) wipeBesideCrashedLeader() {
	f.interruptWrites(func() {
		leader := f.findShardLeader()
		defer increment(&leader.downCount)()
		f.drawCrash()(leader)
		if f.beginDamage() {
			f.target.recordReplacedBodies()
			f.target.WipeBodies()
		}
		f.wait()
	})
}

func (f *fault) transferLeaderships() {
	f.interruptWrites(func() {
		for count := 0; count < 8 && async.Sleep(f.ctx, drawDuration(f.random, time.Millisecond, 50*time.Millisecond)); count++ {
			for _, replica := range f.sampleReplicas() {
				if group := replica.node.Host.GetGroup(replica.group); group != nil && replica.group != cluster.ControlGroup {
					group.TransferLeadership(choose(f.random, replica.status.Membership.Voters...))
				}
			}
		}
	})
}
