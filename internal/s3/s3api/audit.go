package s3api

import "net/http"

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
	fields := []any{"operation", r.route.name, "bucket", r.bucketName, "access_key", r.accessKey.ID, "client", r.http.RemoteAddr, "request_id", r.id}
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
