package s3api

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/token"
)

// request is the state of one S3 request. It embeds its buffers, so that the hot path allocates it only once.
type request struct {
	response
	server    *Server
	http      *http.Request
	ctx       context.Context
	id        string
	startTime time.Time
	body      connectionReader
	client    *clientConnection
	// isProxied means that a mutation has proxyRequestIDHeader.
	isProxied bool
	// signedTime is the time in a header signature, and otherwise startTime.
	signedTime time.Time
	// earliestStartTime and startTime enclose the true time of the request's start.
	earliestStartTime time.Time
	// isTimeAmbiguous means that a refusal may result from a startTime that is ahead of the true time.
	isTimeAmbiguous atomic.Bool
	// documentMD5 is the digest of an XML body, once it has been read.
	documentMD5 [md5.Size]byte
	// reservedBytes and encodingBytes are the request's parts of Server.documentMemory and Server.encodingMemory.
	reservedBytes, encodingBytes int64
	// connection is set with the first reservedBytes, for an eviction.
	connection net.Conn

	bucketName    string
	key           string
	isVirtualHost bool
	query         sigv4.Query
	queryBuffer   [2]sigv4.Parameter
	route         *route

	// accessKey is nil for an anonymous caller. It is the parent of session, unless that is nil.
	accessKey *cluster.AccessKey
	session   *token.Session
	// claimedKeyID is the key that a signature without a session names. The request fails unless it becomes accessKey.
	claimedKeyID string
	// isAttemptRefused means that refuseAttempt has returned its failure as it is.
	isAttemptRefused atomic.Bool
	// keyPolicy and sessionPolicy are the parsed policies of those two.
	keyPolicy, sessionPolicy *policy.Document
	// formFields is nil unless the request is a POST form.
	formFields http.Header
	// isDenied means that newDenial has made the request's error.
	isDenied bool
	// usedRights are those that hasRightOn has confirmed for a mutation.
	usedRights      []usedRight
	usedRightBuffer [1]usedRight
	// caller is zero unless accessKey is from the cluster map.
	caller object.Caller
	// authorization is nonzero only if the request has a verified SigV4 signature.
	authorization sigv4.Authorization
	// bucket is set before the handler of a route runs, unless the route has skipsBucketLookup.
	bucket *cluster.Bucket
	// proposedBucket, unless nil, is the latest record that Reauthorize has accepted. A command has committed under it.
	proposedBucket atomic.Pointer[cluster.Bucket]
	// sourceVersionID is the value of sourceVersionIDHeader, or zero.
	sourceVersionID object.VersionID
	// hasFailedSync means that the control group did not answer the latest syncMap.
	hasFailedSync bool
	// pastRetentionUnixMilli is passed on as object.Command.PastRetentionUnixMilli.
	pastRetentionUnixMilli *int64
	// bucketChecks are the arguments of requireOfBucket.
	bucketChecks []func(*cluster.Bucket) error
}

func (s *Server) serveHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	if !s.addActiveRequest() {
		panic(http.ErrAbortHandler)
	}
	defer s.activeRequests.Done()
	receivedTime := time.Now()
	r := &request{server: s, http: httpRequest, ctx: httpRequest.Context(), id: newRequestID(), startTime: s.clock.Now()}
	r.writer, r.responseHeader, r.transfers = writer, writer.Header(), &s.transfers
	defer r.logPanic()
	defer r.releaseDocumentMemory()
	r.client, _ = r.ctx.Value(clientConnectionKey{}).(*clientConnection)
	defer r.client.finishRequest(&r.body.age)
	r.body.age.initialize(&s.pauses, r.client, receivedTime)
	if r.isMutation() {
		release := r.delayCancellation()
		defer release()
	}
	r.clientWait.origin, r.body.clientWait = receivedTime, &r.clientWait
	r.body.initialize(writer, httpRequest, &s.transfers)
	r.setHeader("X-Amz-Request-Id", r.id)
	if s.isKeepAliveDisabled.Load() {
		r.setHeader("Connection", "close")
	}

	code := "OK"
	err := r.dispatch()
	isTruncated := err != nil && r.isHeaderWritten
	if err != nil {
		converted, isExpected := r.convertError(err)
		converted = r.convertRefusalOfCopy(converted, err)
		code = converted.Code
		r.logFailure(err, converted, isExpected && (!isTruncated || converted.Is(errClientDisconnected)))
		if !isTruncated {
			r.writeError(converted, err)
		}
	}
	s.metrics.requests.WithLabelValues(r.getOperationName(), code).Inc()
	s.metrics.durations.WithLabelValues(r.getOperationName()).Observe(time.Since(receivedTime).Seconds())
	s.metrics.receivedBytes.Add(float64(r.body.byteCount))
	s.metrics.sentBytes.Add(float64(r.sentByteCount))
	if s.auditLog != nil {
		r.auditRequest(code)
	}
	if isTruncated {
		// Only a broken connection tells the client that the body is incomplete.
		panic(http.ErrAbortHandler)
	}
}

