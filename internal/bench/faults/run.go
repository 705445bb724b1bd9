package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/proxy"
	"github.com/kavrel/kavrel/internal/bench/recording"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	minNodeCount = 3
	// requestTimeout is shorter than the longest pause, so that some abandoned requests run after their client left.
	requestTimeout = 3 * time.Second
	// maxOutageInterval separates the outages of a link or webhook. A sender retries up to 5 s apart, so with much less its backlog only grows.
	maxOutageInterval = 12 * time.Second
)

// Feature adds a check to a run, with the faults that concern it. Each one enables versioning.
type Feature string

// Features.
const (
	// FeatureVersions checks the listing of all versions against the history.
	FeatureVersions Feature = "versions"
	// FeatureCoding codes most versions, and ends each round with the loss of as many body disks as a stripe has parity fragments.
	FeatureCoding Feature = "coding"
	// FeatureEvents adds a webhook with outages.
	FeatureEvents Feature = "events"
	// FeatureReplication adds a second site, with its own faults, behind a link with outages.
	FeatureReplication Feature = "replication"
	// FeatureFailover is FeatureReplication, and ends each round with the loss of the first site, a promotion and a failback.
	FeatureFailover Feature = "failover"
)

// Config configures Run.
type Config struct {
	// Testbed configures each site.
	Testbed testbed.Config
	// History configures the clients. Its seed also determines the schedule.
	History history.Config
	// Kinds are the faults to draw from. If it is empty, the run has no fault of a node.
	Kinds    []Kind
	Features []Feature
	// Settings are the arguments of `kavrel config set` at each site.
	Settings map[string]string
	// SplitCount is the number of faults in each round or failback, and site, that directly follow the request of a shard split.
	SplitCount int
	// Duration is the time after which no further fault or round begins.
	Duration time.Duration
	// RoundDuration, unless zero, divides the run into rounds, each with its own keys and check. With a feature,
	// the versions of a round are read again and deleted at the end of the next one, so that the live data stays bounded.
	RoundDuration time.Duration
	// MeanDelay is the mean time between the end of one fault and the start of the next.
	MeanDelay time.Duration
	// SampleInterval, if positive, is the period of the resource samples of a soak test.
	// Only FeatureFailover then restarts the first node of a site, so that a leak accumulates there.
	SampleInterval time.Duration
	CheckTimeout   time.Duration
}

func (c *Config) hasFeature(features ...Feature) bool {
	return slices.ContainsFunc(c.Features, func(feature Feature) bool { return slices.Contains(features, feature) })
}

// site is one cluster of a run.
type site struct {
	recording.Site
	bed  *testbed.Testbed
	name string
	// targets are the nodes that a fault may select.
	targets  []*localcluster.Node
	schedule *schedule
	// link leads to this site. It is nil without a second site.
	link *proxy.Link
}

// dataset is the content of one prefix after its recording.
type dataset struct {
	*recording.Recording
	versions []s3client.Version
}

type run struct {
	config Config
	// sites has the source first.
	sites     []*site
	random    *rand.Rand
	startTime time.Time
	// datasets are those of the previous round and of the current one.
	datasets       []dataset
	recordingCount uint64

	// mutex protects the faults and counts of result.
	mutex  sync.Mutex
	result *Result
}

// Run records a history under faults. After each round it waits for healing, verifies every copy, reads every key
// back and checks the record. The result is valid even if there is an error.
func Run(ctx context.Context, config Config) (*Result, error) {
	r := &run{config: config, random: rand.New(rand.NewPCG(config.History.Seed, 2)), result: &Result{Seed: config.History.Seed, Counts: map[string]int{"splits": 0}}}
	if config.Testbed.NodeCount < minNodeCount {
		return r.result, fmt.Errorf("node count is %d, expected at least %d", config.Testbed.NodeCount, minNodeCount)
	}
	if config.hasFeature(FeatureCoding) {
		r.config.Testbed.ZoneCount, r.config.History.HasCodedPuts = codingZoneCount, true
	}
	r.config.History.AllowsReadOnly = config.hasFeature(FeatureFailover)
	err := r.runWithSite(ctx, "first", func(ctx context.Context) error {
		if config.hasFeature(FeatureReplication, FeatureFailover) {
			return r.runWithSite(ctx, "second", r.runRounds)
		}
		return r.runRounds(ctx)
	})
	if err != nil {
		err = fmt.Errorf("seed %d: %w", r.result.Seed, err)
	}
	return r.result, err
}

