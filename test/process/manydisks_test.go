package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestNodeWithTwelveDisksLosesOneAndThenAll(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		node := bed.GetNode(1)
		var directories []string
		for index := range 12 {
			directories = append(directories, filepath.Join(node.DataDirectory, fmt.Sprint("disk", index)))
			node.ExtraFlags = append(node.ExtraFlags, "--body-dir", directories[index])
		}
		if err := emptyDirectories(ctx, node, []string{filepath.Join(node.DataDirectory, "bodies")}); err != nil {
			return err
		}
		generator, err := newGenerator(ctx, bed, listOtherEndpoints(bed, node), 1)
		if err != nil {
			return err
		}
		for _, lost := range [][]string{listUsedDirectories(directories)[:1], directories} {
			err := runUnderLoad(ctx, generator, func() error {
				return errors.Join(emptyDirectories(ctx, node, lost), bed.WaitHealed(ctx, healTimeout))
			})
			if err = errors.Join(err, bed.VerifyHealed(ctx)); err != nil {
				return fmt.Errorf("after the loss of %d disks: %w", len(lost), err)
			}
			metrics, err := node.ScrapeMetrics(ctx)
			if err != nil || metrics.GetSum("kavrel_repair_fetched_bodies_total") == 0 {
				return errors.Join(err, fmt.Errorf("%s fetched no body after the loss of %d disks", node.Name, len(lost)))
			}
		}
		if usedCount := len(listUsedDirectories(directories)); usedCount < 2 {
			return fmt.Errorf("%d disks of %s have bodies, expected several", usedCount, node.Name)
		}
		return nil
	})
}

// emptyDirectories restarts node without the contents of directories.
func emptyDirectories(ctx context.Context, node *localcluster.Node, directories []string) error {
	err := node.Stop()
	for _, directory := range directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return errors.Join(err, node.Start(ctx), node.WaitReady(ctx))
}

func listUsedDirectories(directories []string) (used []string) {
	for _, directory := range directories {
		if segments, _ := filepath.Glob(filepath.Join(directory, "*.segment")); len(segments) > 0 {
			used = append(used, directory)
		}
	}
	return used
}
