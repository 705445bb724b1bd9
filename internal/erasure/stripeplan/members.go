// Package stripeplan decides which chunks of a shard form a stripe, and which stripes are coded again. Its functions
// are pure and deterministic, and take a bounded page of a table.
package stripeplan

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// sizeClassBits gives each doubling of the size 2^sizeClassBits classes (journal/stripe-selection.md).
const sizeClassBits = 3

// Candidate is a chunk that is to become a member of a stripe.
type Candidate struct {
	ID chunk.ID
	// Position is that of the object's key, so the chunks of an object share it.
	Position uint64
	// Size is the positive size of the stored body.
	Size uint32
	// IsOverdue means that the chunk has waited long enough for others of its size class.
	IsOverdue bool
}

// Members are the data slots of a new stripe. The Size of an empty slot is zero.
type Members []Candidate

// GetSizeClass returns a number that ascends with size. The bodies of a class occupy disk space that differs by less
// than an eighth.
func GetSizeClass(size uint32) uint8 {
	// The class of a power of two begins with it, so a sealed chunk of the full size is not mixed with shorter ones.
	blockCount := uint(getDiskBytes(size) / buffer.Alignment)
	shift := max(bits.Len(blockCount)-1-sizeClassBits, 0)
	return uint8(shift<<sizeClassBits + int(blockCount>>shift))
}

func getDiskBytes(size uint32) int64 { return int64(buffer.AlignUp(int(size))) }

// CompareCandidates orders by size class, position and ID, as a table of candidates should. Neighbors are then
// usually deleted together, and stay on one side of a split.
func CompareCandidates(a, b Candidate) int {
	if order := cmp.Or(cmp.Compare(GetSizeClass(a.Size), GetSizeClass(b.Size)), cmp.Compare(a.Position, b.Position)); order != 0 {
		return order
	}
	return a.ID.Compare(b.ID)
}

// SelectMembers returns the stripes that can be coded now. They include every overdue candidate; the candidates that
// they omit wait for more. It prefers full stripes of one object, then full stripes of one size class. Only for an
// overdue candidate does it mix classes or leave slots empty.
func SelectMembers(code erasure.Code, candidates []Candidate) (stripes []Members) {
	remaining := slices.SortedFunc(slices.Values(candidates), CompareCandidates)
	isSameClass := func(a, b Candidate) bool { return GetSizeClass(a.Size) == GetSizeClass(b.Size) }
	isSameObject := func(a, b Candidate) bool { return a.Position == b.Position && isSameClass(a, b) }
	for _, isSameRun := range []func(a, b Candidate) bool{isSameObject, isSameClass} {
		var skipped []Candidate
		for len(remaining) > 0 {
			if count := code.DataCount; len(remaining) >= count && isSameRun(remaining[0], remaining[count-1]) {
				stripes, remaining = append(stripes, assignSlots(code, remaining[:count])), remaining[count:]
			} else {
				skipped, remaining = append(skipped, remaining[0]), remaining[1:]
			}
		}
		remaining = skipped
	}
	// Groups from the largest body downward have the least parity, and leave the empty slots to the smallest.
	slices.SortStableFunc(remaining, func(a, b Candidate) int { return cmp.Compare(b.Size, a.Size) })
	for group := range slices.Chunk(remaining, code.DataCount) {
		if slices.ContainsFunc(group, func(member Candidate) bool { return member.IsOverdue }) {
			stripes = append(stripes, assignSlots(code, group))
		}
	}
	return stripes
}

// assignSlots rotates group by the random bits of an ID, so that no holder gets all the long members or empty slots.
func assignSlots(code erasure.Code, group []Candidate) Members {
	members, firstSlot := make(Members, code.DataCount), int(group[0].ID[len(chunk.ID{})-1])
	for index, member := range group {
		members[(firstSlot+index)%code.DataCount] = member
	}
	return members
}

// ComputeStoredBytes returns the disk space of the members and their parity.
func (m Members) ComputeStoredBytes(code erasure.Code) int64 {
	var paritySize uint32
	for _, member := range m {
		paritySize = max(paritySize, member.Size)
	}
	return sumDiskBytes(m) + int64(code.ParityCount)*getDiskBytes(paritySize)
}

// sumDiskBytes returns the disk space of one copy of each of chunks.
func sumDiskBytes(chunks []Candidate) (byteCount int64) {
	for _, member := range chunks {
		byteCount += getDiskBytes(member.Size)
	}
	return byteCount
}
