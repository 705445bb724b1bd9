package backup

import (
	"context"
	"crypto/md5"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// rangeSize bounds the memory and the duration of one request for data.
const rangeSize = 4 << 20

// getPartCount returns zero unless the ETag is that of a multipart upload.
func (r *record) getPartCount() int {
	_, suffix, _ := strings.Cut(strings.Trim(r.ETag, `"`), "-")
	count, _ := strconv.Atoi(suffix)
	return count
}

// addPartSizes sets saved.PartSizes. If the object changes meanwhile, no data matches the record.
func (b *Bucket) addPartSizes(ctx context.Context, saved *record) error {
	for number := 1; number < saved.getPartCount(); number++ {
		header, _, err := b.sendRequest(ctx, http.MethodHead, saved.Key, fmt.Sprint("partNumber=", number), "")
		if hasStatus(err, http.StatusNotFound) || hasStatus(err, http.StatusRequestedRangeNotSatisfiable) {
			return nil
		}
		if err != nil {
			return err
		}
		size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
		if err != nil {
			return err
		}
		saved.PartSizes = append(saved.PartSizes, size)
	}
	return nil
}

// hasSavedData reports whether the listed object has the data of saved, which may be nil.
// It reads the object if the ETags may differ only by their parts.
func (b *Bucket) hasSavedData(ctx context.Context, listed, saved *record) (bool, error) {
	if saved == nil || saved.Size != listed.Size {
		return false, nil
	}
	if saved.ETag == listed.ETag || saved.getPartCount() == 0 && listed.getPartCount() == 0 {
		return saved.ETag == listed.ETag, nil
	}
	etag, err := b.computeETag(ctx, listed, saved)
	return etag == saved.ETag, err
}

// computeETag returns the ETag that the listed object would have with the parts of saved.
func (b *Bucket) computeETag(ctx context.Context, listed, saved *record) (string, error) {
	var digests []byte
	var offset int64
	for _, size := range append(slices.Clone(saved.PartSizes), saved.Size) {
		hasher := md5.New()
		for partEnd := min(offset+size, saved.Size); offset < partEnd; {
			end := min(offset+rangeSize, partEnd)
			_, data, err := b.sendWithHeader(ctx, http.MethodGet, saved.Key, "", "",
				http.Header{"If-Match": {listed.ETag}, "Range": {fmt.Sprintf("bytes=%d-%d", offset, end-1)}})
			if err != nil {
				return "", err
			}
			hasher.Write([]byte(data))
			offset = end
		}
		digests = hasher.Sum(digests)
	}
	if saved.getPartCount() == 0 {
		return fmt.Sprintf(`"%x"`, digests), nil
	}
	return fmt.Sprintf(`"%x-%d"`, md5.Sum(digests), len(saved.PartSizes)+1), nil
}
