// Package backup saves and restores what a copy of a bucket's objects lacks: public access, and each object's ACL,
// metadata, storage class, tags, retention and legal hold. It is a client of the S3 API.
package backup

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	// fileFormat 1 has no Metadata.
	fileFormat    = 2
	privateACL    = "private"
	publicReadACL = "public-read"
	publicListACL = "public-list"
	// inheritedACL is that of an object that follows its bucket.
	inheritedACL = "none"
)

func isKnownACL(acl string) bool {
	return acl == privateACL || acl == publicReadACL || acl == inheritedACL
}

// fileHeader is the first JSON line of a file. A record for each object follows, in key order, and one with IsEnd.
type fileHeader struct {
	Format int    `json:"attributes_format"`
	Bucket string `json:"bucket"`
	bucketAccess
	accessBlock
}

// bucketAccess is zero for a private bucket.
type bucketAccess struct {
	// IsPublicRead and IsPublicList are those of cluster.Bucket. Files from before cluster version 4 have only the first.
	IsPublicRead bool   `json:"public_read"`
	IsPublicList bool   `json:"public_list,omitempty"`
	Policy       string `json:"policy,omitempty"`
}

// getACL returns the canned ACL that gives a bucket exactly this access, at any cluster version.
func (a bucketAccess) getACL() string {
	switch {
	case a.IsPublicRead:
		return "public-read-objects"
	case a.IsPublicList:
		return publicListACL
	}
	return privateACL
}

type record struct {
	Key  string `json:"key,omitempty"`
	Size int64  `json:"size,omitempty"`
	ETag string `json:"etag,omitempty"`
	ACL  string `json:"acl,omitempty"`
	// PartSizes, which a multipart ETag depends on, omits the last part.
	PartSizes []int64 `json:"part_sizes,omitempty"`
	// Metadata holds the content headers and the user metadata by header name.
	Metadata map[string]string `json:"metadata,omitempty" xml:"-"`
	// StorageClass is empty for STANDARD.
	StorageClass string `json:"storage_class,omitempty" xml:"-"`
	// Encryption is the value of encryptionHeader.
	Encryption string `json:"encryption,omitempty"`
	// isVersioned means that a copy of the object onto itself adds a version.
	isVersioned bool
	// Tagging is the XML document.
	Tagging       string    `json:"tagging,omitempty"`
	RetentionMode string    `json:"retention_mode,omitempty"`
	RetainUntil   time.Time `json:"retain_until,omitzero"`
	HasLegalHold  bool      `json:"legal_hold,omitempty"`
	IsEnd         bool      `json:"end,omitempty"`
}

// isOmittedByRclone reports whether rclone takes the object for a directory, or its key for a relative path.
func (r *record) isOmittedByRclone() bool {
	segments := strings.Split(r.Key, "/")
	return r.Size == 0 && strings.HasSuffix(r.Key, "/") || strings.Trim(r.Key, "/") == "" || slices.Contains(segments, ".") || slices.Contains(segments, "..")
}

func (r *record) hasEmptySegment() bool { return slices.Contains(strings.Split(r.Key, "/"), "") }

// fileReader joins the records of a file with keys that arrive in ascending order.
type fileReader struct {
	decoder *json.Decoder
	header  fileHeader
	next    record
	// handleUnmatched receives each record that findRecord passes without a match.
	handleUnmatched func(*record) error
}

func newFileReader(input io.Reader, bucketName string) (*fileReader, error) {
	f := &fileReader{decoder: json.NewDecoder(input)}
	f.decoder.DisallowUnknownFields()
	if err := f.decoder.Decode(&f.header); err != nil {
		return nil, fmt.Errorf("the file was not written by `kavrel bucket save-attributes`: %w", err)
	}
	if f.header.Format < 1 || f.header.Format > fileFormat || f.header.Bucket != bucketName {
		return nil, fmt.Errorf("the file has bucket %q in format %d, expected %q in format 1 to %d", f.header.Bucket, f.header.Format, bucketName, fileFormat)
	}
	return f, f.readNext()
}

func (f *fileReader) readNext() error {
	previousKey := f.next.Key
	f.next = record{}
	if err := f.decoder.Decode(&f.next); err != nil {
		return fmt.Errorf("the file is truncated or damaged after key %q: %w", previousKey, err)
	}
	if !f.next.IsEnd && (f.next.Key <= previousKey || !isKnownACL(f.next.ACL)) {
		return fmt.Errorf("the record of key %q is out of order, or its ACL %q is unknown", f.next.Key, f.next.ACL)
	}
	return nil
}

// findRecord returns the record of key, or nil.
func (f *fileReader) findRecord(key string) (*record, error) {
	for !f.next.IsEnd && f.next.Key <= key {
		candidate := f.next
		if err := f.readNext(); err != nil || candidate.Key == key {
			return &candidate, err
		}
		if err := f.handleUnmatched(&candidate); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// skipRemainder reads to the end record.
func (f *fileReader) skipRemainder() error {
	// No UTF-8 text sorts after this byte.
	_, err := f.findRecord("\xff")
	return err
}
