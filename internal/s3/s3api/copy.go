package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

const sourceVersionIDHeader = "X-Amz-Copy-Source-Version-Id"

var errSourceTooLarge = object.ErrInvalidRequest.WithMessage("The copy source is larger than 5 GiB; copy it in parts.")

// copySource is a parsed x-amz-copy-source.
type copySource struct {
	bucketName, key string
	versionID       object.VersionID
	// The remaining fields are set by openCopySource. isPublicAccess means that the caller's key does not cover the source.
	isPublicAccess bool
	// hidesTags means that a policy lets the caller read the source, but not its tags.
	// refusesTags means that the copy would take tags which the caller may not read or write.
	refusesTags bool
	hidesTags   bool
	authorize   func(policy.ObjectACL) policy.Decision
	bucket      *cluster.Bucket
	conditions  readConditions
	caller      object.Caller
}

type copyResult struct {
	ETag         string
	LastModified string
	objectChecksum
}

// parseCopySource parses the percent-encoded "[/]bucket/key[?versionId=ID]". As on AWS, "+" is a space.
func parseCopySource(text string) (source copySource, err error) {
	encodedPath, versionText, hasVersion := strings.Cut(text, "?versionId=")
	path, err := url.QueryUnescape(encodedPath)
	source.bucketName, source.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	switch {
	case err != nil || source.bucketName == "" || source.key == "" || !utf8.ValidString(path):
		return source, object.ErrInvalidArgument.WithMessage("Copy source %q is not a percent-encoded BUCKET/KEY.", text)
	case len(source.key) > object.MaxKeyLength:
		return source, errKeyTooLong
	case hasVersion:
		source.versionID, err = parseVersionID(versionText)
	}
	return source, err
}

// openCopySource authorizes reading the source exactly as a GetObject of it would be.
func (r *request) openCopySource() (*copySource, error) {
	source, err := parseCopySource(r.getHeader(copySourceHeader))
	if err != nil {
		return &source, err
	}
	action := policy.GetObject.SelectVersion(source.versionID != 0)
	source.authorize = func(acl policy.ObjectACL) policy.Decision {
		return r.authorize(action, policy.Resource{BucketName: source.bucketName, Key: source.key, Bucket: source.bucket, ACL: acl})
	}
	if source.authorize(policy.UnreadACL) == policy.AllowedToPrincipal || action.CanBePublic() {
		source.bucket, err = r.findBucket(source.bucketName)
	} else {
		source.bucket = r.server.backend.GetMap().Buckets[source.bucketName]
	}
	if source.bucket != nil && source.authorize(policy.UnreadACL) == policy.Denied {
		// No shard would see this denial, so none could tell that the record is out of date.
		if source.bucket, err = r.findFreshBucket(source.bucketName); errors.Is(err, object.ErrNoSuchBucket) {
			err = object.ErrAccessDenied
		}
	}
	decision := source.authorize(policy.UnreadACL)
	if source.isPublicAccess = decision != policy.AllowedToPrincipal; err == nil && decision == policy.Denied {
		err = object.ErrAccessDenied
	}
	tagResource := policy.Resource{BucketName: source.bucketName, Key: source.key, Bucket: source.bucket}
	source.hidesTags = !source.isPublicAccess && r.authorize(policy.GetObjectTagging.SelectVersion(source.versionID != 0), tagResource) == policy.Denied
	source.conditions = parseReadConditions(r.http.Header, copySourceHeader+"-")
	source.caller = r.caller
	return &source, cmp.Or(err, checkETagList("x-amz-copy-source-if-none-match", source.conditions.ifNoneMatch))
}

func (s *copySource) newQuery(get object.GetQuery) *object.Query {
	get.VersionID = s.versionID
	return &object.Query{Bucket: s.bucket.ID, Caller: s.caller, Key: s.key, Get: &get}
}

// checkResult returns the reason why the version in result cannot be copied, or nil.
func (s *copySource) checkResult(result *object.QueryResult) error {
	switch {
	case s.authorize(policy.GetVersionACL(result.Version)) == policy.Denied:
		return object.ErrAccessDenied
	case errors.Is(result.Error.AsError(), object.ErrMethodNotAllowed):
		return object.ErrInvalidRequest.WithMessage("The copy source is a delete marker.")
	case result.Error != nil:
		return result.Error
	case s.refusesTags && len(result.Version.Attributes.Tags) > 0:
		return object.ErrAccessDenied.WithMessage("Copying tags needs s3:GetObjectTagging and s3:PutObjectTagging. Send x-amz-tagging-directive: REPLACE.")
	case s.conditions.evaluate(result.Version) != http.StatusOK:
		return object.ErrPreconditionFailed
	}
	return nil
}

