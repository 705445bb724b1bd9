package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	modelShardBytes = 1 << 20
	// modelShardTime is the time in which a node with the relative rate 1 receives a shard.
	modelShardTime = 4 * time.Second
	modelStep      = 250 * time.Millisecond
)

// modelTarget describes the targets of one shard. All others have the rate 1 and are timely.
type modelTarget struct {
	rate                        float64
	snapshotTime                time.Duration
	isLate, isSilent, isStalled bool
	// From dipTime on, the target has dipRate for dipDuration.
	dipTime, dipDuration time.Duration
	dipRate              float64
	// isCommon applies the description to the targets of all shards. hasLateSource makes one source of the shard late.
	isCommon, hasLateSource bool
}

// getShare returns the part of its shard that the target has after duration. It is negative during the snapshot.
func (m modelTarget) getShare(duration time.Duration) float64 {
	dipped := min(max(duration-m.dipTime, 0), m.dipDuration)
	return (m.rate*float64(duration-m.snapshotTime-dipped) + m.dipRate*float64(dipped)) / float64(modelShardTime)
}

// newModelRebuild returns a map that rebuilds the shards of one of 30 nodes.
func newModelRebuild() *cluster.Map {
	m := newTestMap(30, 6, 60)
	setCapacities(m, func(cluster.NodeID) int64 { return 1 << 30 })
	setState(m, 1, cluster.NodeGone)
	applyPlan(m, Options{})
	*m.Control = *m.Control.Settle()
	return m
}

// runModelRebuild follows newModelRebuild. targets describes the first targets of one of its shards, whose sources may be late.
// It returns the time until that shard settles, up to a minute, and the number of all changes of a target.
func runModelRebuild(targets []modelTarget, areSourcesLate bool) (duration time.Duration, changeCount int) {
	m := newModelRebuild()
	observed := slices.IndexFunc(m.Shards, func(shard *cluster.Placement) bool { return !shard.IsSettled() })
	options := Options{Progress: RebuildProgress{}, IsRebalanceDeferred: true}
	startTimes := map[int]time.Duration{}
	for ; duration < time.Minute && !m.Shards[observed].IsSettled(); duration += modelStep {
		now, answers := time.Unix(0, 0).Add(duration), map[cluster.NodeID]*Usage{}
		options.Usages, options.LateNodes = makeUsages(m, modelShardBytes), map[cluster.NodeID]bool{}
		for index, shard := range m.Shards {
			if shard.IsSettled() {
				continue
			}
			id, target := subtract(shard.Nodes, shard.SourceNodes)[0], modelTarget{rate: 1}
			if countTargetChanges(shard) < len(targets) && (index == observed || targets[0].isCommon) {
				target = targets[countTargetChanges(shard)]
			}
			share := target.getShare(duration - startTimes[index])
			m.Nodes[id].IsDown = target.isSilent
			if options.LateNodes[id] = target.isLate; share >= 1 {
				*shard = *shard.Settle()
			} else if !target.isSilent {
				if answers[id] = options.Usages[id]; share >= 0 {
					answers[id].Replicas[cluster.GroupID(index)] = ReplicaUsage{
						ByteCount: modelShardBytes, MissingBytes: int64((1 - share) * modelShardBytes), IsStalled: target.isStalled,
					}
				}
			}
		}
		for _, id := range m.Shards[observed].SourceNodes {
			options.LateNodes[id] = areSourcesLate
		}
		if len(targets) > 0 && targets[0].hasLateSource && !m.Shards[observed].IsSettled() {
			options.LateNodes[filter(m.Shards[observed].SourceNodes, func(id cluster.NodeID) bool { return !m.IsGone(id) })[0]] = true
		}
		options.Progress.RecordTargets(m, options.Usages, now)
		options.Progress.RecordUsages(answers, now)
		for _, move := range applyPlan(m, options) {
			changeCount, startTimes[int(move.Group)] = changeCount+1, duration
		}
		options.Progress.RecordTargets(m, options.Usages, now)
	}
	return duration - modelStep, changeCount
}

func TestStragglersLoseTheirShardsABoundedNumberOfTimes(t *testing.T) {
	slow, late := modelTarget{rate: 0.25}, modelTarget{rate: 0.25, isLate: true}
	for name, test := range map[string]struct {
		targets        []modelTarget
		areSourcesLate bool
		seconds        float64
		changeCount    int
	}{
		"equal rates":                 {nil, false, 4, 0},
		"timely at 60%":               {[]modelTarget{{rate: 0.6}}, false, 6.75, 0},
		"timely at half the rate":     {[]modelTarget{{rate: 0.5}}, false, 5.25, 1},
		"collapse at half":            {[]modelTarget{{rate: 1, dipTime: 2 * time.Second, dipDuration: time.Hour, dipRate: 0.05}}, false, 7, 1},
		"all stop":                    {[]modelTarget{{rate: 1, dipTime: 2 * time.Second, dipDuration: 5 * time.Second, isCommon: true}}, false, 9, 0},
		"half, with a late source":    {[]modelTarget{{rate: 0.5, hasLateSource: true}}, false, 8, 0},
		"a tenth, with a late source": {[]modelTarget{{rate: 0.1, hasLateSource: true}}, false, 5, 1},
		"short stop":                  {[]modelTarget{{rate: 1, dipTime: 2 * time.Second, dipDuration: 750 * time.Millisecond}}, false, 4.75, 0},
		"long stop at 95%":            {[]modelTarget{{rate: 1, dipTime: 3800 * time.Millisecond, dipDuration: 3 * time.Second}}, false, 7, 0},
		"timely at a quarter":         {[]modelTarget{slow}, false, 5, 1},
		"late at 40%":                 {[]modelTarget{{rate: 0.4, isLate: true}}, false, 5, 1},
		"silent and down":             {[]modelTarget{{isSilent: true}}, false, 5, 1},
		"two late":                    {[]modelTarget{late, late}, false, 6.25, 2},
		"all late":                    {slices.Repeat([]modelTarget{late}, 9), false, 19.5, maxTargetChangeCount},
		"all timely and slow":         {slices.Repeat([]modelTarget{slow}, 9), false, 17, 1},
		"late sources":                {[]modelTarget{late}, true, 16, 0},
		"slow snapshot":               {[]modelTarget{{rate: 1, snapshotTime: 6 * time.Second, isLate: true}}, false, 10, 0},
		"chunks without any source":   {[]modelTarget{{rate: 0.1, isStalled: true}}, false, 40, 0},
	} {
		t.Run(name, func(t *testing.T) {
			duration, changeCount := runModelRebuild(test.targets, test.areSourcesLate)
			require.Equal(t, test.changeCount, changeCount)
			require.InDelta(t, test.seconds, duration.Seconds(), modelStep.Seconds())
		})
	}
}

