package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRestoredVotersServeAsASecondClusterAtVersion2(t *testing.T) {
	limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = cluster.Version2 }
	runScenario(t, simcluster.Config{ShardCount: 1, ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
		restored := f.ListMachines()
		var images []simcluster.Disks
		for _, m := range restored {
			m.Stop()
			images = append(images, m.CaptureImage())
		}
		f.startMachines(restored...)
		added := []*machine{f.AddMachine(), f.AddMachine(), f.AddMachine()}
		f.startMachines(added...)
		time.Sleep(time.Minute)
		for _, m := range restored {
			requireAdminCall(t, added[0], adminapi.SetDraining, adminapi.NodeFlagRequest{Node: m.Name, IsSet: true})
		}
		time.Sleep(time.Minute)
		f.requireHealed()
		for _, m := range f.ListMachines() {
			m.Stop()
		}
		for index, m := range restored {
			m.RestoreImage(images[index])
			m.CutPower(0)
		}
		f.startMachines(restored...)
		time.Sleep(10 * time.Second)
		f.startMachines(added...)
		time.Sleep(time.Minute)
		var violation error
		if send(restored[0], http.MethodPut, "key", []byte("restored")).Status == http.StatusOK && send(added[0], http.MethodGet, "key", nil).Status == http.StatusNotFound {
			violation = errors.New("an added node answers 404 for a write that a restored node has acknowledged")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
