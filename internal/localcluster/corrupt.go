package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sort"
)

const (
	// minSegmentBytes excludes the small files that identify a disk.
	minSegmentBytes = 64 << 10
	// probeBytes is the length of a run of data that tells a body from padding and holes.
	probeBytes         = 16
	maxAttemptsPerFlip = 1000
)

// CorruptBodies inverts up to flipCount bytes at random offsets of the segment files in the default body
// directory, and returns how many it inverted. It skips holes and padding. The node may be running.
func (n *Node) CorruptBodies(random *rand.Rand, flipCount int) (flippedCount int, err error) {
	var paths []string
	var endOffsets []int64 // Of each file, in the concatenation of all.
	var totalBytes int64
	err = filepath.WalkDir(filepath.Join(n.DataDirectory, "bodies"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() >= minSegmentBytes {
			totalBytes += info.Size()
			paths, endOffsets = append(paths, path), append(endOffsets, totalBytes)
		}
		return nil
	})
	for attempt := 0; err == nil && totalBytes > 0 && flippedCount < flipCount && attempt < flipCount*maxAttemptsPerFlip; attempt++ {
		offset := random.Int64N(totalBytes)
		index := sort.Search(len(paths), func(index int) bool { return endOffsets[index] > offset })
		if index > 0 {
			offset -= endOffsets[index-1]
		}
		var isFlipped bool
		if isFlipped, err = flipByte(paths[index], offset); isFlipped {
			flippedCount++
		}
	}
	if err != nil {
		return flippedCount, fmt.Errorf("corrupt bodies of %s: %w", n.Name, err)
	}
	return flippedCount, nil
}

func flipByte(path string, offset int64) (isFlipped bool, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // The node has unlinked an empty segment.
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	probe := make([]byte, probeBytes)
	if count, _ := file.ReadAt(probe, offset); count < probeBytes || bytes.IndexByte(probe, 0) >= 0 {
		return false, nil
	}
	if _, err := file.WriteAt([]byte{^probe[0]}, offset); err != nil {
		return false, err
	}
	return true, file.Sync()
}
