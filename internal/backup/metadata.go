package backup

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

const (
	storageClassHeader = "X-Amz-Storage-Class"
	encryptionHeader   = "X-Amz-Server-Side-Encryption"
	// defaultContentType is in the response for an object without a Content-Type.
	defaultContentType = "binary/octet-stream"
	// maxRcloneMetadataBytes leaves room for the entries that rclone adds, within a node's limit of 8 KiB.
	maxRcloneMetadataBytes = 7 << 10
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
	addedNames := []string{"X-Amz-Meta-Mtime", "X-Amz-Meta-Btime", "X-Amz-Meta-Md5chksum"}
	if r.isVersioned {
		// Every object from a file system has these, and a second version of each would double the bucket's usage.
		addedNames = append(addedNames, "X-Amz-Meta-Atime", "X-Amz-Meta-Mode", "X-Amz-Meta-Uid", "X-Amz-Meta-Gid")
	}
	for _, name := range addedNames {
		if _, isExpected := expected[name]; !isExpected {
			delete(actual, name)
		}
	}
	return expected == nil || maps.Equal(actual, expected)
}

// hasLargeMetadata reports whether a node may refuse the metadata of r together with the entries that rclone adds.
func (r *record) hasLargeMetadata() bool {
	size := 0
	for name, value := range r.Metadata {
		size += len(strings.TrimPrefix(name, "X-Amz-Meta-")) + len(value)
	}
	return size > maxRcloneMetadataBytes
}

// addMetadataHeaders adds the attributes that only an upload or a copy can set.
func (r *record) addMetadataHeaders(header http.Header) http.Header {
	for name, value := range r.Metadata {
		// The default would count toward the size limit only if it were sent.
		if name != "Content-Type" || value != defaultContentType {
			header.Set(name, value)
		}
	}
	if r.StorageClass != "" {
		header.Set(storageClassHeader, r.StorageClass)
	}
	if r.Encryption != "" {
		header.Set(encryptionHeader, r.Encryption)
	}
	return header
}

// replaceMetadata copies the object current onto itself with the metadata of saved, and returns the copy's record.
func (b *Bucket) replaceMetadata(ctx context.Context, current, saved *record) (*record, error) {
	expected := *saved
	if expected.Metadata == nil {
		expected.Metadata = current.Metadata
	}
	etag, err := b.copyOntoItself(ctx, current, expected.addMetadataHeaders(http.Header{}))
	if err != nil {
		return nil, err
	}
	replaced, err := b.readRecord(ctx, saved.Key)
	if err == nil && (replaced == nil || replaced.ETag != etag) {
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
