// Package recording records a history on a running cluster together with its versions, its events and the state of a second site.
package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/s3client"
)

const (
	workerCount = 32
	// listingIdleRatio limits the load of the replica's listings, which grow with the history.
	listingIdleRatio = 3
)

// Config configures Start.
type Config struct {
	// History.HasCodedPuts also sets a lifecycle rule that transitions the larger half of the versions.
	History history.Config
	// IsVersioned is required by a Site.Receiver and by Replica.
	IsVersioned bool
	// Replica, unless nil, is the destination of the bucket's replication. The replication may be added later.
	Replica *Site
	// DrainTimeout limits the wait for the webhook's backlog.
	DrainTimeout time.Duration
}

// Recording is the activity of one set of clients under one prefix.
type Recording struct {
	Record history.Record

	config    Config
	site      *Site
	recorder  *history.Recorder
	generator *payload.Generator
	cancel    context.CancelFunc
	tasks     sync.WaitGroup

	// replicaMutex serializes the listings of the replica, and protects completeUnixMilli and Record.Replica.
	replicaMutex      sync.Mutex
	completeUnixMilli int64
}

// Start starts the clients of site. The caller must call Stop.
func Start(ctx context.Context, site *Site, config Config) (_ *Recording, err error) {
	r := &Recording{config: config, site: site, generator: payload.NewGenerator(config.History.Seed)}
	r.Record.IsVersioned, r.Record.HasEvents = config.IsVersioned, site.Receiver != nil
	if r.recorder, err = history.NewRecorder(site.Client, config.History); err != nil {
		return nil, err
	}
	if config.History.HasCodedPuts {
		r.Record.MaxStandardSize = config.History.MaxSize / 2
		if err := site.Client.NewBalancer(maxAttempts).Run(ctx, func(endpoint int) error {
			return site.Client.PutTransitionRule(ctx, endpoint, r.Record.MaxStandardSize)
		}); err != nil {
			return nil, err
		}
	}
	if site.Receiver != nil {
		r.Record.Events = site.Receiver.swapPrefix(r.GetPrefix())
	}
	ctx, r.cancel = context.WithCancel(ctx)
	r.tasks.Go(func() { r.recorder.Run(ctx) })
	if config.Replica != nil {
		r.Record.Replica = &history.ReplicaLog{}
		r.tasks.Go(func() {
			for start := time.Now(); s3client.Sleep(ctx, max(pollInterval, min(listingIdleRatio*time.Since(start), adminTimeout))) == nil; {
				start = time.Now()
				_, _ = r.ListReplica(ctx) // Either site may be unavailable.
			}
		})
	}
	return r, nil
}

// GetPrefix returns the first path segment of the keys.
func (r *Recording) GetPrefix() string { return r.config.History.Prefix }

// Stop returns once the last request has ended. It may be called repeatedly.
func (r *Recording) Stop() {
	r.cancel()
	r.tasks.Wait()
	r.Record.History = r.recorder.GetHistory()
}

// ListReplica asks both sites for the complete time, and then lists the replica's versions. It adds both to the record.
func (r *Recording) ListReplica(ctx context.Context) ([]s3client.Version, error) {
	r.replicaMutex.Lock()
	defer r.replicaMutex.Unlock()
	// A status of the opposite direction has the other field.
	if status, err := r.site.GetReplication(ctx); err == nil && status.Remote != "" {
		r.completeUnixMilli = max(r.completeUnixMilli, status.CompleteUnixMilli)
	}
	if status, err := r.config.Replica.GetReplication(ctx); err == nil && status.Source != "" {
		r.completeUnixMilli = max(r.completeUnixMilli, status.CompleteUnixMilli)
	}
	versions, err := r.config.Replica.ListVersions(ctx, r.GetPrefix())
	if err == nil {
		r.Record.Replica.Append(history.ReplicaListing{CompleteUnixMilli: r.completeUnixMilli, EndUnixMilli: time.Now().UnixMilli() + 1}, versions)
	}
	return versions, err
}

