package remote

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/minio/minio-go/v7"
)

// maxResponseEntryCount is the size of one response of a listing. Some stores put its delete markers apart from its
// versions, so a key is complete only after that many entries of later keys.
const maxResponseEntryCount = 1000

// keyListing lists one bucket of another store. An entry with Err ends each of its iterators.
type keyListing struct {
	bucket       *plainBucket
	withVersions bool
}

func (l keyListing) listRange(ctx context.Context, prefix, startAfter string) iter.Seq[minio.ObjectInfo] {
	options := minio.ListObjectsOptions{WithVersions: l.withVersions, Recursive: true, Prefix: prefix, StartAfter: startAfter, MaxKeys: maxResponseEntryCount}
	return l.bucket.client.ListObjectsIter(ctx, l.bucket.name, options)
}

// listKey yields the versions of key.
func (l keyListing) listKey(ctx context.Context, key string) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		laterCount := 0
		for listed := range l.listRange(ctx, key, "") {
			if listed.Err == nil && listed.Key != key {
				if laterCount++; laterCount == maxResponseEntryCount {
					return
				}
			} else if !yield(listed) {
				return
			}
		}
	}
}

// listAfter yields the keys with prefix after startAfter. MinIO may end a listing early, without an error, if its marker
// is in a subdirectory of its prefix. So each directory of startAfter gets its own listing, from the innermost one on.
func (l keyListing) listAfter(ctx context.Context, prefix, startAfter string) iter.Seq[minio.ObjectInfo] {
	var ranges []iter.Seq[minio.ObjectInfo]
	if marker := startAfter; strings.HasPrefix(marker, prefix) {
		for index := strings.LastIndexByte(marker, '/'); index >= len(prefix); index = strings.LastIndexByte(marker, '/') {
			// '0' follows '/', so this is the lowest key after the directory.
			successor := marker[:index] + "0"
			ranges, marker = append(ranges, l.listRange(ctx, marker[:index+1], marker), l.listKey(ctx, successor)), successor
		}
		ranges = append(ranges, l.listRange(ctx, prefix, marker))
	} else if startAfter < prefix {
		ranges = append(ranges, l.listRange(ctx, prefix, ""))
	}
	return func(yield func(minio.ObjectInfo) bool) {
		for _, entries := range ranges {
			for listed := range entries {
				if (listed.Err != nil || listed.Key != startAfter) && !yield(listed) {
					return
				}
			}
		}
	}
}

// readPage returns all entries of the next keys after startAfter, about count in all, in the store's order.
func (l keyListing) readPage(ctx context.Context, prefix, startAfter string, count int) (page []minio.ObjectInfo, err error) {
	var lastKey, nextKey string
	laterCount := 0
	for listed := range l.listAfter(ctx, prefix, startAfter) {
		switch {
		case listed.Err != nil:
			return nil, listed.Err
		case listed.Key == ownerKey:
		case len(page) < count || listed.Key <= lastKey:
			page, lastKey = append(page, listed), max(lastKey, listed.Key)
		default:
			if laterCount++; nextKey == "" || listed.Key < nextKey {
				nextKey = listed.Key
			}
		}
		if laterCount == maxResponseEntryCount {
			break
		}
	}
	if nextKey != "" {
		err = l.checkContinuation(ctx, prefix, lastKey, nextKey)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return page, err
}

// checkContinuation fails if the listing after lastKey skips nextKey. If a client has just deleted that, a retry succeeds.
func (l keyListing) checkContinuation(ctx context.Context, prefix, lastKey, nextKey string) error {
	laterCount := 0
	for listed := range l.listAfter(ctx, prefix, lastKey) {
		if listed.Err != nil || listed.Key <= nextKey {
			return listed.Err
		} else if laterCount++; laterCount == maxResponseEntryCount {
			break
		}
	}
	return fmt.Errorf("the remote's listing after key %q omits key %q", lastKey, nextKey)
}
