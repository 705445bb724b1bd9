package remote

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// The requests of this file bypass minio-go, which decodes metadata, and refuses or drops valid keys, tags and headers.

// maxDocumentBytes bounds the XML of a response.
const maxDocumentBytes = 1 << 20

// objectRequest is a request for one object of another store.
type objectRequest struct {
	method, key string
	// versionID and subresource may be empty.
	versionID, subresource string
	header                 http.Header
	body                   []byte
}

// getConnection returns a connection whose endpoint is the bucket's URL, with the host and region that minio-go selects.
func (b *plainBucket) getConnection(ctx context.Context) (*connection, error) {
	if cached := b.connection.Load(); cached != nil {
		return cached, nil
	}
	region, err := b.client.GetBucketLocation(ctx, b.name)
	if err != nil {
		return nil, err
	}
	address, err := b.client.PresignedGetObject(ctx, b.name, ownerKey, time.Minute, nil)
	if err != nil {
		return nil, err
	}
	record := *b.record
	record.Region = region
	created := newConnection(&record, &url.URL{Scheme: address.Scheme, Host: address.Host, Path: strings.TrimSuffix(address.Path, ownerKey)}, b.transport)
	b.connection.Store(created)
	return created, nil
}

// sendObjectRequest returns a minio.ErrorResponse for each status but 200.
func (b *plainBucket) sendObjectRequest(ctx context.Context, request objectRequest) (*http.Response, error) {
	connection, err := b.getConnection(ctx)
	if err != nil {
		return nil, err
	}
	target, query := sigv4.EscapePath(request.key), url.Values{}
	if request.subresource != "" {
		query.Set(request.subresource, "")
	}
	if request.versionID != "" {
		query.Set("versionId", request.versionID)
	}
	if len(query) > 0 {
		target += "?" + encodeQuery(query)
	}
	header := http.Header{}
	if request.header != nil {
		header = request.header.Clone()
	}
	if request.method == http.MethodPut {
		// A bucket with a default retention requires it.
		sum := md5.Sum(request.body)
		header.Set("Content-Md5", base64.StdEncoding.EncodeToString(sum[:]))
	}
	response, err := connection.sendRequest(ctx, request.method, target, header, bytes.NewReader(request.body), int64(len(request.body)))
	if failure, isAnswered := errors.AsType[*object.Error](err); isAnswered {
		converted := minio.ErrorResponse{StatusCode: failure.HTTPStatus, Code: failure.Code, Message: failure.Message}
		if request.method == http.MethodHead {
			if converted.Message = http.StatusText(failure.HTTPStatus); failure.HTTPStatus == http.StatusNotFound {
				converted.Code = minio.NoSuchKey
			}
		}
		return nil, converted
	}
	return response, err
}

// encodeQuery avoids the plus sign for a space, which not every store decodes.
func encodeQuery(values url.Values) string { return strings.ReplaceAll(values.Encode(), "+", "%20") }

// callObject returns the header of the response, and decodes its body into document unless that is nil.
func (b *plainBucket) callObject(ctx context.Context, request objectRequest, document any) (http.Header, error) {
	response, err := b.sendObjectRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if err == nil && document != nil {
		if err = xml.Unmarshal(data, document); err != nil {
			err = fmt.Errorf("decode the remote's response to ?%s: %w", request.subresource, err)
		}
	}
	return response.Header, err
}

func (b *plainBucket) headObject(ctx context.Context, key, versionID string) (http.Header, error) {
	return b.callObject(ctx, objectRequest{method: http.MethodHead, key: key, versionID: versionID}, nil)
}

func getETag(header http.Header) string { return strings.Trim(header.Get("Etag"), `"`) }

type taggingDocument struct {
	XMLName xml.Name     `xml:"Tagging"`
	Tags    []object.Tag `xml:"TagSet>Tag"`
}

func sortTags(tags []object.Tag) []object.Tag {
	return slices.SortedFunc(slices.Values(tags), func(a, b object.Tag) int { return strings.Compare(a.Key, b.Key) })
}

// getTags returns the tags of a version in the order of their keys.
func (b *plainBucket) getTags(ctx context.Context, key, versionID string) ([]object.Tag, error) {
	var document taggingDocument
	_, err := b.callObject(ctx, objectRequest{method: http.MethodGet, key: key, versionID: versionID, subresource: "tagging"}, &document)
	return sortTags(document.Tags), err
}

func (b *plainBucket) putTags(ctx context.Context, key, versionID string, tags []object.Tag) error {
	if len(tags) == 0 {
		return b.client.RemoveObjectTagging(ctx, b.name, key, minio.RemoveObjectTaggingOptions{VersionID: versionID})
	}
	body, err := xml.Marshal(taggingDocument{Tags: tags})
	if err == nil {
		_, err = b.callObject(ctx, objectRequest{method: http.MethodPut, key: key, versionID: versionID, subresource: "tagging", body: body}, nil)
	}
	return err
}

// getStandardHeaders maps the name of each standard header to its field in metadata.
func getStandardHeaders(metadata *object.Metadata) map[string]*string {
	return map[string]*string{
		"Content-Type": &metadata.ContentType, "Content-Encoding": &metadata.ContentEncoding, "Content-Disposition": &metadata.ContentDisposition,
		"Content-Language": &metadata.ContentLanguage, "Cache-Control": &metadata.CacheControl, "Expires": &metadata.Expires,
	}
}

func parseMetadata(header http.Header) object.Metadata {
	metadata := object.Metadata{User: map[string]string{}}
	for name, field := range getStandardHeaders(&metadata) {
		*field = strings.Join(header.Values(name), ",")
	}
	for name, values := range header {
		if suffix, isUser := strings.CutPrefix(name, userMetadataPrefix); isUser && name != originHeader {
			metadata.User[strings.ToLower(suffix)] = strings.Join(values, ",")
		}
	}
	return metadata
}

// formatAttributes returns the headers that give a new object the metadata and tags of attributes.
func formatAttributes(attributes *object.Attributes) http.Header {
	header, tags := http.Header{"Content-Type": {"binary/octet-stream"}}, url.Values{}
	for name, field := range getStandardHeaders(&attributes.Metadata) {
		if *field != "" {
			header.Set(name, *field)
		}
	}
	for name, value := range attributes.Metadata.User {
		header.Set(userMetadataPrefix+name, value)
	}
	for _, tag := range attributes.Tags {
		tags.Set(tag.Key, tag.Value)
	}
	if len(tags) > 0 {
		header.Set("X-Amz-Tagging", encodeQuery(tags))
	}
	return header
}
