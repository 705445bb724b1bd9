package audit

import (
	"encoding/json"
	"time"
)

// MaxFieldBytes bounds each text of a record, and so a line. It exceeds the longest valid object key.
const MaxFieldBytes = 1280

// Record describes one request, or one key of a bulk delete or an expiry. No field may hold a secret, a token or a query string.
type Record struct {
	Time      time.Time `json:"time"`
	RequestID string    `json:"request_id,omitempty"`
	// AccessKeyID is empty for an anonymous request, and names the parent of a session, whose user is Subject.
	AccessKeyID string `json:"access_key_id,omitempty"`
	Subject     string `json:"subject,omitempty"`
	Address     string `json:"address,omitempty"`
	Operation   string `json:"operation"`
	Bucket      string `json:"bucket,omitempty"`
	Key         string `json:"key,omitempty"`
	VersionID   string `json:"version_id,omitempty"`
	// CopySource is the BUCKET/KEY that a copy reads.
	CopySource string `json:"copy_source,omitempty"`
	// Change holds the arguments of an admin command as JSON.
	Change string `json:"change,omitempty"`
	// Status is that of HTTP, or zero for an operation without a request.
	Status        int    `json:"status,omitempty"`
	ErrorCode     string `json:"error_code,omitempty"`
	ReceivedBytes int64  `json:"received_bytes,omitempty"`
	SentBytes     int64  `json:"sent_bytes,omitempty"`
}

// OperationDropped is that of the line which counts the records that the log lacks since the previous such line.
const OperationDropped = "audit:Dropped"

type line struct {
	Record
	// IsTruncated means that a text was cut at MaxFieldBytes.
	IsTruncated  bool  `json:"truncated,omitempty"`
	DroppedCount int64 `json:"dropped_count,omitempty"`
}

// encode returns one line of valid UTF-8, whatever the texts contain. It fails only for a year beyond 0 to 9999.
func (l line) encode() ([]byte, error) {
	for _, text := range []*string{&l.RequestID, &l.AccessKeyID, &l.Subject, &l.Address, &l.Operation, &l.Bucket, &l.Key, &l.VersionID, &l.CopySource, &l.Change, &l.ErrorCode} {
		if len(*text) > MaxFieldBytes {
			*text, l.IsTruncated = (*text)[:MaxFieldBytes], true
		}
	}
	l.Time = l.Time.UTC()
	encoded, err := json.Marshal(&l)
	return append(encoded, '\n'), err
}
