package object

import (
	"io"
	"net/http"
)

// Errors of the S3 API's backend that no shard returns.
var (
	ErrBucketAlreadyOwnedByYou = &Error{"BucketAlreadyOwnedByYou", http.StatusConflict, "The bucket already exists."}
	ErrTooManyBuckets          = &Error{"TooManyBuckets", http.StatusBadRequest, "The bucket count is at its limit."}
)

// UnknownSize is the Body.Size of a form upload.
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
}

// StartDownload receives the result of a GetQuery, even one with an Error, before any data of that version.
// It returns the destination of the selected bytes, or a nil writer or an error to end the download without them.
type StartDownload func(result *QueryResult) (io.Writer, error)
