package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestExpiredKeyIsDeletedOnlyByTheClocksOfAMajority(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, expiryTime := f.waitForLeader(cluster.ControlGroup), time.Now().Add(2*time.Minute)
		expiring := requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{ExpiresUnixMilli: expiryTime.UnixMilli()})
		requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{ExpiresUnixMilli: expiryTime.Add(day).UnixMilli()})
		requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{})
		setClockOffsets(year, leader)
		absent := excludeMachines(f.ListMachines(), leader)[0]
		absent.Kill()
		time.Sleep(time.Minute)
		f.startMachines(absent)
		time.Sleep(time.Until(expiryTime) - time.Second)
		require.Len(t, f.GetMap().AccessKeys, 3)
		time.Sleep(3 * time.Second)
		require.Len(t, f.GetMap().AccessKeys, 2)
		require.NotContains(t, f.GetMap().AccessKeys, expiring.AccessKey)
	})
}
