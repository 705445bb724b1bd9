package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/webhook"
)

// notifier is the consumer of a webhook's queue.
type notifier struct {
	service *Service
	shard   cluster.GroupID
	queue   *object.FeedQueue
}

func (s *Service) newConsumer(shard replica.Shard, queue *object.FeedQueue) consumer {
	if queue.ID.IsReplication() {
		return s.newSender(shard.GetFeed(), queue)
	}
	return &notifier{s, shard.ID(), queue}
}

func (*notifier) getOrderKey(event *object.FeedEvent) uint64 { return hashObjectKey(event) }

func (*notifier) compareScanPage(context.Context) (*object.FeedScanStep, error) { return nil, nil }

func (n *notifier) deliverEvent(ctx context.Context, event *object.FeedEvent) error {
	name := n.queue.Webhook
	target, err := n.service.openWebhook(name)
	if err == nil {
		err = target.Deliver(ctx, n.buildMessage(event))
	}
	if ctx.Err() == nil {
		n.service.metrics.webhookDeliveries.WithLabelValues(name, formatResult(err)).Inc()
	}
	if errors.Is(err, webhook.ErrInvalidMessage) {
		return eventError{err}
	}
	return err
}

func (n *notifier) buildMessage(event *object.FeedEvent) webhook.Message {
	eventTime := time.UnixMilli(event.UnixMilli)
	if event.Kind == cluster.EventGap {
		gap := webhook.Gap{
			Reason: string(event.GapReason), Bucket: n.queue.BucketName, Shard: uint32(n.shard), Position: event.Position,
			Key: event.Key, VersionID: event.VersionID.String(), EndTime: time.UnixMilli(event.GapEndUnixMilli),
		}
		if event.GapReason == object.GapOverflow || event.GapReason == object.GapWriteOff {
			gap.StartTime = eventTime
		}
		return webhook.NewGapMessage(gap)
	}
	record := webhook.Event{
		Name: event.Kind.GetName(), Time: eventTime, Position: event.Position, ConfigurationID: event.RuleID,
		Bucket: n.queue.BucketName, Key: event.Key, VersionID: event.VersionID.String(), PrincipalID: webhook.ServicePrincipal,
		HasContent: event.Kind.IsCreation() || event.Kind >= cluster.EventTransition, SizeBytes: event.Size, ETag: event.ETag,
	}
	if origin := event.Origin; origin != nil {
		record.PrincipalID, record.SourceAddress, record.RequestID = origin.Principal, origin.SourceAddress, origin.RequestID
	}
	return webhook.NewMessage(record)
}

func (s *Service) openWebhook(name string) (*webhook.Target, error) {
	var record *cluster.Webhook
	if m := s.config.Control.GetMap(); m != nil {
		record = m.Webhooks[name]
	}
	if record == nil {
		return nil, fmt.Errorf("webhook %q is not in this node's map", name)
	}
	return s.webhooks.get(name, codec.Marshal(record), func() (*webhook.Target, error) {
		return webhook.NewTarget(webhook.Config{Name: name, URL: record.URL, Secrets: record.Secrets, Dial: s.config.Dial})
	})
}
