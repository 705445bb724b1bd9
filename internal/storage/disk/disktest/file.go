package disktest

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"unsafe"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

const blockSize = buffer.Alignment

// block is immutable. The zero value is a hole.
type block struct {
	// data omits trailing zeros.
	data                   string
	isAllocated, isWritten bool
}

func newBlock(data []byte) block { return block{string(bytes.TrimRight(data, "\x00")), true, true} }

type inode struct {
	// blocks holds the allocated blocks by index.
	blocks map[int64]block
	// syncedBlocks holds the durable value of each block that changed since the last sync.
	syncedBlocks     map[int64]block
	size, syncedSize int64
}

func (n *inode) getUsedBytes() int64 { return int64(len(n.blocks)) * blockSize }

func (n *inode) setBlock(index int64, value block) {
	if _, isDirty := n.syncedBlocks[index]; !isDirty {
		n.syncedBlocks[index] = n.blocks[index]
	}
	if n.blocks[index] = value; !value.isAllocated {
		delete(n.blocks, index)
	}
}

func (n *inode) truncate(size int64) {
	for index, value := range n.blocks {
		if keptSize := size - index*blockSize; keptSize <= 0 {
			n.setBlock(index, block{})
		} else if keptSize < int64(len(value.data)) {
			n.setBlock(index, newBlock([]byte(value.data[:keptSize])))
		}
	}
	n.size = size
}

func (n *inode) sync() { n.syncedBlocks, n.syncedSize = map[int64]block{}, n.size }

type file struct {
	fileSystem *FileSystem
	path       string
	isWritable bool
	// node is nil after Close. Guarded by fileSystem.mutex.
	node *inode
}

func (f *file) run(operation Operation, action func() error) error {
	return f.fileSystem.run(operation, f.path, func() error {
		if f.node == nil {
			panic(f.path + " used after Close")
		}
		if operation == OpWrite && !f.isWritable {
			panic(f.path + " modified through a read-only descriptor")
		}
		return action()
	})
}

// maxMetadataSize is the largest single buffer that SetTimingOnly still transfers, so that the footers of segments stay valid.
const maxMetadataSize = 128 << 10

// splitBlocks returns the blocks of buffers. It panics on what direct I/O would refuse.
func (f *file) splitBlocks(offset int64, buffers [][]byte) (blocks [][]byte) {
	for _, data := range buffers {
		if f.fileSystem.isTimingOnly && len(data) > 0 && (len(buffers) > 1 || len(data) > maxMetadataSize) {
			return [][]byte{data[:blockSize]}
		}
		address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
		if len(data) > 0 && (offset%blockSize != 0 || len(data)%blockSize != 0 || address%blockSize != 0) {
			panic(fmt.Sprintf("unaligned I/O: offset %d, length %d, address %#x", offset, len(data), address))
		}
		for ; len(data) > 0; data = data[blockSize:] {
			blocks = append(blocks, data[:blockSize])
		}
	}
	return blocks
}

func (f *file) ReadAt(offset int64, buffers ...[]byte) error {
	f.fileSystem.waitForDevice(OpRead, f.path, offset, buffers...)
	return f.run(OpRead, func() error {
		for index, target := range f.splitBlocks(offset, buffers) {
			position := offset + int64(index)*blockSize
			if position+blockSize > f.node.size {
				return io.ErrUnexpectedEOF
			}
			clear(target[copy(target, f.node.blocks[position/blockSize].data):])
		}
		return nil
	})
}

// allocate reserves the holes in a range and extends the file over it.
func (f *file) allocate(offset, length int64) error {
	var holes []int64
	for index := offset / blockSize; index < (offset+length)/blockSize && !f.fileSystem.isTimingOnly; index++ {
		if !f.node.blocks[index].isAllocated {
			holes = append(holes, index)
		}
	}
	if len(holes) > 0 && int64(len(holes))*blockSize > f.fileSystem.getFreeBytes(filepath.Dir(f.path)) {
		return disk.ErrNoSpace
	}
	for _, index := range holes {
		f.node.setBlock(index, block{isAllocated: true})
	}
	f.node.size = max(f.node.size, offset+length)
	return nil
}

func (f *file) WriteAt(offset int64, buffers ...[]byte) error {
	f.fileSystem.waitForDevice(OpWrite, f.path, offset, buffers...)
	return f.run(OpWrite, func() error {
		blocks := f.splitBlocks(offset, buffers)
		if err := f.allocate(offset, int64(len(blocks))*blockSize); err != nil {
			return err
		}
		for index, data := range blocks {
			f.node.setBlock(offset/blockSize+int64(index), newBlock(data))
		}
		return nil
	})
}

// Sync, like that of ext4, also writes the extent tree and the inode unless only written blocks were overwritten.
func (f *file) Sync() error {
	hasNewExtents := false
	f.fileSystem.withLock(func() {
		for index, synced := range f.node.syncedBlocks {
			hasNewExtents = hasNewExtents || synced.isWritten != f.node.blocks[index].isWritten
		}
	})
	if hasNewExtents {
		f.fileSystem.waitForDevice(OpWrite, "extents", 0)
		f.fileSystem.waitForDevice(OpWrite, "inodes", 0)
	}
	f.fileSystem.waitForDevice(OpSync, f.path, 0)
	return f.run(OpSync, func() error { f.node.sync(); return nil })
}

func (f *file) Allocate(offset, length int64) error {
	return f.run(OpWrite, func() error { return f.allocate(offset, length) })
}

func (f *file) Truncate(size int64) error {
	return f.run(OpWrite, func() error { f.node.truncate(size); return nil })
}

func (f *file) PunchHole(offset, length int64) error {
	return f.run(OpWrite, func() error {
		for index := offset / blockSize; index < (offset+length)/blockSize && !f.fileSystem.ignoresPunches; index++ {
			f.node.setBlock(index, block{})
		}
		return nil
	})
}

func (f *file) FindData(offset int64) (int64, error) { return f.find(offset, true) }

func (f *file) FindHole(offset int64) (int64, error) { return f.find(offset, false) }

func (f *file) find(offset int64, isWritten bool) (int64, error) {
	err := f.run(OpInspect, func() error {
		for offset < f.node.size && f.node.blocks[offset/blockSize].isWritten != isWritten {
			offset = min(offset-offset%blockSize+blockSize, f.node.size)
		}
		if isWritten && offset >= f.node.size {
			offset = math.MaxInt64
		}
		return nil
	})
	return offset, err
}

func (f *file) GetSize() (size int64, err error) {
	err = f.run(OpInspect, func() error {
		if f.fileSystem.files[f.path] != f.node {
			return fs.ErrNotExist
		}
		size = f.node.size
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	f.fileSystem.withLock(func() {
		if f.node == nil {
			panic(f.path + " closed twice")
		}
		f.node = nil
		f.fileSystem.openFileCount--
	})
	return nil
}
