package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	snapshotName = "old-image"
	rotFlipCount = 20
)

// injectFault applies fault and returns when every node is ready again and lost copies are replaced.
func injectFault(ctx context.Context, bed *testbed.Testbed, fault Fault, healTimeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 3*healTimeout)
	defer cancel()
	if fault.losesData() {
		if err := bed.WaitHealed(ctx, healTimeout); err != nil {
			return err
		}
	}
	node := bed.GetNode(fault.Node)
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
		for _, node := range bed.ListNodes() {
			node.Pause() // No node outlives another long enough to notice.
		}
		return restartNodes(ctx, bed, fault, bed.ListNodes()...)
	case KindKill:
	case KindWipe:
		if err := node.Wipe(); err != nil {
			return err
		}
	case KindRestore:
		if err := restoreOldImage(ctx, node, fault.Duration); err != nil {
			return err
		}
		fault.Duration = 0
	default:
		return fmt.Errorf("unknown fault kind %q", fault.Kind)
	}
	if err := restartNodes(ctx, bed, fault, node); err != nil || !fault.losesData() {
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
