package scenarios

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestImportedBucketInheritsNothingFromItsDeletedPredecessor(t *testing.T) {
	for name, isRecovered := range map[string]bool{"plain": false, "after a recovery": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
				voters := f.listVoters(cluster.ControlGroup)
				asked := voters[0]
				earlier := requireAdminCall(t, asked, adminapi.Export, adminapi.Empty{})
				for range 8 {
					f.requireStatus(http.StatusOK, asked, http.MethodPut, "?versioning", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
					f.requireStatus(http.StatusOK, asked, http.MethodPut, "?versioning", []byte("<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"))
				}
				later := requireAdminCall(t, asked, adminapi.Export, adminapi.Empty{})
				f.requireStatus(http.StatusNoContent, asked, http.MethodDelete, "", nil)
				if isRecovered {
					voters[1].Kill()
					voters[2].Kill()
					f.recoverLostMajority(asked)
					time.Sleep(time.Minute)
				}
				requireAdminCall(t, asked, adminapi.Import, adminapi.ImportRequest{Backup: *later})
				time.Sleep(10 * time.Second)
				f.requireStatus(http.StatusNoContent, asked, http.MethodDelete, "", nil)
				requireAdminCall(t, asked, adminapi.Import, adminapi.ImportRequest{Backup: *earlier})

				f.putObject(asked, "key", objectSize)
				f.deleteObject(asked, "key")
				require.NotContains(t, string(f.requireStatus(http.StatusOK, asked, http.MethodGet, "?versions", nil).Body), "<Key>")
			})
		})
	}
}

// importLostBucket exports the bucket "newer" with the object "key", loses it in a recovery and imports it. It needs four nodes.
func (f *fixture) importLostBucket(t *testing.T, afterExport func(gateway *machine)) (gateway *machine) {
	voters := f.listVoters(cluster.ControlGroup)
	survivor, outsider := voters[0], excludeMachines(f.ListMachines(), voters...)[0]
	survivor.Stop()
	time.Sleep(5 * time.Second)
	requireAdminCall(t, outsider, adminapi.CreateBucket, adminapi.Bucket{Name: "newer"})
	require.Equal(t, http.StatusOK, f.sendWithHeader(outsider, http.MethodPut, "/newer/key", nil))
	export := requireAdminCall(t, outsider, adminapi.Export, adminapi.Empty{})
	afterExport(outsider)
	time.Sleep(time.Second)
	var replacedMaps []cluster.MapLink
	for _, m := range []*machine{outsider, voters[1]} {
		replacedMaps = append(replacedMaps, m.GetNode().Control.GetMap().GetPosition().GetLink())
	}
	voters[1].Kill()
	voters[2].Kill()
	outsider.Stop()
	f.startMachines(survivor)
	time.Sleep(10 * time.Second)

	// Only the control group is recovered, and discards the newer map.
	recovery := control.Recovery{
		ID: control.NewRecoveryID(), Voter: cluster.NewReplicaID(survivor.GetNode().Endpoint.Node(), 256),
		Kept: survivor.GetNode().Control.SurveyMaps(t.Context()).SelectHead(control.HeadPreference{}), ReplacedMaps: replacedMaps,
	}
	require.NoError(t, survivor.GetNode().Control.RecoverControlGroup(t.Context(), recovery))
	f.startMachines(outsider, voters[1])
	time.Sleep(time.Minute)
	require.NotContains(t, f.GetMap().Buckets, "newer")

	requireAdminCall(t, survivor, adminapi.Import, adminapi.ImportRequest{Backup: *export})
	return outsider
}

func TestImportedBucketThatARecoveryLostHasItsObjects(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		gateway := f.importLostBucket(t, func(*machine) {})
		require.Equal(t, http.StatusOK, f.sendWithHeader(gateway, http.MethodGet, "/newer/key", nil))
	})
}

func TestImportedBucketHasTheVersioningThatWasSetAfterTheExport(t *testing.T) {
	for _, status := range []string{"Enabled", "Suspended"} {
		runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
			sendRequest := func(gateway *machine, method, target, body string) string {
				response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: method, Target: target, Body: []byte(body)})
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.Status, "%s %s", method, target)
				return string(response.Body)
			}
			gateway := f.importLostBucket(t, func(m *machine) {
				sendRequest(m, http.MethodPut, "/newer?versioning", strings.Replace(enabledVersioningDocument, "Enabled", status, 1))
			})
			sendRequest(gateway, http.MethodPut, "/newer/key", "")
			require.Contains(t, sendRequest(gateway, http.MethodGet, "/newer?versioning", ""), status)
			require.Equal(t, status == "Enabled", strings.Count(sendRequest(gateway, http.MethodGet, "/newer?versions", ""), "<Version>") == 2)
		})
	}
}
