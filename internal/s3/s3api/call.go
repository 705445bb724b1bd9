package s3api

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// proxyRequestIDHeader is set by a proxy that may replay a request. Its value is unique to one request of a client.
const proxyRequestIDHeader = "X-Kavrel-Proxy-Request-Id"

// uniqueIDProducts are the products in a User-Agent whose invocation IDs never repeat, even in a forked process.
// journal/no-success-on-a-guess.md has the generator of each. Any other client may give two calls one ID.
var uniqueIDProducts = []string{
	"Botocore/", "aws-cli/", "aws-sdk-go-v2/", "aws-sdk-java/", "aws-sdk-js/3", "aws-sdk-dotnet", "aws-sdk-ruby3/", "aws-sdk-android/",
	// aiobotocore and other wrappers of botocore, and rclone, which replaces the User-Agent of the SDK for Go.
	"botocore/", "rclone/",
}

// newCall identifies the request by the IDs that an SDK gives each call and a proxy each request, or returns nil if it
// has neither. Any XML document must have been read.
func (r *request) newCall() *object.Call {
	// The SDKs for Android and, until version 3.391, PHP use the second name.
	invocationID := cmp.Or(r.getHeader("Amz-Sdk-Invocation-Id"), r.getHeader("Aws-Sdk-Invocation-Id"))
	proxyID := r.getHeader(proxyRequestIDHeader)
	if invocationID == "" && proxyID == "" {
		return nil
	}
	seed := append(make([]byte, 0, 512), r.documentMD5[:]...)
	seed = appendFields(seed, r.getCallerID(), r.route.name, r.bucketName, r.key, invocationID,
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
		call.Key.ID = computeCallID(appendFields(seed, proxyID))
		return call
	}
	call.Key.ID = computeCallID(seed)
	switch isFirstAttempt := r.isFirstAttempt(); {
	case !r.hasUniqueInvocationID():
		kind := object.OtherAttemptWithSharedID
		// Without a header signature, signedTime is the time of arrival, which is later in each copy.
		if isFirstAttempt && r.getHeader("Authorization") != "" {
			kind = object.FirstAttemptWithSharedID
		}
		clusterVersion, replayID := r.server.backend.GetMap().ClusterVersion, computeCallID(appendFields(seed, proxyID))
		call.MarkSharedID(kind, clusterVersion, replayID)
		if kind == object.FirstAttemptWithSharedID && proxyID != "" && clusterVersion >= cluster.Version5 {
			// A proxy that signs its replay again gives it the later time of a new call.
			call.ProxyID = replayID
		}
	case isFirstAttempt && proxyID == "" && r.getHeader("Expect") != "":
		// Browsers do not wait for "100 Continue", and a proxy that passes that wait on has no body to replay.
		call.MarkOnlyRequest()
	}
	return call
}

// getCallerID returns the principal that a call belongs to. It must be equal in all attempts, also if the client renews
// its credentials between them. It is empty for a POST form until its fields have been read.
func (r *request) getCallerID() string {
	if r.accessKey == nil {
		return r.claimedKeyID
	}
	if r.session != nil {
		return r.accessKey.ID + "/" + r.session.Subject
	}
	return r.accessKey.ID
}

// hasUniqueInvocationID reports whether the request is from one of uniqueIDProducts. In a browser, an SDK cannot set User-Agent.
func (r *request) hasUniqueInvocationID() bool {
	userAgent := cmp.Or(r.getHeader("X-Amz-User-Agent"), r.getHeader("User-Agent"))
	return slices.ContainsFunc(uniqueIDProducts, func(product string) bool { return strings.Contains(userAgent, product) })
}

// isFirstAttempt reports whether the client has signed no earlier attempt of the call. The library aws-c-s3 signs each of
// its retries again, but repeats the "attempt=1" that an SDK gave it.
func (r *request) isFirstAttempt() bool {
	return r.getAttemptNumber() == 1 && !strings.Contains(r.getHeader("User-Agent"), "CRTS3NativeClient/")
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
	isUnauthenticated := failure.Is(object.ErrInvalidAccessKeyID) || failure.Is(errSignatureMismatch) || failure.Is(errTimeSkewed) ||
		failure.Is(errExpiredToken) || failure.Is(errInvalidToken)
	switch {
	case r.isSTS():
	case isUnauthenticated, r.isDenied && failure.Is(object.ErrAccessDenied):
		// Such a request may neither read nor write the call's record.
		return r.refuseAttempt(failure)
	case r.bucket != nil && r.bucket.ID == 0 && !failure.IsRetryable() && !failure.Is(errRequestTimeout):
		return object.ErrNoSuchBucket
	}
	return failure
}

// refuseAttempt returns failure as it is, or as 503 for the retry of a write: an earlier attempt may have passed the same check.
func (r *request) refuseAttempt(failure *object.Error) *object.Error {
	if r.isMutation() && r.getAttemptNumber() > 1 {
		return object.ErrServiceUnavailable.WithMessage("The outcome of an earlier attempt is unknown, and this one is refused: %v", failure)
	}
	r.isAttemptRefused.Store(true)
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
		aclHeader, algorithmHeader, encryptionHeader, checksumTypeHeader, copySourceHeader, prefixDepthHeader,
		"X-Amz-Bucket-", "X-Amz-Bypass-", "X-Amz-If-", "X-Amz-Meta", "X-Amz-Mp-", "X-Amz-Object-Lock-", "X-Amz-Tagging",
	} {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

// getAttemptNumber returns the number that the client's SDK has given the request, from 1, or zero.
func (r *request) getAttemptNumber() uint32 {
	// The SDKs that send aws-sdk-invocation-id send this as "RETRIES/DELAY".
	retryText, _, _ := strings.Cut(r.getHeader("Aws-Sdk-Retry"), "/")
	if retryText != "" {
		if retryCount, err := strconv.ParseUint(retryText, 10, 31); err == nil {
			return uint32(retryCount) + 1
		}
	}
	return parseAttemptNumber(r.getHeader("Amz-Sdk-Request"))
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
