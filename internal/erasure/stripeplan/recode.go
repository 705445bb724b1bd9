package stripeplan

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/erasure"
)

const (
	// spaceTolerance is the stored bytes of a shard, relative to those of perfect stripes, above which stripes are
	// coded again. That is 1.59 per live byte with 8+4.
	spaceTolerance = 1.06
	// minSavingRatio is the least space that a recoding frees per live byte that it reads.
	minSavingRatio = 0.05
)

// Usage has the totals over all stripes of a shard.
type Usage struct {
	// StoredBytes includes record headers and metadata.
	StoredBytes int64
	// LiveBytes is the content of the live members.
	LiveBytes int64
}

// GetExcessBytes returns the stored bytes above spaceTolerance, which may be negative.
func (u Usage) GetExcessBytes(code erasure.Code) int64 {
	return u.StoredBytes - int64(spaceTolerance*code.GetOverhead()*float64(u.LiveBytes))
}

// Stripe is a committed stripe. Its deleted members occupy space until it is removed, because the parity needs them.
type Stripe struct {
	// StoredBytes is the result of Members.ComputeStoredBytes at its creation.
	StoredBytes int64
	// LiveMembers is not empty: a stripe is removed with its last member.
	LiveMembers []Candidate
}

// Recoding replaces stripes by new ones with the same live members.
type Recoding struct {
	// StripeIndexes are the stripes to remove once all of NewStripes are verified.
	StripeIndexes []int
	NewStripes    []Members
	SavedBytes    int64
}

// SelectRecoding returns the next step toward spaceTolerance, or zero. stripes is any part of the shard's, best those
// with most dead bytes in a range of positions. It takes first those that free most per byte that is read, and reads
// at most maxReadBytes unless that is less than two stripes. Each step frees space, so repeating it ends.
func SelectRecoding(code erasure.Code, usage Usage, stripes []Stripe, maxReadBytes int64) (best Recoding) {
	excessBytes := usage.GetExcessBytes(code)
	if excessBytes <= 0 {
		return Recoding{}
	}
	var indexes []int
	var members []Candidate
	var storedBytes, readBytes int64
	evaluatedCount := 0
	// evaluate packs the selection, because padding and empty slots can make the saving smaller than the waste.
	evaluate := func() {
		recoding := Recoding{slices.Clip(indexes), SelectMembers(code, members), storedBytes}
		for _, stripe := range recoding.NewStripes {
			recoding.SavedBytes -= stripe.ComputeStoredBytes(code)
		}
		if recoding.SavedBytes > best.SavedBytes && float64(recoding.SavedBytes) >= minSavingRatio*float64(readBytes) {
			best = recoding
		}
		evaluatedCount = len(indexes)
	}
	for _, index := range rankStripes(code, stripes) {
		liveBytes := sumDiskBytes(stripes[index].LiveMembers)
		if len(indexes) >= 2 && readBytes+liveBytes > maxReadBytes {
			break
		}
		indexes = append(indexes, index)
		storedBytes, readBytes = storedBytes+stripes[index].StoredBytes, readBytes+liveBytes
		for _, member := range stripes[index].LiveMembers {
			member.IsOverdue = true
			members = append(members, member)
		}
		// The selection grows by an eighth between evaluations, which keeps their total cost linear.
		if len(indexes) > evaluatedCount+evaluatedCount/8 {
			if evaluate(); best.SavedBytes >= excessBytes {
				return best
			}
		}
	}
	evaluate()
	return best
}

// rankStripes returns the indexes of the stripes that are larger than perfect ones, by descending stored bytes per live byte.
func rankStripes(code erasure.Code, stripes []Stripe) (indexes []int) {
	ratios := make([]float64, len(stripes))
	for index, stripe := range stripes {
		if ratios[index] = float64(stripe.StoredBytes) / float64(sumDiskBytes(stripe.LiveMembers)); ratios[index] > code.GetOverhead() {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(ratios[b], ratios[a]) })
	return indexes
}
