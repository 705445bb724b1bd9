// Package process tests clusters of real server processes under load and faults.
package process

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	healTimeout     = 2 * time.Minute
	preloadCount    = 400
	readBackWorkers = 16
	// loadInterval is how long the load runs between two steps of a test.
	loadInterval = 500 * time.Millisecond
)

// binaryPath is set once by TestMain.
var binaryPath string

// getServerLauncher returns the command that runs a node without capabilities, as the files in deploy do. Only root has any.
// An earlier release keeps them, because its graceful stop needs CAP_NET_ADMIN.
func getServerLauncher() []string {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		return nil
	}
	return []string{"sh", "-c", `if [ "$1" = "$0" ]; then exec setpriv --bounding-set=-all --inh-caps=-all "$@"; fi; exec "$@"`, binaryPath}
}

func TestMain(m *testing.M) {
	// Each cluster gets two cores, because repair slows to its floor on saturated ones. The command line overrides this.
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/2, 1))); err != nil {
		panic(err)
	}
	localcluster.RunWithBinary(func(binary string) error {
		binaryPath = binary
		m.Run()
		return nil
	})
}

// buildConfig also marks the test as parallel, since each cluster has its own addresses.
func buildConfig(t *testing.T, nodeCount int) testbed.Config {
	t.Parallel()
	return testbed.Config{
		Binary: binaryPath, ServerLauncher: getServerLauncher(), NodeCount: nodeCount, ShardCount: 2 * nodeCount, HealTimeout: healTimeout, Progress: t.Output(),
	}
}

// runCluster calls test with a new cluster. A returned error preserves the nodes' logs.
func runCluster(t *testing.T, nodeCount int, test func(context.Context, *testbed.Testbed) error) {
	require.NoError(t, testbed.Run(t.Context(), buildConfig(t, nodeCount), test))
}

// newGenerator returns a generator with preloaded keys, whose every copy exists.
func newGenerator(ctx context.Context, bed *testbed.Testbed, endpoints []string, maxAttempts int) (*load.Generator, error) {
	client, err := bed.NewClient(endpoints, time.Minute)
	if err != nil {
		return nil, err
	}
	generator, err := load.NewGenerator(client, load.Config{
		DatasetConfig: load.DatasetConfig{Seed: uint64(time.Now().UnixNano()), MinSize: 1 << 10, MaxSize: 64 << 10, PrefixCount: 20, DeleteFraction: 0.2},
		MaxAttempts:   maxAttempts, ShouldCheckETags: true,
	})
	if err != nil {
		return nil, err
	}
	return generator, errors.Join(generator.Preload(ctx, preloadCount, readBackWorkers).Check(), bed.WaitHealed(ctx, healTimeout))
}

// runUnderLoad calls action during writes, overwrites, deletions, reads and listings, and then reads every key back.
// Any failed operation or wrong answer is an error.
func runUnderLoad(ctx context.Context, generator *load.Generator, action func() error) error {
	stop := make(chan struct{})
	var loadErr error
	var clients sync.WaitGroup
	clients.Go(func() {
		report, err := generator.Run(ctx, load.Workload{
			Stop: stop, Write: load.Stream{Rate: 100, Workers: 64}, Get: load.Stream{Rate: 100, Workers: 64}, List: load.Stream{Rate: 5, Workers: 8},
			UpdateFraction: 0.5, ZipfExponent: load.DefaultZipfExponent,
		})
		if loadErr = err; err == nil {
			// A slow machine may fall behind the schedule, which is no failure of the cluster.
			for kind, total := range report.Totals {
				total.Unsent = 0
				report.Totals[kind] = total
			}
			loadErr = report.Check()
		}
	})
	time.Sleep(loadInterval)
	err := action()
	time.Sleep(loadInterval)
	close(stop)
	clients.Wait()
	return errors.Join(err, loadErr, generator.ReadBack(ctx, readBackWorkers).Check())
}

func listOtherEndpoints(bed *testbed.Testbed, node *localcluster.Node) []string {
	return slices.Delete(bed.ListEndpoints(), node.Index, node.Index+1)
}

func readStatus(ctx context.Context, bed *testbed.Testbed) (status adminapi.Status, err error) {
	err = bed.ReadStatus(ctx, &status)
	return status, err
}

// waitUntil polls condition until it holds, fails or healTimeout has passed.
func waitUntil(description string, condition func() (bool, error)) error {
	return waitWithTimeout(healTimeout, description, condition)
}

func waitWithTimeout(timeout time.Duration, description string, condition func() (bool, error)) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if isMet, err := condition(); isMet || err != nil {
			return err
		}
	}
	return fmt.Errorf("timeout of %s waiting until %s", timeout, description)
}
