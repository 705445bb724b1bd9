package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// One in upgradeRatio schedules starts at an earlier cluster version, and is upgraded node by node during its faults.
const upgradeRatio = 4

func hasUpgrade(seed uint64) bool { return seed%upgradeRatio == upgradeRatio-1 }

// getInitialVersion returns the version that the nodes of a schedule support before its upgrade, or zero without one.
// The schedules with an upgrade take each earlier serving version in turn.
func getInitialVersion(seed uint64) uint32 {
	if !hasUpgrade(seed) {
		return 0
	}
	return uint32(cluster.MinServingVersion + seed/upgradeRatio%(cluster.SupportedVersion-cluster.MinServingVersion))
}

// drawUpgrade returns a step that starts within the first two thirds of scheduleDuration.
func drawUpgrade(random *rand.Rand, scheduleDuration time.Duration) step {
	return step{
		kind: &faultKind{"upgrade", (*fault).upgradeNodes}, start: time.Duration(random.Int64N(int64(scheduleDuration * 2 / 3))).Round(time.Microsecond),
		duration: drawDuration(random, 100*time.Millisecond, 10*time.Second), seed: random.Uint64(),
	}
}

// upgradeNodes restarts each node with the present release. When the step ends, it restarts the remaining ones without a pause.
func (f *fault) upgradeNodes() {
	f.overrides.hasPreviousRelease.Store(false)
	for _, h := range f.listHosts() {
		h.Stop()
		async.Sleep(f.ctx, drawDuration(f.random, 10*time.Millisecond, 3*time.Second))
	}
}
