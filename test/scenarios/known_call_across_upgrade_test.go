package scenarios

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// runScenarioWithUpgrade starts a cluster at version. upgradeCluster takes it to cluster.SupportedVersion.
func runScenarioWithUpgrade(t *testing.T, version uint32, scenario func(t *testing.T, f *fixture, upgradeCluster func())) {
	limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = version }
	runScenario(t, simcluster.Config{ShardCount: 16, ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
		scenario(t, f, func() {
			version = cluster.SupportedVersion
			for _, m := range f.ListMachines() {
				m.Stop()
				f.startMachines(m)
				f.requireHealed()
			}
			f.waitUntil("the cluster version rises", time.Minute, func() bool { return f.GetMap().ClusterVersion == version })
			time.Sleep(5 * time.Second)
		})
	})
}

func TestKnownIssueCallThatSpansTheEndOfVersion1TakesEffectTwice(t *testing.T) {
	runScenarioWithUpgrade(t, cluster.Version1, func(t *testing.T, f *fixture, upgradeCluster func()) {
		retried := f.newCall(http.MethodPut, "/bucket/key", "old")
		retried.requireAttempt(1, http.StatusOK)
		upgradeCluster()
		f.newCall(http.MethodPut, "/bucket/key", "new").requireAttempt(1, http.StatusOK)
		var violation error
		if retried.sendAttempt(2); f.fetchText("/bucket/key") != "new" {
			violation = errors.New("attempt 2 replaced a newer object")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

func TestKnownIssueLateAttemptOutlastsABucketDeletionAtVersion2(t *testing.T) {
	runScenarioWithUpgrade(t, cluster.Version2, func(t *testing.T, f *fixture, upgradeCluster func()) {
		f.createOtherBucket(0)
		var calls []*sdkCall
		for index := range 8 {
			call := f.newCall(http.MethodPut, "/other/"+formatKey(index), "old")
			call.requireAttempt(2, http.StatusOK)
			f.newCall(http.MethodDelete, call.request.Target, "").requireAttempt(1, http.StatusNoContent)
			calls = append(calls, call)
		}
		f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
		upgradeCluster()
		f.createOtherBucket(0)
		var violation error
		for _, call := range calls {
			f.newCall(http.MethodPut, call.request.Target, "new").requireAttempt(1, http.StatusOK)
			if call.sendAttempt(1); f.fetchText(call.request.Target) != "new" {
				violation = fmt.Errorf("attempt 1 replaced the newer object %s", call.request.Target)
			}
		}
		knownissues.ExpectFailure(t, violation)
	})
}