func newRequestID() string {
	var number [8]byte
	var text [16]byte
	binary.BigEndian.PutUint64(number[:], rand.Uint64())
	hex.Encode(text[:], number[:])
	return string(text[:])
}

// dispatch runs the stages that every request passes, none of which reads the body, and then its handler.
func (r *request) dispatch() error {
	if err := cmp.Or(r.parseAddress(), r.removeImpliedCacheControl()); err != nil {
		return err
	}
	if r.http.Method != http.MethodOptions {
		r.setCORSHeaders()
	}
	if r.server.connections.activeCount.Load() > r.server.maxConnections {
		r.setHeader("Connection", "close")
		return object.ErrSlowDown.WithMessage("The node has more than %d connections with a request in progress.", r.server.maxConnections)
	}
	if err := r.checkMap(); err != nil {
		return err
	}
	if r.namesSTSAction() {
		return r.serveSTS()
	}
	if r.http.Method != http.MethodOptions {
		if err := r.authenticate(); err != nil {
			return err
		}
	}
	var err error
	if r.route, err = r.server.router.findRoute(r); err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		// A long request retains only this record, because each superseded map has its own index of all buckets.
		var bucket *cluster.Bucket
		if clusterMap := r.server.backend.GetMap(); clusterMap != nil {
			bucket = clusterMap.Buckets[r.bucketName]
		}
		if isStale, err := r.checkStaleBucket(r.runRoute(), bucket); !isStale || attemptCount == maxRouteAttemptCount {
			return err
		}
	}
}

// checkMap returns a 503 while Config.CheckMap fails.
func (r *request) checkMap() error {
	if r.server.checkMap != nil {
		if err := r.server.checkMap(r.http.Header.Get(cluster.RecoveryHeader)); err != nil {
			return fmt.Errorf("%w: %w", object.ErrServiceUnavailable.WithMessage("The node serves no request: %v.", err), err)
		}
	}
	return nil
}

// runRoute authorizes the request by the node's present map and runs its handler.
func (r *request) runRoute() error {
	if err := r.authorizeRoute(); err != nil {
		return err
	}
	if err := cmp.Or(r.checkCallFence(), checkHeadersSupported(r.http.Header, r.route), r.checkSigV2URL()); err != nil {
		return err
	}
	if r.route.flags&readsSettings != 0 {
		if err := r.reserveEncodingMemory(r.bucket.EstimateSettingsSize()); err != nil {
			return err
		}
	}
	return r.route.handle(r)
}

// parseAddress sets the bucket name, key and query. The path is never cleaned: "a//b" and "../c" are keys.
func (r *request) parseAddress() error {
	path, isAbsolute := strings.CutPrefix(r.http.URL.Path, "/")
	if r.bucketName = r.server.getHostBucketName(r.http.Host); r.bucketName != "" {
		r.key, r.isVirtualHost = path, true
	} else {
		r.bucketName, r.key, _ = strings.Cut(path, "/")
	}
	var err error
	r.query, err = sigv4.ParseQuery(r.queryBuffer[:0], r.http.URL.RawQuery)
	if err != nil || !isAbsolute || !utf8.ValidString(path) || (r.bucketName == "" && path != "") {
		return errInvalidURI
	}
	if len(r.key) > object.MaxKeyLength {
		return errKeyTooLong
	}
	return nil
}

