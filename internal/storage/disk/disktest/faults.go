package disktest

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
)

// Clone returns an image of everything written so far, all of it durable. It has no injector and no latency.
func (f *FileSystem) Clone() *FileSystem { return f.CrashClone(0, 100) }

// CrashClone returns the volume after a power loss, and leaves f unchanged. Each unsynced block, file size
// and directory entry survives with probability unsyncedPercent/100, as determined by seed.
func (f *FileSystem) CrashClone(seed uint64, unsyncedPercent int) *FileSystem {
	random := rand.New(rand.NewPCG(seed, 0))
	isDropped := func() bool { return random.IntN(100) >= unsyncedPercent }
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clone := New()
	clone.directories, clone.capacityBytes, clone.hasVolumePerDirectory = maps.Clone(f.directories), f.capacityBytes, f.hasVolumePerDirectory
	clone.lastInode = f.lastInode
	// Both entries of a renamed file share one outcome, because a rename is atomic.
	isEntryDropped := map[*inode]bool{}
	paths := maps.Clone(f.files)
	maps.Copy(paths, f.durableFiles)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		node := f.files[path]
		if durable := f.durableFiles[path]; node != durable {
			changed := cmp.Or(node, durable)
			if _, isDrawn := isEntryDropped[changed]; !isDrawn {
				isEntryDropped[changed] = isDropped()
			}
			if isEntryDropped[changed] {
				node = durable
			}
		}
		if node == nil {
			continue
		}
		copied, size := &inode{blocks: maps.Clone(node.blocks), syncedBlocks: map[int64]block{}}, node.size
		for _, index := range slices.Sorted(maps.Keys(node.syncedBlocks)) {
			if isDropped() {
				copied.setBlock(index, node.syncedBlocks[index])
			}
		}
		if size != node.syncedSize && isDropped() {
			size = node.syncedSize
		}
		copied.truncate(size)
		copied.sync()
		clone.files[path], clone.durableFiles[path] = copied, copied
	}
	return clone
}

// ListFiles returns the sorted paths of all files that end with suffix.
func (f *FileSystem) ListFiles(suffix string) (paths []string) {
	f.withLock(func() { paths = slices.Sorted(maps.Keys(f.files)) })
	return slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

// GetUsedBytes returns the space that a file occupies, or zero if it is absent.
func (f *FileSystem) GetUsedBytes(path string) (usedBytes int64) {
	f.withLock(func() {
		if node := f.files[path]; node != nil {
			usedBytes = node.getUsedBytes()
		}
	})
	return usedBytes
}

// damageFile durably applies damage to a file, bypassing the injector, and reports whether it changed anything.
func (f *FileSystem) damageFile(path string, damage func(*inode) bool) (isDamaged bool) {
	f.withLock(func() {
		if node := f.files[path]; node != nil && damage(node) {
			node.sync()
			isDamaged = true
		}
	})
	return isDamaged
}

// CorruptByte inverts one byte, and reports whether path has written data at offset.
func (f *FileSystem) CorruptByte(path string, offset int64) bool {
	return f.damageFile(path, func(node *inode) bool {
		value := node.blocks[offset/blockSize]
		if value.isWritten {
			var data [blockSize]byte
			copy(data[:], value.data)
			data[offset%blockSize] ^= 0xff
			node.setBlock(offset/blockSize, newBlock(data[:]))
		}
		return value.isWritten
	})
}

// FillHoles writes zeros to each hole of a file, as if it had been copied without them or its punches had been lost.
func (f *FileSystem) FillHoles(path string) bool {
	return f.damageFile(path, func(node *inode) (isFilled bool) {
		for index := range node.size / blockSize {
			if !node.blocks[index].isAllocated {
				node.setBlock(index, newBlock(nil))
				isFilled = true
			}
		}
		return isFilled
	})
}

// TruncateFile sets the size of a file, and reports whether it exists.
func (f *FileSystem) TruncateFile(path string, size int64) bool {
	return f.damageFile(path, func(node *inode) bool { node.truncate(size); return true })
}

// DeleteAll durably removes a file, or a directory with its contents. Open files stay usable.
func (f *FileSystem) DeleteAll(root string) {
	root = filepath.Clean(root)
	isBelow := func(path string) bool {
		return path == root || strings.HasPrefix(path, strings.TrimSuffix(root, "/")+"/")
	}
	f.withLock(func() {
		maps.DeleteFunc(f.directories, func(path string, _ uint64) bool { return isBelow(path) })
		for _, files := range []map[string]*inode{f.files, f.durableFiles} {
			maps.DeleteFunc(files, func(path string, _ *inode) bool { return isBelow(path) })
		}
	})
}
