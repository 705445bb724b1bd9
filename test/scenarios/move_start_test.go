package scenarios

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestEachHostIsNotifiedOfTheStartOfARebuild(t *testing.T) {
	var notificationCount atomic.Int32
	configureNode := func(_ *machine, config *node.Config) { config.OnMoveStart = func() { notificationCount.Add(1) } }
	runScenario(t, simcluster.Config{NodeCount: 3, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		notificationCount.Store(0)
		f.putObject(f.GetMachine(0), "key", objectSize)
		require.Zero(t, notificationCount.Load())
		f.wipeAndHeal(f.GetMachine(2), f.GetMachine(0))
		require.EqualValues(t, 3, notificationCount.Load())
	})
}
