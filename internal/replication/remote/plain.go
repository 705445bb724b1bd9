package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

const (
	// ownerKey is the object that names the source of a bucket in another store.
	ownerKey = ".kavrel-replica"
	// maxSinglePutBytes is S3's limit, also for a copy.
	maxSinglePutBytes = 5 << 30
	// maxParallelCallCount bounds the requests of one comparison or listing.
	maxParallelCallCount = 16
)

// plainBucket is a bucket of another S3 store, which orders the versions of a key by their arrival.
type plainBucket struct {
	client         *minio.Client
	transport      *http.Transport
	name, sourceID string
	// source is nil in an import.
	source  *cluster.Bucket
	uploads interruptedUploads
	record  *cluster.Remote
	// connection and inspected cache the results of getConnection and Inspect.
	connection atomic.Pointer[connection]
	inspected  atomic.Pointer[cluster.Bucket]
}

func openPlainBucket(record *cluster.Remote, endpoint *url.URL, transport *http.Transport, name string, source *cluster.Bucket, sourceID string) (Bucket, error) {
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(record.AccessKeyID, record.Secret, ""), Secure: endpoint.Scheme == "https",
		Transport: transport, Region: record.Region, MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return &plainBucket{client: client, transport: transport, name: name, sourceID: sourceID, source: source, record: record}, nil
}

func convertPlainError(err error, concernsVersion bool) error {
	if failure, isAnswered := errors.AsType[minio.ErrorResponse](err); isAnswered {
		return classifyError(&object.Error{Code: failure.Code, HTTPStatus: failure.StatusCode, Message: failure.Message}, concernsVersion)
	}
	return err
}

func isAbsent(err error) bool {
	code := minio.ToErrorResponse(err).Code
	return code == minio.NoSuchKey || code == minio.NoSuchVersion
}

func (b *plainBucket) Close() { b.transport.CloseIdleConnections() }

// getOwner returns the global ID of the bucket's source, or "". The incarnation changes with each write of ownerKey.
func (b *plainBucket) getOwner(ctx context.Context) (sourceID string, incarnation uint64, err error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, ownerKey, minio.GetObjectOptions{})
	if isAbsent(err) {
		return "", 0, nil
	} else if err != nil {
		return "", 0, convertPlainError(err, false)
	}
	defer body.Close()
	owner, err := io.ReadAll(io.LimitReader(body, maxErrorBytes))
	return strings.TrimSpace(string(owner)), xxh3.HashStringSeed(info.VersionID, uint64(info.LastModified.Unix())), err
}

func (b *plainBucket) checkVersioning(ctx context.Context) error {
	versioning, err := b.client.GetBucketVersioning(ctx, b.name)
	if err == nil && !versioning.Enabled() {
		return destination.ErrUnversioned
	}
	return convertPlainError(err, false)
}

func (b *plainBucket) Check(ctx context.Context) error {
	_, err := b.checkOwner(ctx)
	return err
}

func (b *plainBucket) checkOwner(ctx context.Context) (incarnation uint64, err error) {
	if err := b.checkVersioning(ctx); err != nil {
		return 0, err
	}
	owner, incarnation, err := b.getOwner(ctx)
	if err == nil && owner != b.sourceID {
		return 0, fmt.Errorf("%w: it must be empty, or have an object %s with the text %s", destination.ErrForeign, ownerKey, b.sourceID)
	}
	return incarnation, err
}

func (b *plainBucket) Prepare(ctx context.Context) error {
	refusal := b.Check(ctx)
	if !errors.Is(refusal, destination.ErrForeign) {
		return refusal
	}
	for listed := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{WithVersions: true, Recursive: true, MaxKeys: 1}) {
		if listed.Err != nil {
			return convertPlainError(listed.Err, false)
		}
		return refusal
	}
	_, err := b.client.PutObject(ctx, b.name, ownerKey, strings.NewReader(b.sourceID), int64(len(b.sourceID)), minio.PutObjectOptions{SendContentMd5: true})
	return convertPlainError(err, false)
}

func (*plainBucket) OrdersByArrival() bool { return true }