func TestNewControlLeaderJudgesOnlyTheProgressThatItHasMeasured(t *testing.T) {
	const shardTime = time.Hour
	for name, test := range map[string]struct {
		// These describe one target. The others have 90% of their shards, and the rate 1.
		initialShare, rate float64
		isSilent           bool
		expectsChange      bool
	}{
		"restarting":    {0.9, 1, true, false},
		"started later": {0.1, 1, false, false},
		"slow":          {0.1, 0.1, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModelRebuild()
			observed := slices.IndexFunc(m.Shards, func(shard *cluster.Placement) bool { return !shard.IsSettled() })
			startTime, changeCount := time.Unix(0, 0), 0
			options := Options{Progress: InheritProgress(m, startTime), IsRebalanceDeferred: true, LateNodes: map[cluster.NodeID]bool{}}
			for duration := modelStep; duration < shardTime/2 && changeCount == 0; duration += duration / 2 {
				answers := map[cluster.NodeID]*Usage{}
				options.Usages = makeUsages(m, modelShardBytes)
				for index, shard := range m.Shards {
					share := 0.9 + float64(duration)/float64(shardTime)
					if index == observed {
						share = test.initialShare + test.rate*float64(duration)/float64(shardTime)
					}
					if share >= 1 {
						*shard = *shard.Settle()
					} else if !shard.IsSettled() && (index != observed || !test.isSilent || duration > 20*time.Second) {
						id := subtract(shard.Nodes, shard.SourceNodes)[0]
						answers[id] = options.Usages[id]
						answers[id].Replicas[cluster.GroupID(index)] = ReplicaUsage{ByteCount: modelShardBytes, MissingBytes: int64((1 - share) * modelShardBytes)}
					}
				}
				options.Progress.RecordTargets(m, options.Usages, startTime.Add(duration))
				options.Progress.RecordUsages(answers, startTime.Add(duration))
				changeCount += len(applyPlan(m, options))
			}
			require.Equal(t, test.expectsChange, changeCount > 0)
		})
	}
}

func TestOverdueTargetIsReplacedOnceWithoutATypicalRate(t *testing.T) {
	for name, test := range map[string]struct {
		duration                         time.Duration
		isLate, isSilent, areSourcesLate bool
		changeCount                      int
	}{
		"late":             {duration: 15 * time.Minute, isLate: true, changeCount: 1},
		"silent":           {duration: 15 * time.Minute, isSilent: true, changeCount: 1},
		"timely":           {duration: 15 * time.Minute},
		"late and in time": {duration: 5 * time.Minute, isLate: true},
		"late sources":     {duration: 15 * time.Minute, isLate: true, areSourcesLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMap(6, 6, 1)
			setCapacities(m, func(cluster.NodeID) int64 { return 1 << 30 })
			observed := slices.IndexFunc(m.Shards, func(shard *cluster.Placement) bool { return len(shard.Nodes) > 0 })
			setState(m, m.Shards[observed].Nodes[0], cluster.NodeGone)
			applyPlan(m, Options{})
			*m.Control = *m.Control.Settle()
			options := Options{Progress: RebuildProgress{}, IsRebalanceDeferred: true}
			for age := time.Duration(0); age < 4*time.Minute; age += time.Second {
				shard, now, answers := m.Shards[observed], time.Unix(0, 0).Add(age), map[cluster.NodeID]*Usage{}
				target := subtract(shard.Nodes, shard.SourceNodes)[0]
				options.Usages, options.LateNodes = makeUsages(m, modelShardBytes), map[cluster.NodeID]bool{target: test.isLate}
				for _, source := range shard.SourceNodes {
					options.LateNodes[source] = test.areSourcesLate
				}
				if !test.isSilent {
					answers[target] = options.Usages[target]
					answers[target].Replicas[cluster.GroupID(observed)] = ReplicaUsage{
						ByteCount: modelShardBytes, MissingBytes: int64(modelShardBytes * (1 - age.Seconds()/test.duration.Seconds())),
					}
				}
				options.Progress.RecordTargets(m, options.Usages, now)
				options.Progress.RecordUsages(answers, now)
				require.True(t, len(applyPlan(m, options)) == 0 || age == minOverdueAge, "a move after %s", age)
			}
			require.Equal(t, test.changeCount, countTargetChanges(m.Shards[observed]))
		})
	}
}
