package remote

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

const (
	minPartBytes = 8 << 20
	// maxInterruptedPartCount bounds the parts that one bucket's interruptedUploads name, at about 200 bytes each.
	maxInterruptedPartCount = 4 * object.MaxPartCount
	// uploadWeight is what an upload counts besides its parts.
	uploadWeight = 16
	abortTimeout = 5 * time.Second
)

// multipartUpload is the start of a version at another store.
type multipartUpload struct {
	name object.VersionName
	// origin is the originHeader of the upload, without its stamp.
	origin string
	tags   []object.Tag
	id     string
	parts  []minio.CompletePart
}

// interruptedUploads are those that a later attempt may continue, oldest first. No store shows the metadata of an
// incomplete upload, so another node cannot tell which version it belongs to.
type interruptedUploads struct {
	mutex   sync.Mutex
	uploads []*multipartUpload
}

// take removes and returns the upload of name, or nil.
func (u *interruptedUploads) take(name object.VersionName) (upload *multipartUpload) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if index := slices.IndexFunc(u.uploads, func(other *multipartUpload) bool { return other.name == name }); index >= 0 {
		upload = u.uploads[index]
		u.uploads = slices.Delete(u.uploads, index, index+1)
	}
	return upload
}

// add returns the uploads that exceed maxInterruptedPartCount.
func (u *interruptedUploads) add(upload *multipartUpload) (evicted []*multipartUpload) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.uploads = append(u.uploads, upload)
	var partCount int
	for index, kept := range slices.Backward(u.uploads) {
		if partCount += uploadWeight + len(kept.parts); partCount > maxInterruptedPartCount {
			evicted, u.uploads = u.uploads[:index+1], slices.Clone(u.uploads[index+1:])
			break
		}
	}
	return evicted
}

func (b *plainBucket) putWhole(ctx context.Context, version *destination.Version, header http.Header, open destination.OpenContent) (minio.UploadInfo, error) {
	content, err := open(ctx, 0, version.Size)
	if err != nil {
		return minio.UploadInfo{}, err
	}
	defer content.Close()
	body := make([]byte, version.Size)
	if _, err := io.ReadFull(content, body); err != nil {
		return minio.UploadInfo{}, err
	}
	header, err = b.callObject(ctx, objectRequest{method: http.MethodPut, key: version.Key, header: header, body: body}, nil)
	return minio.UploadInfo{VersionID: header.Get("X-Amz-Version-Id")}, err
}

// putInParts continues an interrupted upload of version, if that has the same metadata.
func (b *plainBucket) putInParts(ctx context.Context, version *destination.Version, header http.Header, open destination.OpenContent) (info minio.UploadInfo, err error) {
	core, name := minio.Core{Client: b.client}, object.VersionName{Key: version.Key, Sequence: version.Sequence}
	// The stamp grows with each change in the shard.
	unstamped := parseOrigin(header, b.sourceID)
	unstamped.Stamp = 0
	upload := b.uploads.take(name)
	if upload != nil && (upload.origin != unstamped.encode() || !slices.Equal(upload.tags, version.Attributes.Tags)) {
		b.abortUploads(ctx, upload)
		upload = nil
	}
	if upload == nil {
		var document struct {
			ID string `xml:"UploadId"`
		}
		if _, err = b.callObject(ctx, objectRequest{method: http.MethodPost, key: version.Key, subresource: "uploads", header: header}, &document); err != nil {
			return info, err
		}
		upload = &multipartUpload{name: name, origin: unstamped.encode(), tags: version.Attributes.Tags, id: document.ID}
	}
	if err = b.putRemainingParts(ctx, upload, version.Size, open); err == nil {
		info, err = core.CompleteMultipartUpload(ctx, b.name, version.Key, upload.id, upload.parts, minio.PutObjectOptions{})
	}
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchUpload || code == minio.InvalidPart {
		b.abortUploads(ctx, upload)
	} else if err != nil {
		b.abortUploads(ctx, b.uploads.add(upload)...)
	}
	return info, err
}

func (b *plainBucket) putRemainingParts(ctx context.Context, upload *multipartUpload, size int64, open destination.OpenContent) error {
	partBytes := max(minPartBytes, size/object.MaxPartCount+1)
	offset := int64(len(upload.parts)) * partBytes
	if offset >= size {
		return nil
	}
	content, err := open(ctx, offset, size-offset)
	if err != nil {
		return err
	}
	defer content.Close()
	for buffer := make([]byte, partBytes); offset < size; offset += partBytes {
		data := buffer[:min(partBytes, size-offset)]
		if _, err := io.ReadFull(content, data); err != nil {
			return err
		}
		sum, number := md5.Sum(data), len(upload.parts)+1
		options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
		part, err := minio.Core{Client: b.client}.PutObjectPart(ctx, b.name, upload.name.Key, upload.id, number, bytes.NewReader(data), int64(len(data)), options)
		if err != nil {
			return err
		}
		upload.parts = append(upload.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag})
	}
	return nil
}

// abortUploads leaves an upload to the store's lifecycle rules if its abort fails.
func (b *plainBucket) abortUploads(ctx context.Context, uploads ...*multipartUpload) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	for _, upload := range uploads {
		_ = minio.Core{Client: b.client}.AbortMultipartUpload(ctx, b.name, upload.name.Key, upload.id)
	}
}