// plainHistory is what the versions of one key at the remote say about one version of the source.
type plainHistory struct {
	// found is the latest copy of that version, or nil. It is not meaningful for a delete marker.
	found *minio.ObjectInfo
	// hasTags describes found.
	hasTags bool
	// latest is the current version or delete marker if that must stay current after a write of the version, or nil.
	latest *minio.ObjectInfo
	// needsWrite means that the version is absent or outdated, or that it is current only at the source.
	needsWrite bool
	// isLate is the origin.IsLate of such a write.
	isLate bool
}

// searchHistory reads the versions of a key from the newest to version, or to an older one that has arrived in order.
func (b *plainBucket) searchHistory(ctx context.Context, version *destination.Version) (history plainHistory, err error) {
	var latest *minio.ObjectInfo
	mustBeCurrent := !version.IsNoncurrent
	for listed := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{WithVersions: true, Recursive: true, Prefix: version.Key, MaxKeys: 16}) {
		if listed.Err != nil {
			return history, listed.Err
		} else if listed.Key != version.Key {
			break
		} else if isReplaceable(listed.Key, listed.VersionID) {
			continue
		}
		if latest == nil {
			latest = &listed
		}
		if listed.IsDeleteMarker {
			// A delete marker has no metadata, so one stands for all that follow the same version.
			if version.IsDeleteMarker {
				return plainHistory{}, nil
			}
			continue
		}
		header, err := b.headObject(ctx, version.Key, listed.VersionID)
		if err != nil {
			return history, err
		}
		stored := parseOrigin(header, b.sourceID)
		if stored.Sequence < version.Sequence && stored.IsLate && !version.IsDeleteMarker {
			continue
		} else if stored.Sequence < version.Sequence {
			break
		}
		history.isLate = history.isLate || stored.IsLate || stored.Sequence > version.Sequence
		// The source has deleted the later versions, unless it has written them since this state was read.
		mustBeCurrent = mustBeCurrent && stored.Stamp <= version.Stamp
		if history.latest = nil; !mustBeCurrent && (stored.Sequence > version.Sequence || latest.VersionID != listed.VersionID) {
			history.latest = latest
		}
		if version.IsDeleteMarker {
			// A delete marker cannot be inserted below a newer version.
			return plainHistory{needsWrite: mustBeCurrent}, nil
		} else if stored.Sequence == version.Sequence {
			history.hasTags = header.Get("X-Amz-Tagging-Count") != ""
			history.found, history.needsWrite = &listed, stored.isOutdated(version) || mustBeCurrent && latest.VersionID != listed.VersionID
			return history, nil
		}
	}
	history.needsWrite = true
	return history, ctx.Err()
}

// isReplaceable reports whether an object was written while versioning was suspended, and so counts as no copy.
// MinIO never gives a key with a final slash a version ID.
func isReplaceable(key, versionID string) bool {
	return (versionID == "" || versionID == "null") && !strings.HasSuffix(key, "/")
}

// checkKey refuses a key whose write would change another object.
func (b *plainBucket) checkKey(ctx context.Context, key string) error {
	if key == ownerKey {
		return fmt.Errorf("%w: its key is reserved there", destination.ErrVersionRefused)
	} else if !strings.HasPrefix(key, "/") {
		return nil
	}
	header, err := b.headObject(ctx, "/"+ownerKey, "")
	if err == nil && header.Get(originHeader) == "" {
		return fmt.Errorf("%w: it would drop the leading slash of the key", destination.ErrVersionRefused)
	} else if isAbsent(err) {
		return nil
	}
	return convertPlainError(err, true)
}

func (b *plainBucket) compareVersion(ctx context.Context, version *destination.Version) (history plainHistory, isDifferent bool, err error) {
	if history, err = b.searchHistory(ctx, version); err != nil || history.needsWrite || version.IsDeleteMarker {
		return history, history.needsWrite, err
	}
	var stored []object.Tag
	if history.hasTags {
		stored, err = b.getTags(ctx, version.Key, history.found.VersionID)
	}
	return history, !slices.Equal(stored, sortTags(version.Attributes.Tags)), err
}