// ReadReplica follows Stop. It waits until the complete time is later than every operation, or until the source has
// learned of a promotion, and then verifies the bytes of the replica's versions.
func (r *Recording) ReadReplica(ctx context.Context) error {
	endUnixMilli := time.Now().UnixMilli() + 1
	var versions []s3client.Version
	if err := WaitUntil(ctx, r.config.DrainTimeout, func() error {
		status, err := r.site.GetReplication(ctx)
		if err == nil {
			versions, err = r.ListReplica(ctx)
		}
		if err == nil && r.completeUnixMilli < endUnixMilli && !status.IsReadOnly {
			err = fmt.Errorf("the replica's complete time is %d ms before the end of the recording", endUnixMilli-r.completeUnixMilli)
		}
		return err
	}); err != nil {
		return err
	}
	return r.ReadVersions(ctx, r.config.Replica, versions, nil)
}

// Finish stops the clients, reads every key and version back, and waits for the events. Record is then complete.
func (r *Recording) Finish(ctx context.Context) (err error) {
	r.Stop()
	err = r.recorder.ReadBack(ctx)
	if r.Record.History = r.recorder.GetHistory(); !r.config.IsVersioned {
		return err
	}
	var listErr, drainErr error
	if r.Record.Versions, listErr = r.site.ListVersions(ctx, r.GetPrefix()); listErr != nil {
		r.Record.IsVersioned = false
	}
	if r.site.Receiver != nil {
		drainErr = WaitUntil(ctx, r.config.DrainTimeout, func() error { return r.site.checkWebhookBacklog(ctx) })
		r.Record.Events = append(r.Record.Events, r.site.Receiver.swapPrefix("")...)
	}
	return errors.Join(err, listErr, drainErr, r.ReadVersions(ctx, r.site, r.Record.Versions, nil))
}

// ReadVersions verifies the bytes of versions at site. Unless isReplica is nil, it also checks the mark of each response.
func (r *Recording) ReadVersions(ctx context.Context, site *Site, versions []s3client.Version, isReplica *bool) error {
	return site.runOnVersions(ctx, versions, func(ctx context.Context, endpoint int, version s3client.Version) error {
		if version.ETag == "" {
			return nil
		}
		download, err := site.Client.DownloadVersion(ctx, endpoint, version.Key, version.VersionID, r.generator)
		if err == nil && (download.Body == nil || download.Body.ComputeETag() != version.ETag || download.ETag != version.ETag) {
			err = fmt.Errorf("%w: the response, with ETag %q, has other content", payload.ErrMismatch, download.ETag)
		}
		if err == nil && isReplica != nil && download.IsReplica != *isReplica {
			err = fmt.Errorf("%w: the mark of a replica is %t, expected %t", payload.ErrMismatch, download.IsReplica, *isReplica)
		}
		return err
	})
}

// WriteKeys writes one version of each key at site, outside the history.
func (r *Recording) WriteKeys(ctx context.Context, site *Site, keys []string) (written []s3client.Version, err error) {
	balancer := site.Client.NewBalancer(maxAttempts)
	for _, key := range keys {
		// The recorder's versions start at 1.
		version, body := s3client.Version{Key: key, Size: payload.MinSize}, r.generator.NewBody(key, 0, payload.MinSize)
		if err := balancer.Run(ctx, func(endpoint int) (err error) {
			version.ETag, version.VersionID, err = site.Client.PutVersion(ctx, endpoint, key, body, s3client.Condition{}, "")
			return err
		}); err != nil {
			return nil, err
		}
		written = append(written, version)
	}
	return written, nil
}

// RemoveVersions deletes versions permanently.
func (s *Site) RemoveVersions(ctx context.Context, versions []s3client.Version) error {
	return s.runOnVersions(ctx, versions, func(ctx context.Context, endpoint int, version s3client.Version) error {
		_, err := s.Client.DeleteVersion(ctx, endpoint, version.Key, version.VersionID)
		return err
	})
}

// runOnVersions retries transient failures, and ends at the first other error.
func (s *Site) runOnVersions(ctx context.Context, versions []s3client.Version, send func(context.Context, int, s3client.Version) error) error {
	balancer := s.Client.NewBalancer(maxAttempts)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, version := range versions {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := balancer.Run(groupContext, func(endpoint int) error { return send(groupContext, endpoint, version) }); err != nil {
				return fmt.Errorf("%+v: %w", version, err)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
