// Package importer copies the versions in a page of a remote bucket's listing into a bucket of this cluster.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/remote"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

const (
	// ParallelVersionCount is the number of versions that one call copies at once. One of largeVersionBytes or more counts largeVersionWeight times.
	ParallelVersionCount                  = 512
	largeVersionBytes, largeVersionWeight = 4 << 20, 8
	maxAttemptCount                       = 4
	retryDelay                            = 250 * time.Millisecond
	// stallTimeout ends an attempt that has received nothing for that long.
	stallTimeout = time.Minute
	// MaxFailureCount bounds Outcome.Failures.
	MaxFailureCount = 100
)

// Outcome counts what Copy has done.
type Outcome struct {
	CopiedCount int64
	CopiedBytes int64
	// PresentCount includes the versions that the remote has deleted since it listed them.
	PresentCount int64
	FailedCount  int64
	// Failures describe the first failed versions.
	Failures []string
}

// Add adds other to o.
func (o *Outcome) Add(other *Outcome) {
	o.CopiedCount, o.CopiedBytes = o.CopiedCount+other.CopiedCount, o.CopiedBytes+other.CopiedBytes
	o.PresentCount, o.FailedCount = o.PresentCount+other.PresentCount, o.FailedCount+other.FailedCount
	o.Failures = append(o.Failures, other.Failures[:min(len(other.Failures), MaxFailureCount-len(o.Failures))]...)
}

// Importer copies from Source to Bucket.
type Importer struct {
	Source  remote.Source
	Gateway siteapi.Gateway
	Bucket  *cluster.Bucket
	// UpdatesState also gives the versions that are present their tags, locks and ACLs at the remote.
	UpdatesState bool
}

// Reauthorize implements object.Authorizer.
func (i *Importer) Reauthorize(bucket *cluster.Bucket) error {
	if bucket.ID != i.Bucket.ID || bucket.Replica != nil {
		return object.ErrInvalidRequest.WithMessage("Bucket %q is a read-only replica, or has been replaced.", bucket.Name)
	}
	return nil
}

// publicACLAuthorizer is the object.Authorizer of a write that makes a version public.
type publicACLAuthorizer struct{ importer *Importer }

func (a publicACLAuthorizer) Reauthorize(bucket *cluster.Bucket) error {
	switch {
	case bucket.PublicAccessBlock.BlocksPublicACLs || bucket.ObjectOwnership == cluster.OwnerEnforced:
		return object.ErrAccessDenied.WithMessage("The version has a public ACL, and bucket %q has BlockPublicAcls or BucketOwnerEnforced.", bucket.Name)
	case !bucket.HasPublicObjects:
		return object.ErrInvalidRequest.WithMessage("The remote bucket has got its first public ACL during the import.")
	}
	return a.importer.Reauthorize(bucket)
}

// Copy adds the entries that the bucket lacks, in any order. It returns an error only if no version could succeed.
func (i *Importer) Copy(ctx context.Context, entries []remote.Entry) (*Outcome, error) {
	store := &siteapi.Store{Gateway: i.Gateway, Bucket: i.Bucket, KeepsState: !i.UpdatesState, Authorizer: i}
	var mutex sync.Mutex
	total := &Outcome{}
	group, ctx := errgroup.WithContext(ctx)
	slots := semaphore.NewWeighted(ParallelVersionCount)
	for index := range entries {
		weight := 1 + (largeVersionWeight-1)*min(max(entries[index].Summary.Size, 0), largeVersionBytes)/largeVersionBytes
		if err := slots.Acquire(ctx, weight); err != nil {
			return total, cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer slots.Release(weight)
			entry := &entries[index]
			outcome, err := i.copyVersion(ctx, store, entry)
			for attempt := 1; err != nil && !isFinal(err) && attempt < maxAttemptCount && async.Sleep(ctx, retryDelay<<attempt); attempt++ {
				outcome, err = i.copyVersion(ctx, store, entry)
			}
			if err != nil && (ctx.Err() != nil || errors.Is(err, object.ErrStaleBucket) || errors.Is(err, object.ErrInsufficientStorage)) {
				return err
			} else if err != nil {
				outcome = Outcome{FailedCount: 1, Failures: []string{fmt.Sprintf("key %q, version %q: %+q", entry.Key, entry.VersionID, err.Error())}}
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.Add(&outcome)
			return nil
		})
	}
	return total, group.Wait()
}

func isFinal(err error) bool {
	failure, isCoded := errors.AsType[*object.Error](err)
	return isCoded && (failure.HTTPStatus < 500 && failure.HTTPStatus != 429 && !failure.Is(object.ErrBadDigest) || errors.Is(err, object.ErrStaleBucket))
}

func (i *Importer) copyVersion(ctx context.Context, store *siteapi.Store, entry *remote.Entry) (Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(stallTimeout, cancel)
	defer timer.Stop()
	stored, err := store.FindVersion(ctx, entry.Key, &entry.Summary)
	switch {
	case err != nil:
		return Outcome{}, err
	case stored != nil && (stored.Size != entry.Summary.Size || stored.ETag != entry.Summary.ETag || stored.IsDeleteMarker != entry.Summary.IsDeleteMarker):
		return Outcome{}, object.ErrVersionConflict
	case stored != nil && !i.UpdatesState:
		return Outcome{PresentCount: 1}, nil
	}
	openContent := sync.OnceValues(func() (io.ReadCloser, error) { return i.Source.OpenContent(ctx, entry) })
	var opening sync.WaitGroup
	if stored == nil && entry.Summary.Size > 0 {
		// Its round trip overlaps that of Describe.
		opening.Go(func() { _, _ = openContent() })
		defer func() {
			cancel()
			opening.Wait()
			if content, err := openContent(); err == nil {
				_ = content.Close()
			}
		}()
	}
	wasPublic := stored != nil && stored.Attributes.IsPublic
	version, contentMD5, err := i.Source.Describe(ctx, entry)
	if version == nil || err != nil || stored != nil && !stored.Attributes.AdoptState(&version.Attributes, time.Now().UnixMilli()) {
		return Outcome{PresentCount: 1}, err
	}
	if version.Attributes.IsPublic && !wasPublic {
		store = &siteapi.Store{Gateway: i.Gateway, Bucket: i.Bucket, KeepsState: !i.UpdatesState, Authorizer: publicACLAuthorizer{i}}
		if err := store.Authorizer.Reauthorize(i.Bucket); err != nil {
			return Outcome{}, err
		}
	}
	if stored != nil || version.Size == 0 && version.PartCount == 0 {
		return Outcome{CopiedCount: 1}, store.PutVersion(ctx, version, nil, nil)
	}
	// A wait inside openContent would stop the clock of a simulation.
	opening.Wait()
	content, err := openContent()
	if err != nil {
		return Outcome{}, err
	}
	defer content.Close()
	return Outcome{CopiedCount: 1, CopiedBytes: version.Size}, store.PutVersion(ctx, version, &sizedReader{content, version.Size, timer}, contentMD5)
}

// sizedReader fails unless its source has the expected size, and postpones timer at each read.
type sizedReader struct {
	source         io.Reader
	remainingBytes int64
	timer          *time.Timer
}

func (r *sizedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.timer.Reset(stallTimeout)
	if r.remainingBytes -= int64(count); r.remainingBytes < 0 || err == io.EOF && r.remainingBytes > 0 {
		return 0, fmt.Errorf("the content differs from its listed size by %d bytes", -r.remainingBytes)
	}
	return count, err
}
