package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
)

const (
	listPageSize = 1000
	// maxListCheckCount bounds the keys of a prefix that one listing is compared with.
	maxListCheckCount = 2 * listPageSize
)

// Kind names a kind of operation in reports.
type Kind string

// Kinds of operation.
const (
	KindPut    Kind = "put"
	KindGet    Kind = "get"
	KindDelete Kind = "delete"
	KindList   Kind = "list"
	// KindFirstByte is a successful GET up to the first byte of its body.
	KindFirstByte Kind = "first_byte"
)

func listRequestKinds() []Kind { return []Kind{KindPut, KindGet, KindDelete, KindList} }

func listKinds() []Kind { return append(listRequestKinds(), KindFirstByte) }

// outcome is the result of one operation with all its attempts.
type outcome struct {
	kind Kind
	// key is empty for a listing.
	key               string
	counts            stats.Counts
	err               error
	hadUnknownAttempt bool
	// firstByteTime is zero unless it is to be reported.
	firstByteTime time.Time
}

// execute runs attempt, which returns the body bytes that it transferred, with retries and classifies the result.
func (g *Generator) execute(ctx context.Context, kind Kind, key string, attempt func(endpoint int) (int64, error)) outcome {
	result := outcome{kind: kind, key: key, counts: stats.Counts{Retries: -1}}
	var byteCount int64
	result.err = g.balancer.Run(ctx, func(endpoint int) (err error) {
		result.counts.Retries++
		byteCount, err = attempt(endpoint)
		if s3client.GetStatus(err) == http.StatusServiceUnavailable {
			result.counts.SlowDowns++
		}
		if s3client.IsTransient(err) && !errors.Is(err, s3client.ErrNotSent) {
			result.hadUnknownAttempt = true
		}
		return err
	})
	switch {
	case result.err == nil:
		result.counts.Completed, result.counts.Bytes = 1, byteCount
	case errors.Is(result.err, payload.ErrMismatch):
		result.counts.WrongAnswers = 1
	case errors.Is(context.Cause(ctx), errRunEnded) && s3client.GetStatus(result.err) == 0:
		result.err = errRunEnded
	default:
		result.counts.Errors = 1
	}
	return result
}

// mutateKey writes or deletes the next version of preferredKey, or writes a new key if that is negative.
func (g *Generator) mutateKey(ctx context.Context, preferredKey int) (result outcome) {
	keyIndex, version := g.dataset.beginMutation(preferredKey)
	key := g.dataset.formatKey(keyIndex)
	if g.dataset.isAbsent(keyIndex, version) {
		result = g.execute(ctx, KindDelete, key, func(endpoint int) (int64, error) { return 0, g.client.Delete(ctx, endpoint, key) })
	} else {
		body := g.dataset.generator.NewBody(key, uint64(version), g.dataset.getSize(keyIndex, version))
		result = g.execute(ctx, KindPut, key, func(endpoint int) (int64, error) {
			etag, err := g.client.Put(ctx, endpoint, key, body, s3client.Condition{})
			if err != nil {
				return 0, err
			}
			return body.Size(), g.checkETag(key, etag, body)
		})
	}
	g.dataset.endMutation(keyIndex, result.err == nil, result.hadUnknownAttempt)
	return result
}

func (g *Generator) checkETag(key, etag string, body *payload.Body) error {
	if !g.config.ShouldCheckETags {
		return nil
	}
	if expected := body.ComputeETag(); etag != expected {
		return fmt.Errorf("%w: key %q has ETag %q, expected %q", payload.ErrMismatch, key, etag, expected)
	}
	return nil
}

func (g *Generator) readKey(ctx context.Context, keyIndex int) outcome {
	return g.executeGet(ctx, keyIndex, func(endpoint int, key string) (s3client.Download, error) {
		return g.client.Download(ctx, endpoint, key, g.dataset.generator)
	})
}

// readRange reads up to rangeSize bytes at a random offset of a key that is never overwritten.
func (g *Generator) readRange(ctx context.Context, keyIndex int, rangeSize int64, random *rand.Rand) outcome {
	size := g.dataset.getSize(keyIndex, 1)
	length := min(rangeSize, size)
	offset := random.Int64N(size - length + 1)
	return g.executeGet(ctx, keyIndex, func(endpoint int, key string) (s3client.Download, error) {
		return g.client.DownloadRange(ctx, endpoint, key, g.dataset.generator.NewBody(key, 1, size), offset, length)
	})
}

// executeGet calls receive with retries and checks that its answer is not stale.
func (g *Generator) executeGet(ctx context.Context, keyIndex int, receive func(endpoint int, key string) (s3client.Download, error)) outcome {
	key, oldestVersion := g.dataset.formatKey(keyIndex), g.dataset.getState(keyIndex).acknowledged
	var firstByteTime time.Time
	result := g.execute(ctx, KindGet, key, func(endpoint int) (int64, error) {
		download, err := receive(endpoint, key)
		body, etag := download.Body, download.ETag
		if err != nil {
			return 0, err
		}
		if body == nil {
			return 0, g.dataset.checkAbsent(keyIndex, oldestVersion)
		}
		if g.config.ShouldTimeFirstByte {
			firstByteTime = download.FirstByteTime
		}
		return download.ByteCount, errors.Join(g.checkETag(key, etag, body), g.dataset.checkObservation(keyIndex, oldestVersion,
			func(version uint32) bool { return uint64(version) == body.Version() },
			func() string { return fmt.Sprintf("at version %d", body.Version()) }))
	})
	result.firstByteTime = firstByteTime
	return result
}

// listPrefix reads the first page of a prefix and checks the presence and size of each key in the page's range.
func (g *Generator) listPrefix(ctx context.Context, prefixIndex int) outcome {
	var oldestVersions []uint32
	keyCount := min(g.dataset.getKeyCount(), maxListCheckCount*g.dataset.PrefixCount)
	for keyIndex := prefixIndex; keyIndex < keyCount; keyIndex += g.dataset.PrefixCount {
		oldestVersions = append(oldestVersions, g.dataset.getState(keyIndex).acknowledged)
	}
	return g.execute(ctx, KindList, "", func(endpoint int) (int64, error) {
		page, err := g.client.ListPage(ctx, endpoint, g.dataset.formatPrefix(prefixIndex), "", listPageSize)
		if err != nil {
			return 0, err
		}
		return 0, g.checkPage(page, prefixIndex, oldestVersions)
	})
}

func (g *Generator) checkPage(page *s3client.Page, prefixIndex int, oldestVersions []uint32) error {
	entries := page.Contents
	for position, oldestVersion := range oldestVersions {
		keyIndex := prefixIndex + position*g.dataset.PrefixCount
		key := g.dataset.formatKey(keyIndex)
		var err error
		switch {
		case len(entries) == 0 && page.IsTruncated:
			return nil
		case len(entries) == 0 || entries[0].Key > key:
			err = g.dataset.checkAbsent(keyIndex, oldestVersion)
		case entries[0].Key < key:
			err = fmt.Errorf("%w: listed key %q is unknown, repeated or out of order", payload.ErrMismatch, entries[0].Key)
		default:
			size := entries[0].Size
			entries = entries[1:]
			err = g.dataset.checkObservation(keyIndex, oldestVersion,
				func(version uint32) bool {
					return !g.dataset.isAbsent(keyIndex, version) && g.dataset.getSize(keyIndex, version) == size
				},
				func() string { return fmt.Sprintf("listed with size %d", size) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}
