package gateway

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/chunk"
)

// doorkeeper is TinyLFU's filter of that name, as a direct-mapped table of the hashes of recently missed chunks.
// It forgets a chunk after about one other miss per slot.
type doorkeeper []atomic.Uint64

// recordMiss reports whether id has missed recently before.
func (d doorkeeper) recordMiss(id chunk.ID) bool {
	hash := xxh3.Hash(id[:])
	return d[hash%uint64(len(d))].Swap(hash) == hash
}
