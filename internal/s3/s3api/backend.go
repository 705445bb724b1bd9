package s3api

import (
	"context"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Backend is the store behind a Server. Its methods are called concurrently, for authorized and validated requests.
//
// The context ends when the client disconnects and has no deadline, so the backend bounds its own retries.
// It calls object.CheckAbandonment before each attempt to propose a write.
// An error that wraps an *object.Error is sent to the client as that error; any other error is logged and sent as
// 503. The Error field of a result need not be repeated as the returned error. The server never modifies results.
type Backend interface {
	// GetMap returns the node's copy of the map without blocking, or nil before the node has joined a cluster.
	GetMap() *cluster.Map
	// SyncMap returns a map that has every change which was acknowledged before the call. The server calls it for
	// each unknown bucket or access key, even for anonymous callers, so concurrent calls should share their work.
	SyncMap(ctx context.Context) (*cluster.Map, error)

	// CreateBucket creates a bucket with the Name, PrefixDepth, Versioning, ObjectLock and the ACL of template,
	// or returns object.ErrBucketAlreadyOwnedByYou. Like UpdateBucket and DeleteBucket, it returns once GetMap
	// shows the change, and commits nothing once the caller of request has ended.
	CreateBucket(ctx context.Context, request *object.BucketRequest, template *cluster.Bucket) error
	// UpdateBucket calls update on a shallow copy of the bucket's newest record and commits the copy, starting over
	// after a concurrent change. An error of update is returned as is. UpdateBucket returns once every
	// shard has applied the new revision. Commands with an earlier record then run under the new one, and queries
	// fail with object.ErrStaleBucket, after which GetMap has the new one.
	UpdateBucket(ctx context.Context, request *object.BucketRequest, name string, update func(*cluster.Bucket) error) error
	// DeleteBucket deletes the bucket, or returns object.ErrBucketNotEmpty or object.ErrNoSuchBucket.
	DeleteBucket(ctx context.Context, request *object.BucketRequest, name string) error

	// Mutate commits a Delete, ReplaceMetadata, UpdateVersion, CreateUpload, CompleteUpload, AbortUpload, RenewCall or
	// FailCall, and may modify command. The server sets the operation, Key and Call. The backend sets the rest.
	//
	// The items of a Delete may belong to any shards; the result has one element of Deleted for each, in order.
	// object.ErrVersionChanged and object.ErrCopyRequired are passed on to the server.
	//
	// Here and in Upload, a bucket with a zero ID stands for an absent one. The command must then have a Call,
	// which ends with object.ErrNoSuchBucket unless another attempt has succeeded.
	Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error)
	// Upload stores body and commits command, a Put or PutPart that is prepared as for Mutate. The backend sets
	// Content, ETag (the hexadecimal MD5) and Checksum (from body.Reader) in command, where the server reads them.
	// With body.Source it sets only Content.
	// Unless body.IsCopy, it adds the MD5 to the key of Call, so that different data is never taken for a repetition.
	// It wraps any error of body.Reader, and does not use the reader after it returns.
	Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error)

	// Query runs a linearizable Get (with IsHead), Parts or List query; the server has set query.Bucket. A List
	// result is merged over all shards: it has Limit entries unless the listing ends, and IsTruncated is exact.
	Query(ctx context.Context, bucket *cluster.Bucket, query *object.Query) (*object.QueryResult, error)
	// Download runs a Get query, calls start at most once, and writes the selected bytes of that same version to
	// the writer that start returns, each chunk after its verification. It returns nil only if start did and, given
	// a writer, every byte was written. It wraps any error of start or of the writer, and uses neither afterwards.
	Download(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error
}