// setSourceVersion names the version that the request copies, unless its bucket never had versioning.
func (r *request) setSourceVersion(source *copySource, version *object.Version) {
	if text := formatVersionID(source.bucket, version); text != "" {
		r.sourceVersionID = version.GetVersionID()
		r.setHeader(sourceVersionIDHeader, text)
	}
}

// streamCopy pipes the selected bytes of one version of source into store, which runs on another goroutine
// and selects the checksum algorithm of payload. If the response starts before the commit, prepareHeader runs first,
// and returns before payload ends.
func (r *request) streamCopy(
	source *copySource, byteRange *object.Range, prepareHeader func() error, store func(*object.Version, *payloadReader) error,
) error {
	pipeReader, pipeWriter := io.Pipe()
	var storeErrors chan error
	stopKeepAlive := func() {}
	query := source.newQuery(object.GetQuery{Range: byteRange})
	err := r.server.backend.Download(r.ctx, source.bucket, query, func(result *object.QueryResult) (io.Writer, error) {
		switch err := source.checkResult(result); {
		case err != nil:
			return nil, err
		case byteRange != nil && byteRange.Last >= result.Version.Size:
			return nil, object.ErrInvalidRange
		case result.Length > maxUploadBytes:
			return nil, errSourceTooLarge
		}
		r.setSourceVersion(source, result.Version)
		stopKeepAlive = r.startKeepAlive(func() bool {
			err := prepareHeader()
			if err != nil {
				pipeWriter.CloseWithError(err)
			}
			return err == nil
		})
		payload := &payloadReader{source: pipeReader, size: result.Length, maxSize: maxUploadBytes}
		version := result.Version
		storeErrors = make(chan error, 1)
		go func() {
			defer pipeReader.Close()
			storeErrors <- store(version, payload)
		}()
		return pipeWriter, nil
	})
	stopKeepAlive()
	// A failure of the download reaches store through the pipe, so the result of store is the result of both.
	pipeWriter.CloseWithError(err)
	if storeErrors != nil {
		err = <-storeErrors
	}
	return err
}

// objectCopy is a parsed CopyObject request.
type objectCopy struct {
	source                         *copySource
	attributes                     object.Attributes
	conditions                     object.Conditions
	replacesMetadata, replacesTags bool
	inheritsPrivate                bool
	// algorithm is zero to keep that of the source.
	algorithm object.ChecksumAlgorithm
}

func (r *request) parseObjectCopy() (*objectCopy, error) {
	var c objectCopy
	var errs [6]error
	c.source, errs[0] = r.openCopySource()
	c.attributes, errs[1] = r.parseAttributes(r.http.Header)
	c.conditions, errs[2] = r.parseConditions(r.http.Header)
	c.replacesMetadata, errs[3] = r.parseDirective("X-Amz-Metadata-Directive")
	c.replacesTags, errs[4] = r.parseDirective("X-Amz-Tagging-Directive")
	c.inheritsPrivate = r.inheritsPrivate()
	c.source.refusesTags = !c.replacesTags && !c.source.isPublicAccess && !c.isOntoItself(r) && (c.source.hidesTags || !r.hasRight(policy.PutObjectTagging))
	c.algorithm, errs[5] = parseOptionalAlgorithm(r.getHeader(algorithmHeader))
	if r.getHeader("X-Amz-Copy-Source-Range") != "" {
		return nil, object.ErrInvalidArgument.WithMessage("x-amz-copy-source-range applies only to UploadPartCopy.")
	}
	return &c, cmp.Or(errs[:]...)
}

func (r *request) parseDirective(name string) (isReplace bool, err error) {
	value := r.getHeader(name)
	if value != "" && value != "COPY" && value != "REPLACE" {
		return false, object.ErrInvalidArgument.WithMessage("Value %q of %s is not COPY or REPLACE.", value, strings.ToLower(name))
	}
	return value == "REPLACE", nil
}

