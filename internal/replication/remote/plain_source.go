package remote

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

// dateShift derives a sequence from a date in milliseconds. The result is below those of a bucket's first term until 2109.
const dateShift = 8

func (b *plainBucket) Inspect(ctx context.Context) (*cluster.Bucket, error) {
	record := &cluster.Bucket{}
	versioning, err := b.client.GetBucketVersioning(ctx, b.name)
	if err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusNotImplemented {
		return nil, convertPlainError(err, false)
	} else if versioning.Status == "" {
		return record, nil
	}
	record.Versioning = cluster.VersioningEnabled
	status, _, _, _, err := b.client.GetObjectLockConfig(ctx, b.name)
	if code := minio.ToErrorResponse(err).StatusCode; err != nil && code != http.StatusNotFound && code != http.StatusNotImplemented {
		return nil, convertPlainError(err, false)
	}
	record.ObjectLock.IsEnabled = status == "Enabled"
	return record, nil
}

func (b *plainBucket) ListPage(ctx context.Context, prefix, startAfter string, count int) (entries []Entry, err error) {
	record, err := b.Inspect(ctx)
	if err != nil {
		return nil, err
	}
	options := minio.ListObjectsOptions{WithVersions: record.Versioning != cluster.VersioningOff, Recursive: true, Prefix: prefix, StartAfter: startAfter}
	for listed := range b.client.ListObjectsIter(ctx, b.name, options) {
		if listed.Err != nil {
			return nil, convertPlainError(listed.Err, false)
		} else if len(entries) >= count && listed.Key != entries[len(entries)-1].Key {
			break
		} else if listed.Key == ownerKey || listed.Key == startAfter {
			continue
		}
		summary := object.Summary{
			Size: listed.Size, ETag: listed.ETag, ModifiedUnixMilli: listed.LastModified.UnixMilli(),
			HasVersionID: listed.VersionID != "" && listed.VersionID != "null", IsNoncurrent: options.WithVersions && !listed.IsLatest,
		}
		if summary.IsDeleteMarker = listed.IsDeleteMarker; listed.IsDeleteMarker {
			summary.Size, summary.ETag = 0, ""
		}
		entries = append(entries, Entry{Key: listed.Key, VersionID: listed.VersionID, Summary: summary})
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// Some stores list the delete markers of a page apart from its versions.
	slices.SortStableFunc(entries, compareListedEntries)
	if err := b.readOrigins(ctx, entries); err != nil {
		return nil, err
	}
	return assignSequences(entries), nil
}

// compareListedEntries orders by key, and then from the current version to the oldest.
func compareListedEntries(a, b Entry) int {
	if a.Key == b.Key && a.Summary.IsNoncurrent != b.Summary.IsNoncurrent {
		if a.Summary.IsNoncurrent {
			return 1
		}
		return -1
	}
	return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(b.Summary.ModifiedUnixMilli, a.Summary.ModifiedUnixMilli))
}

// readOrigins gives the entries of a replica the summaries that they had at its source.
func (b *plainBucket) readOrigins(ctx context.Context, entries []Entry) error {
	if owner, _, err := b.getOwner(ctx); owner == "" {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4 * maxParallelCallCount)
	for index := range entries {
		if entry := &entries[index]; !entry.Summary.IsDeleteMarker {
			group.Go(func() error {
				info, err := b.client.StatObject(ctx, b.name, entry.Key, minio.StatObjectOptions{VersionID: entry.VersionID})
				if isAbsent(err) {
					return nil
				}
				if origin := parseOrigin(info.Metadata); origin.Sequence != 0 && origin.Size == info.Size {
					entry.Summary, entry.HasOrigin = origin.Summary, true
				}
				return convertPlainError(err, false)
			})
		}
	}
	return group.Wait()
}

// assignSequences takes whole keys, each with its newest version first, and calls orderHistory for each.
func assignSequences(entries []Entry) (assigned []Entry) {
	for start, end := 0, 0; start < len(entries); start = end {
		for end < len(entries) && entries[end].Key == entries[start].Key {
			end++
		}
		assigned = append(assigned, orderHistory(entries[start:end])...)
	}
	return assigned
}

