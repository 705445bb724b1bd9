package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

// binaryPath is set once by TestMain.
var binaryPath string

func TestMain(m *testing.M) {
	localcluster.RunWithBinary(func(binary string) error {
		binaryPath = binary
		m.Run()
		return nil
	})
}

func TestLocalClusterCommands(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	for name, test := range map[string]struct{ commandLine, expectedPattern string }{
		"heal": {
			"heal --objects 200 --size 4KiB --put-rate 50 --get-rate 50 --baseline 1s --settle 0s",
			`\nheal_seconds [0-9.]+\nwrites_per_second [0-9.]+\nlatency_ratio [0-9.]+\n$`,
		},
		"media": {
			"media --workloads video,range,refusal --clients 3 --duration 1s --dataset 8MB --rebuild --rebuild-objects 10",
			`slow_failed 0(?s:.*)\nrange +disk_bytes_per_byte [1-9](?s:.*) rebuilds [1-9](?s:.*)existing_key_sent_bytes 0\s+aborted_part_sent_bytes 0\s`,
		},
		"growth":     {"growth --grow-to 4 --objects 500 --rate 20", `\n4 nodes: shards 48, seconds \d+, share_deviation 0\.\d+, moved_ratio [01]\.\d+\nreceivers [1-4]\n$`},
		"throughput": {"throughput --workloads put-4k --workers 2 --duration 500ms --settle 0s", `put-4k +[1-9]`},
		"large-node": {"large-node --references 5000 --put-rate 50 --baseline 200ms", `\nreferences 15000\n(?s:.*)snapshot_seconds [0-9.]+\n$`},
		"feed": {
			"feed --workloads events,replication --put-rate 100 --size 1KiB --duration 1s",
			`events lost_events 0\n(?s:.*)replication lag_p99_ms [1-9]`,
		},
		"faults": {"faults --kinds kill --seed 1 --duration 2s --delay 200ms --clients 4", `faults [1-9](?s:.*)verdict pass\n$`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := runForOutput(t, test.commandLine+" --nodes 3 --shards 3 --binary "+binaryPath+" --dir "+t.TempDir())
			require.NoError(t, err)
			require.Regexp(t, test.expectedPattern, output)
		})
	}
}

func TestLoadMeasuresAWipeInjectedByOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("builds kavrel and starts processes")
	}
	t.Parallel()
	config := testbed.Config{ParentDirectory: t.TempDir(), NodeCount: 4, ShardCount: 4}
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		credentials, wipedNode, path := bed.GetConfig().Credentials, bed.GetNode(3), filepath.Join(t.TempDir(), "load.json")
		commandLine := fmt.Sprintf("load --seed 1 --size 1KiB --preload 100 --access-key %s --secret-key %s --endpoints %s",
			credentials.AccessKey, credentials.SecretKey, bed.GetNode(0).GetEndpoint())
		if _, err := runForOutput(t, commandLine); err != nil {
			return err
		}
		faultTime := time.Unix(time.Now().Unix()+6, 0)
		var injector errgroup.Group
		injector.Go(func() error {
			return errors.Join(s3client.Sleep(ctx, time.Until(faultTime)), wipedNode.Wipe(), wipedNode.Start(ctx))
		})
		output, loadErr := runForOutput(t, fmt.Sprintf("%s --assume-preloaded --put-rate 50 --get-rate 50 --list-rate 20 --read-back --duration 5m --warm-up 0s "+
			"--fault-at %d --fault-nodes %s --admin-addr %[4]s --metrics-addrs %[4]s -o %s", commandLine, faultTime.Unix(), wipedNode.Name, bed.GetNode(0).AdminAddress, path))
		mergeOutput, mergeErr := runForOutput(t, "merge "+path)
		assert.Regexp(t, `^3 of 4 shards(?s:.*)lost_bodies [1-9](?s:.*)\nheal_seconds [0-9.]+\n`, output)
		assert.Equal(t, output, mergeOutput)
		return errors.Join(injector.Wait(), loadErr, mergeErr)
	}))
}
