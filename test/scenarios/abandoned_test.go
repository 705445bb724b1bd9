package scenarios

import (
	"encoding/xml"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The gateway regains its peers within the 10 s for which it repeats a proposal.
func TestOldWriteIsProposedOnlyForAClientThatIsKnownToWait(t *testing.T) {
	for name, test := range map[string]struct {
		method, target, body string
		isProxied            bool
		expectedStatus       int
	}{
		"direct deletion":     {http.MethodDelete, "/bucket/key", "", false, http.StatusNoContent},
		"proxied deletion":    {http.MethodDelete, "/bucket/key", "", true, http.StatusServiceUnavailable},
		"proxied upload":      {http.MethodPut, "/bucket/key", "old", true, http.StatusServiceUnavailable},
		"proxied bucket call": {http.MethodPut, "/bucket?lifecycle", expiryDocument, true, http.StatusServiceUnavailable},
		"proxied batch":       {http.MethodPost, "/bucket?delete", "<Delete><Object><Key>key</Key></Object></Delete>", true, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, gateway, _ := f.getShardMachines()
				f.putObject(gateway, "key", objectSize)
				f.Partition(gateway)
				call := f.newCall(test.method, test.target, test.body)
				if test.isProxied {
					call = call.copyWithProxyID()
				}
				time.AfterFunc(6500*time.Millisecond, f.Network.Heal)
				response, err := gateway.SendS3Request(t.Context(), call.request)
				require.NoError(t, err)
				require.Equal(t, test.expectedStatus, response.Status, "%s", response.Body)
				if response.Status == http.StatusServiceUnavailable {
					require.Contains(t, string(response.Body), "behind a proxy")
					time.Sleep(time.Minute)
					f.requireObjects(leader)
					require.Empty(t, f.GetMap().Buckets[bucketName].LifecycleRules)
				}
			})
		})
	}
}

// The proxy has missed the client's close, so the upload's connection stays open.
func TestOldUploadBehindAProxyUndoesNoNewerWrite(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(t, xml.Unmarshal(f.requireStatus(http.StatusOK, leader, http.MethodPost, "parts?uploads", nil).Body, &upload))
		part := "parts?partNumber=1&uploadId=" + upload.ID
		targets := []string{"unchanged", "overwritten", "deleted", "tagged", "absent", part}
		for _, key := range targets[:4] {
			f.requireStatus(http.StatusOK, gateway, http.MethodPut, key, []byte("first"))
		}
		f.Partition(gateway)
		statuses := make([]int, len(targets))
		var uploads sync.WaitGroup
		for index, target := range targets {
			call := f.newCall(http.MethodPut, "/bucket/"+target, "old", "X-Kavrel-Proxy-Passes-Close", "1").copyWithProxyID()
			uploads.Go(func() {
				if response, err := gateway.SendS3Request(t.Context(), call.request); err == nil {
					statuses[index] = response.Status
				}
			})
		}
		time.Sleep(5 * time.Second)
		f.requireStatus(http.StatusOK, leader, http.MethodPut, "overwritten", []byte("new"))
		f.requireStatus(http.StatusOK, leader, http.MethodPut, part, []byte("new"))
		f.requireStatus(http.StatusOK, leader, http.MethodPut, "tagged?tagging", []byte("<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"))
		f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, "deleted", nil)
		f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, "absent", nil)
		time.AfterFunc(1500*time.Millisecond, f.Network.Heal)
		uploads.Wait()
		require.Equal(t, append([]int{http.StatusOK}, slices.Repeat([]int{http.StatusServiceUnavailable}, len(targets)-1)...), statuses)
		for key, expected := range map[string]string{"unchanged": "old", "overwritten": "new", "tagged": "first"} {
			require.Equal(t, expected, f.fetchText("/bucket/"+key))
		}
		f.requireStatus(http.StatusNotFound, leader, http.MethodGet, "deleted", nil)
		f.requireStatus(http.StatusNotFound, leader, http.MethodGet, "absent", nil)
	})
}

func TestLeaderRefusesAProposalThatArrivesAfterItsDeadline(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, gateway, _ := f.getShardMachines()
				gateway.SetClockOffset(clockOffset)
				time.Sleep(clockSampleDelay)
				f.putObject(gateway, "key", objectSize)
				bucket := f.GetMap().Buckets[bucketName]
				deleteKey := func(checker object.AbandonmentChecker) error {
					deletion := &object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "key"}}}}
					_, err := gateway.GetNode().Gateway.Mutate(object.WithAbandonmentChecker(t.Context(), checker), bucket, deletion)
					return err
				}
				require.ErrorIs(t, deleteKey(&pausingChecker{}), object.ErrRequestAbandoned)
				f.requireObjects(leader)
				f.deleteObject(gateway, "key")
			})
		})
	}
}

// pausingChecker allows one proposal, and then pauses until its client has left.
type pausingChecker struct{ hasPaused bool }

func (c *pausingChecker) CheckAbandonment() (time.Duration, error) {
	if c.hasPaused {
		return 0, object.ErrRequestAbandoned
	}
	c.hasPaused = true
	time.Sleep(2 * time.Second)
	return time.Second, nil
}
