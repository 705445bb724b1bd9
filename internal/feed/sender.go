package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// maxRemoteCallCount bounds a node's concurrent calls to one destination. At 100 ms each, it sends 5,000 versions a second.
	maxRemoteCallCount = 512
	// maxDownloadBytes is about what the gateway holds for the download of a large version.
	maxDownloadBytes = 8 << 20
	// stallTimeout ends a call to a destination that has taken no content for that long.
	stallTimeout = 30 * time.Second
	// minPartBytesPerSecond is the share of a saturated link that one of thousands of transfers still gets.
	minPartBytesPerSecond = 16 << 10
)

var errStalled = errors.New("the remote has neither taken content nor answered")

// remoteBucket is a node's client of one destination.
type remoteBucket struct {
	destination.Destination
	// callSlots has one element for each running call.
	callSlots chan struct{}
	// memory bounds the content that those calls hold, so that a slow link leaves the gateway's to its clients.
	memory *semaphore.Weighted
	// settingsCalls has one call of PutSettings for all versions that wait for it.
	settingsCalls singleflight.Group
}

// openRemoteBucket returns the destination of bucket, a replicated bucket of m.
func (s *Service) openRemoteBucket(m *cluster.Map, bucket *cluster.Bucket) (*remoteBucket, error) {
	return s.remotes.get(bucket.Name, codec.Marshal([]any{bucket.ID, bucket.Replication, m.Remotes[bucket.Replication.Remote]}), func() (*remoteBucket, error) {
		opened, err := s.config.OpenDestination(m, bucket)
		return &remoteBucket{
			Destination: opened, callSlots: make(chan struct{}, maxRemoteCallCount), memory: semaphore.NewWeighted(max(s.config.MemoryBytes, 2*maxDownloadBytes)),
		}, err
	})
}

// call runs one call in a slot. The context of run ends after timeout without a call of recordProgress.
func (r *remoteBucket) call(ctx context.Context, timeout time.Duration, run func(ctx context.Context, recordProgress func()) error) error {
	select {
	case r.callSlots <- struct{}{}:
		defer func() { <-r.callSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errStalled) })
	defer timer.Stop()
	err := run(ctx, func() { timer.Reset(timeout) })
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return fmt.Errorf("%w for %s", errStalled, timeout)
	}
	return err
}

// sender is the consumer of a replication's queue. An event only names a version, whose present state it sends.
type sender struct {
	service *Service
	feed    shard.FeedReader
	queue   *object.FeedQueue
	// ordersByKey is true unless the destination is known to accept the versions of a key in any order.
	ordersByKey bool
}

func (s *Service) newSender(feed shard.FeedReader, queue *object.FeedQueue) *sender {
	r := &sender{service: s, feed: feed, queue: queue}
	_, remote, err := r.openRemote()
	r.ordersByKey = err != nil || remote.OrdersByArrival()
	return r
}

// openRemote fails unless the node's map has the queue's replication, so the queue of a former one sends nothing.
func (r *sender) openRemote() (*cluster.Bucket, *remoteBucket, error) {
	m := r.service.config.Control.GetMap()
	if m == nil || !IsReplicatedBy(m.Buckets[r.queue.BucketName], r.queue.ID) {
		return nil, nil, errors.New("the replication is not in this node's map")
	}
	bucket := m.Buckets[r.queue.BucketName]
	remote, err := r.service.openRemoteBucket(m, bucket)
	return bucket, remote, err
}

// IsReplicatedBy reports whether bucket, which may be nil, has the replication whose queues have id.
func IsReplicatedBy(bucket *cluster.Bucket, id object.FeedQueueID) bool {
	return bucket != nil && bucket.Replication != nil && object.GetReplicationQueueID(bucket) == id
}

func (r *sender) getOrderKey(event *object.FeedEvent) uint64 {
	if r.ordersByKey {
		return hashObjectKey(event)
	}
	return xxh3.HashStringSeed(event.Key, uint64(event.Sequence))
}

