package remote

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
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

// Each release of Kavrel lists kavrelOwnerID as the owner of its objects, and answers a HEAD that has storedACLName as
// a parameter with a header of that name. Another store may refuse the parameter.
const kavrelOwnerID, storedACLName = "kavrel", "x-kavrel-acl"

func (b *plainBucket) Inspect(ctx context.Context) (*cluster.Bucket, error) {
	if cached := b.inspected.Load(); cached != nil {
		return cached, nil
	}
	record, err := b.readSettings(ctx)
	if err == nil {
		b.inspected.Store(record)
	}
	return record, err
}

func (b *plainBucket) readSettings(ctx context.Context) (*cluster.Bucket, error) {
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
	listing := keyListing{b, record.Versioning != cluster.VersioningOff}
	page, err := listing.readPage(ctx, prefix, startAfter, count)
	if err != nil {
		return nil, convertPlainError(err, false)
	}
	for _, listed := range page {
		summary := object.Summary{
			Size: listed.Size, ETag: listed.ETag, ModifiedUnixMilli: listed.LastModified.UnixMilli(),
			HasVersionID: listed.VersionID != "" && listed.VersionID != "null", IsNoncurrent: listing.withVersions && !listed.IsLatest,
		}
		if summary.IsDeleteMarker = listed.IsDeleteMarker; listed.IsDeleteMarker {
			summary.Size, summary.ETag = 0, ""
		}
		entries = append(entries, Entry{Key: listed.Key, VersionID: listed.VersionID, Summary: summary, HasKavrelOwner: listed.Owner.ID == kavrelOwnerID})
	}
	// Some stores list the delete markers of a page apart from its versions.
	slices.SortStableFunc(entries, compareListedEntries)
	owner, _, err := b.getOwner(ctx)
	if err == nil && owner != "" {
		err = b.readOrigins(ctx, entries)
	}
	if err != nil {
		return nil, err
	}
	return assignSequences(entries, owner != ""), nil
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
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4 * maxParallelCallCount)
	for index := range entries {
		if entry := &entries[index]; !entry.Summary.IsDeleteMarker {
			group.Go(func() error {
				header, err := b.headObject(ctx, entry.Key, entry.VersionID)
				if isAbsent(err) {
					return nil
				}
				if origin := parseOrigin(header, b.sourceID); origin.Sequence != 0 && strconv.FormatInt(origin.Size, 10) == header.Get("Content-Length") {
					origin.IsNoncurrent = entry.Summary.IsNoncurrent
					entry.Summary, entry.HasOrigin = origin.Summary, true
				}
				return convertPlainError(err, false)
			})
		}
	}
	return group.Wait()
}

// assignSequences takes whole keys, each with its newest version first, and calls orderHistory for each.
func assignSequences(entries []Entry, isReplica bool) (assigned []Entry) {
	for start, end := 0, 0; start < len(entries); start = end {
		for end < len(entries) && entries[end].Key == entries[start].Key {
			end++
		}
		assigned = append(assigned, orderHistory(entries[start:end], isReplica)...)
	}
	return assigned
}

// orderHistory gives the versions of one key ascending sequences, from their origins or dates. Of the copies of one version in
// a replica, it keeps the last. The remote's current version stays current, if necessary under a second ID.
func orderHistory(entries []Entry, isReplica bool) []Entry {
	highest, hasOrigins, bySequence := object.Sequence(object.NullVersionID), false, map[object.Sequence]Entry{}
	var current Entry
	for _, current = range slices.Backward(entries) {
		current.IsSequenceDerived = !current.HasOrigin
		switch summary := &current.Summary; {
		case current.HasOrigin:
			hasOrigins = true
		case summary.IsDeleteMarker && isReplica && (hasOrigins || highest == object.Sequence(object.NullVersionID)):
			// The next version of a replica's source may have any higher sequence.
			summary.Sequence = highest + 1
		default:
			summary.Sequence = max(highest+1, object.Sequence(max(summary.ModifiedUnixMilli, 0))<<dateShift)
		}
		highest, bySequence[current.Summary.Sequence] = max(highest, current.Summary.Sequence), current
	}
	if current.Summary.Sequence != highest {
		original := current
		original.Summary.IsNoncurrent = true
		bySequence[original.Summary.Sequence] = original
		current.Summary.Sequence, current.Summary.HasVersionID, current.IsSequenceDerived = highest+1, true, true
		bySequence[highest+1] = current
	}
	return slices.SortedFunc(maps.Values(bySequence), func(a, b Entry) int { return cmp.Compare(b.Summary.Sequence, a.Summary.Sequence) })
}