// mergeAttributes returns the attributes of the copy of version. A lock or a public ACL is never inherited.
func (c *objectCopy) mergeAttributes(r *request, version *object.Version) object.Attributes {
	attributes := c.attributes
	if !c.replacesMetadata {
		attributes.Metadata = version.Attributes.Metadata
	}
	// Public access does not include the tags.
	if !c.replacesTags && !c.source.isPublicAccess {
		attributes.Tags = version.Attributes.Tags
	}
	// The shard decides for a copy onto itself, whose source may get another ACL before the commit.
	attributes.IsPrivate = attributes.IsPrivate || c.inheritsPrivate && !c.isOntoItself(r) && version.Attributes.IsPrivate
	return attributes
}

// isOntoItself reports whether the source is the current version of the request's key.
func (c *objectCopy) isOntoItself(r *request) bool {
	return c.source.bucketName == r.bucketName && c.source.key == r.key && c.source.versionID == 0
}

// runCopy returns the result of commitCopy, or that of another attempt of the call, whose source may have differed.
func (r *request) runCopy(commitCopy func() (*object.Result, error)) (*object.Result, error) {
	// A call with a shared ID must read its source, because only an equal copy may get the first result.
	if call := r.newCall(); call != nil && !call.MayShareID() && !r.isFirstAttempt() {
		// This saves copying the data again, and precedes the version ID that a slow copy announces.
		if first, err := r.runCommand(&object.Command{RenewCall: &object.RenewCall{}}); err != nil {
			return nil, err
		} else if first.IsFromOtherAttempt {
			return first, r.describeEarlierCopy(first)
		}
	}
	result, err := commitCopy()
	// A final failure without a result has not reached the shard, which knows whether another attempt succeeded.
	if result == nil {
		result, err = r.failCall(err)
	}
	if err == nil && result.IsFromOtherAttempt {
		err = r.describeEarlierCopy(result)
	}
	return result, err
}

// describeEarlierCopy sets the headers of another attempt's result, in place of those for the source that this one has read.
func (r *request) describeEarlierCopy(result *object.Result) error {
	r.responseHeader.Del("X-Amz-Expiration")
	// An equivalent result has the data and attributes of the version that this attempt has read.
	if !result.IsEquivalent {
		r.responseHeader.Del(sourceVersionIDHeader)
		r.setHeader(sourceVersionIDHeader, result.SourceVersionID.String())
	}
	if r.route.selector != "" || len(r.bucket.LifecycleRules) == 0 {
		return nil
	}
	copied, err := r.server.backend.Query(r.ctx, r.bucket, &object.Query{
		Bucket: r.bucket.ID, Caller: r.caller, Key: r.key, Get: &object.GetQuery{VersionID: result.VersionID, IsHead: true},
	})
	if err != nil {
		return fmt.Errorf("%w: %w", object.ErrServiceUnavailable.WithMessage("An earlier attempt has taken effect, and its version cannot be read."), err)
	}
	// A copy that has been replaced has no expiry.
	if copied.Error == nil && copied.Version.ETag == result.ETag && (result.IsEquivalent || copied.Version.GetCommitUnixMilli() == result.ModifiedUnixMilli) {
		r.setExpirationHeader(copied.Version)
	}
	return nil
}

// addDigests returns result with the ETag and checksum of this attempt's data, unless the shard has remembered them.
func addDigests(result *object.Result, etag string, checksum object.Checksum) *object.Result {
	if result == nil || result.ETag != "" {
		return result
	}
	completed := *result
	completed.ETag, completed.Checksum = etag, checksum
	return &completed
}

func copyObject(r *request) error {
	put := &object.Put{}
	result, err := r.runCopy(func() (*object.Result, error) { return r.commitObjectCopy(put) })
	if err != nil {
		return err
	}
	if put.ReservedID != 0 && put.ReservedID != result.VersionID {
		return object.ErrServiceUnavailable.WithMessage("Another attempt created version %s, not %s. Retry the request.", result.VersionID, put.ReservedID)
	}
	r.setHeader(versionIDHeader, result.VersionID.String())
	return r.writeXML("CopyObjectResult",
		copyResult{quoteETag(result.ETag), formatModifiedTime(result.ModifiedUnixMilli), newObjectChecksum(result.Checksum)})
}

