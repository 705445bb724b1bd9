package backup

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	copySourceHeader = "X-Amz-Copy-Source"
	minCopyPartSize  = 8 << 20
	maxCopyPartCount = 10000
)

// copyOntoItself gives the object current the attributes in header, and returns its new ETag.
func (b *Bucket) copyOntoItself(ctx context.Context, current *record, header http.Header) (etag string, err error) {
	copyHeader := header.Clone()
	copyHeader.Set(copySourceHeader, sigv4.EscapePath(b.Name+"/"+current.Key))
	copyHeader.Set("X-Amz-Metadata-Directive", "REPLACE")
	copyHeader.Set("If-Match", current.ETag)
	etag, err = b.sendCopyRequest(ctx, http.MethodPut, current.Key, "", "", copyHeader)
	// Only the node knows whether it can change the object in place, which has no size limit.
	if errors.Is(err, object.ErrInvalidRequest) && current.getPartCount() > 0 {
		return b.copyInParts(ctx, current, header)
	}
	return etag, err
}

// copyInParts is copyOntoItself for an object that exceeds the size limit of CopyObject.
func (b *Bucket) copyInParts(ctx context.Context, current *record, header http.Header) (etag string, err error) {
	_, document, err := b.sendWithHeader(ctx, http.MethodPost, current.Key, "uploads", "", header)
	if err != nil {
		return "", err
	}
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if err := xml.Unmarshal([]byte(document), &upload); err != nil {
		return "", fmt.Errorf("create an upload for key %q: %w", current.Key, err)
	}
	query := "uploadId=" + url.QueryEscape(upload.ID)
	defer func() {
		if err != nil {
			_, _, abortErr := b.sendRequest(context.WithoutCancel(ctx), http.MethodDelete, current.Key, query, "")
			err = errors.Join(err, abortErr)
		}
	}()
	var parts strings.Builder
	partSize := max(minCopyPartSize, current.Size/maxCopyPartCount+1)
	for number, offset := 1, int64(0); offset < current.Size; number, offset = number+1, offset+partSize {
		partETag, err := b.sendCopyRequest(ctx, http.MethodPut, current.Key, fmt.Sprint(query, "&partNumber=", number), "", http.Header{
			copySourceHeader: {sigv4.EscapePath(b.Name + "/" + current.Key)}, copySourceHeader + "-If-Match": {current.ETag},
			copySourceHeader + "-Range": {fmt.Sprintf("bytes=%d-%d", offset, min(offset+partSize, current.Size)-1)},
		})
		if err != nil {
			return "", err
		}
		fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, partETag)
	}
	return b.sendCopyRequest(ctx, http.MethodPost, current.Key, query,
		"<CompleteMultipartUpload>"+parts.String()+"</CompleteMultipartUpload>", http.Header{"If-Match": {current.ETag}})
}

// sendCopyRequest returns the ETag in the response's document. A slow request reports its error there, with status 200.
func (b *Bucket) sendCopyRequest(ctx context.Context, method, key, query, body string, header http.Header) (etag string, err error) {
	_, document, err := b.sendWithHeader(ctx, method, key, query, body, header)
	if err != nil {
		return "", err
	}
	var result struct{ ETag string }
	if xml.Unmarshal([]byte(document), &result) != nil || result.ETag == "" {
		return "", fmt.Errorf("replace the metadata of key %q: %s", key, strings.TrimSpace(document))
	}
	return result.ETag, nil
}