func (r *run) runWithSite(ctx context.Context, name string, use func(context.Context) error) error {
	return testbed.Run(ctx, r.config.Testbed, func(ctx context.Context, bed *testbed.Testbed) (err error) {
		s := &site{Site: recording.Site{Admins: bed.AdminClients}, bed: bed, name: name, targets: bed.ListNodes()}
		if r.config.SampleInterval > 0 {
			s.targets = s.targets[1:]
		}
		s.schedule = &schedule{random: rand.New(rand.NewPCG(r.result.Seed, uint64(len(r.sites))<<32)), kinds: r.config.Kinds, nodeCount: len(s.targets), meanDelay: r.config.MeanDelay}
		if s.Client, err = bed.NewClient(bed.ListEndpoints(), requestTimeout); err == nil && len(r.config.Features) > 0 {
			err = s.EnableVersioning(ctx)
		}
		if err == nil && r.config.hasFeature(FeatureCoding) {
			err = s.selectCode(ctx)
		}
		for name, value := range r.config.Settings {
			if err == nil {
				_, err = bed.RunAdminCommand(ctx, "config", "set", name, value)
			}
		}
		if err == nil && r.config.hasFeature(FeatureEvents) {
			receiver := &recording.Receiver{}
			server := httptest.NewServer(receiver)
			defer server.Close()
			err = s.AddWebhook(ctx, receiver, server.URL)
		}
		if err != nil {
			return err
		}
		r.sites = append(r.sites, s)
		return use(ctx)
	})
}

func (r *run) logf(format string, arguments ...any) { r.sites[0].bed.Logf(format, arguments...) }

func (r *run) addCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Counts[name] += count
}

