package cluster

import (
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// prefixSpread is the number of positions that the keys with one routing prefix occupy.
	prefixSpread = 8
	// prefixStride is the distance between those positions.
	prefixStride = 1 << 64 / prefixSpread
)

// LocateKey returns the shard that holds key. The map must have at least one shard.
func (m *Map) LocateKey(bucket *Bucket, key string) GroupID {
	return m.LocatePosition(bucket.ComputePosition(key))
}

// ListShardsForPrefix returns, in ascending order, the shards that can hold a key which starts with prefix.
func (m *Map) ListShardsForPrefix(bucket *Bucket, prefix string) []GroupID {
	routingPrefix, isComplete := bucket.cutRoutingPrefix(prefix)
	if bucket.PrefixDepth == 0 || !isComplete {
		shards := make([]GroupID, len(m.Shards))
		for index := range shards {
			shards[index] = GroupID(index)
		}
		return shards
	}
	shards := make([]GroupID, prefixSpread)
	base := bucket.computeHash(routingPrefix)
	for index := range shards {
		shards[index] = m.LocatePosition(base + uint64(index)*prefixStride)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// LocatePosition returns the shard whose range has position. The map must have at least one shard.
func (m *Map) LocatePosition(position uint64) GroupID {
	return GroupID(sort.Search(len(m.Shards)-1, func(index int) bool { return m.Shards[index+1].StartPosition > position }))
}

// ComputePosition returns the position of key. Stored objects depend on it, so it must never change.
func (b *Bucket) ComputePosition(key string) uint64 {
	keyHash := b.computeHash(key)
	routingPrefix, isComplete := b.cutRoutingPrefix(key)
	if b.PrefixDepth == 0 || !isComplete {
		return keyHash
	}
	return b.computeHash(routingPrefix) + keyHash%prefixSpread*prefixStride
}

// computeHash is XXH3-64, seeded with the bucket's ID or the hash of its name.
func (b *Bucket) computeHash(text string) uint64 {
	if b.IsRoutedByName {
		return xxh3.HashStringSeed(text, xxh3.HashString(b.Name))
	}
	return xxh3.HashStringSeed(text, uint64(b.ID))
}

// cutRoutingPrefix returns the first PrefixDepth segments of key, each with its slash, if key has that many.
func (b *Bucket) cutRoutingPrefix(key string) (prefix string, isComplete bool) {
	length := 0
	for range b.PrefixDepth {
		index := strings.IndexByte(key[length:], '/')
		if index < 0 {
			return "", false
		}
		length += index + 1
	}
	return key[:length], true
}
