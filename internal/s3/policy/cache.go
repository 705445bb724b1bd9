package policy

import (
	"github.com/maypok86/otter/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A parsed policy takes about entryBytes plus bytesPerTextByte times the length of its text.
const entryBytes, bytesPerTextByte = 512, 4

// Cache holds parsed policies by their text, so a change needs no invalidation. It is safe for concurrent use.
type Cache struct {
	documents *otter.Cache[cacheKey, *Document]
}

type cacheKey struct{ text, bucketName string }

// NewCache returns a cache that evicts rarely used policies above capacityBytes.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{otter.Must(&otter.Options[cacheKey, *Document]{
		MaximumWeight: uint64(capacityBytes),
		Weigher:       func(key cacheKey, _ *Document) uint32 { return uint32(entryBytes + bytesPerTextByte*len(key.text)) },
		Executor:      func(task func()) { task() },
	})}
}

// GetBucketPolicy returns the value of Resource.Policy for bucket, which may be nil.
func (c *Cache) GetBucketPolicy(bucket *cluster.Bucket) *Document {
	if bucket == nil || bucket.PolicyKind == cluster.PrefixPolicy {
		return nil
	}
	return c.getDocument(cacheKey{bucket.Policy, bucket.Name})
}

// GetIdentityPolicy returns the stored policy of a key or a session, or nil for an empty text.
func (c *Cache) GetIdentityPolicy(text string) *Document {
	if text == "" {
		return nil
	}
	return c.getDocument(cacheKey{text: text})
}

func (c *Cache) getDocument(key cacheKey) *Document {
	document, isCached := c.documents.GetIfPresent(key)
	if !isCached {
		document = parseStored(key.text, key.bucketName)
		c.documents.Set(key, document)
	}
	return document
}
