package admin

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/kavrel/kavrel/internal/admin/console"
	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	browsePageSize = 100
	// maxBucketAttemptCount bounds how often changes of its bucket restart one read.
	maxBucketAttemptCount = 4
)

// browseRequest selects an object, or the page of a listing that has the prefix Key and follows the name After.
type browseRequest struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	After  string `json:"after"`
}

type browseEntry struct {
	Key               string `json:"key"`
	IsPrefix          bool   `json:"is_prefix"`
	Size              int64  `json:"size"`
	ModifiedUnixMilli int64  `json:"modified_unix_milli"`
	StorageClass      string `json:"storage_class"`
}

type browsePage struct {
	Entries     []browseEntry `json:"entries"`
	IsTruncated bool          `json:"truncated"`
}

type objectDescription struct {
	browseEntry
	VersionID       string            `json:"version_id"`
	ETag            string            `json:"etag"`
	ContentType     string            `json:"content_type"`
	ContentEncoding string            `json:"content_encoding"`
	Metadata        map[string]string `json:"metadata"`
	// PreviewType is the result of selectPreviewType.
	PreviewType string `json:"preview_type"`
	// ContentURL is relative to the page, and valid for this version and this session.
	ContentURL string `json:"content_url"`
}

func describeEntry(key string, isPrefix bool, version *object.Summary) browseEntry {
	return browseEntry{key, isPrefix, version.Size, version.ModifiedUnixMilli, version.StorageClass.String()}
}

func (s *Server) listDirectory(ctx context.Context, request *browseRequest, _ console.Session) (any, error) {
	result, err := s.queryBucket(ctx, request.Bucket, object.Query{List: &object.ListQuery{
		Kind: object.ListObjects, Prefix: request.Key, Delimiter: "/", After: object.Marker{Key: request.After}, Limit: browsePageSize,
	}})
	if err != nil {
		return nil, err
	}
	page := browsePage{Entries: []browseEntry{}, IsTruncated: result.IsTruncated}
	for _, entry := range result.Entries {
		page.Entries = append(page.Entries, describeEntry(entry.Key, entry.IsPrefix, &entry.Version))
	}
	return page, nil
}

func (s *Server) describeObject(ctx context.Context, request *browseRequest, session console.Session) (any, error) {
	result, err := s.queryBucket(ctx, request.Bucket, object.Query{Key: request.Key, Get: &object.GetQuery{IsHead: true}})
	if err != nil {
		return nil, err
	}
	version, metadata := result.Version, &result.Version.Attributes.Metadata
	versionID := version.GetVersionID().String()
	return objectDescription{
		browseEntry: describeEntry(request.Key, false, &version.Summary), VersionID: versionID, ETag: version.ETag,
		ContentType: metadata.ContentType, ContentEncoding: metadata.ContentEncoding, Metadata: metadata.User,
		PreviewType: selectPreviewType(request.Key, metadata),
		ContentURL:  "console/content?" + session.SignQuery(url.Values{"bucket": {request.Bucket}, "key": {request.Key}, "version_id": {versionID}, "etag": {version.ETag}}),
	}, nil
}

func (s *Server) queryBucket(ctx context.Context, name string, query object.Query) (result *object.QueryResult, err error) {
	err = s.readBucket(ctx, name, func(bucket *cluster.Bucket) error {
		query.Bucket = bucket.ID
		if result, err = s.config.Gateway.Query(ctx, bucket, &query); err != nil {
			return err
		}
		return result.Error.AsError()
	})
	return result, err
}

// readBucket calls read with the record of the named bucket, and again if that record was stale.
// It needs the control group only for a bucket that the node's map lacks.
func (s *Server) readBucket(ctx context.Context, name string, read func(*cluster.Bucket) error) (err error) {
	if err := s.config.Control.CheckMap(); err != nil {
		return err
	}
	for range maxBucketAttemptCount {
		m := s.config.Control.GetMap()
		if m == nil || m.Buckets[name] == nil {
			if m, err = s.config.Control.SyncMap(ctx); err != nil {
				return err
			}
		}
		var bucket *cluster.Bucket
		if bucket, err = findBucket(m, name); err != nil {
			return err
		}
		if err = read(bucket); !errors.Is(err, object.ErrStaleBucket) {
			break
		}
	}
	return err
}

// newBrowseHandler returns a handler that answers with the result of read, and audits the request.
func (s *Server) newBrowseHandler(read func(context.Context, *browseRequest, console.Session) (any, error)) console.PrivilegedHandler {
	return newJSONHandler(func(r *http.Request, request *browseRequest, session console.Session) (any, error) {
		ctx, cancel := context.WithTimeout(r.Context(), operationTimeout)
		defer cancel()
		response, err := read(ctx, request, session)
		s.auditOutcome(r, audit.Record{AccessKeyID: session.AccessKey, Bucket: request.Bucket, Key: request.Key}, err)
		return response, err
	})
}
