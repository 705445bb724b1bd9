package cluster

import (
	"slices"
	"strings"
)

// DefaultMaxFeedBytes holds about 15 million events.
const DefaultMaxFeedBytes = 4 << 30

// Webhook is an HTTP endpoint that buckets can name in their notification rules. Only the operator defines one.
type Webhook struct {
	Name string `cbor:"1,keyasint,omitempty"`
	URL  string `cbor:"2,keyasint,omitempty"`
	// Secrets sign each delivery. There are two during a rotation.
	Secrets          []string `cbor:"3,keyasint,omitempty"`
	CreatedUnixMilli int64    `cbor:"4,keyasint,omitempty"`
}

const webhookARNPrefix, webhookARNSuffix = "arn:kavrel:sqs::", ":webhook"

// FormatWebhookARN returns the ARN by which a notification configuration names a webhook.
func FormatWebhookARN(name string) string { return webhookARNPrefix + name + webhookARNSuffix }

// ParseWebhookARN is the inverse of FormatWebhookARN.
func ParseWebhookARN(arn string) (name string, isValid bool) {
	name = strings.TrimSuffix(strings.TrimPrefix(arn, webhookARNPrefix), webhookARNSuffix)
	return name, arn == FormatWebhookARN(name)
}

// EventKind classifies an element of a shard's change feed. The values are stored, so they are never renumbered.
type EventKind uint8

// Event kinds. Zero means that a change is no event.
const (
	EventPut EventKind = iota + 1
	EventPost
	EventCopy
	EventCompleteUpload
	EventDelete
	EventDeleteMarker
	EventExpiration
	EventExpirationMarker
	EventTransition
	EventPutTags
	EventDeleteTags
	EventPutACL
	// EventUpdate is any other reason to replicate a version. No notification rule selects it.
	EventUpdate
	// EventGap stands for changes that a queue lacks. No notification rule selects or excludes it.
	EventGap
	// EventScan is a version that the scan of a replication has queued.
	EventScan
)

// eventNames are S3's, without the prefix "s3:".
var eventNames = [...]string{
	EventPut: "ObjectCreated:Put", EventPost: "ObjectCreated:Post", EventCopy: "ObjectCreated:Copy",
	EventCompleteUpload: "ObjectCreated:CompleteMultipartUpload",
	EventDelete:         "ObjectRemoved:Delete", EventDeleteMarker: "ObjectRemoved:DeleteMarkerCreated",
	EventExpiration: "LifecycleExpiration:Delete", EventExpirationMarker: "LifecycleExpiration:DeleteMarkerCreated",
	EventTransition: "LifecycleTransition",
	EventPutTags:    "ObjectTagging:Put", EventDeleteTags: "ObjectTagging:Delete", EventPutACL: "ObjectAcl:Put",
}

// GetName returns the eventName of S3's records, or "" for a kind that has none.
func (k EventKind) GetName() string {
	if int(k) >= len(eventNames) {
		return ""
	}
	return eventNames[k]
}

// IsCreation reports whether the event adds a version with content.
func (k EventKind) IsCreation() bool { return EventPut <= k && k <= EventCompleteUpload }

// IsDeletion reports whether the event removes a version or delete marker permanently.
func (k EventKind) IsDeletion() bool { return k == EventDelete || k == EventExpiration }

// Matches reports whether pattern, such as "s3:ObjectCreated:*", selects the kind.
func (k EventKind) Matches(pattern string) bool {
	name := k.GetName()
	pattern, isValid := strings.CutPrefix(pattern, "s3:")
	group, isWildcard := strings.CutSuffix(pattern, ":*")
	ownGroup, _, hasGroup := strings.Cut(name, ":")
	return isValid && name != "" && (pattern == name || isWildcard && hasGroup && group == ownGroup)
}

// NotificationRule sends the events of the keys with a prefix and a suffix to a webhook.
type NotificationRule struct {
	ID      string `cbor:"1,keyasint,omitempty"`
	Webhook string `cbor:"2,keyasint,omitempty"`
	// Events are patterns for EventKind.Matches.
	Events []string `cbor:"3,keyasint,omitempty"`
	Prefix string   `cbor:"4,keyasint,omitempty"`
	Suffix string   `cbor:"5,keyasint,omitempty"`
}

// MatchesKey reports whether key passes the filter of the rule.
func (r *NotificationRule) MatchesKey(key string) bool {
	return strings.HasPrefix(key, r.Prefix) && strings.HasSuffix(key, r.Suffix)
}

// ListEventKinds returns the kinds that the rule selects, in ascending order.
func (r *NotificationRule) ListEventKinds() (kinds []EventKind) {
	for kind := range EventKind(len(eventNames)) {
		if slices.ContainsFunc(r.Events, kind.Matches) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// Replication sends every version of a bucket to a bucket of a remote. It requires VersioningEnabled.
type Replication struct {
	// ID is random and above zero. A new one starts with a comparison of all versions.
	ID           uint32 `cbor:"1,keyasint,omitempty"`
	Remote       string `cbor:"2,keyasint,omitempty"`
	RemoteBucket string `cbor:"3,keyasint,omitempty"`
	// RuleID, Role and Priority have no effect. A client that has sent them expects them back.
	RuleID   string `cbor:"4,keyasint,omitempty"`
	Role     string `cbor:"5,keyasint,omitempty"`
	Priority int    `cbor:"6,keyasint,omitempty"`
	// RemoteIncarnation is the latest incarnation of the remote bucket for which every shard has started a comparison.
	// The remote bucket has a new one whenever it may have lost versions.
	RemoteIncarnation uint64 `cbor:"7,keyasint,omitempty"`
	// RemoteRecoveryID is the Map.RecoveryID of the remote in that incarnation.
	RemoteRecoveryID RecoveryID `cbor:"8,keyasint,omitempty"`
}

// UsesWebhook reports whether a notification rule of the bucket names the webhook.
func (b *Bucket) UsesWebhook(name string) bool {
	return slices.ContainsFunc(b.Notifications, func(rule NotificationRule) bool { return rule.Webhook == name })
}
