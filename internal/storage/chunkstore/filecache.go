package chunkstore

import (
	"container/list"
	"context"
	"sync"
)

// maxCachedFileCount bounds the read descriptors that a node keeps open. An evicted file closes after its last read.
const maxCachedFileCount = 256

// fileCache keeps the most recently read segments of one disk open.
type fileCache struct {
	volume   *volume
	capacity int
	mutex    sync.Mutex
	files    map[*segment]cachedFile
	// recency lists the keys of files, most recently used first.
	recency list.List
}

type cachedFile struct {
	*deviceFile
	element *list.Element
}

// acquire returns the file of key, which the caller releases.
func (c *fileCache) acquire(ctx context.Context, class Class, key *segment) (*deviceFile, error) {
	c.mutex.Lock()
	if cached, isCached := c.files[key]; isCached {
		defer c.mutex.Unlock()
		c.recency.MoveToFront(cached.element)
		return cached.retain(), nil
	}
	c.mutex.Unlock()
	file, err := c.volume.openSegment(ctx, class, key.id)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A removal marks the row before it evicts the file, so no descriptor pins the space of a removed segment.
	if _, isCached := c.files[key]; !isCached && !key.getRow().IsLost {
		c.files[key] = cachedFile{file.retain(), c.recency.PushFront(key)}
	}
	if len(c.files) > c.capacity {
		c.evictLocked(c.recency.Back().Value.(*segment))
	}
	return file, nil
}

func (c *fileCache) evictLocked(key *segment) {
	if cached, isCached := c.files[key]; isCached {
		delete(c.files, key)
		c.recency.Remove(cached.element)
		cached.release()
	}
}

func (c *fileCache) evict(key *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked(key)
}

func (c *fileCache) evictAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key := range c.files {
		c.evictLocked(key)
	}
}
