package shard

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

const (
	filterKeysPerWord = 4
	filterBitsPerKey  = 5
	// A filter grows by layers that double in size, from 1 KiB to a total of 1 MiB. Beyond that it only loses precision.
	filterFirstWordCount = 128
	filterMaxLayerCount  = 10
)

// keyFilter is a Bloom filter over the keys of the request and chunk rows of one open epoch, or of one generation
// of call records. Nearly every lookup of those rows misses, and the filter answers without Pebble.
// It never changes an outcome. A nil filter may contain every key.
type keyFilter struct {
	layers [][]uint64
	// freeCount is the number of keys that the last layer can still take.
	freeCount int
}

// epochFilters has a filter for each open epoch of which the machine has seen every row.
type epochFilters map[chunk.Epoch]*keyFilter

// hashFilterKey returns the number that selects a word of each layer, and the bits of key in that word.
func hashFilterKey(key []byte) (selector, mask uint64) {
	selector = xxh3.Hash(key)
	for range filterBitsPerKey {
		mask |= 1 << (selector % 64)
		selector /= 64
	}
	return selector, mask
}

func (f *keyFilter) add(key []byte) {
	if f == nil {
		return
	}
	if f.freeCount == 0 && len(f.layers) < filterMaxLayerCount {
		wordCount := filterFirstWordCount << len(f.layers)
		f.layers, f.freeCount = append(f.layers, make([]uint64, wordCount)), wordCount*filterKeysPerWord
	}
	f.freeCount--
	selector, mask := hashFilterKey(key)
	layer := f.layers[len(f.layers)-1]
	layer[selector&uint64(len(layer)-1)] |= mask
}

func (f *keyFilter) mayContain(key []byte) bool {
	if f == nil {
		return true
	}
	selector, mask := hashFilterKey(key)
	for _, layer := range f.layers {
		if layer[selector&uint64(len(layer)-1)]&mask == mask {
			return true
		}
	}
	return false
}

// loadFilters returns filters for the open epochs that have no rows yet. The others close within minutes.
func (v *view) loadFilters(state State) epochFilters {
	filters := epochFilters{}
	for epoch := state.OldestOpenEpoch; epoch <= state.Epoch; epoch++ {
		chunkPrefix := binary.BigEndian.AppendUint32(MakeChunkTablePrefix(v.shard), uint32(epoch))
		hasCodedChunk := state.Coding.CommitCount > 0 && v.getFirst(binary.BigEndian.AppendUint32(tableCodedChunk.makeKey(v.shard), uint32(epoch)), nil, nil)
		if !v.getFirst(tableRequest.makeKey(v.shard, uint64(epoch)), nil, nil) && !v.getFirst(chunkPrefix, nil, nil) && !hasCodedChunk {
			filters[epoch] = &keyFilter{}
		}
	}
	return filters
}

// getInEpoch is get for a request or chunk row of an open epoch.
func (t *transaction) getInEpoch(epoch chunk.Epoch, key []byte, row any) bool {
	return t.getFiltered(t.filters[epoch], key, row)
}

// getFiltered is get for a row that filter covers.
func (t *transaction) getFiltered(filter *keyFilter, key []byte, row any) bool {
	if !filter.mayContain(key) {
		t.tracker.RecordAbsence(key)
		return false
	}
	return t.get(key, row)
}

// setInEpoch writes a request or chunk row of an open epoch.
func (t *transaction) setInEpoch(epoch chunk.Epoch, key, value []byte) {
	t.filters[epoch].add(key)
	t.setBytes(key, value)
}
