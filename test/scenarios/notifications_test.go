package scenarios

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) subscribeReceivers(receivers ...*simcluster.Receiver) {
	f.t.Helper()
	f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPut, "?notification", simcluster.FormatNotificationConfiguration(receivers...))
}

// waitForNotifications returns the name and key of each, once there are count of them.
func (f *fixture) waitForNotifications(receiver *simcluster.Receiver, count int, timeout time.Duration) (descriptions []string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	simcluster.WaitUntil(ctx, 10*time.Millisecond, func() bool { return len(receiver.ListNotifications()) >= count })
	for _, notification := range receiver.ListNotifications() {
		descriptions = append(descriptions, notification.Name+" "+notification.Key)
	}
	require.GreaterOrEqual(f.t, len(descriptions), count, "%v", descriptions)
	return descriptions
}

func refuseAll(simcluster.Notification) int { return http.StatusServiceUnavailable }

func confirmAll(simcluster.Notification) int { return http.StatusOK }

func TestEventsOutlastAnOutageOfTheirWebhookAndEveryLeader(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		dead, live := f.AddReceiver("dead"), f.AddReceiver("live")
		f.subscribeReceivers(dead, live)
		dead.SetStatus(refuseAll)
		var expected []string
		for _, m := range f.ListMachines() {
			f.putObject(m, "key", objectSize)
			f.deleteObject(m, "key")
			expected = append(expected, "ObjectCreated:Put key", "ObjectRemoved:Delete key")
			require.Equal(t, expected, f.waitForNotifications(live, len(expected), time.Second))
			m.Wipe()
			require.NoError(t, m.Start())
			require.NoError(t, f.WaitHealed(healTimeout))
		}
		time.Sleep(10 * time.Minute)
		require.NoError(t, f.WaitForStatus(time.Second, hasProblem("webhook_behind")))
		described := (*requireAdminCall(t, f.GetMachine(0), adminapi.ListWebhooks, adminapi.Empty{}))[0]
		require.EqualValues(t, len(expected), described.BacklogCount)
		require.Greater(t, described.LagSeconds, 600.0)
		require.Contains(t, described.Error, "status 503")

		dead.SetStatus(confirmAll)
		require.Equal(t, expected, f.waitForNotifications(dead, len(expected), 15*time.Second))
		require.Equal(t, simcluster.AccessKey, dead.ListNotifications()[0].Principal)
		require.NoError(t, f.WaitForStatus(10*time.Second, func(status *adminapi.Status) bool {
			return status.Webhooks[0].BacklogCount == 0 && status.Webhooks[0].Error == ""
		}))
	})
}

func TestRefusedEventDelaysOnlyItsKey(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		receiver, m := f.AddReceiver("receiver"), f.GetMachine(0)
		f.subscribeReceivers(receiver)
		receiver.SetStatus(func(n simcluster.Notification) int {
			if n.Name == "ObjectCreated:Put" && strings.HasPrefix(n.Key, "refused") {
				return http.StatusInternalServerError
			}
			return http.StatusOK
		})
		const count = 20
		for index := range count {
			f.putObject(m, fmt.Sprint("refused", index), 1)
			f.deleteObject(m, fmt.Sprint("refused", index))
			f.putObject(m, formatKey(index), 1)
			require.Len(t, f.waitForNotifications(receiver, index+1, time.Second), index+1)
			time.Sleep(time.Second)
		}
		receiver.SetStatus(confirmAll)
		actual := f.waitForNotifications(receiver, 3*count, 15*time.Second)
		for index := range count {
			require.Less(t, slices.Index(actual, fmt.Sprint("ObjectCreated:Put refused", index)), slices.Index(actual, fmt.Sprint("ObjectRemoved:Delete refused", index)))
		}
	})
}

func TestWebhookGetsTheLastEventsOfADeletedBucket(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		receiver, m := f.AddReceiver("receiver"), f.GetMachine(0)
		f.subscribeReceivers(receiver)
		_, err := simcluster.CallAdmin(t.Context(), m, adminapi.RemoveWebhook, &adminapi.WebhookRequest{Name: "receiver"})
		require.ErrorContains(t, err, "names webhook")
		receiver.SetStatus(refuseAll)
		f.putObject(m, "key", 1)
		f.deleteObject(m, "key")
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "", nil)
		time.Sleep(time.Minute)
		receiver.SetStatus(confirmAll)
		require.Equal(t, []string{"ObjectCreated:Put key", "ObjectRemoved:Delete key"}, f.waitForNotifications(receiver, 2, 15*time.Second))
		time.Sleep(10 * time.Second)
		leader := f.FindLeader(onlyShard).GetNode()
		require.Zero(t, leader.Replicas.OpenShard(leader.Host.GetGroup(onlyShard)).GetShardState().FeedQueueCount)
	})
}
