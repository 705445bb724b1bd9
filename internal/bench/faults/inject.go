package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	snapshotName = "old-image"
	rotFlipCount = 20
	// maxSplitLead is about the duration of the split of a small shard.
	maxSplitLead = 100 * time.Millisecond
)

// injectFault applies fault and returns when every node is ready again and lost copies are replaced. It calls beforeFault just before it.
func (s *site) injectFault(ctx context.Context, fault Fault, healTimeout time.Duration, beforeFault func()) error {
	bed := s.bed
	ctx, cancel := context.WithTimeout(ctx, 3*healTimeout)
	defer cancel()
	if fault.losesData() {
		if err := bed.WaitHealed(ctx, healTimeout); err != nil {
			return err
		}
	}
	beforeFault()
	node := bed.GetNode(fault.Node)
	nodes := []*localcluster.Node{node}
	switch fault.Kind {
	case KindPause:
		node.Pause()
		defer node.Resume()
		return s3client.Sleep(ctx, fault.Duration)
	case KindRot:
		flippedCount, err := node.CorruptBodies(rand.New(rand.NewPCG(fault.Seed, 0)), rotFlipCount)
		if err != nil {
			return err
		}
		bed.Logf("inverted %d bytes", flippedCount)
		if err := s3client.Sleep(ctx, fault.Duration); err != nil {
			return err
		}
		return bed.RepairCorruption(ctx)
	case KindKillAll:
		for _, node := range s.targets {
			node.Pause() // No node outlives another long enough to notice.
		}
		return restartNodes(ctx, bed, fault, s.targets...)
	case KindKill:
	case KindWipeZone:
		nodes = slices.DeleteFunc(slices.Clone(s.targets), func(other *localcluster.Node) bool { return other.Zone != node.Zone })
		fallthrough
	case KindWipe:
		for _, node := range nodes {
			if err := node.Wipe(); err != nil {
				return err
			}
		}
	case KindRestore:
		if err := restoreOldImage(ctx, node, fault.Duration); err != nil {
			return err
		}
		fault.Duration = 0
	default:
		return fmt.Errorf("unknown fault kind %q", fault.Kind)
	}
	if err := restartNodes(ctx, bed, fault, nodes...); err != nil || !fault.losesData() {
		return err
	}
	if err := bed.WaitHealed(ctx, healTimeout); err != nil {
		return err
	}
	return bed.DeleteTrash()
}

func restoreOldImage(ctx context.Context, node *localcluster.Node, imageAge time.Duration) error {
	node.Pause()
	err := node.SaveSnapshot(ctx, snapshotName)
	node.Resume()
	if err != nil {
		return err
	}
	if err := s3client.Sleep(ctx, imageAge); err != nil {
		return err
	}
	return node.RestoreSnapshot(ctx, snapshotName)
}

func restartNodes(ctx context.Context, bed *testbed.Testbed, fault Fault, nodes ...*localcluster.Node) error {
	for _, node := range nodes {
		node.Kill()
		if fault.IsReboot {
			if err := os.RemoveAll(node.RuntimeDirectory); err != nil {
				return err
			}
		}
	}
	if err := s3client.Sleep(ctx, fault.Duration); err != nil {
		return err
	}
	return bed.Start(ctx)
}

// requestSplit returns at a random step of the split of a random shard, and reports whether the request was accepted.
func requestSplit(ctx context.Context, bed *testbed.Testbed, seed uint64) bool {
	random, root := rand.New(rand.NewPCG(seed, 1)), bed.GetConfig().Credentials
	client, err := adminapi.NewClient(bed.GetNode(0).AdminAddress, root.AccessKey, root.SecretKey, nil)
	if err == nil {
		defer client.Close()
		_, err = adminapi.SplitShard.Call(ctx, client, &adminapi.ShardRequest{Shard: random.Uint32N(uint32(bed.GetConfig().ShardCount))})
	}
	if err != nil {
		bed.Logf("a split was refused: %v", err)
	}
	return err == nil && s3client.Sleep(ctx, time.Duration(random.Int64N(int64(maxSplitLead)))) == nil
}
