package process

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestDamagedBodyFilesAreRefilledWithoutARestart(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*localcluster.Node) error{
		"deleted":   func(node *localcluster.Node) error { return damageSegments(node, os.Remove) },
		"truncated": func(node *localcluster.Node) error { return damageSegments(node, truncateSegment) },
		"rotted": func(node *localcluster.Node) error {
			_, err := node.CorruptBodies(rand.New(rand.NewPCG(1, 0)), 100)
			return err
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error { return checkRefill(ctx, bed, damage) })
		})
	}
}

func checkRefill(ctx context.Context, bed *testbed.Testbed, damage func(*localcluster.Node) error) error {
	generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), 1)
	if err != nil {
		return err
	}
	node := bed.GetNode(1)
	err = runUnderLoad(ctx, generator, func() error { return errors.Join(damage(node), bed.RepairCorruption(ctx)) })
	if err != nil {
		return err
	}
	metrics, err := node.ScrapeMetrics(ctx)
	if err == nil && metrics.GetSum("kavrel_repair_fetched_bodies_total") == 0 {
		err = fmt.Errorf("%s fetched no body, so the damage hit none", node.Name)
	}
	return errors.Join(err, bed.VerifyHealed(ctx))
}

func truncateSegment(path string) error { return os.Truncate(path, 100_000) }

func damageSegments(node *localcluster.Node, damage func(path string) error) error {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "bodies", "*.segment"))
	for _, path := range paths {
		err = errors.Join(err, damage(path))
	}
	return err
}
