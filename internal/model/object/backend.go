package object

import (
	"io"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Errors of the S3 API's backend that no shard returns.
var (
	ErrBucketAlreadyOwnedByYou = &Error{"BucketAlreadyOwnedByYou", http.StatusConflict, "The bucket already exists."}
	ErrInvalidBucketName       = &Error{"InvalidBucketName", http.StatusBadRequest, "A bucket name is a lower-case DNS name of 3 to 63 characters."}
)

// MaxPrefixDepth is the largest prefix depth of a bucket.
const MaxPrefixDepth = 16

// ValidateNewBucket returns ErrInvalidBucketName or ErrInvalidArgument unless a bucket may have these properties.
func ValidateNewBucket(name string, prefixDepth int) error {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > 63 {
		return ErrInvalidBucketName
	}
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || label != strings.Trim(label, "-") || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return ErrInvalidBucketName
		}
	}
	if prefixDepth < 0 || prefixDepth > MaxPrefixDepth {
		return ErrInvalidArgument.WithMessage("The prefix depth is %d, expected 0 to %d.", prefixDepth, MaxPrefixDepth)
	}
	return nil
}

// UnknownSize is the Body.Size of a form upload, and of a body that has only HTTP's own chunked encoding.
const UnknownSize = -1

// ChecksumReader is a stream that verifies itself. Read returns io.EOF only after the size, signatures and
// checksums have all been verified; otherwise it returns an error, and nothing may be committed.
type ChecksumReader interface {
	io.Reader
	// GetChecksum returns the checksum to store, which may be zero. It is valid after Read has returned io.EOF.
	GetChecksum() Checksum
}

// Body is the data of an object or part that is being uploaded.
type Body struct {
	// Reader must be read until it returns io.EOF, even if Size is zero or Size bytes have been read.
	// The first Read sends "100 Continue", so a refusal is cheapest before it.
	Reader ChecksumReader
	// Size is the exact number of bytes that Reader yields before io.EOF, or UnknownSize.
	Size int64
	// ExpectedMD5, unless nil, must equal the MD5 of the data. A mismatch is ErrBadDigest.
	ExpectedMD5 []byte
	// SessionQuotaBytes, unless zero, limits the top-level prefix of the key, or the bucket if the key has none.
	SessionQuotaBytes int64
	// BypassesQuota admits the body regardless of the bucket's quota.
	BypassesQuota bool
	// IsCopy means that the data comes from another object, so it may differ between the attempts of one call.
	IsCopy bool
	// Source, unless nil, replaces Reader in a Put that is a copy. The Put has its ETag, Checksum and Parts already.
	Source *StoredContent
	// Transfer, unless zero, is the content that precedes Reader. The chunks of a failed upload then stay in its attempt,
	// so Reader must yield only verified bytes.
	Transfer Transfer
	// StartTime, unless zero, is the time by time.Now at which the request has reached the node.
	StartTime time.Time
	// MeasureUnwatched, unless nil, returns the Command.UnwatchedMillis of the next proposal, as a duration.
	MeasureUnwatched func() time.Duration
}

// StoredContent is the whole content of a stored version.
type StoredContent struct {
	Bucket *cluster.Bucket
	Key    string
	// Result answers a GetQuery without a range.
	Result *QueryResult
	// PrepareCommit runs once, if all chunks have been copied. After an error, nothing is committed.
	PrepareCommit func() error
}

// StartDownload receives the result of a GetQuery, even one with an Error, before any data of that version.
// It returns the destination of the selected bytes, or a nil writer or an error to end the download without them.
type StartDownload func(result *QueryResult) (io.Writer, error)
