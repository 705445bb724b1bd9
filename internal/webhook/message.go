package webhook

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// MaxEventCount bounds the records of one message.
const MaxEventCount = 100

const timeLayout = "2006-01-02T15:04:05.000Z"

// EventName is S3's name of an event type, without the prefix "s3:" that a bucket's configuration has.
type EventName string

// The names of the events.
const (
	ObjectCreatedPut                       EventName = "ObjectCreated:Put"
	ObjectCreatedPost                      EventName = "ObjectCreated:Post"
	ObjectCreatedCopy                      EventName = "ObjectCreated:Copy"
	ObjectCreatedCompleteMultipartUpload   EventName = "ObjectCreated:CompleteMultipartUpload"
	ObjectRemovedDelete                    EventName = "ObjectRemoved:Delete"
	ObjectRemovedDeleteMarkerCreated       EventName = "ObjectRemoved:DeleteMarkerCreated"
	LifecycleExpirationDelete              EventName = "LifecycleExpiration:Delete"
	LifecycleExpirationDeleteMarkerCreated EventName = "LifecycleExpiration:DeleteMarkerCreated"
	LifecycleTransition                    EventName = "LifecycleTransition"
)

func (n EventName) hasContent() bool {
	return strings.HasPrefix(string(n), "ObjectCreated:") || n == LifecycleTransition
}

// Position orders the events of one key: by the first sequence of their log entry, and then by their index in it.
type Position struct {
	Sequence uint64
	Index    uint32
}

// formatSequencer has a fixed length, because AWS has documented both left and right padding for comparisons.
func (p Position) formatSequencer() string { return fmt.Sprintf("%016X%08X", p.Sequence, p.Index) }

// Event is one committed change of an object.
type Event struct {
	Name     EventName
	Time     time.Time
	Position Position
	Region   string
	// ConfigurationID names the rule of the bucket that selected the event.
	ConfigurationID string
	Bucket, OwnerID string
	// VersionID is empty in a bucket without versioning.
	Key, VersionID string
	// SizeBytes and ETag are omitted from a removal.
	SizeBytes int64
	ETag      string
	// PrincipalID, SourceAddress and RequestID describe the request, as far as it is known.
	PrincipalID, SourceAddress, RequestID string
}

// Message is the body of one request. Equal content gives an equal ID, also on another node, so a receiver can skip a repetition.
type Message struct {
	id   string
	body []byte
}

type jsonObject = map[string]any

func newMessage(document jsonObject) Message {
	body, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("webhook: encode strings and integers: %v", err))
	}
	digest := sha256.Sum256(body)
	return Message{id: "msg_" + hex.EncodeToString(digest[:16]), body: body}
}

// NewMessage returns S3's document with one record for each of 1 to MaxEventCount events.
func NewMessage(events ...Event) (Message, error) {
	if len(events) == 0 || len(events) > MaxEventCount {
		return Message{}, fmt.Errorf("a message has %d events, expected 1 to %d", len(events), MaxEventCount)
	}
	records := make([]jsonObject, len(events))
	for index, event := range events {
		records[index] = event.buildRecord()
	}
	return newMessage(jsonObject{"Records": records}), nil
}

func (e Event) buildRecord() jsonObject {
	object := jsonObject{"key": strings.ReplaceAll(url.QueryEscape(e.Key), "%2F", "/"), "sequencer": e.Position.formatSequencer()}
	if e.Name.hasContent() {
		object["size"], object["eTag"] = e.SizeBytes, strings.Trim(e.ETag, `"`)
	}
	if e.VersionID != "" {
		object["versionId"] = e.VersionID
	}
	return jsonObject{
		"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": e.Region, "eventTime": e.Time.UTC().Format(timeLayout), "eventName": e.Name,
		"userIdentity":      jsonObject{"principalId": e.PrincipalID},
		"requestParameters": jsonObject{"sourceIPAddress": e.SourceAddress},
		"responseElements":  jsonObject{"x-amz-request-id": e.RequestID, "x-amz-id-2": ""},
		"s3": jsonObject{
			"s3SchemaVersion": "1.0", "configurationId": e.ConfigurationID, "object": object,
			"bucket": jsonObject{"name": e.Bucket, "ownerIdentity": jsonObject{"principalId": e.OwnerID}, "arn": "arn:aws:s3:::" + e.Bucket},
		},
	}
}

// Gap says that a shard has discarded events which the target never got. They happened between StartTime and EndTime.
type Gap struct {
	Shard              uint32
	StartTime, EndTime time.Time
}

// NewGapMessage has the form of S3's test event, and an empty Records, so that no receiver takes it for a change.
func NewGapMessage(gap Gap) Message {
	return newMessage(jsonObject{
		"Records": []jsonObject{}, "Service": "Kavrel", "Event": "kavrel:Gap", "Shard": gap.Shard,
		"StartTime": gap.StartTime.UTC().Format(timeLayout), "Time": gap.EndTime.UTC().Format(timeLayout),
	})
}
