package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/chunkstore"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/freespace"
	"github.com/kavrel/kavrel/internal/replica"
)

func TestStopAndRemovalCountTheSameVoters(t *testing.T) {
	usableDisk := adminapi.DiskStatus{IsInService: true, FreeBytes: 1 << 30}
	for name, change := range map[string]func(fixture){
		"stopping":    func(f fixture) { f.modify(func(r *replica.Report) { r.IsStopping = true }, 3) },
		"stalled log": func(f fixture) { f.modify(func(r *replica.Report) { r.IsLogStalled = true }, 3) },
		"rolled back": func(f fixture) { f.modify(func(r *replica.Report) { r.IsRolledBack = true }, 3) },
		"not current": func(f fixture) { f.modify(loseQuorum, 3) },
		"full body disk": func(f fixture) {
			f.Reports[3].Disks[0].State = string(chunkstore.DiskFull)
		},
		"stalled body disk of an older release": func(f fixture) { f.Reports[3].Disks[0].State = string(chunkstore.DiskStalled) },
		"stalled second body disk that is full": func(f fixture) {
			f.Reports[3].Disks = append(f.Reports[3].Disks, adminapi.DiskStatus{IsInService: true, IsStalled: true, State: string(chunkstore.DiskFull)})
		},
		"full metadata volume": func(f fixture) {
			f.Reports[3].MetadataVolume = &adminapi.MetadataVolume{Level: freespace.LevelLow.String()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(7, 1)
			f.Reports[3].Disks = []adminapi.DiskStatus{usableDisk}
			require.True(t, f.CheckStop([]cluster.NodeID{1}).IsSafe)
			require.NoError(t, f.CheckRemoval(1))

			change(f)
			require.False(t, f.CheckStop([]cluster.NodeID{1}).IsSafe)
			require.ErrorContains(t, f.CheckRemoval(1), "node3")
			require.True(t, f.CheckStop([]cluster.NodeID{3}).IsSafe)
			require.NoError(t, f.CheckRemoval(3))
		})
	}
}