// getHostBucketName returns the bucket that host names, or "" for path-style addressing.
func (s *Server) getHostBucketName(host string) string {
	if len(s.domains) == 0 {
		return ""
	}
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.ToLower(host)
	for _, domain := range s.domains {
		if prefix, hasSuffix := strings.CutSuffix(host, domain); hasSuffix && (prefix == "" || strings.HasSuffix(prefix, ".")) {
			return strings.TrimSuffix(prefix, ".")
		}
	}
	return ""
}

// getObjectURL returns the URL of the request's object in the addressing style of the request.
func (r *request) getObjectURL() string {
	scheme, path := "http://", "/"+r.key
	// The first element is the scheme of the client. A forged one changes only the response to its sender.
	forwarded, _, _ := strings.Cut(r.getHeader("X-Forwarded-Proto"), ",")
	if strings.EqualFold(forwarded, "https") || r.server.usesTLS && !strings.EqualFold(forwarded, "http") {
		scheme = "https://"
	}
	if !r.isVirtualHost {
		path = "/" + r.bucketName + path
	}
	return scheme + r.http.Host + sigv4.EscapePath(path)
}

// getHeader returns the first value of the request header with the given canonical name.
func (r *request) getHeader(name string) string { return getFirstValue(r.http.Header, name) }

func getFirstValue(header http.Header, name string) string {
	if values := header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// getVersionID returns the versionId parameter, or zero if it is absent.
func (r *request) getVersionID() (object.VersionID, error) {
	text, isPresent := r.query.Lookup("versionId")
	if !isPresent {
		return 0, nil
	}
	return parseVersionID(text)
}

// parseVersionID refuses every text that would mean "the current version".
func parseVersionID(text string) (object.VersionID, error) {
	versionID, err := object.ParseVersionID(text)
	if err == nil && versionID == 0 {
		err = object.ErrInvalidArgument.WithMessage("The version ID is empty.")
	}
	return versionID, err
}

// parseCount parses the non-negative value of the named parameter. It returns fallback for an empty text.
func parseCount(name, text string, fallback int) (int, error) {
	if text == "" {
		return fallback, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, object.ErrInvalidArgument.WithMessage("Value %q of %s is not a non-negative integer.", text, name)
	}
	return int(count), nil
}

// parsePageSize parses a parameter such as max-keys and caps it at object.MaxPageSize.
func parsePageSize(name, text string) (int, error) {
	size, err := parseCount(name, text, object.MaxPageSize)
	return min(size, object.MaxPageSize), err
}

func (r *request) getOperationName() string {
	if r.route == nil {
		return "Unrouted"
	}
	return r.route.name
}

// logFailure never logs the query or headers, which hold signatures.
func (r *request) logFailure(err error, converted *object.Error, isExpected bool) {
	level := slog.LevelDebug
	if (!isExpected || converted.Is(object.ErrInternal)) && r.server.logLimiter.Allow() {
		level = slog.LevelWarn
	}
	if r.server.logger.Enabled(r.ctx, level) {
		r.server.logger.Log(r.ctx, level, "S3 request failed", "request_id", r.id, "operation", r.getOperationName(),
			"bucket", r.bucketName, "key", r.key, "client", r.http.RemoteAddr, "code", converted.Code, "error", err.Error())
	}
}

// logPanic is deferred. It reports a defect at the error level, which net/http's own report does not have.
func (r *request) logPanic() {
	value := recover()
	if value == nil {
		return
	}
	if value != any(http.ErrAbortHandler) {
		r.server.logger.Error("S3 request panicked", "request_id", r.id, "panic", value, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}