// commitObjectCopy completes and commits put, unless only the metadata of the source changes.
func (r *request) commitObjectCopy(put *object.Put) (result *object.Result, err error) {
	c, err := r.parseObjectCopy()
	if err != nil {
		return nil, err
	}
	if c.isOntoItself(r) {
		if !c.replacesMetadata && !c.replacesTags && c.algorithm == 0 && r.getHeader(storageClassHeader) == "" && r.getHeader(encryptionHeader) == "" {
			return nil, object.ErrInvalidRequest.WithMessage("A copy of an object onto itself needs x-amz-metadata-directive: REPLACE or a storage class.")
		}
		if result, err := r.replaceMetadata(c); !errors.Is(err, object.ErrCopyRequired) {
			return result, err
		}
	}
	put.Conditions = c.conditions
	if result, err = r.copyStoredContent(c, put); errors.Is(err, errNeedsDigests) {
		err = r.streamCopy(c.source, nil, func() error { return r.reserveVersionID(put) }, func(version *object.Version, payload *payloadReader) (err error) {
			payload.setAlgorithm(cmp.Or(c.algorithm, version.Checksum.Algorithm))
			c.setAttributes(r, put, version)
			result, err = r.storeObject(put, object.Body{Reader: payload, Size: payload.size, IsCopy: true})
			return err
		})
	}
	return addDigests(result, put.ETag, put.Checksum), err
}

// setAttributes completes put as the copy of version, apart from its content and digests.
func (c *objectCopy) setAttributes(r *request, put *object.Put, version *object.Version) {
	put.Attributes = c.mergeAttributes(r, version)
	// A change of metadata must not bring back data or tags that a concurrent request has replaced.
	if c.isOntoItself(r) {
		put.SourceSequence, put.KeepsTags = version.Sequence, !c.replacesTags
		put.KeepsPrivate = c.inheritsPrivate
	}
}

// needsNewChecksum reports whether the request asks for a checksum that version lacks.
func (c *objectCopy) needsNewChecksum(version *object.Version) bool {
	return c.algorithm != 0 && (c.algorithm != version.Checksum.Algorithm || version.Checksum.PartCount > 0)
}

// needsSealing reports whether the copy must be encrypted, and the chunks of version may predate sealing.
func (c *objectCopy) needsSealing(version *object.Version) bool {
	return c.attributes.IsEncrypted && !version.Attributes.IsEncrypted
}

// errNeedsDigests means that a copy has had no effect, and must compute its ETag and checksum from the data.
var errNeedsDigests = errors.New("the copy cannot keep the digests of its source")

// copyStoredContent commits put with the bodies, the ETag, the checksum and the parts of the source, or returns errNeedsDigests.
func (r *request) copyStoredContent(c *objectCopy, put *object.Put) (*object.Result, error) {
	source, err := r.server.backend.Query(r.ctx, c.source.bucket, c.source.newQuery(object.GetQuery{}))
	if err == nil {
		err = c.source.checkResult(source)
	}
	if err != nil {
		return nil, err
	}
	version := source.Version
	switch {
	case version.Size > maxUploadBytes:
		return nil, errSourceTooLarge
	case c.needsNewChecksum(version), c.needsSealing(version), version.PartCount > 0 && !r.hasClusterVersion(cluster.Version5):
		return nil, errNeedsDigests
	}
	if put.Parts, err = r.listSourceParts(c.source, version); err != nil {
		return nil, err
	}
	put.ETag, put.Checksum = version.ETag, version.Checksum
	c.setAttributes(r, put, version)
	r.setSourceVersion(c.source, version)

	parent := r.ctx
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	r.ctx = ctx
	defer func() { r.ctx = parent }()
	stopKeepAlive := sync.OnceFunc(r.startKeepAlive(func() bool {
		err := r.reserveVersionID(put)
		if err != nil {
			cancel(err)
		}
		return err == nil
	}))
	defer stopKeepAlive()
	return r.storeObject(put, object.Body{Size: version.Size, IsCopy: true, Source: &object.StoredContent{
		Bucket: c.source.bucket, Key: c.source.key, Result: source,
		PrepareCommit: func() error {
			stopKeepAlive()
			return context.Cause(ctx)
		},
	}})
}

