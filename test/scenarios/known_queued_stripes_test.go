package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueQueuedStripesDelayARebuildOnASlowLink(t *testing.T) {
	const chunkSize, chunkCount, linkBytesPerSecond = 64 << 10, 200, 512 << 10
	config := simcluster.Config{NodeCount: 7, ChunkSize: chunkSize, ConfigureNode: func(_ *machine, config *node.Config) { config.MemoryBytes = 256 << 20 }}
	measureRebuild := func(isCoding bool) (duration time.Duration) {
		runCodingScenario(t, config, 7, "", func(t *testing.T, f *fixture) {
			leader, lost, _ := f.getShardMachines()
			f.putCodedObject("queued", chunkCount*chunkSize)
			require.NoError(t, f.WaitHealed(healTimeout))
			conditions := simcluster.NormalConditions()
			conditions.BytesPerSecond = linkBytesPerSecond
			f.Network.SetConditions(conditions)
			if isCoding {
				requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{ErasureCode: new("2+2")})
				f.waitUntil("the coding runs", 5*time.Minute, func() bool { return len(f.listStripes()) > 0 })
			}
			lost.Kill()
			startTime := time.Now()
			// The stripes can delay the leader's log, which would refuse an unforced removal.
			requireAdminCall(t, leader, adminapi.RemoveNode, adminapi.RemoveRequest{Node: lost.Name, IsForced: true})
			require.NoError(t, f.WaitHealed(healTimeout))
			duration = time.Since(startTime)
		})
		return duration
	}
	var violation error
	if usual, actual := measureRebuild(false), measureRebuild(true); actual > usual*5/4 {
		violation = fmt.Errorf("the rebuild took %s beside coding, expected at most 1.25 times the %s without it", actual, usual)
	}
	knownissues.ExpectFailure(t, violation)
}
