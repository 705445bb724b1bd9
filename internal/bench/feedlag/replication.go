package feedlag

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/proxy"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	// One write in sampleRatio is polled at the second cluster, up to maxSampleCount at once.
	sampleRatio, maxSampleCount = 50, 512
	remoteName                  = "bench"
)

// sites is a run with a second cluster behind a link.
type sites struct {
	*run
	second *testbed.Testbed
	link   *proxy.Link

	writeCount atomic.Int64
	// completeUnixMilli is the latest time that the source has reported.
	completeUnixMilli atomic.Int64
	samples           sync.WaitGroup
	mutex             sync.Mutex
	sampleCount       int
	lags, reported    stats.Histogram
	sampleErr         error
}

// runWithSecondSite makes the second cluster a remote of the first or, if isImport, the reverse.
func (r *run) runWithSecondSite(ctx context.Context, isImport bool, measure func(context.Context, *sites) error) error {
	return testbed.Run(ctx, r.config.getSiteConfig(1), func(ctx context.Context, second *testbed.Testbed) (err error) {
		s, local, remote := &sites{run: r, second: second}, r.source, second
		if isImport {
			local, remote = remote, local
		}
		var addresses []string
		for _, node := range remote.ListNodes() {
			addresses = append(addresses, node.S3Address)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if s.link, err = proxy.StartLink(ctx, addresses, r.config.RoundTrip); err != nil {
			return err
		}
		defer s.link.Close()
		defer s.samples.Wait()
		defer cancel()
		// The replication or the import creates that bucket.
		if status, err := r.sendRequest(ctx, second, http.MethodDelete, "", ""); err != nil || status != http.StatusNoContent {
			return errors.Join(err, fmt.Errorf("delete the bucket of the second cluster: status %d", status))
		}
		credentials := remote.GetConfig().Credentials
		if _, err := adminapi.AddRemote.Call(ctx, local.AdminClients[0], &adminapi.Remote{
			Name: remoteName, Endpoint: s.link.GetEndpoint(), AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey,
		}); err != nil {
			return err
		}
		return measure(ctx, s)
	})
}

// addReplication returns once the second cluster has the existing objects.
func (s *sites) addReplication(ctx context.Context) error {
	if _, err := s.source.RunAdminCommand(ctx, "replication", "add", testbed.BucketName, "--remote", remoteName); err != nil {
		return err
	}
	return s.waitForReplica(ctx)
}

func (s *sites) waitForReplica(ctx context.Context) error {
	_, err := s.source.RunAdminCommand(ctx, "replication", "wait", testbed.BucketName, "--timeout", s.config.Testbed.HealTimeout.String())
	return err
}

// sampleWrite polls the second cluster until it has written. It fails if the source has reported that too early.
func (s *sites) sampleWrite(ctx context.Context, written write) {
	acknowledgementTime := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeCount.Add(1)%sampleRatio != 0 || s.sampleCount == maxSampleCount {
		return
	}
	s.sampleCount++
	s.samples.Go(func() {
		var lagErr error
		for lagErr == nil {
			// The interval grows with the lag, so that a backlog does not add load.
			if lagErr = s3client.Sleep(ctx, max(pollInterval, time.Since(acknowledgementTime)/10)); lagErr != nil {
				break
			}
			isReported := s.completeUnixMilli.Load() > acknowledgementTime.UnixMilli()
			status, _ := s.sendRequest(ctx, s.second, http.MethodHead, "/"+written.key+"?versionId="+written.versionID, "")
			if status == http.StatusOK {
				break
			} else if status == http.StatusNotFound && isReported {
				lagErr = fmt.Errorf("the second cluster lacks %v, which precedes the reported complete time", written)
			}
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lags.Record(time.Since(acknowledgementTime))
		if s.sampleCount--; s.sampleErr == nil {
			s.sampleErr = lagErr
		}
	})
}

// watchReportedLag runs until ctx ends. It skips a status without the answer of every shard.
func (s *sites) watchReportedLag(ctx context.Context) {
	for s3client.Sleep(ctx, 5*pollInterval) == nil {
		status, err := adminapi.GetReplication.Call(ctx, s.source.AdminClients[0], &adminapi.ReplicationRequest{Bucket: testbed.BucketName})
		if err == nil && status.UnknownShardCount == 0 {
			s.completeUnixMilli.Store(status.CompleteUnixMilli)
			s.reported.Record(time.Duration(status.LagSeconds * float64(time.Second)))
		}
	}
}

// measureLag replicates the load, calls during meanwhile, and ends with a comparison of both clusters.
func (s *sites) measureLag(ctx context.Context, during func() error) error {
	var watcher sync.WaitGroup
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	err := s.compareLoads(ctx, func() error {
		err := s.addReplication(ctx)
		s.onWrite.Store(new(func(written write) { s.sampleWrite(ctx, written) }))
		watcher.Go(func() { s.watchReportedLag(watchCtx) })
		return err
	}, during)
	stopWatching()
	if watcher.Wait(); err == nil {
		err = s.waitForReplica(ctx)
	}
	if err != nil {
		return err
	}
	s.samples.Wait()
	s.addPercentiles("lag", &s.lags)
	s.addPercentiles("reported_lag", &s.reported)
	return errors.Join(s.sampleErr, s.readReplicaBack(ctx))
}

// readReplicaBack checks every key and body at the second cluster.
func (s *sites) readReplicaBack(ctx context.Context) error {
	client, err := s.second.NewClient(s.second.ListEndpoints(), 0)
	if err != nil {
		return err
	}
	s.generator.SetClient(client)
	return s.generator.ReadBack(ctx, testbed.BatchWorkerCount).Check()
}

func (r *run) measureReplication(ctx context.Context) error {
	return r.runWithSecondSite(ctx, false, func(ctx context.Context, s *sites) error { return s.measureLag(ctx, nil) })
}

// measureRebuilds wipes a node of each cluster, one after the other.
func (r *run) measureRebuilds(ctx context.Context) error {
	return r.runWithSecondSite(ctx, false, func(ctx context.Context, s *sites) error {
		if _, err := r.source.Preload(ctx, r.generator, r.config.ObjectCount); err != nil {
			return err
		}
		return s.measureLag(ctx, func() error {
			return errors.Join(r.restartNode(ctx, r.source, 1, true), r.restartNode(ctx, s.second, 1, true))
		})
	})
}

// measureCatchUp times the existing objects, the backlog of an outage, and a comparison without a difference.
func (r *run) measureCatchUp(ctx context.Context) error {
	return r.runWithSecondSite(ctx, false, func(ctx context.Context, s *sites) error {
		putRate, err := r.source.Preload(ctx, r.generator, r.config.ObjectCount)
		r.addFigure("closed_loop_put_per_second", putRate)
		addRate := func(name string, count int64, step func(context.Context) error) {
			if startTime := time.Now(); err == nil {
				err = step(ctx)
				r.addFigure(name, float64(count)/time.Since(startTime).Seconds())
			}
		}
		addRate("existing_per_second", int64(r.config.ObjectCount), s.addReplication)
		var backlog stats.Summary
		if s.link.IsDown.Store(true); err == nil {
			backlog, err = r.runLoad(ctx, func() error { return s3client.Sleep(ctx, r.config.Outage) })
		}
		s.link.IsDown.Store(false)
		addRate("backlog_per_second", backlog.Completed, s.waitForReplica)
		addRate("verified_per_second", int64(r.config.ObjectCount)+backlog.Completed, func(ctx context.Context) error {
			_, err := r.source.RunAdminCommand(ctx, "replication", "verify", testbed.BucketName)
			return err
		})
		if err != nil {
			return err
		}
		return s.readReplicaBack(ctx)
	})
}

// measureImport includes the comparison with which an import ends.
func (r *run) measureImport(ctx context.Context) error {
	return r.runWithSecondSite(ctx, true, func(ctx context.Context, s *sites) error {
		if _, err := r.source.Preload(ctx, r.generator, r.config.ObjectCount); err != nil {
			return err
		}
		if err := r.timeImport(ctx, s.second); err != nil {
			return err
		}
		return s.readReplicaBack(ctx)
	})
}

func (r *run) timeImport(ctx context.Context, bed *testbed.Testbed) error {
	startTime := time.Now()
	if _, err := bed.RunAdminCommand(ctx, "bucket", "import", testbed.BucketName, "--remote", remoteName); err != nil {
		return err
	}
	r.addFigure("imported_per_second", float64(r.config.ObjectCount)/time.Since(startTime).Seconds())
	return nil
}