func (b *plainBucket) PutVersion(ctx context.Context, version *destination.Version, open destination.OpenContent) error {
	if err := b.checkKey(ctx, version.Key); err != nil {
		return err
	}
	history, isDifferent, err := b.compareVersion(ctx, version)
	switch {
	case err != nil || !isDifferent:
	case !history.needsWrite:
		err = b.putTags(ctx, version.Key, history.found.VersionID, version.Attributes.Tags)
	case version.IsDeleteMarker:
		err = b.addDeleteMarker(ctx, version.Key)
	default:
		if err = b.putObject(ctx, version, newOrigin(version, b.sourceID, history.isLate), open); err == nil && history.latest != nil {
			err = b.repeatVersion(ctx, history.latest)
		}
	}
	return convertPlainError(err, true)
}

// addDeleteMarker checks versioning first, because the same request would otherwise destroy a version.
func (b *plainBucket) addDeleteMarker(ctx context.Context, key string) error {
	if err := b.checkVersioning(ctx); err != nil {
		return err
	}
	return b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{})
}

// repeatVersion makes latest current again after an older version has arrived. An import skips the duplicate.
func (b *plainBucket) repeatVersion(ctx context.Context, latest *minio.ObjectInfo) error {
	if latest.IsDeleteMarker {
		return b.addDeleteMarker(ctx, latest.Key)
	}
	target, source := minio.CopyDestOptions{Bucket: b.name, Object: latest.Key}, minio.CopySrcOptions{Bucket: b.name, Object: latest.Key, VersionID: latest.VersionID}
	if latest.Size > maxSinglePutBytes {
		_, err := b.client.ComposeObject(ctx, target, source)
		return err
	}
	_, err := b.client.CopyObject(ctx, target, source)
	return err
}

func (b *plainBucket) putObject(ctx context.Context, version *destination.Version, o origin, open destination.OpenContent) error {
	header := formatAttributes(&version.Attributes)
	header.Set(originHeader, o.encode())
	put := b.putInParts
	if version.Size <= minPartBytes {
		put = b.putWhole
	}
	info, err := put(ctx, version, header, open)
	if err == nil && isReplaceable(version.Key, info.VersionID) {
		return destination.ErrUnversioned
	}
	return err
}

// DeleteVersion is called only if the key has no version left. It puts a delete marker above the current copy,
// unless that has arrived after stamp.
func (b *plainBucket) DeleteVersion(ctx context.Context, name object.VersionName, _ object.DeletedState, stamp uint64) error {
	err := b.checkKey(ctx, name.Key)
	var header http.Header
	if err == nil {
		header, err = b.headObject(ctx, name.Key, "")
	}
	if isAbsent(err) || errors.Is(convertPlainError(err, true), destination.ErrVersionRefused) {
		return nil
	} else if stored := parseOrigin(header, b.sourceID); err == nil && stored.Sequence != 0 && stored.Stamp <= stamp {
		err = b.addDeleteMarker(ctx, name.Key)
	}
	return convertPlainError(err, true)
}

func (b *plainBucket) Compare(ctx context.Context, versions []*destination.Version) ([]bool, error) {
	areDifferent := make([]bool, len(versions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCallCount)
	for index, version := range versions {
		group.Go(func() (err error) {
			_, areDifferent[index], err = b.compareVersion(ctx, version)
			// PutVersion reports a refused key, so that it does not stop the scan.
			if err = convertPlainError(err, true); errors.Is(err, destination.ErrVersionRefused) {
				areDifferent[index], err = true, nil
			}
			return err
		})
	}
	err := group.Wait()
	// A delete marker that the remote has would precede an older version which is yet to be sent.
	for index := 1; index < len(versions); index++ {
		areDifferent[index] = areDifferent[index] || areDifferent[index-1] && versions[index].IsDeleteMarker && versions[index].Key == versions[index-1].Key
	}
	return areDifferent, err
}

func (*plainBucket) ListVersions(context.Context, string) ([]destination.ListedVersion, string, error) {
	return nil, "", errors.ErrUnsupported
}

// PutSettings and PutCompleteTime only check, because another store keeps its own settings and cannot be promoted.
func (b *plainBucket) PutSettings(ctx context.Context, _ *cluster.Bucket) error { return b.Check(ctx) }

func (b *plainBucket) PutCompleteTime(ctx context.Context, _ time.Time) error {
	incarnation, err := b.checkOwner(ctx)
	if err == nil && incarnation != b.source.Replication.RemoteIncarnation {
		return destination.IncarnationError{Incarnation: incarnation}
	}
	return err
}