func (r *run) runRounds(ctx context.Context) error {
	r.logf("seed %d", r.result.Seed)
	if len(r.sites) > 1 {
		for index, s := range r.sites {
			if err := s.startLink(ctx); err != nil {
				return err
			}
			defer s.link.Close()
			if err := r.sites[1-index].addRemote(ctx, s); err != nil {
				return err
			}
		}
		if err := r.addReplication(ctx, r.sites[0], r.sites[1]); err != nil {
			return err
		}
	}
	r.startTime = time.Now()
	if r.config.SampleInterval > 0 {
		r.result.Samples = make([]Samples, len(r.sites))
		for index, s := range r.sites {
			nodeMonitor := s.bed.StartMonitor(ctx, r.startTime, r.config.SampleInterval)
			defer func() { r.result.Samples[index] = nodeMonitor.Stop() }()
		}
	}
	for round := 1; round == 1 || time.Since(r.startTime) < r.config.Duration; round++ {
		r.addCount("rounds", 1)
		if err := r.runRound(ctx, min(cmp.Or(r.config.RoundDuration, r.config.Duration), r.config.Duration-time.Since(r.startTime))); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return nil
}

func (r *run) runRound(ctx context.Context, duration time.Duration) error {
	previousCount := len(r.datasets)
	current, err := r.startRecording(ctx, 0)
	if err != nil {
		return err
	}
	defer current.Stop()
	if err := r.injectFaults(ctx, r.sites, func(ctx context.Context) error { return s3client.Sleep(ctx, duration) }); err != nil {
		return errors.Join(err, r.checkHistory(current))
	}
	if r.config.hasFeature(FeatureFailover) {
		err = r.failOver(ctx, current)
	} else {
		current.Stop()
		if err = r.sites[0].bed.VerifyHealed(ctx); err == nil && len(r.sites) > 1 {
			err = current.ReadReplica(ctx)
		}
		err = errors.Join(err, r.finishRecording(ctx, current))
		r.datasets = append(r.datasets, dataset{current, current.Record.Versions})
	}
	if err != nil || len(r.config.Features) == 0 {
		return err
	}
	for _, s := range r.sites {
		if err := r.checkSite(ctx, s); err != nil {
			return fmt.Errorf("%s site: %w", s.name, err)
		}
	}
	for _, previous := range r.datasets[:previousCount] {
		if err := r.sites[0].RemoveVersions(ctx, previous.versions); err != nil {
			return err
		}
	}
	r.datasets = slices.Clone(r.datasets[previousCount:])
	return nil
}

// startRecording starts clients at the site with siteIndex, under a new prefix.
func (r *run) startRecording(ctx context.Context, siteIndex int) (*recording.Recording, error) {
	config := recording.Config{History: r.config.History, IsVersioned: len(r.config.Features) > 0, DrainTimeout: r.config.Testbed.HealTimeout}
	if r.recordingCount > 0 {
		config.History.Prefix, config.History.Seed = fmt.Sprintf("%s-%d", config.History.Prefix, r.recordingCount), payload.Mix(config.History.Seed, r.recordingCount)
	}
	if r.recordingCount++; len(r.sites) > 1 {
		config.Replica = &r.sites[1-siteIndex].Site
	}
	return recording.Start(ctx, &r.sites[siteIndex].Site, config)
}

// checkHistory checks what a failed run has recorded.
func (r *run) checkHistory(current *recording.Recording) error {
	current.Stop()
	r.result.Record = history.Record{History: current.Record.History}
	return r.result.Check(r.config.CheckTimeout)
}

func (r *run) finishRecording(ctx context.Context, current *recording.Recording) error {
	err := current.Finish(ctx)
	r.result.Record = current.Record
	r.logf("checking %d operations", len(r.result.History))
	r.mutex.Lock()
	r.result.AddCounts(r.result.Counts)
	r.mutex.Unlock()
	return errors.Join(err, r.result.Check(r.config.CheckTimeout))
}

// checkSite requires every dataset at s, with the right bytes and without a bad copy.
func (r *run) checkSite(ctx context.Context, s *site) error {
	if r.config.hasFeature(FeatureCoding) {
		if err := r.damageHolders(ctx, s); err != nil {
			return err
		}
	}
	isReplica := s != r.sites[0]
	r.logf("%s site: reading every version", s.name)
	for _, data := range r.datasets {
		if err := errors.Join(compareVersions(ctx, s, data.GetPrefix(), data.versions), data.ReadVersions(ctx, &s.Site, data.versions, &isReplica)); err != nil {
			return err
		}
	}
	if isReplica {
		if _, err := r.datasets[0].WriteKeys(ctx, &s.Site, []string{"refused"}); !s3client.IsReadOnly(err) {
			return fmt.Errorf("%w: a PUT to the replica had the result %v, expected a refusal", history.ErrViolation, err) //nolint:errorlint // err may be nil.
		}
	}
	if r.config.hasFeature(FeatureCoding) {
		return s.bed.RepairCorruption(ctx)
	}
	return s.bed.VerifyHealed(ctx)
}

// compareVersions requires exactly the expected versions under prefix, in their order. A transition may change their class.
func compareVersions(ctx context.Context, s *site, prefix string, expected []s3client.Version) error {
	actual, err := s.ListVersions(ctx, prefix)
	for index := 0; err == nil && index < max(len(actual), len(expected)); index++ {
		if index >= min(len(actual), len(expected)) || clearClass(actual[index]) != clearClass(expected[index]) {
			excerpt := func(versions []s3client.Version) []s3client.Version {
				return versions[min(index, len(versions)):min(index+2, len(versions))]
			}
			err = fmt.Errorf("%w: the %s site lists %d versions, with %+v at index %d; expected %d, with %+v",
				history.ErrViolation, s.name, len(actual), excerpt(actual), index, len(expected), excerpt(expected))
		}
	}
	return err
}

func clearClass(version s3client.Version) s3client.Version {
	version.StorageClass = ""
	return version
}

// injectFaults runs the schedules of sites, and the outages of their links and webhooks, concurrently with work.
// It returns once work has returned and the last fault is undone.
func (r *run) injectFaults(ctx context.Context, sites []*site, work func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	workContext, endWork := context.WithCancel(ctx)
	group.Go(func() error {
		defer endWork()
		return work(ctx)
	})
	for _, s := range sites {
		group.Go(func() error { return r.injectNodeFaults(ctx, workContext, s) })
		if s.link != nil {
			random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
			group.Go(func() error { return r.injectOutages(workContext, "link_outages", random, s.link.IsDown.Store) })
		}
		if s.Receiver != nil {
			random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
			group.Go(func() error {
				return r.injectOutages(workContext, "webhook_outages", random, func(isDown bool) {
					if s.Receiver.RefusalPercent.Store(0); isDown {
						s.Receiver.RefusalPercent.Store([]int32{10, 50, 100}[random.IntN(3)])
					}
				})
			})
		}
	}
	return group.Wait()
}

// injectNodeFaults begins no fault after the end of workContext.
func (r *run) injectNodeFaults(ctx, workContext context.Context, s *site) error {
	for splitCount := r.config.SplitCount; len(r.config.Kinds) > 0; {
		fault := s.schedule.drawFault()
		if !async.Sleep(workContext, fault.Delay) {
			break
		}
		fault.Node = s.targets[fault.Node].Index
		r.logf("%s site: %s", s.name, fault)
		injected := InjectedFault{Fault: fault, Site: s.name, StartSeconds: time.Since(r.startTime).Seconds()}
		err := s.injectFault(ctx, fault, r.config.Testbed.HealTimeout, func() {
			if splitCount > 0 && requestSplit(ctx, s.bed, fault.Seed) {
				splitCount--
				r.addCount("splits", 1)
			}
		})
		injected.EndSeconds = time.Since(r.startTime).Seconds()
		r.mutex.Lock()
		r.result.Faults = append(r.result.Faults, injected)
		r.mutex.Unlock()
		if err != nil {
			return fmt.Errorf("%s site, fault at %.1f s (%s): %w", s.name, injected.StartSeconds, fault, err)
		}
	}
	return nil
}

// injectOutages alternates between availability and an outage until ctx ends.
func (r *run) injectOutages(ctx context.Context, countName string, random *rand.Rand, setDown func(bool)) error {
	defer setDown(false)
	for isDown := false; ctx.Err() == nil; isDown = !isDown {
		maxDuration := maxOutageInterval
		if setDown(isDown); isDown {
			maxDuration = maxFaultDuration
			r.addCount(countName, 1)
		}
		async.Sleep(ctx, time.Duration(random.Float64()*float64(maxDuration)))
	}
	return nil
}
