package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// putBetweenRefusedObjects writes the key "accepted/key" after and before 30 larger objects under "refused/".
func (f *fixture) putBetweenRefusedObjects(m *machine) {
	for index := range 60 {
		if f.putObject(m, fmt.Sprint("refused/", index), 2000); index == 29 {
			f.putObject(m, "accepted/key", 1)
		}
	}
}

func TestInvalidMessagesDelayNoOtherKey(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		receiver := f.AddReceiver("receiver")
		f.subscribeReceivers(receiver)
		receiver.SetStatus(func(n simcluster.Notification) int {
			if n.Key == "accepted/key" {
				return http.StatusOK
			}
			return http.StatusBadRequest
		})
		f.putBetweenRefusedObjects(f.GetMachine(0))
		require.Equal(t, []string{"ObjectCreated:Put accepted/key"}, f.waitForNotifications(receiver, 1, time.Second))
	})
}

func TestFullPrefixOfAReplicaDelaysNoOtherPrefix(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		requireAdminCall(t, m, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: replicaName, PrefixBytes: new(int64(1000))})
		f.waitForModel(m)
		f.putBetweenRefusedObjects(m)
		time.Sleep(time.Second)
		require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodHead, "/accepted/key", nil).Status)
		require.Equal(t, http.StatusNotFound, f.sendToReplica(m, http.MethodHead, "/refused/0", nil).Status)
	})
}