func (b *plainBucket) Describe(ctx context.Context, entry *Entry) (*destination.Version, []byte, error) {
	version := &destination.Version{Key: entry.Key, Version: object.Version{Summary: entry.Summary}}
	if entry.Summary.IsDeleteMarker {
		return version, nil, nil
	}
	record, err := b.Inspect(ctx)
	if err != nil {
		return nil, nil, err
	}
	request := objectRequest{method: http.MethodHead, key: entry.Key, versionID: entry.VersionID}
	if entry.HasKavrelOwner {
		request.subresource = storedACLName
	}
	header, err := b.callObject(ctx, request, nil)
	if isAbsent(err) {
		return nil, nil, b.checkUnlisted(ctx, record, entry)
	} else if err != nil {
		return nil, nil, convertPlainError(err, false)
	}
	eTag := getETag(header)
	if entry.HasOrigin {
		version.Version = parseOrigin(header, b.sourceID).Version
		version.Summary = entry.Summary
	} else if eTag != entry.Summary.ETag {
		return nil, nil, object.ErrVersionChanged
	}
	version.Attributes.Metadata = parseMetadata(header)
	version.Attributes.IsPrivate = version.Attributes.IsPrivate || header.Get(storedACLName) == "private"
	if !entry.HasOrigin {
		if version.Attributes.Lock, err = b.getLock(ctx, record, entry, header); err != nil {
			return nil, nil, err
		}
	}
	// HEAD omits the count of the tags for a key that may not read them.
	if version.Attributes.Tags, err = b.getTags(ctx, entry.Key, entry.VersionID); err != nil && !isNotImplemented(err) {
		return nil, nil, fmt.Errorf("GetObjectTagging: %w", convertPlainError(err, false))
	}
	// The ETag of an encrypted object need not be its MD5.
	contentMD5, _ := hex.DecodeString(eTag)
	if len(eTag) != 2*md5.Size || len(contentMD5) != md5.Size || header.Get("X-Amz-Server-Side-Encryption") != "" {
		contentMD5 = nil
	}
	return version, contentMD5, nil
}

func isNotImplemented(err error) bool {
	failure := minio.ToErrorResponse(err)
	return failure.StatusCode == http.StatusNotImplemented || failure.Code == minio.NotImplemented
}

// checkUnlisted fails if the store still lists a version that it does not serve.
func (b *plainBucket) checkUnlisted(ctx context.Context, record *cluster.Bucket, entry *Entry) error {
	for listed := range (keyListing{b, record.Versioning != cluster.VersioningOff}).listKey(ctx, entry.Key) {
		if listed.Err != nil {
			return convertPlainError(listed.Err, false)
		} else if listed.VersionID == entry.VersionID && !listed.IsDeleteMarker {
			return errors.New("the remote lists the version, but answers its HEAD with status 404")
		}
	}
	return ctx.Err()
}

// getLock asks for each part of a lock that header lacks, because HEAD omits it for a key that may not read it.
func (b *plainBucket) getLock(ctx context.Context, record *cluster.Bucket, entry *Entry, header http.Header) (lock object.Lock, err error) {
	document := struct{ Status, Mode, RetainUntilDate string }{
		header.Get("X-Amz-Object-Lock-Legal-Hold"), header.Get("X-Amz-Object-Lock-Mode"), header.Get("X-Amz-Object-Lock-Retain-Until-Date"),
	}
	for _, part := range []struct{ value, subresource, operation string }{{document.Mode, "retention", "GetObjectRetention"}, {document.Status, "legal-hold", "GetObjectLegalHold"}} {
		if part.value != "" || !record.ObjectLock.IsEnabled {
			continue
		}
		_, err := b.callObject(ctx, objectRequest{method: http.MethodGet, key: entry.Key, versionID: entry.VersionID, subresource: part.subresource}, &document)
		if err != nil && minio.ToErrorResponse(err).Code != "NoSuchObjectLockConfiguration" {
			return lock, fmt.Errorf("%s: %w", part.operation, convertPlainError(err, false))
		}
	}
	if lock.LegalHold = object.LegalHold(document.Status); document.Mode == "" {
		return lock, nil
	}
	until, err := time.Parse(time.RFC3339, document.RetainUntilDate)
	lock.Retention = object.Retention{Mode: cluster.RetentionMode(document.Mode), UntilUnixMilli: until.UnixMilli()}
	return lock, err
}

func (b *plainBucket) OpenContent(ctx context.Context, entry *Entry) (io.ReadCloser, error) {
	response, err := b.sendObjectRequest(ctx, objectRequest{method: http.MethodGet, key: entry.Key, versionID: entry.VersionID})
	if err != nil {
		return nil, convertPlainError(err, false)
	}
	if getETag(response.Header) != entry.Summary.ETag && !entry.HasOrigin {
		_ = response.Body.Close()
		return nil, object.ErrVersionChanged
	}
	return response.Body, nil
}
