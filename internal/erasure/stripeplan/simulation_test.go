package stripeplan

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

const (
	// fragmentOverheadBytes assumes a record header of its own and an index row for each fragment.
	fragmentOverheadBytes = buffer.Alignment + 100
	// chunkOverheadBytes assumes 500 bytes of rows on each of three voters.
	chunkOverheadBytes = 1500
	maxRecodingBytes   = 1 << 30
)

// shardModel applies the selections to the stripes of one shard.
type shardModel struct {
	code    erasure.Code
	waiting []Candidate
	stripes []Stripe
	// fragmentCounts has the bodies of each stripe at its creation, under the ID of each member.
	fragmentCounts map[chunk.ID]int
	rewrittenBytes int64
}

func (s *shardModel) addStripes(stripes []Members) (storedBytes int64) {
	if s.fragmentCounts == nil {
		s.fragmentCounts = map[chunk.ID]int{}
	}
	for _, members := range stripes {
		stripe := Stripe{members.ComputeStoredBytes(s.code), listChunks(members)}
		for index, member := range stripe.LiveMembers {
			stripe.LiveMembers[index].IsOverdue, s.fragmentCounts[member.ID] = true, len(stripe.LiveMembers)+s.code.ParityCount
		}
		s.stripes, storedBytes = append(s.stripes, stripe), storedBytes+stripe.StoredBytes
	}
	return storedBytes
}

func (s *shardModel) codeCandidates(isOverdue bool) {
	for index := range s.waiting {
		s.waiting[index].IsOverdue = isOverdue
	}
	s.addStripes(SelectMembers(s.code, s.waiting))
	s.waiting = slices.DeleteFunc(s.waiting, func(candidate Candidate) bool { return s.fragmentCounts[candidate.ID] > 0 })
}

func (s *shardModel) removeEmptyStripes() {
	s.stripes = slices.DeleteFunc(s.stripes, func(stripe Stripe) bool { return len(stripe.LiveMembers) == 0 })
}

func (s *shardModel) deleteChunks(isDeleted func(Candidate) bool) {
	for index := range s.stripes {
		s.stripes[index].LiveMembers = slices.DeleteFunc(s.stripes[index].LiveMembers, isDeleted)
	}
	s.removeEmptyStripes()
}

func (s *shardModel) getUsage() (usage Usage) {
	for _, stripe := range s.stripes {
		usage.StoredBytes += stripe.StoredBytes
		usage.LiveBytes += sumDiskBytes(stripe.LiveMembers)
	}
	return usage
}

func (s *shardModel) applyRecoding(recoding Recoding) {
	for _, index := range recoding.StripeIndexes {
		s.stripes[index].LiveMembers = nil
	}
	s.removeEmptyStripes()
	s.rewrittenBytes += s.addStripes(recoding.NewStripes)
}

func (s *shardModel) recodeStripes(liveBytes int64) {
	for {
		recoding := SelectRecoding(s.code, Usage{s.computeTotalBytes(), liveBytes}, s.stripes, maxRecodingBytes)
		if len(recoding.StripeIndexes) == 0 {
			return
		}
		s.applyRecoding(recoding)
	}
}

// computeTotalBytes includes headers and metadata.
func (s *shardModel) computeTotalBytes() (byteCount int64) {
	for _, stripe := range s.stripes {
		byteCount += stripe.StoredBytes + int64(s.fragmentCounts[stripe.LiveMembers[0].ID]*fragmentOverheadBytes+len(stripe.LiveMembers)*chunkOverheadBytes)
	}
	return byteCount
}

// workload has log-normal object sizes: photos with a median of 3 MB, videos of 40 MB and thumbnails of 60 kB.
type workload struct {
	name                       string
	videoShare, thumbnailShare float64
	chunkSize                  int
	shardCount                 int
	shardBytes                 int64
	// deleteStepCount is the number of steps in which a third of the objects is deleted. Recoding follows each.
	deleteStepCount int
	// maxRatio bounds the stored bytes per live byte once recoding has ended.
	maxRatio float64
}

var workloads = []workload{
	{"archive", 0.05, 0, 4 << 20, 2, 20e9, 1, 1.6},
	{"archive, gradual deletes", 0.05, 0, 4 << 20, 2, 20e9, 30, 1.6},
	{"archive with thumbnails", 0.025, 0.5, 4 << 20, 2, 20e9, 1, 1.6},
	{"photos", 0, 0, 4 << 20, 2, 10e9, 1, 1.6},
	{"photos, gradual deletes", 0, 0, 4 << 20, 2, 10e9, 30, 1.6},
	{"videos", 1, 0, 4 << 20, 2, 20e9, 1, 1.6},
	{"1 GB per shard", 0.05, 0, 4 << 20, 24, 1e9, 1, 1.6},
	{"170 MB per shard", 0.05, 0, 4 << 20, 96, 170e6, 1, 1.6},
	// A shard with two or three stripes cannot avoid padding and empty slots, and misses the goal.
	{"60 MB per shard", 0.05, 0, 4 << 20, 192, 60e6, 1, 1.7},
	{"256 KiB chunks, 60 MB per shard", 0.05, 0, 256 << 10, 24, 60e6, 1, 1.6},
}

