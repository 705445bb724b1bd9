package s3api

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
)

// proxyRequestIDHeader is set by a proxy that may replay a request. Its value is unique to one request of a client.
const proxyRequestIDHeader = "X-Kavrel-Proxy-Request-Id"

// newCall identifies the request by the IDs that an SDK gives each call and a proxy each request, or returns nil if it
// has neither. Any XML document must have been read.
func (r *request) newCall() *object.Call {
	invocationID, proxyID := r.getHeader("Amz-Sdk-Invocation-Id"), r.getHeader(proxyRequestIDHeader)
	if invocationID == "" && proxyID == "" {
		return nil
	}
	seed := append(make([]byte, 0, 512), r.documentMD5[:]...)
	var accessKeyID string
	// A POST form has no access key until its fields have been read.
	if r.accessKey != nil {
		accessKeyID = r.accessKey.ID
	}
	seed = appendFields(seed, accessKeyID, r.route.name, r.bucketName, r.key, invocationID,
		r.query.Get("versionId"), r.query.Get("uploadId"), r.query.Get("partNumber"))
	names := make([]string, 0, 8)
	for name := range r.http.Header {
		if isArgumentHeader(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		seed = appendFields(appendFields(seed, name), r.http.Header[name]...)
	}
	call := &object.Call{SignedUnixMilli: r.signedTime.UnixMilli()}
	if invocationID == "" {
		// A replay is then a retry without an attempt number.
		call.Key.ID = computeCallID(appendFields(seed, proxyID))
		return call
	}
	call.Key.ID, call.AttemptNumber = computeCallID(seed), r.getAttemptNumber()
	// Other SDKs draw unique IDs, and some adjust their clocks by each response. A presigned URL has no signing time for each attempt.
	if call.AttemptNumber > 0 && strings.Contains(r.getHeader("User-Agent"), "aws-sdk-cpp") && r.getHeader("Authorization") != "" {
		call.ReceivedUnixMilli = r.startTime.Add(-r.clockLead).UnixMilli()
	}
	if proxyID != "" {
		call.ProxyID = computeCallID(appendFields(seed, proxyID))
	}
	return call
}

// getAttemptNumber returns zero if the client does not number its attempts. The CRT client aws-c-s3 repeats the headers
// that an SDK gave it, including "attempt=1". The C++ SDK is excepted, because its forked processes repeat invocation IDs.
// A browser repeats those headers too, when it resends a request that failed on a reused connection.
func (r *request) getAttemptNumber() uint32 {
	userAgent := r.getHeader("User-Agent")
	if strings.HasPrefix(userAgent, "Mozilla/") || strings.Contains(userAgent, "CRTS3NativeClient/") && !strings.Contains(userAgent, "aws-sdk-cpp") {
		return 0
	}
	return parseAttemptNumber(r.getHeader("Amz-Sdk-Request"))
}

// requiresNewConnections reports whether the client is the C++ SDK with libcurl, which resends a request that fails on a reused
// connection. That copy equals a new call of a forked process. After a failure on a new connection, the SDK numbers its retry.
func (r *request) requiresNewConnections() bool {
	userAgent := r.getHeader("User-Agent")
	return strings.Contains(userAgent, "aws-sdk-cpp") && !strings.Contains(userAgent, "CRTS3NativeClient/")
}

func computeCallID(seed []byte) [16]byte {
	digest := sha256.Sum256(seed)
	return [16]byte(digest[:])
}

// isPossibleRetry reports whether another attempt of the request's call may have been sent before it.
func (r *request) isPossibleRetry() bool { return r.newCall().IsPossibleRetry() }

func (r *request) isMutation() bool {
	return r.http.Method == http.MethodPut || r.http.Method == http.MethodPost || r.http.Method == http.MethodDelete
}

// failCall makes err, which no shard has seen, the result of the request's call if it is final.
// It returns the result of another attempt instead if there is one.
func (r *request) failCall(err error) (*object.Result, error) {
	if failure, isCoded := errors.AsType[*object.Error](err); isCoded && !failure.IsRetryable() && r.newCall() != nil {
		return r.runCommand(&object.Command{FailCall: failure})
	}
	return nil, err
}

// failVersionUpdate is failCall for a PUT of a version's ACL or tags. It responds if another attempt has succeeded.
func (r *request) failVersionUpdate(err error) error {
	result, err := r.failCall(err)
	if err != nil {
		return err
	}
	// These describe the version that this attempt has read.
	for _, name := range [...]string{deleteMarkerHeader, versionIDHeader, "Allow"} {
		r.responseHeader.Del(name)
	}
	r.setHeader(versionIDHeader, result.VersionID.String())
	return r.writeStatus(http.StatusOK)
}

// convertRefusalOfRetry returns what the client is told of failure, given that its call may have other attempts.
func (r *request) convertRefusalOfRetry(failure *object.Error) *object.Error {
	isUnauthenticated := failure.Is(object.ErrInvalidAccessKeyID) || failure.Is(errSignatureMismatch) || failure.Is(errTimeSkewed)
	switch {
	case isUnauthenticated:
		// Such a request may neither read nor write the call's record.
		return r.refuseAttempt(failure)
	case r.bucket != nil && r.bucket.ID == 0 && !failure.IsRetryable() && !failure.Is(errRequestTimeout):
		return object.ErrNoSuchBucket
	}
	return failure
}

// refuseAttempt returns failure as it is, or as 503 for the retry of a write: an earlier attempt may have passed the same check.
func (r *request) refuseAttempt(failure *object.Error) *object.Error {
	if r.isMutation() && parseAttemptNumber(r.getHeader("Amz-Sdk-Request")) > 1 {
		return object.ErrServiceUnavailable.WithMessage("The outcome of an earlier attempt is unknown, and this one is refused: %v", failure)
	}
	return failure
}

func appendFields(seed []byte, fields ...string) []byte {
	seed = binary.AppendUvarint(seed, uint64(len(fields)))
	for _, field := range fields {
		seed = append(binary.AppendUvarint(seed, uint64(len(field))), field...)
	}
	return seed
}

// isArgumentHeader reports whether the header with the canonical name changes the effect of a request.
// An SDK or a proxy may change any other header between attempts.
func isArgumentHeader(name string) bool {
	for _, prefix := range [...]string{
		"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires", "If-",
		aclHeader, algorithmHeader, checksumTypeHeader, copySourceHeader, prefixDepthHeader,
		"X-Amz-Bucket-", "X-Amz-Bypass-", "X-Amz-If-", "X-Amz-Meta", "X-Amz-Mp-", "X-Amz-Object-Lock-", "X-Amz-Tagging",
	} {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

// parseAttemptNumber returns the number in a header such as "ttl=20270108T120000Z; attempt=2; max=3", or zero.
func parseAttemptNumber(header string) uint32 {
	for field := range strings.SplitSeq(header, ";") {
		name, value, _ := strings.Cut(field, "=")
		if strings.EqualFold(strings.TrimSpace(name), "attempt") {
			if number, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32); err == nil {
				return uint32(number)
			}
		}
	}
	return 0
}
