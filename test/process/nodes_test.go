package process

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/failover"
	"github.com/kavrel/kavrel/internal/bench/faults"
	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestThreeNodesAreWipedInTurnUnderLoad(t *testing.T) {
	t.Parallel()
	// With three nodes, no original copy of any chunk is left at the end.
	for _, nodeCount := range []int{3, 6} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runCluster(t, nodeCount, func(ctx context.Context, bed *testbed.Testbed) error {
				generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), load.DefaultMaxAttempts)
				for index := 0; index < 3 && err == nil; index++ {
					err = runUnderLoad(ctx, generator, func() error { return wipeAndHeal(ctx, bed, bed.GetNode(index)) })
				}
				return err
			})
		})
	}
}

func wipeAndHeal(ctx context.Context, bed *testbed.Testbed, node *localcluster.Node) error {
	bed.Logf("wiping %s", node.Name)
	if err := errors.Join(node.Wipe(), bed.DeleteTrash(), node.Start(ctx)); err != nil {
		return err
	}
	return bed.VerifyHealed(ctx)
}

func TestRollingRestartFailsNoRequestOnOtherNodes(t *testing.T) {
	runCluster(t, 4, func(ctx context.Context, bed *testbed.Testbed) error {
		for _, node := range bed.ListNodes() {
			generator, err := newGenerator(ctx, bed, listOtherEndpoints(bed, node), 1)
			if err != nil {
				return err
			}
			err = runUnderLoad(ctx, generator, func() error {
				return errors.Join(node.Stop(), node.Start(ctx), node.WaitReady(ctx))
			})
			if err != nil {
				return fmt.Errorf("restart of %s: %w", node.Name, err)
			}
		}
		return bed.VerifyHealed(ctx)
	})
}

// The clients keep sending to the paused leader, which answers those requests first when it resumes.
func TestLeaderPausedPastAnElectionAnswersNothingStale(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		client, err := bed.NewClient(bed.ListEndpoints(), time.Minute)
		if err != nil {
			return err
		}
		recorder, err := history.NewRecorder(client, history.Config{
			Prefix: "paused", Seed: 1, ClientCount: 16, HotKeyCount: 4, MaxSize: 4 << 10, Interval: 100 * time.Millisecond,
		})
		if err != nil {
			return err
		}
		clientContext, stopClients := context.WithCancel(ctx)
		var clients sync.WaitGroup
		clients.Go(func() { recorder.Run(clientContext) })
		err = pauseLeaderPastElection(ctx, bed)
		stopClients()
		clients.Wait()
		return errors.Join(err, bed.VerifyHealed(ctx), recorder.ReadBack(ctx), history.Check(recorder.GetHistory(), time.Minute))
	})
}

func pauseLeaderPastElection(ctx context.Context, bed *testbed.Testbed) error {
	time.Sleep(loadInterval)
	status, err := readStatus(ctx, bed)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(bed.ListNodes(), func(node *localcluster.Node) bool { return node.Name == status.Shards[0].Leader })
	if index < 0 {
		return fmt.Errorf("leader %q of shard 0 is not a node", status.Shards[0].Leader)
	}
	leader := bed.GetNode(index)
	generator, err := newGenerator(ctx, bed, listOtherEndpoints(bed, leader), 1)
	if err != nil {
		return err
	}
	return runUnderLoad(ctx, generator, func() error {
		leader.Pause()
		defer leader.Resume()
		return waitUntil("every shard has another leader", func() (bool, error) {
			status, err := readStatus(ctx, bed)
			return !slices.ContainsFunc(status.Shards, func(shard adminapi.GroupStatus) bool { return shard.Leader == "" || shard.Leader == leader.Name }), err
		})
	})
}

func TestSeededFaultsKeepTheHistoryLinearizable(t *testing.T) {
	kinds := []faults.Kind{faults.KindKill, faults.KindKillAll, faults.KindPause, faults.KindWipe, faults.KindRestore, faults.KindRot}
	result, err := faults.Run(t.Context(), faults.Config{
		Testbed: buildConfig(t, 4),
		History: history.Config{Prefix: "faults", Seed: 1, ClientCount: 8, HotKeyCount: 4, MaxSize: 16 << 10, Interval: 10 * time.Millisecond},
		Kinds:   kinds, Duration: 40 * time.Second, MeanDelay: 500 * time.Millisecond, CheckTimeout: time.Minute,
	})
	require.NoError(t, err)
	require.NotEmpty(t, result.Faults)
}

func TestKilledNodeFailsNoRequestOnOtherNodes(t *testing.T) {
	result, err := failover.Run(t.Context(), failover.Config{
		Testbed: buildConfig(t, 4), Fault: faults.KindKill, MinSize: 1 << 10, MaxSize: 4 << 10,
		PeakShare: 0.05, PeakDuration: 500 * time.Millisecond, FaultDuration: time.Second,
	})
	require.NoError(t, err)
	require.Positive(t, result.Operations[0].After.Completed)
}