func (w workload) drawObjectSize(random *rand.Rand) int {
	median, sigma := 3e6, 0.6
	if kind := random.Float64(); kind < w.videoShare {
		median, sigma = 40e6, 1.2
	} else if kind < w.videoShare+w.thumbnailShare {
		median, sigma = 60e3, 0.8
	}
	return 1 + int(min(median*math.Exp(sigma*random.NormFloat64()), float64(w.shardBytes)/4))
}

// simulationResult has sums over all shards.
type simulationResult struct {
	initialStored, initialLive, unrecodedStored, finalStored, finalLive, rewritten int64
}

// simulateShard codes the objects in batches of 100 as they arrive, and the last ones as overdue.
func (w workload) simulateShard(seed uint64, result *simulationResult) {
	random, shard := rand.New(rand.NewPCG(seed, 0)), shardModel{code: productionCode}
	objectSizes, liveBytes := map[uint64]int64{}, int64(0)
	var positions []uint64
	for liveBytes < w.shardBytes {
		position, size := random.Uint64(), w.drawObjectSize(random)
		positions, objectSizes[position], liveBytes = append(positions, position), int64(size), liveBytes+int64(size)
		for offset := 0; offset < size; offset += w.chunkSize {
			sealedSize := chunk.GetSealedSize(min(w.chunkSize, size-offset))
			shard.waiting = append(shard.waiting, Candidate{ID: chunk.NewID(1, uint64(offset), random.Uint64()), Position: position, Size: uint32(sealedSize)})
		}
		if len(positions)%100 == 0 {
			shard.codeCandidates(false)
		}
	}
	shard.codeCandidates(true)
	shard.recodeStripes(liveBytes)
	result.initialStored, result.initialLive = result.initialStored+shard.computeTotalBytes(), result.initialLive+liveBytes

	unrecoded := shardModel{code: shard.code, stripes: slices.Clone(shard.stripes), fragmentCounts: maps.Clone(shard.fragmentCounts)}
	for index, stripe := range unrecoded.stripes {
		unrecoded.stripes[index].LiveMembers = slices.Clone(stripe.LiveMembers)
	}
	isDeleted := func(member Candidate) bool { return objectSizes[member.Position] == 0 }
	slices.SortFunc(positions, func(a, b uint64) int { return cmp.Compare(uint32(a), uint32(b)) })
	deleted := positions[:len(positions)/3]
	for step := range w.deleteStepCount {
		for _, position := range deleted[len(deleted)*step/w.deleteStepCount : len(deleted)*(step+1)/w.deleteStepCount] {
			liveBytes, objectSizes[position] = liveBytes-objectSizes[position], 0
		}
		shard.deleteChunks(isDeleted)
		shard.recodeStripes(liveBytes)
	}
	unrecoded.deleteChunks(isDeleted)
	result.unrecodedStored += unrecoded.computeTotalBytes()
	result.finalStored, result.finalLive = result.finalStored+shard.computeTotalBytes(), result.finalLive+liveBytes
	result.rewritten += shard.rewrittenBytes
}

func divide(a, b int64) float64 { return float64(a) / float64(b) }

// With -v, it prints the table of docs/erasure-coding.md.
func TestStoredBytesPerLiveByteMeetTheGoalAfterAThirdIsDeleted(t *testing.T) {
	t.Log("| Workload | Coded | A third deleted | Coded again | Bytes rewritten per deleted byte | Write amplification |")
	for _, w := range workloads {
		var result simulationResult
		for seed := range uint64(w.shardCount) {
			w.simulateShard(seed, &result)
		}
		initialRatio, finalRatio := divide(result.initialStored, result.initialLive), divide(result.finalStored, result.finalLive)
		t.Logf("| %s | %.3f | %.3f | %.3f | %.2f | %.2f |", w.name, initialRatio, divide(result.unrecodedStored, result.finalLive), finalRatio,
			divide(result.rewritten, result.initialLive-result.finalLive), divide(result.initialStored+result.rewritten, result.initialStored))
		assert.LessOrEqual(t, max(initialRatio, finalRatio), w.maxRatio, w.name)
	}
}
