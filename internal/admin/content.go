package admin

import (
	"cmp"
	"fmt"
	"io"
	"mime"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/console"
	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/s3api"
)

const (
	// A client that takes less than contentWriteBytes in contentWriteTimeout is disconnected, which frees the gateway's memory.
	contentWriteBytes   = 256 << 10
	contentWriteTimeout = time.Minute

	plainTextType = "text/plain"
)

// previewExtensions maps each type that the console may send to its file extensions. None can contain a script.
var previewExtensions = map[string][]string{
	"image/jpeg": {".jpg", ".jpeg"}, "image/png": {".png"}, "image/gif": {".gif"}, "image/webp": {".webp"}, "image/avif": {".avif"},
	"video/mp4": {".mp4", ".m4v"}, "video/webm": {".webm"}, "video/quicktime": {".mov"},
	"audio/mpeg": {".mp3"}, "audio/mp4": {".m4a"}, "audio/ogg": {".ogg", ".opus"}, "audio/wav": {".wav"}, "audio/flac": {".flac"},
	plainTextType: {".txt", ".log", ".md", ".csv", ".json", ".xml", ".xmp", ".yaml", ".yml", ".html", ".svg"},
}

// selectPreviewType returns a key of previewExtensions, or "" for an object without a preview.
// Markup, which includes SVG, is plain text.
func selectPreviewType(key string, metadata *object.Metadata) string {
	storedType, _, _ := mime.ParseMediaType(metadata.ContentType) // An invalid type is treated as an absent one.
	switch {
	case metadata.ContentEncoding != "" && metadata.ContentEncoding != "identity":
		return ""
	case previewExtensions[storedType] != nil:
		return storedType
	case strings.HasPrefix(storedType, "text/"), strings.HasSuffix(storedType, "/json"), strings.HasSuffix(storedType, "/xml"), strings.HasSuffix(storedType, "+xml"):
		return plainTextType
	}
	for previewType, extensions := range previewExtensions {
		if slices.Contains(extensions, strings.ToLower(path.Ext(key))) {
			return previewType
		}
	}
	return ""
}

// contentResponse sends an object. It holds its header back until the first verified bytes arrive, so that an earlier
// failure still gets an error status.
type contentResponse struct {
	writer    http.ResponseWriter
	key, etag string
	// result is set by start, and status when the header is sent.
	result        *object.QueryResult
	status        int
	sentByteCount int64
}

// serveContent sends the version that objectDescription.ContentURL names, or one range of it.
func (s *Server) serveContent(w http.ResponseWriter, r *http.Request, session console.Session) {
	query := r.URL.Query()
	response := &contentResponse{writer: w, key: query.Get("key"), etag: query.Get("etag")}
	versionID, err := object.ParseVersionID(query.Get("version_id"))
	if err == nil {
		err = s.readBucket(r.Context(), query.Get("bucket"), func(bucket *cluster.Bucket) error {
			get := &object.GetQuery{VersionID: versionID, Range: s3api.ParseRange(r.Header.Get("Range"))}
			return s.config.Gateway.Download(r.Context(), bucket, &object.Query{Bucket: bucket.ID, Key: response.key, Get: get}, response.start)
		})
	}
	// After the header, an error leaves the body shorter than Content-Length, so net/http closes the connection.
	if err == nil {
		response.writeHeaderOnce()
	} else if response.status == 0 {
		writeError(w, err)
	}
	s.auditOutcome(r, audit.Record{
		AccessKeyID: session.AccessKey, Bucket: query.Get("bucket"), Key: response.key, VersionID: query.Get("version_id"),
		Status: response.status, SentBytes: response.sentByteCount,
	}, err)
}

// start is an object.StartDownload. A null version can be overwritten, so it keeps the ranges of two objects from mixing.
func (c *contentResponse) start(result *object.QueryResult) (io.Writer, error) {
	if result.Error != nil {
		return nil, result.Error
	}
	if result.Version.ETag != c.etag {
		return nil, newError(http.StatusPreconditionFailed, "the object has ETag %q, expected %q; open it again", result.Version.ETag, c.etag)
	}
	c.result = result
	return c, nil
}

// writeHeaderOnce copies no stored header. The type, the disposition and the sandbox each keep the content from running.
func (c *contentResponse) writeHeaderOnce() {
	if c.status != 0 {
		return
	}
	header, result := c.writer.Header(), c.result
	header.Set("Content-Type", cmp.Or(selectPreviewType(c.key, &result.Version.Attributes.Metadata), "application/octet-stream"))
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(c.key)}))
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
	header.Set("Content-Length", strconv.FormatInt(result.Length, 10))
	header.Set("Accept-Ranges", "bytes")
	header.Set("ETag", strconv.Quote(c.etag))
	if c.status = http.StatusOK; result.Length < result.Version.Size {
		c.status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", result.Offset, result.Offset+result.Length-1, result.Version.Size))
	}
	c.writer.WriteHeader(c.status)
}

func (c *contentResponse) Write(data []byte) (writtenCount int, err error) {
	c.writeHeaderOnce()
	for piece := range slices.Chunk(data, contentWriteBytes) {
		// This fails only on a closed connection, which the write reports.
		_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(contentWriteTimeout))
		count, err := c.writer.Write(piece)
		c.sentByteCount += int64(count)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
