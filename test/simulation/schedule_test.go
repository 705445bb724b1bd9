package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// One in longScheduleRatio schedules outlasts the open epochs, and then waits for garbage collection and the scrub.
const longScheduleRatio = 24

// Half of the long schedules pause a node for longer than the open epochs last, and some for longer than a signature.
const (
	minLongPause = 6 * time.Minute
	maxLongPause = 20 * time.Minute
)

// schedule is a pure function of its seed and the flags.
type schedule struct {
	cluster      simcluster.Config
	isLong       bool
	duration     time.Duration
	replaceAfter time.Duration
	// diskLatency is the longest time that a sync takes without a fault.
	diskLatency time.Duration
	steps       []step
	// codes are the erasure codes among which the operator chooses. Nothing is coded without one.
	codes []string
}

// step is one fault. Steps overlap.
type step struct {
	kind            *faultKind
	start, duration time.Duration
	// isDeferred delays the fault until the next change of a leader or a membership.
	isDeferred bool
	// seed selects the fault's target and variant.
	seed uint64
}

// drawDuration returns a duration whose logarithm is uniformly distributed.
func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64())).Round(time.Microsecond)
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// One of largeChunkRatio schedules has chunks of several blocks, which also travel outside TLS.
const largeChunkRatio = 10

// One of manyShardRatio schedules has more shards than a node rebuilds at once, most of them quiescent.
const manyShardRatio = 16

func generateSchedule(seed uint64) *schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &schedule{
		cluster: simcluster.Config{
			Seed: seed, NodeCount: choose(random, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 7), ShardCount: choose(random, 1, 2, 2, 3, 4),
			ChunkSize: 4 << 10, RetainedEntryCount: choose[uint64](random, 4, 16, 64), BodyDirectoryCount: choose(random, 1, 1, 2),
			HasSeparateMetadataDisk: seed%2 == 1,
		},
		isLong:       random.IntN(longScheduleRatio) == 0,
		duration:     drawDuration(random, 15*time.Second, 60*time.Second),
		replaceAfter: choose(random, time.Second, 3*time.Second, 10*time.Second, 5*time.Minute),
		diskLatency:  drawDuration(random, 100*time.Microsecond, 10*time.Millisecond),
	}
	if seed%largeChunkRatio == 0 {
		s.cluster.ChunkSize = 160 << 10
	}
	if seed%manyShardRatio == 1 && !s.isLong {
		s.cluster.ShardCount = 36
	}
	if *hasAutomaticSplits {
		// Three nodes need no split.
		s.cluster.NodeCount = max(s.cluster.NodeCount, 4)
	}
	maxFaultDuration := 20 * time.Second
	if s.isLong {
		s.duration, maxFaultDuration = 7*time.Minute, 3*time.Minute
	}
	// Each schedule uses a few kinds, so that it repeats and combines them.
	kinds := listFaultKinds()
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:3+random.IntN(8)]
	var start time.Duration
	for range 6 + random.IntN(20) {
		// Half of the faults occur during the recovery from the previous one.
		if start += drawDuration(random, time.Millisecond, 3*time.Second); random.IntN(2) == 0 || start > s.duration {
			start = time.Duration(random.Int64N(int64(s.duration))).Round(time.Microsecond)
		}
		s.steps = append(s.steps, step{
			kind: choose(random, kinds...), start: start, duration: drawDuration(random, 50*time.Millisecond, maxFaultDuration),
			isDeferred: random.IntN(3) == 0, seed: random.Uint64(),
		})
	}
	if s.isLong && random.IntN(2) == 0 {
		pause := step{
			kind: &faultKind{"long pause", (*fault).pauseHostWithAttempts}, start: drawDuration(random, time.Second, time.Minute),
			duration: drawDuration(random, minLongPause, maxLongPause), seed: random.Uint64(),
		}
		s.steps, s.duration = append(s.steps, pause), max(s.duration, pause.start+pause.duration+time.Minute)
	}
	if hasUpgrade(seed) {
		s.steps = append(s.steps, drawUpgrade(random, s.duration))
	}
	slices.SortFunc(s.steps, func(first, second step) int { return int(first.start - second.start) })
	return s
}

func (s *schedule) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d nodes, %d shards, %d body disks, %d retained entries, replace after %s, disk latency %s, faults for %s",
		s.cluster.Seed, s.cluster.NodeCount, s.cluster.ShardCount, s.cluster.BodyDirectoryCount, s.cluster.RetainedEntryCount,
		s.replaceAfter, s.diskLatency, s.duration)
	if hasSplits(s.cluster.Seed) {
		text.WriteString(", splits")
	}
	if *hasAutomaticSplits {
		text.WriteString(", automatic splits")
	}
	if len(s.codes) > 0 {
		fmt.Fprintf(&text, ", codes %v", s.codes)
	}
	for _, step := range s.steps {
		fmt.Fprintf(&text, "\n  at %8.3f s for %8.3f s: %s", step.start.Seconds(), step.duration.Seconds(), step.kind.name)
		if step.isDeferred {
			text.WriteString(", at the next change of a group")
		}
	}
	return text.String()
}