// orderHistory gives the versions of one key sequences that a later listing repeats. Of the copies of one version in
// a replica, it keeps the last. The remote's current version stays current, if necessary under a second ID.
func orderHistory(entries []Entry) []Entry {
	highest, hasOrigins, bySequence := object.Sequence(object.NullVersionID), false, map[object.Sequence]Entry{}
	var current Entry
	for _, current = range slices.Backward(entries) {
		switch summary := &current.Summary; {
		case current.HasOrigin:
			hasOrigins = true
		case summary.IsDeleteMarker && (hasOrigins || highest == object.Sequence(object.NullVersionID)):
			// The next version of a replica's source may have any higher sequence.
			summary.Sequence = highest + 1
		default:
			summary.Sequence = max(highest+1, object.Sequence(max(summary.ModifiedUnixMilli, 0))<<dateShift)
		}
		highest, bySequence[current.Summary.Sequence] = max(highest, current.Summary.Sequence), current
	}
	if current.Summary.Sequence != highest {
		current.Summary.Sequence, current.Summary.HasVersionID = highest+1, true
		bySequence[highest+1] = current
	}
	return slices.SortedFunc(maps.Values(bySequence), func(a, b Entry) int { return cmp.Compare(b.Summary.Sequence, a.Summary.Sequence) })
}

func (b *plainBucket) Describe(ctx context.Context, entry *Entry) (*destination.Version, []byte, error) {
	version := &destination.Version{Key: entry.Key, Version: object.Version{Summary: entry.Summary}}
	if entry.Summary.IsDeleteMarker {
		return version, nil, nil
	}
	info, err := b.client.StatObject(ctx, b.name, entry.Key, minio.StatObjectOptions{VersionID: entry.VersionID})
	if isAbsent(err) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, convertPlainError(err, false)
	}
	header := info.Metadata
	if entry.HasOrigin {
		version.Version = parseOrigin(header).Version
		version.Summary = entry.Summary
	} else if info.ETag != entry.Summary.ETag {
		return nil, nil, object.ErrVersionChanged
	}
	version.Attributes.Metadata = convertMetadata(&info)
	if lock := &version.Attributes.Lock; !entry.HasOrigin {
		lock.LegalHold = object.LegalHold(header.Get("X-Amz-Object-Lock-Legal-Hold"))
		if mode := header.Get("X-Amz-Object-Lock-Mode"); mode != "" {
			until, err := time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
			if err != nil {
				return nil, nil, err
			}
			lock.Retention = object.Retention{Mode: cluster.RetentionMode(mode), UntilUnixMilli: until.UnixMilli()}
		}
	}
	// A store may omit the ID null from its answer, and a request without an ID reads the tags of the current version.
	info.VersionID = entry.VersionID
	stored, err := b.getTags(ctx, &info)
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		version.Attributes.Tags = append(version.Attributes.Tags, object.Tag{Key: key, Value: stored[key]})
	}
	// The ETag of an encrypted object need not be its MD5.
	contentMD5, _ := hex.DecodeString(info.ETag)
	if len(info.ETag) != 2*md5.Size || len(contentMD5) != md5.Size || header.Get("X-Amz-Server-Side-Encryption") != "" {
		contentMD5 = nil
	}
	return version, contentMD5, convertPlainError(err, false)
}

func convertMetadata(info *minio.ObjectInfo) object.Metadata {
	header := info.Metadata
	metadata := object.Metadata{
		ContentType: info.ContentType, ContentEncoding: header.Get("Content-Encoding"), ContentDisposition: header.Get("Content-Disposition"),
		ContentLanguage: header.Get("Content-Language"), CacheControl: header.Get("Cache-Control"), User: map[string]string{},
	}
	if !info.Expires.IsZero() {
		metadata.Expires = info.Expires.UTC().Format(http.TimeFormat)
	}
	for name, values := range header {
		if suffix, isUser := strings.CutPrefix(name, userMetadataPrefix); isUser && name != originHeader {
			metadata.User[strings.ToLower(suffix)] = strings.Join(values, ",")
		}
	}
	return metadata
}

func (b *plainBucket) OpenContent(ctx context.Context, entry *Entry) (io.ReadCloser, error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, entry.Key, minio.GetObjectOptions{VersionID: entry.VersionID})
	if err != nil {
		return nil, convertPlainError(err, false)
	}
	if info.ETag != entry.Summary.ETag && !entry.HasOrigin {
		_ = body.Close()
		return nil, object.ErrVersionChanged
	}
	return body, nil
}
