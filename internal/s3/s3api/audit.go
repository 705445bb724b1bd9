package s3api

import (
	"cmp"
	"net/http"

	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/model/object"
)

// withChangeLog returns a handler that runs handle, which changes the request's bucket, and logs the change.
func withChangeLog(handle func(*request) error) func(*request) error {
	return func(r *request) error {
		err := handle(r)
		r.logBucketChange(err)
		return err
	}
}

// logBucketChange logs a change of the request's bucket that ended with err, unless it was refused.
func (r *request) logBucketChange(err error) {
	message := "bucket changed"
	fields := []any{"operation", r.route.name, "bucket", r.bucketName, "access_key", r.getCallerID(), "client", r.http.RemoteAddr, "request_id", r.id}
	if err != nil {
		if converted, _ := r.convertError(err); converted.HTTPStatus < http.StatusInternalServerError || converted.Is(errNotImplemented) {
			return
		}
		message, fields = "bucket may have changed", append(fields, "error", err.Error())
	}
	if m := r.server.backend.GetMap(); m != nil && m.Buckets[r.bucketName] != nil {
		bucket := m.Buckets[r.bucketName]
		fields = append(fields, "revision", bucket.Revision, "public_access", bucket.ListPublicAccess())
	}
	r.server.logger.Info(message, fields...)
}

// newAuditRecord describes the request without its outcome.
func (r *request) newAuditRecord() audit.Record {
	record := audit.Record{
		Time: r.startTime, RequestID: r.id, AccessKeyID: getOrZero(r.accessKey).ID, Subject: r.getSubject(),
		Operation: r.getOperationName(), Bucket: r.bucketName, Key: r.key,
	}
	if address := r.getClientAddress(); address.IsValid() {
		record.Address = address.String()
	}
	return record
}

// auditRequest records the finished request, whose code is "OK" or that of its error.
func (r *request) auditRequest(code string) {
	if r.route == nil {
		// Authentication precedes routing. The route stays nil for an unknown operation.
		r.route, _ = r.server.router.findRoute(r)
	}
	record := r.newAuditRecord()
	record.VersionID = cmp.Or(getFirstValue(r.responseHeader, versionIDHeader), r.query.Get("versionId"))
	record.Status, record.ReceivedBytes, record.SentBytes = cmp.Or(r.status, http.StatusOK), r.body.byteCount, r.sentByteCount
	if code != "OK" {
		record.ErrorCode = code
	}
	if r.route != nil && r.route.action.IsListing() {
		record.Key = r.query.Get("prefix")
	} else if r.route != nil && r.route.flags&isCopy != 0 {
		source, _ := parseCopySource(r.getHeader(copySourceHeader))
		record.CopySource = source.bucketName + "/" + source.key
	}
	r.server.auditLog.Append(record)
}

// auditDeletion records one key of a DeleteObjects. failure is nil for a success.
func (r *request) auditDeletion(key, versionID string, failure *object.Error) {
	if r.server.auditLog == nil {
		return
	}
	record := r.newAuditRecord()
	record.Key, record.VersionID, record.Status = key, versionID, http.StatusOK
	if failure != nil {
		record.Status, record.ErrorCode = failure.HTTPStatus, failure.Code
	}
	r.server.auditLog.Append(record)
}
