package admin

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/feed"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/webhook"
)

var webhookNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// AddWebhook defines or changes a webhook, and returns any secret that it has generated. It sends no request to the URL.
func (s *Server) AddWebhook(ctx context.Context, request *adminapi.WebhookRequest) (*adminapi.Webhook, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	secret := webhook.GenerateSecret()
	record := &cluster.Webhook{Name: request.Name, URL: request.URL, Secrets: []string{secret}, CreatedUnixMilli: s.config.Clock.Now().UnixMilli()}
	switch previous := m.Webhooks[request.Name]; {
	case !webhookNamePattern.MatchString(request.Name):
		return nil, newBadRequest("the name is %q, expected 1 to 63 letters, digits, dots, hyphens and underscores", request.Name)
	case request.IsReplacement && previous == nil:
		return nil, newError(http.StatusConflict, "webhook %q does not exist; omit --replace to add it", request.Name)
	case !request.IsReplacement && previous != nil:
		return nil, newError(http.StatusConflict, "webhook %q exists; add --replace to change it", request.Name)
	case request.IsReplacement:
		record.Secrets, record.CreatedUnixMilli = []string{secret, previous.Secrets[0]}, previous.CreatedUnixMilli
		if !request.RotatesSecret {
			record.Secrets, secret = record.Secrets[1:], ""
		}
	}
	if _, err := webhook.NewTarget(webhook.Config{Name: record.Name, URL: record.URL, Secrets: record.Secrets}); err != nil {
		return nil, newBadRequest("%v", err)
	}
	if err := s.config.Control.PutWebhook(ctx, record, !request.IsReplacement); err != nil {
		return nil, err
	}
	described := describeWebhook(m, record)
	described.Secret = secret
	return &described, nil
}

// ListWebhooks returns the webhooks in name order, with their backlogs and without their secrets.
func (s *Server) ListWebhooks(ctx context.Context, _ *adminapi.Empty) (*[]adminapi.Webhook, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil || len(m.Webhooks) == 0 {
		return &[]adminapi.Webhook{}, err
	}
	return new(describeWebhooks(m, s.config.Feed.SurveyQueues(ctx, m, 0))), nil
}

// RemoveWebhook deletes a webhook that no bucket names, and its undelivered events.
func (s *Server) RemoveWebhook(ctx context.Context, request *adminapi.WebhookRequest) (*adminapi.Empty, error) {
	return &adminapi.Empty{}, s.config.Control.RemoveWebhook(ctx, request.Name)
}

func describeWebhook(m *cluster.Map, record *cluster.Webhook) adminapi.Webhook {
	described := adminapi.Webhook{Name: record.Name, ARN: cluster.FormatWebhookARN(record.Name)}
	if parsed, err := url.Parse(record.URL); err == nil {
		described.Origin = parsed.Scheme + "://" + parsed.Host
	}
	for name, bucket := range m.Buckets {
		if bucket.UsesWebhook(record.Name) {
			described.Buckets = append(described.Buckets, name)
		}
	}
	slices.Sort(described.Buckets)
	return described
}

func describeWebhooks(m *cluster.Map, survey *feed.Survey) (webhooks []adminapi.Webhook) {
	for _, name := range slices.Sorted(maps.Keys(m.Webhooks)) {
		described, progress := describeWebhook(m, m.Webhooks[name]), survey.GetWebhookProgress(name)
		described.FeedProgress = describeProgress(progress, survey.GetLag(progress, m.Webhooks[name].CreatedUnixMilli))
		webhooks = append(webhooks, described)
	}
	return webhooks
}

func describeProgress(progress feed.Progress, lag time.Duration) adminapi.FeedProgress {
	return adminapi.FeedProgress{
		BacklogCount: progress.EventCount, BacklogBytes: progress.EventBytes, LagSeconds: lag.Seconds(),
		DroppedCount: progress.DroppedCount, UnknownShardCount: progress.UnknownShardCount, Error: progress.Error,
	}
}

// startFeedSurvey returns the function that waits for the survey, and adds the consumers of the feed to a status.
func (s *Server) startFeedSurvey(ctx context.Context) func(*adminapi.Status) {
	m := s.config.Control.GetMap()
	waitForReplicas := s.startReplicaSurvey(ctx, m)
	if !feed.IsInUse(m) {
		return func(status *adminapi.Status) {
			status.Replications = waitForReplicas()
			health.AddFeedProblems(status)
		}
	}
	surveys := make(chan *feed.Survey, 1)
	go func() { surveys <- s.config.Feed.SurveyQueues(ctx, m, 0) }()
	return func(status *adminapi.Status) {
		survey := <-surveys
		status.Webhooks, status.Replications = describeWebhooks(m, survey), append(describeReplications(m, survey), waitForReplicas()...)
		health.AddFeedProblems(status)
	}
}

// setFeedLimit takes nil for no change.
func (s *Server) setFeedLimit(settings *cluster.Settings, byteCount *int64) error {
	const minBytes, maxBytes = 1 << 20, 1 << 40
	switch version := s.config.Control.GetMap().ClusterVersion; {
	case byteCount == nil || *byteCount == cluster.DefaultMaxFeedBytes && settings.MaxFeedBytes == 0:
	case *byteCount < minBytes || *byteCount > maxBytes:
		return newBadRequest("feed-limit is %d bytes, expected 1 MiB to 1 TiB", *byteCount)
	case version < cluster.Version5:
		return newError(http.StatusConflict, "feed-limit requires cluster version %d, and the cluster has version %d", cluster.Version5, version)
	default:
		settings.MaxFeedBytes = *byteCount
	}
	return nil
}
