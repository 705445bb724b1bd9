package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// voterDelay keeps a new leader's first append in flight for several times electionPollInterval.
	voterDelay           = 10 * time.Millisecond
	electionPollInterval = time.Millisecond
	stalledElectionTime  = time.Second
)

func (h *host) getGroup(id cluster.GroupID) *multiraft.Group {
	if n := h.GetNode(); n != nil {
		return n.Host.GetGroup(id)
	}
	return nil
}

// killStalledCandidate transfers a leadership to a voter whose log writer stalls, and kills it before it has written
// its term. The previous leader is killed before the first append, and the other voters stay down for the next election.
func (f *fault) killStalledCandidate() {
	id := choose(f.random, cluster.ControlGroup, 0, f.drawShard(f.random))
	members := slices.DeleteFunc(f.listHosts(), func(h *host) bool { return h.getGroup(id) == nil })
	leaderMachine := f.cluster.FindLeader(id)
	leaderIndex := slices.IndexFunc(members, func(h *host) bool { return h.Machine == leaderMachine })
	if leaderIndex < 0 || len(members) < 3 {
		return
	}
	leader := members[leaderIndex]
	followers := slices.Delete(members, leaderIndex, leaderIndex+1)
	candidate := choose(f.random, followers...)
	leaderGroup, candidateGroup := leader.getGroup(id), candidate.getGroup(id)
	if leaderGroup == nil || candidateGroup == nil {
		return
	}
	stallCtx, endStall := context.WithTimeout(f.ctx, stalledElectionTime)
	defer endStall()
	candidate.stallLogWriter(stallCtx)
	f.cluster.Network.SetConditions(transporttest.Conditions{Delay: voterDelay}, leader.Name)
	leaderGroup.TransferLeadership(candidateGroup.GetStatus().ID)
	simcluster.WaitUntil(stallCtx, electionPollInterval, func() bool { return candidateGroup.GetStatus().IsLeader })
	leader.Kill()
	f.cluster.Network.SetConditions(simcluster.NormalConditions(), leader.Name)
	async.Sleep(f.ctx, voterDelay)
	if err := f.invariants.checkLeaders(f.sampleReplicas()); err != nil {
		f.fail("invariant: %v", err)
	}
	for _, h := range followers {
		if h != candidate {
			defer increment(&h.downCount)()
		}
		h.Kill()
	}
	endStall()
	f.wait()
}

// stallLogWriter returns once the writer is blocked until ctx ends. Later records exist only in memory meanwhile.
func (h *host) stallLogWriter(ctx context.Context) {
	waitCtx, endWait := context.WithCancel(ctx)
	defer endWait()
	context.AfterFunc(ctx, h.addInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
		if volume == simcluster.VolumeRuntime && operation == disktest.OpWrite {
			endWait()
			<-ctx.Done()
		}
		return nil
	}))
	<-waitCtx.Done()
}
