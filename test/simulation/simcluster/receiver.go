package simcluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7/pkg/notification"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// Notification is a record or a gap that a Receiver has confirmed.
type Notification struct {
	// Name is the eventName, or the reason of a gap.
	Name, Bucket, Key, VersionID, ETag, Sequencer, Principal string
	IsGap                                                    bool
}

// Receiver is the server of a webhook, on a network host with the webhook's name.
type Receiver struct {
	ARN string

	getStatus     atomic.Pointer[func(Notification) int]
	mutex         sync.Mutex
	notifications []Notification
	messageIDs    map[string]bool
}

// AddReceiver starts a receiver that confirms everything, and adds its webhook to the cluster.
func (c *Cluster) AddReceiver(name string) *Receiver {
	host, r := c.Network.StartHost(name), &Receiver{messageIDs: map[string]bool{}}
	listener, err := host.Listen(name + ":80")
	require.NoError(c.t, err)
	r.SetStatus(func(Notification) int { return http.StatusOK })
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if received, err := parseNotification(request); err == nil {
			w.WriteHeader(r.receive(request.Header.Get("Webhook-Id"), received))
		} else {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	c.deferClose(func() { _ = server.Close() })
	webhook, err := CallAdmin(c.t.Context(), c.GetMachine(0), adminapi.AddWebhook, &adminapi.WebhookRequest{Name: name, URL: "http://" + name})
	require.NoError(c.t, err)
	r.ARN = webhook.ARN
	return r
}

func parseNotification(request *http.Request) (Notification, error) {
	var document struct {
		Records                                   []notification.Event
		Reason, Bucket, Key, VersionID, Sequencer string
	}
	if err := json.NewDecoder(request.Body).Decode(&document); err != nil {
		return Notification{}, err
	}
	n := Notification{Name: document.Reason, Bucket: document.Bucket, Key: document.Key, VersionID: document.VersionID, Sequencer: document.Sequencer, IsGap: true}
	for _, record := range document.Records {
		object := record.S3.Object
		n = Notification{record.EventName, record.S3.Bucket.Name, object.Key, object.VersionID, object.ETag, object.Sequencer, record.UserIdentity.PrincipalID, false}
	}
	var err error
	n.Key, err = url.QueryUnescape(n.Key)
	return n, err
}

func (r *Receiver) receive(messageID string, n Notification) int {
	status := (*r.getStatus.Load())(n)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if status == http.StatusOK && !r.messageIDs[messageID] {
		r.messageIDs[messageID], r.notifications = true, append(r.notifications, n)
	}
	return status
}

// SetStatus makes getStatus, which may block, decide each response.
func (r *Receiver) SetStatus(getStatus func(Notification) int) { r.getStatus.Store(&getStatus) }

// ListNotifications returns each confirmed message once, in the order of arrival.
func (r *Receiver) ListNotifications() []Notification {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.notifications)
}

// FormatNotificationConfiguration returns the document that sends all creations, removals and expiries to receivers.
func FormatNotificationConfiguration(receivers ...*Receiver) []byte {
	document := []byte("<NotificationConfiguration>")
	for _, r := range receivers {
		document = fmt.Appendf(document, "<QueueConfiguration><Queue>%s</Queue><Event>s3:ObjectCreated:*</Event>"+
			"<Event>s3:ObjectRemoved:*</Event><Event>s3:LifecycleExpiration:*</Event></QueueConfiguration>", r.ARN)
	}
	return append(document, "</NotificationConfiguration>"...)
}
