package backup

import (
	"context"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// extractMetadata returns the content headers and the user metadata of a response.
func extractMetadata(header http.Header) map[string]string {
	contentHeaders := []string{"Content-Type", "Content-Encoding", "Content-Disposition", "Content-Language", "Cache-Control", "Expires"}
	metadata := map[string]string{}
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(contentHeaders, name) {
			metadata[name] = header.Get(name)
		}
	}
	return metadata
}

// hasMetadata reports whether r has the metadata expected, apart from entries that rclone adds. A nil expected matches any.
func (r *record) hasMetadata(expected map[string]string) bool {
	actual := maps.Clone(r.Metadata)
	for _, name := range []string{"X-Amz-Meta-Mtime", "X-Amz-Meta-Btime", "X-Amz-Meta-Md5chksum"} {
		if _, isExpected := expected[name]; !isExpected {
			delete(actual, name)
		}
	}
	return expected == nil || maps.Equal(actual, expected)
}

func (r *record) addMetadataHeaders(header http.Header) http.Header {
	for name, value := range r.Metadata {
		header.Set(name, value)
	}
	return header
}

// replaceMetadata copies the object current onto itself with the metadata of saved, and returns the copy's record.
func (b *Bucket) replaceMetadata(ctx context.Context, current, saved *record) (*record, error) {
	_, document, err := b.sendWithHeader(ctx, http.MethodPut, saved.Key, "", "", saved.addMetadataHeaders(http.Header{
		"X-Amz-Copy-Source": {sigv4.EscapePath(b.Name + "/" + saved.Key)}, "X-Amz-Metadata-Directive": {"REPLACE"}, "If-Match": {current.ETag},
	}))
	if err != nil {
		return nil, err
	}
	// A slow copy reports its error in a response with status 200.
	var result struct{ ETag string }
	if xml.Unmarshal([]byte(document), &result) != nil || result.ETag == "" {
		return nil, fmt.Errorf("replace the metadata of key %q: %s", saved.Key, strings.TrimSpace(document))
	}
	replaced, err := b.readRecord(ctx, saved.Key)
	if err == nil && (replaced == nil || replaced.ETag != result.ETag) {
		err = fmt.Errorf("key %q changed during the restore; repeat the command", saved.Key)
	}
	return replaced, err
}

// createEmptyObject stores saved, whose Size is zero, unless its key exists.
func (b *Bucket) createEmptyObject(ctx context.Context, saved *record) error {
	_, _, err := b.sendWithHeader(ctx, http.MethodPut, saved.Key, "", "", saved.addMetadataHeaders(http.Header{"If-None-Match": {"*"}}))
	if hasStatus(err, http.StatusPreconditionFailed) {
		return nil
	}
	return err
}
