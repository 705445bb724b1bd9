package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	registerBucket = "registers"
	// requestTimeout is that of simcluster's S3 client.
	requestTimeout = 10 * time.Second
	// healTimeout is promise P5.
	healTimeout = 10 * time.Minute
	// scrubTime covers the scrub's start delay and one full interval.
	scrubTime = 6*time.Minute + 30*time.Second
	// registerOperationCount is about the number of requests that the register clients send in a schedule.
	registerOperationCount = 120
	registerClientCount    = 4
	maxDeferral            = 5 * time.Second
	// burstDuration is how long additional clients contend for one key around the start of each fault.
	burstDuration = 10 * time.Millisecond
)

// run is one execution of a schedule.
type run struct {
	t         *testing.T
	cluster   *simcluster.Cluster
	schedule  *schedule
	overrides *nodeOverrides
	// ctx ends with the run or at its first failure. The goroutines of services run until then.
	ctx        context.Context
	cancel     context.CancelFunc
	services   sync.WaitGroup
	isDraining atomic.Bool
	attempts   attemptFaults
	invariants *invariantChecker
	// wrongRowHosts has the name of each machine on which writeWrongRow may have changed a replica.
	wrongRowHosts sync.Map

	registerClient *s3client.Client

	mutex     sync.Mutex
	hosts     []*host
	damage    damageRecord
	recorders []*history.Recorder
	// wrongRows has an element for each write of writeWrongRow.
	wrongRows []wrongRow
}

func newRun(t *testing.T, c *simcluster.Cluster, s *schedule, overrides *nodeOverrides) *run {
	r := &run{t: t, cluster: c, schedule: s, overrides: overrides}
	r.ctx, r.cancel = context.WithCancel(t.Context())
	c.SetInterceptor(r.interceptRequest)
	return r
}

// fail reports the first failure and ends the run. Any goroutine may call it.
func (r *run) fail(format string, values ...any) {
	if r.ctx.Err() == nil {
		r.cancel()
		r.cluster.Logf("FAILURE: %s", fmt.Sprintf(format, values...))
		r.t.Errorf("FAILURE: "+format, values...)
	}
}

// requireSuccess ends the test's goroutine after an error or an earlier failure.
func (r *run) requireSuccess(phase string, err error) {
	if err != nil {
		r.fail("%s: %v", phase, err)
	}
	if r.t.Failed() {
		r.t.FailNow()
	}
}

// listHosts returns the machines that are not retired.
func (r *run) listHosts() []*host {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.isRetired.Load() })
}

// execute returns the history of the register clients.
func (r *run) execute() (operations history.History) {
	defer r.services.Wait()
	defer r.cancel()
	s := r.schedule
	_, err := runCommand(r.ctx, r, adminapi.UpdateSettings, adminapi.Settings{
		ReplaceAfterMillis: new(s.replaceAfter.Milliseconds()),
	})
	require.NoError(r.t, err)
	r.registerClient = r.cluster.NewS3Client(registerBucket)
	registers := r.addRecorder(history.Config{
		Prefix: "keys", Seed: s.cluster.Seed, ClientCount: registerClientCount, HotKeyCount: 3,
		MaxSize: 3 * int64(s.cluster.ChunkSize), Interval: s.duration * registerClientCount / registerOperationCount,
	})
	versions := newVersionWorkload(r)
	feed := newFeedChecker(r)
	checkTakeover := sync.OnceValue(newReplicaChecker(r, feed).checkTakeover)
	versions.observe = feed.recordRequest
	lifecycle := newLifecycleWorkload(r)
	deadlines := newDeadlineWorkload(r)
	coded, erase := newCodedWorkload(r), newEraseWorkload(r)
	buckets, access, quota := &bucketWorkload{run: r}, &accessWorkload{run: r}, &quotaWorkload{run: r}
	for _, machine := range r.cluster.ListMachines() {
		r.addHost(machine)
	}
	r.invariants = newInvariantChecker(r)
	r.services.Go(func() { r.invariants.watch(r.ctx) })

	r.runFaults(registers.Run, versions.runClient, lifecycle.runClient, deadlines.runClient, buckets.runClient, access.runClient, quota.runClient,
		coded.runClient, feed.disturbConsumers, feed.watchCompleteTime, r.watchDamage, erase, r.requestSplits, r.enableAutomaticSplits)
	r.cluster.Logf("all faults have ended")
	faultEndTime := time.Now()
	r.requireSuccess("faults", nil)
	r.requireSuccess("salvage", r.waitForSalvages())
	r.requireSuccess("disable automatic splits", r.setAutomaticSplits(r.ctx, "off"))
	r.requireSuccess("end splits", r.waitForSplits())
	r.requireSuccess("heal", r.cluster.WaitForStatus(healTimeout-time.Since(faultEndTime), r.isConverged))
	r.requireSuccess("reattach disks", r.waitForAllDisks())

	// A healed cluster serves: every request of this last burst must succeed.
	r.requireSuccess("write after healing", versions.writeOnEveryNode())
	// The writes come first, so that this check prepares no connection for them.
	r.requireSuccess("connect moved nodes", r.checkMovedNodes())
	r.requireSuccess("discard unproven entries", r.discardUnprovenLogs())
	r.requireSuccess("finish coding", coded.finishCoding())
	if s.isLong {
		r.requireSuccess("abort uploads", versions.abortUploads())
		// The undelete makes the chunks of hidden versions those of objects again.
		r.requireSuccess("check the takeover by a replica", checkTakeover())
		async.Sleep(r.ctx, time.Until(faultEndTime.Add(scrubTime)))
		r.requireSuccess("collect garbage", r.invariants.waitForCollection())
		r.requireSuccess("free dead ranges", r.waitForFreedRanges())
	}
	r.requireSuccess("verify", r.verifyCopies())
	r.requireSuccess("compare replicas", r.checkNoReplicaDiverged())
	for _, recorder := range r.recorders {
		r.requireSuccess("read back", recorder.ReadBack(r.ctx))
		operations = append(operations, recorder.GetHistory()...)
	}
	r.requireSuccess("read versions back", versions.checkAllKeys())
	r.requireSuccess("check notifications", feed.checkNotifications())
	r.requireSuccess("check the replica", feed.checkReplica(versions))
	r.requireSuccess("check the takeover by a replica", checkTakeover())
	r.requireSuccess("read coded objects back", coded.checkAllObjects())
	r.requireSuccess("check buckets", buckets.checkBuckets())
	r.requireSuccess("check public access", access.checkAccess())
	r.requireSuccess("check the quota", quota.checkQuota())
	r.requireSuccess("check deadlines", deadlines.checkVersions())
	r.requireSuccess("check expiry", lifecycle.checkExpiry())
	r.requireSuccess("end deadlines", deadlines.checkDeadlinesEnd())
	return operations
}