func (r *sender) deliverEvent(ctx context.Context, event *object.FeedEvent) error {
	bucket, remote, err := r.openRemote()
	if err != nil {
		return err
	}
	name := object.VersionName{Key: event.Key, Sequence: event.Sequence}
	version, stamp, err := r.feed.ReadVersion(r.queue.ID, name)
	deleteVersion := func(ctx context.Context, _ func()) error {
		return remote.DeleteVersion(ctx, name, event.Deleted, stamp)
	}
	// The absence of a version may be a loss. If it is a deletion, that has its own event.
	switch {
	case err != nil:
		return err
	case version != nil:
		err = r.sendVersion(ctx, remote, bucket, event, version)
	case event.Kind.IsDeletion() && remote.OrdersByArrival():
		// Such a destination keeps the version, so the one that has become current in its place must arrive again.
		if version, _, err = r.feed.ReadVersion(r.queue.ID, object.VersionName{Key: event.Key}); version != nil && version.Sequence < event.Sequence {
			err = r.sendVersion(ctx, remote, bucket, event, version)
		} else if version == nil && err == nil {
			err = remote.call(ctx, stallTimeout, deleteVersion)
		}
	case event.Kind.IsDeletion():
		err = remote.call(ctx, stallTimeout, deleteVersion)
	}
	if ctx.Err() == nil {
		r.service.metrics.replicationCalls.WithLabelValues(bucket.Replication.Remote, formatResult(err)).Inc()
	}
	if errors.Is(err, destination.ErrVersionRefused) || errors.Is(err, errSource) {
		return eventError{fmt.Errorf("key %.100q: %w", event.Key, err)}
	}
	return err
}

// sendVersion precedes version with the bucket's settings if the destination lacks them, because its own may make version public.
func (r *sender) sendVersion(ctx context.Context, remote *remoteBucket, bucket *cluster.Bucket, event *object.FeedEvent, version *shard.FeedVersion) (err error) {
	if bucket.Revision < version.BucketRevision {
		if _, err = r.service.config.Control.SyncMap(ctx); err != nil {
			return err
		}
		if bucket, remote, err = r.openRemote(); err != nil {
			return err
		}
	}
	if err = r.putVersion(ctx, remote, bucket, event, version); !errors.Is(err, siteapi.RefusalSettings) {
		return err
	}
	_, settingsErr, _ := remote.settingsCalls.Do(fmt.Sprint(bucket.Revision), func() (any, error) {
		return nil, remote.call(ctx, checkTimeout, func(ctx context.Context, _ func()) error { return remote.PutSettings(ctx, bucket) })
	})
	// The destination has stored the settings even if one of its shards is unavailable.
	if err = r.putVersion(ctx, remote, bucket, event, version); errors.Is(err, siteapi.RefusalSettings) {
		return cmp.Or(settingsErr, err)
	}
	return err
}

func (r *sender) putVersion(ctx context.Context, remote *remoteBucket, bucket *cluster.Bucket, event *object.FeedEvent, version *shard.FeedVersion) error {
	sent := convertVersion(version)
	// After a recovery, a shard can have a revision that the map has lost.
	sent.SettingsRevision = min(version.BucketRevision, bucket.Revision)
	// A scan queues few versions that the destination has in another state.
	sent.IsNew = !event.IsFailed && (event.Kind.IsCreation() || event.Kind == cluster.EventScan)
	heldBytes := min(sent.Size, maxDownloadBytes)
	if err := remote.memory.Acquire(ctx, heldBytes); err != nil {
		return err
	}
	defer remote.memory.Release(heldBytes)
	timeout := stallTimeout
	if remote.OrdersByArrival() {
		// Its client reads a whole part before it sends any of it.
		timeout += time.Duration(heldBytes/minPartBytesPerSecond) * time.Second
	}
	return remote.call(ctx, timeout, func(ctx context.Context, recordProgress func()) error {
		content := &contentSource{service: r.service, bucket: bucket, version: sent, local: version.Content, recordProgress: recordProgress}
		defer content.close()
		return remote.PutVersion(ctx, sent, content.open)
	})
}

func convertVersion(version *shard.FeedVersion) *destination.Version {
	return &destination.Version{
		Key: version.Key, Version: version.Version, Parts: version.Parts, NoncurrentUnixMilli: version.NoncurrentUnixMilli, Stamp: version.Position,
		Updates: version.Updates,
	}
}

func (r *sender) compareScanPage(ctx context.Context) (*object.FeedScanStep, error) {
	step, page, err := r.feed.ReadScanPage(r.queue.ID)
	if len(page) == 0 || err != nil {
		return step, err
	}
	_, remote, err := r.openRemote()
	if err != nil {
		return nil, err
	}
	versions := make([]*destination.Version, len(page))
	for index, version := range page {
		versions[index] = convertVersion(version)
	}
	return step, remote.call(ctx, stallTimeout, func(ctx context.Context, _ func()) error {
		areDifferent, err := remote.Compare(ctx, versions)
		if err == nil && len(areDifferent) != len(versions) {
			err = fmt.Errorf("the remote has compared %d versions, expected %d", len(areDifferent), len(versions))
		}
		for index := 0; err == nil && index < len(versions); index++ {
			if !areDifferent[index] {
				step.EqualVersions = append(step.EqualVersions, object.VersionName{Key: versions[index].Key, Sequence: versions[index].Sequence})
			}
		}
		return err
	})
}
