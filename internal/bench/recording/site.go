package recording

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	adminTimeout = 5 * time.Second
	pollInterval = 250 * time.Millisecond
	// maxAttempts of a balancer take about 25 seconds.
	maxAttempts = 16
)

// Site is one bucket of a cluster.
type Site struct {
	Client *s3client.Client
	// Admins may be empty for a recording without a webhook and a replica.
	Admins []*adminapi.Client
	// Receiver is set by AddWebhook.
	Receiver *Receiver
}

// CallAdmin runs operation once, on a random node of site.
func CallAdmin[Request, Response any](ctx context.Context, site *Site, operation adminapi.Operation[Request, Response], request *Request) (*Response, error) {
	if len(site.Admins) == 0 {
		return nil, fmt.Errorf("%s needs an admin address", operation.Path)
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return operation.Call(ctx, site.Admins[rand.IntN(len(site.Admins))], request)
}

// WaitUntil repeats check until it returns nil, and returns its last error after timeout.
func WaitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check()
		if err == nil {
			return nil
		}
		if sleepErr := s3client.Sleep(ctx, pollInterval); sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}

// GetReplication returns the bucket's status as a source or as a replica.
func (s *Site) GetReplication(ctx context.Context) (*adminapi.Replication, error) {
	return CallAdmin(ctx, s, adminapi.GetReplication, &adminapi.ReplicationRequest{Bucket: s.Client.GetBucket()})
}

// ListVersions retries transient failures.
func (s *Site) ListVersions(ctx context.Context, prefix string) ([]s3client.Version, error) {
	return s.Client.ListVersions(ctx, s.Client.NewBalancer(maxAttempts), prefix+"/")
}

func (s *Site) putSetting(ctx context.Context, name, document string) error {
	return s.Client.NewBalancer(maxAttempts).Run(ctx, func(endpoint int) error { return s.Client.PutSetting(ctx, endpoint, name, document) })
}

// EnableVersioning is the precondition of Config.IsVersioned.
func (s *Site) EnableVersioning(ctx context.Context) error {
	return s.putSetting(ctx, "versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
}

// AddWebhook sends the bucket's creations and removals to receiver, which the nodes reach at url. The webhook has the bucket's name.
func (s *Site) AddWebhook(ctx context.Context, receiver *Receiver, url string) error {
	request := &adminapi.WebhookRequest{Name: s.Client.GetBucket(), URL: url}
	if _, err := CallAdmin(ctx, s, adminapi.AddWebhook, request); err != nil {
		request.IsReplacement = true
		if _, replaceErr := CallAdmin(ctx, s, adminapi.AddWebhook, request); replaceErr != nil {
			return errors.Join(err, replaceErr)
		}
	}
	s.Receiver = receiver
	return s.putSetting(ctx, "notification", "<NotificationConfiguration><QueueConfiguration><Queue>"+cluster.FormatWebhookARN(request.Name)+
		"</Queue><Event>s3:ObjectCreated:*</Event><Event>s3:ObjectRemoved:*</Event></QueueConfiguration></NotificationConfiguration>")
}

// checkWebhookBacklog returns nil if every shard reports that the webhook has all events.
func (s *Site) checkWebhookBacklog(ctx context.Context) error {
	webhooks, err := CallAdmin(ctx, s, adminapi.ListWebhooks, &adminapi.Empty{})
	if err != nil {
		return err
	}
	for _, webhook := range *webhooks {
		if webhook.Name == s.Client.GetBucket() && (webhook.BacklogCount > 0 || webhook.UnknownShardCount > 0) {
			return fmt.Errorf("the webhook has a backlog: %+v", webhook.FeedProgress)
		}
	}
	return nil
}
