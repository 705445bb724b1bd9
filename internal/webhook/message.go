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

const (
	timeLayout = "2006-01-02T15:04:05.000Z"
	// ServicePrincipal is the PrincipalID of a change that no client has requested, such as an expiry.
	ServicePrincipal = "kavrel"
	// region and ownerID are those of S3's responses.
	region, ownerID = "us-east-1", "kavrel"
)

// formatSequencer has a fixed length, because AWS has documented both left and right padding for comparisons.
func formatSequencer(position uint64) string { return fmt.Sprintf("%016X", position) }

// Event is one committed change of an object.
type Event struct {
	// Name is S3's name of the event type, without the prefix "s3:" that a bucket's configuration has.
	Name string
	Time time.Time
	// Position orders the events of one key.
	Position uint64
	// ConfigurationID names the rule of the bucket that selected the event.
	ConfigurationID string
	// VersionID is empty in a bucket without versioning.
	Bucket, Key, VersionID string
	// HasContent is false for a removal, which omits SizeBytes and ETag.
	HasContent bool
	SizeBytes  int64
	ETag       string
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

// NewMessage returns S3's document with one record. Many receivers read no other, because AWS sends no more.
func NewMessage(event Event) Message {
	return newMessage(jsonObject{"Records": []jsonObject{event.buildRecord()}})
}

func encodeKey(key string) string { return strings.ReplaceAll(url.QueryEscape(key), "%2F", "/") }

func (e Event) buildRecord() jsonObject {
	object := jsonObject{"key": encodeKey(e.Key), "sequencer": formatSequencer(e.Position)}
	if e.HasContent {
		object["size"], object["eTag"] = e.SizeBytes, e.ETag
	}
	if e.VersionID != "" {
		object["versionId"] = e.VersionID
	}
	return jsonObject{
		"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": region, "eventTime": e.Time.UTC().Format(timeLayout), "eventName": e.Name,
		"userIdentity":      jsonObject{"principalId": e.PrincipalID},
		"requestParameters": jsonObject{"sourceIPAddress": e.SourceAddress},
		"responseElements":  jsonObject{"x-amz-request-id": e.RequestID, "x-amz-id-2": ""},
		"s3": jsonObject{
			"s3SchemaVersion": "1.0", "configurationId": e.ConfigurationID, "object": object,
			"bucket": jsonObject{"name": e.Bucket, "ownerIdentity": jsonObject{"principalId": ownerID}, "arn": "arn:aws:s3:::" + e.Bucket},
		},
	}
}

// Gap says that the events of a bucket in one shard do not describe all its changes between StartTime and EndTime.
type Gap struct {
	Reason, Bucket string
	Shard          uint32
	Position       uint64
	// Key and VersionID are empty unless the gap concerns one version.
	Key, VersionID string
	// StartTime is zero if it is unknown.
	StartTime, EndTime time.Time
}

// NewGapMessage has the form of S3's test event, and an empty Records, so that no receiver takes it for a change.
func NewGapMessage(gap Gap) Message {
	document := jsonObject{
		"Records": []jsonObject{}, "Service": "Kavrel", "Event": "kavrel:Gap", "Reason": gap.Reason, "Bucket": gap.Bucket,
		"Shard": gap.Shard, "Sequencer": formatSequencer(gap.Position), "Time": gap.EndTime.UTC().Format(timeLayout),
	}
	if !gap.StartTime.IsZero() {
		document["StartTime"] = gap.StartTime.UTC().Format(timeLayout)
	}
	if gap.Key != "" {
		document["Key"], document["VersionId"] = encodeKey(gap.Key), gap.VersionID
	}
	return newMessage(document)
}
