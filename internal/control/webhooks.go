package control

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxWebhookCount bounds cluster.Map.Webhooks. Each has its own connections on every node.
const maxWebhookCount = 100

// webhookChange stores Next under Name, or deletes that record if Next is nil.
type webhookChange struct {
	Name string           `cbor:"1,keyasint,omitempty"`
	Next *cluster.Webhook `cbor:"2,keyasint,omitzero"`
	// IsNew refuses the change if the name is in use.
	IsNew bool `cbor:"3,keyasint,omitempty"`
}

// PutWebhook stores a webhook, and returns once every live node knows it. If isNew, a name in use gets ErrConflict.
func (c *Client) PutWebhook(ctx context.Context, webhook *cluster.Webhook, isNew bool) error {
	return c.executeAndConfirm(ctx, &command{RequiredVersion: cluster.Version5, SetWebhook: &webhookChange{webhook.Name, webhook, isNew}})
}

// RemoveWebhook deletes a webhook. It returns ErrConflict while a bucket names it.
func (c *Client) RemoveWebhook(ctx context.Context, name string) error {
	return c.executeAndConfirm(ctx, &command{RequiredVersion: cluster.Version5, SetWebhook: &webhookChange{Name: name}})
}

func (u *update) setWebhook(change *webhookChange) *refusal {
	var bucketNames []string
	for name, bucket := range u.m.Buckets {
		if bucket.UsesWebhook(change.Name) {
			bucketNames = append(bucketNames, name)
		}
	}
	switch exists := u.m.Webhooks[change.Name] != nil; {
	case exists && change.IsNew:
		return newRefusal(ErrConflict, "webhook %q exists", change.Name)
	case !exists && change.Next == nil:
		return newRefusal(ErrInvalidArgument, "webhook %q does not exist", change.Name)
	case !exists && len(u.m.Webhooks) >= maxWebhookCount:
		return newRefusal(ErrInvalidArgument, "the cluster has %d webhooks, which is the limit", len(u.m.Webhooks))
	case change.Next == nil && len(bucketNames) > 0:
		return newRefusal(ErrConflict, "the notification configuration of bucket %q names webhook %q", slices.Min(bucketNames), change.Name)
	}
	u.Webhooks[change.Name] = change.Next
	return nil
}

// checkSubscriptions refuses a record whose notifications or replication could not work.
func (u *update) checkSubscriptions(bucket *cluster.Bucket) *refusal {
	for _, rule := range bucket.Notifications {
		if u.m.Webhooks[rule.Webhook] == nil {
			return newRefusal(ErrInvalidArgument, "webhook %q does not exist", rule.Webhook)
		}
	}
	if bucket.Replication != nil && bucket.GetTargetVersioning() != cluster.VersioningEnabled {
		return newRefusal(ErrInvalidArgument, "bucket %q needs versioning while it is replicated", bucket.Name)
	}
	return nil
}

// importWebhooks adds those of an export that the cluster lacks.
func (u *update) importWebhooks(webhooks map[string]*cluster.Webhook) *refusal {
	for name, webhook := range webhooks {
		if webhook == nil || webhook.Name != name {
			return newRefusal(ErrInvalidArgument, "the export has a webhook without its name")
		}
		if u.m.Webhooks[name] == nil {
			u.Webhooks[name] = webhook
		}
	}
	return nil
}