func (r *run) addRecorder(config history.Config) *history.Recorder {
	recorder, err := history.NewRecorder(r.registerClient, config)
	require.NoError(r.t, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recorders = append(r.recorders, recorder)
	return recorder
}

// runFaults runs the steps and the workloads for the schedule's duration.
func (r *run) runFaults(workloads ...func(context.Context)) {
	ctx, cancel := context.WithTimeout(r.ctx, r.schedule.duration)
	defer cancel()
	var tasks sync.WaitGroup
	for _, workload := range workloads {
		tasks.Go(func() { workload(ctx) })
	}
	for index, s := range r.schedule.steps {
		bursts := r.addRecorder(history.Config{
			Prefix: fmt.Sprint("burst-", index), Seed: s.seed, ClientCount: registerClientCount, HotKeyCount: 1,
			MaxSize: int64(r.schedule.cluster.ChunkSize), Interval: burstDuration / 2,
		})
		tasks.Go(func() {
			if !async.Sleep(ctx, s.start) {
				return
			}
			if s.isDeferred {
				r.waitForGroupChange(ctx)
			}
			tasks.Go(func() {
				burstCtx, cancel := context.WithTimeout(ctx, burstDuration)
				defer cancel()
				bursts.Run(burstCtx)
			})
			if async.Sleep(ctx, time.Duration(s.seed%uint64(burstDuration))) {
				r.injectFault(ctx, s)
			}
		})
	}
	tasks.Wait()
}

// waitForGroupChange returns when a replica sees a new leader or membership, or after maxDeferral.
func (r *run) waitForGroupChange(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxDeferral)
	defer cancel()
	for _, replica := range r.sampleReplicas() {
		go func() {
			select {
			case <-ctx.Done():
			case <-replica.status.Changed:
				cancel()
			}
		}()
	}
	<-ctx.Done()
}

// isConverged reports whether the cluster is healed, is upgraded, moves nothing and consists of exactly the remaining machines.
func (r *run) isConverged(status *adminapi.Status) bool {
	hostCount := len(r.listHosts())
	return r.t.Failed() || isSettled(status) && status.ClusterVersion == cluster.SupportedVersion &&
		status.NodeCount == hostCount && status.AnsweringNodeCount == hostCount
}

// checkHistory accepts a history without an acknowledged write, since the faults may leave no time for one.
// It runs outside the bubble, where its timeout is real.
func checkHistory(operations history.History) error {
	if !slices.ContainsFunc(operations, func(o history.Operation) bool { return o.Kind == history.KindPut && o.Outcome == history.OutcomeOK }) {
		operations = append(operations, history.Operation{Kind: history.KindPut, Key: "unused", ETag: "unused", Outcome: history.OutcomeOK})
	}
	return history.Check(operations, time.Minute)
}
