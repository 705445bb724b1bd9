package s3api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// maxProxyBufferBytes is below proxy_max_temp_file_size in deploy/nginx.conf. Once that file is full, nginx reads nothing
// until its client has received all of it, which can outlast stallTimeout. So a larger response must be streamed.
const maxProxyBufferBytes = 128 << 20

const defaultContentType = "binary/octet-stream"

// unsatisfiedRangePrefix precedes the object's size in the Content-Range of a 416 response.
const unsatisfiedRangePrefix = "bytes */"

// download is the response to GetObject or HeadObject. It holds its header back until the first verified bytes
// arrive, so that an earlier failure is still an S3 error.
type download struct {
	request *request
	query   object.Query
	get     object.GetQuery
	// result and status are set by start. Status stays zero if If-Range cancels the range.
	result *object.QueryResult
	status int
}

func getObject(r *request) error {
	d := &download{request: r}
	if err := d.parseRequest(); err != nil {
		return err
	}
	err := d.run()
	if err == nil && d.status == 0 {
		d.get.Range = nil
		err = d.run()
	}
	if err != nil || r.isHeaderWritten {
		return err
	}
	return d.writeHeader()
}

func (d *download) parseRequest() (err error) {
	r := d.request
	d.query = object.Query{Bucket: r.bucket.ID, Caller: r.caller, Key: r.key, Get: &d.get}
	d.get = object.GetQuery{IsHead: r.http.Method == http.MethodHead, Range: ParseRange(r.getHeader("Range"))}
	if d.get.VersionID, err = r.getVersionID(); err != nil {
		return err
	}
	if r.query.Has("partNumber") {
		if d.get.Range != nil {
			return object.ErrInvalidRequest.WithMessage("A request cannot have both Range and partNumber.")
		}
		if d.get.PartNumber, err = r.getPartNumber(); err != nil {
			return err
		}
	}
	for _, parameter := range r.query {
		if !hasPrefixFold(parameter.Name, "response-") {
			continue
		}
		// Otherwise any visitor could have a public object served as a web page.
		if r.authorizeAction(r.bucket) != policy.AllowedToPrincipal {
			return object.ErrInvalidRequest.WithMessage("The response-* parameters need a signed request.")
		}
		if err := checkHeaderText(parameter.Name, parameter.Value); err != nil {
			return err
		}
	}
	return nil
}

func (d *download) run() error {
	r := d.request
	if !d.get.IsHead {
		return r.server.backend.Download(r.ctx, r.bucket, &d.query, d.start)
	}
	result, err := r.server.backend.Query(r.ctx, r.bucket, &d.query)
	if err == nil {
		_, err = d.start(result)
	}
	return err
}

// start is an object.StartDownload. It decides the conditions on the version whose bytes will follow.
func (d *download) start(result *object.QueryResult) (io.Writer, error) {
	r, version := d.request, result.Version
	if err := r.authorizeVersion(version); err != nil {
		return nil, err
	}
	if version == nil || version.IsDeleteMarker {
		return nil, cmp.Or(r.reportQueryError(result), error(object.ErrNoSuchKey))
	}
	d.result = result
	conditions := parseReadConditions(r.http.Header, "")
	ifRange := r.getHeader("If-Range")
	switch status := conditions.evaluate(version); {
	case status == http.StatusPreconditionFailed:
		return nil, object.ErrPreconditionFailed
	case status == http.StatusNotModified:
		d.status = status
		return nil, nil
	case d.get.Range != nil && ifRange != "" && !matchIfRange(ifRange, version):
		return nil, nil
	case result.Error != nil:
		if errors.Is(result.Error, object.ErrInvalidRange) {
			r.setHeader("Content-Range", unsatisfiedRangePrefix+strconv.FormatInt(version.Size, 10))
		}
		return nil, result.Error
	case (d.get.Range != nil || d.get.PartNumber > 0) && result.Length > 0:
		d.status = http.StatusPartialContent
	default:
		d.status = http.StatusOK
	}
	return d, nil
}

func (d *download) Write(data []byte) (int, error) {
	if r := d.request; !r.isHeaderWritten {
		r.announcer, _ = r.ctx.Value(connectionKey{}).(announcer)
		if err := d.writeHeader(); err != nil {
			return 0, err
		}
	}
	return d.request.writeBody(data)
}

