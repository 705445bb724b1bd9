package chunkstore

import (
	"container/list"
	"sync"

	"github.com/kavrel/kavrel/internal/disk"
)

// maxCachedFileCount bounds the read descriptors that stay open. An evicted file closes after its last read.
const maxCachedFileCount = 256

// fileCache keeps the most recently read segments open.
type fileCache struct {
	fileSystem disk.FileSystem
	mutex      sync.Mutex
	files      map[*segment]*cachedFile
	// recency lists the keys of files, most recently used first.
	recency list.List
}

type cachedFile struct {
	disk.File
	element *list.Element
	// referenceCount includes the cache's own reference. Guarded by fileCache.mutex.
	referenceCount int
}

// read fills buffers from segment at offset.
func (c *fileCache) read(segment *segment, offset int64, buffers ...[]byte) error {
	file, err := c.acquire(segment)
	if err != nil {
		return err
	}
	defer c.release(file)
	return file.ReadAt(offset, buffers...)
}

func (c *fileCache) acquire(key *segment) (*cachedFile, error) {
	c.mutex.Lock()
	if file := c.files[key]; file != nil {
		file.referenceCount++
		c.recency.MoveToFront(file.element)
		c.mutex.Unlock()
		return file, nil
	}
	c.mutex.Unlock()
	opened, err := c.fileSystem.Open(key.getPath())
	if err != nil {
		return nil, err
	}
	file := &cachedFile{File: opened, referenceCount: 1}
	var oldest *segment
	c.mutex.Lock()
	if c.files[key] == nil {
		file.referenceCount++
		file.element, c.files[key] = c.recency.PushFront(key), file
	}
	if len(c.files) > maxCachedFileCount {
		oldest = c.recency.Back().Value.(*segment)
	}
	c.mutex.Unlock()
	if oldest != nil {
		c.evict(oldest)
	}
	// A removal between Open and the insertion found nothing to evict, and this descriptor would pin the space.
	if _, err := opened.GetSize(); err != nil {
		c.evict(key)
	}
	return file, nil
}

func (c *fileCache) release(file *cachedFile) {
	c.mutex.Lock()
	file.referenceCount--
	isUnused := file.referenceCount == 0
	c.mutex.Unlock()
	if isUnused {
		file.Close()
	}
}

func (c *fileCache) evict(key *segment) {
	c.mutex.Lock()
	file := c.files[key]
	if file != nil {
		delete(c.files, key)
		c.recency.Remove(file.element)
	}
	c.mutex.Unlock()
	if file != nil {
		c.release(file)
	}
}

// evictAll closes every file. No other call may be running.
func (c *fileCache) evictAll() {
	for key := range c.files {
		c.evict(key)
	}
}
