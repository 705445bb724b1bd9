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
	routing := bucket.GetRouting()
	routingPrefix, isComplete := routing.cutRoutingPrefix(prefix)
	if bucket.PrefixDepth == 0 || !isComplete {
		return m.ListShards()
	}
	shards := make([]GroupID, prefixSpread)
	base := routing.computeHash(routingPrefix)
	for index := range shards {
		shards[index] = m.LocatePosition(base + uint64(index)*prefixStride)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// LocatePosition returns the shard whose range has position. The map must have at least one shard.
func (m *Map) LocatePosition(position uint64) GroupID {
	shard := GroupID(sort.Search(len(m.Shards)-1, func(index int) bool {
		return m.Shards[index+1].Split != nil || m.Shards[index+1].StartPosition > position
	}))
	for children := m.Shards[shard].Children; len(children) > 0; {
		if child := m.Shards[children[0]]; child.StartPosition <= position && child.IsServing() {
			shard, children = children[0], child.Children
		} else {
			children = children[1:]
		}
	}
	return shard
}

// Routing is all that the positions of a bucket's keys depend on. It never changes for a BucketID.
type Routing struct {
	_ struct{} `cbor:",toarray"`
	// Seed is the bucket's ID or the hash of its name.
	Seed        uint64
	PrefixDepth int
}

// GetRouting returns the routing of the bucket.
func (b *Bucket) GetRouting() Routing {
	if b.IsRoutedByName {
		return Routing{Seed: xxh3.HashString(b.Name), PrefixDepth: b.PrefixDepth}
	}
	return Routing{Seed: uint64(b.ID), PrefixDepth: b.PrefixDepth}
}

// ComputePosition returns the position of key.
func (b *Bucket) ComputePosition(key string) uint64 { return b.GetRouting().ComputePosition(key) }

// ComputePosition returns the position of key. Stored objects depend on it, so it must never change.
func (r Routing) ComputePosition(key string) uint64 {
	keyHash := r.computeHash(key)
	routingPrefix, isComplete := r.cutRoutingPrefix(key)
	if r.PrefixDepth == 0 || !isComplete {
		return keyHash
	}
	return r.computeHash(routingPrefix) + keyHash%prefixSpread*prefixStride
}

// computeHash is XXH3-64.
func (r Routing) computeHash(text string) uint64 { return xxh3.HashStringSeed(text, r.Seed) }

// cutRoutingPrefix returns the first PrefixDepth segments of key, each with its slash, if key has that many.
func (r Routing) cutRoutingPrefix(key string) (prefix string, isComplete bool) {
	length := 0
	for range r.PrefixDepth {
		index := strings.IndexByte(key[length:], '/')
		if index < 0 {
			return "", false
		}
		length += index + 1
	}
	return key[:length], true
}