func (d *download) writeHeader() error {
	r, version := d.request, d.result.Version
	if d.status != http.StatusNotModified {
		if err := d.setContentHeaders(); err != nil {
			return err
		}
	}
	r.setHeader("ETag", quoteETag(version.ETag))
	r.setHeader("Last-Modified", formatHTTPTime(version.ModifiedUnixMilli))
	r.setHeader(versionIDHeader, formatVersionID(r.bucket, version))
	// An explicit type keeps net/http from sniffing one. It removes the type from a 304.
	if version.Attributes.Metadata.ContentType == "" {
		r.setHeader("Content-Type", defaultContentType)
	}
	for _, field := range listMetadataFields(&version.Attributes.Metadata) {
		r.setHeader(field.name, cmp.Or(r.query.Get(field.overrideParameter), *field.value))
	}
	return r.writeStatus(d.status)
}

// setContentHeaders sets the headers that a 304 response omits. It sets none if it fails.
func (d *download) setContentHeaders() error {
	r, result, version := d.request, d.result, d.result.Version
	if strings.EqualFold(r.getHeader(checksumModeHeader), "ENABLED") {
		checksum, err := d.getChecksum()
		if err != nil {
			return err
		}
		if checksum.Algorithm != 0 {
			r.setChecksumHeader(checksum)
			r.setHeader(checksumTypeHeader, getChecksumType(version.Checksum))
		}
	}
	r.setHeader("Accept-Ranges", "bytes")
	r.setNumberHeader("Content-Length", result.Length)
	if result.Length > maxProxyBufferBytes {
		r.setHeader("X-Accel-Buffering", "no")
	}
	if d.status == http.StatusPartialContent {
		text := strconv.AppendInt(append(make([]byte, 0, 64), "bytes "...), result.Offset, 10)
		text = strconv.AppendInt(append(text, '-'), result.Offset+result.Length-1, 10)
		r.setHeader("Content-Range", string(strconv.AppendInt(append(text, '/'), version.Size, 10)))
	}
	if d.get.PartNumber > 0 && version.PartCount > 0 {
		r.setNumberHeader("X-Amz-Mp-Parts-Count", int64(version.PartCount))
	}
	for name, value := range version.Attributes.Metadata.User {
		// boto3 returns these names to the application as they are spelled here.
		r.responseHeader["x-amz-meta-"+name] = []string{value}
	}
	if tagCount := len(version.Attributes.Tags); tagCount > 0 && r.hasRight(policy.GetObjectTagging) {
		r.setNumberHeader("X-Amz-Tagging-Count", int64(tagCount))
	}
	if version.StorageClass != object.ClassStandard {
		r.setHeader(storageClassHeader, version.StorageClass.String())
	}
	r.setLockHeaders(r.getReadableLock(version.Attributes.Lock))
	r.setEncryptionHeader(version.Attributes.IsEncrypted)
	r.setStoredACLHeader(&version.Attributes)
	r.setExpirationHeader(version)
	status := result.ReplicationStatus
	if r.bucket.Replica != nil {
		status = object.ReplicationReplica
	}
	r.setHeader("X-Amz-Replication-Status", string(status))
	return nil
}

// getReadableLock omits the parts of lock that a policy hides from a key or a session.
func (r *request) getReadableLock(lock object.Lock) object.Lock {
	if lock == (object.Lock{}) || r.authorizeAction(r.bucket) != policy.AllowedToPrincipal {
		return lock
	}
	if !r.hasRight(policy.GetObjectRetention) {
		lock.Retention = object.Retention{}
	}
	if !r.hasRight(policy.GetObjectLegalHold) {
		lock.LegalHold = ""
	}
	return lock
}

// getChecksum returns the checksum of exactly the selected bytes, or zero. Clients verify it against the body.
func (d *download) getChecksum() (object.Checksum, error) {
	version := d.result.Version
	if d.get.PartNumber == 0 || version.PartCount == 0 || version.Checksum.Algorithm == 0 {
		if d.result.Length != version.Size {
			return object.Checksum{}, nil
		}
		return version.Checksum, nil
	}
	r := d.request
	result, err := r.server.backend.Query(r.ctx, r.bucket, &object.Query{
		Bucket: r.bucket.ID, Key: r.key,
		Parts: &object.PartsQuery{VersionID: d.get.VersionID, AfterNumber: d.get.PartNumber - 1, Limit: 1},
	})
	if err != nil || len(result.Parts) == 0 || result.Version.Sequence != version.Sequence {
		// A concurrent overwrite or delete costs only the checksum.
		return object.Checksum{}, err
	}
	return result.Parts[0].Checksum, nil
}