// listSourceParts returns the parts of version, or errNeedsDigests if it has been removed since its query.
func (r *request) listSourceParts(source *copySource, version *object.Version) (parts []object.Part, _ error) {
	for len(parts) < version.PartCount {
		page, err := r.server.backend.Query(r.ctx, source.bucket, &object.Query{
			Bucket: source.bucket.ID, Caller: source.caller, Key: source.key,
			Parts: &object.PartsQuery{VersionID: version.GetVersionID(), AfterNumber: len(parts), Limit: object.MaxPageSize},
		})
		if err != nil {
			return nil, err
		}
		if len(page.Parts) == 0 || page.Version.Sequence != version.Sequence {
			return nil, errNeedsDigests
		}
		parts = append(parts, page.Parts...)
	}
	return parts, nil
}

// reserveVersionID sets the version ID header before put is committed.
func (r *request) reserveVersionID(put *object.Put) error {
	if r.bucket.GetTargetVersioning() != cluster.VersioningEnabled {
		return nil
	}
	// The command has no Call, because a retry after ErrVersionChanged needs a new reservation.
	result, err := unwrapResult(r.server.backend.Mutate(r.ctx, r.bucket, &object.Command{Key: r.key, ReserveVersion: &object.ReserveVersion{}}))
	if err == nil {
		put.ReservedID = result.VersionID
		r.setHeader(versionIDHeader, result.VersionID.String())
	}
	return err
}

// replaceMetadata copies an object onto itself without moving its data, or returns object.ErrCopyRequired.
func (r *request) replaceMetadata(c *objectCopy) (*object.Result, error) {
	if r.bucket.GetTargetVersioning() == cluster.VersioningEnabled {
		return nil, object.ErrCopyRequired
	}
	current, err := r.server.backend.Query(r.ctx, r.bucket, c.source.newQuery(object.GetQuery{IsHead: true}))
	if err != nil {
		return nil, err
	}
	if err := c.source.checkResult(current); err != nil {
		return nil, err
	}
	if c.needsNewChecksum(current.Version) || c.needsSealing(current.Version) {
		return nil, object.ErrCopyRequired
	}
	r.setEncryptionHeader(c.attributes.IsEncrypted)
	return r.runCommand(&object.Command{ReplaceMetadata: &object.ReplaceMetadata{
		Sequence: current.Version.Sequence, Attributes: c.mergeAttributes(r, current.Version), Conditions: c.conditions, KeepsTags: !c.replacesTags,
		KeepsPrivate: c.inheritsPrivate,
	}})
}

func uploadPartCopy(r *request) error {
	result, err := r.runCopy(r.commitPartCopy)
	if err != nil {
		return err
	}
	return r.writeXML("CopyPartResult", copyResult{
		quoteETag(result.ETag), formatModifiedTime(result.ModifiedUnixMilli), objectChecksum{Element: newChecksumElement(result.Checksum)},
	})
}

func (r *request) commitPartCopy() (result *object.Result, err error) {
	source, err := r.openCopySource()
	if err != nil {
		return nil, err
	}
	part, err := r.parsePutPart()
	if err != nil {
		return nil, err
	}
	rangeText := r.getHeader("X-Amz-Copy-Source-Range")
	byteRange := ParseRange(rangeText)
	if rangeText != "" && (byteRange == nil || byteRange.IsSuffix || byteRange.Last < 0) {
		return nil, object.ErrInvalidArgument.WithMessage("Value %q of x-amz-copy-source-range is not bytes=FIRST-LAST.", rangeText)
	}
	pending, err := r.runQuery(&object.Query{Parts: &object.PartsQuery{UploadID: part.UploadID, IncludesAttributes: true}})
	if err != nil {
		return nil, err
	}
	r.setEncryptionHeader(pending.Version.Attributes.IsEncrypted)
	err = r.streamCopy(source, byteRange, func() error { return nil }, func(version *object.Version, payload *payloadReader) (err error) {
		part.IsSourcePrivate = version.Attributes.IsPrivate
		payload.setAlgorithm(pending.Upload.ChecksumAlgorithm)
		result, err = r.runUpload(&object.Command{PutPart: part}, object.Body{Reader: payload, Size: payload.size, IsCopy: true})
		return err
	})
	return addDigests(result, part.ETag, part.Checksum), err
}
