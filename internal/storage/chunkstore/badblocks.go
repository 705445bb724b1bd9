package chunkstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

const (
	// A block is bad if badBlockRetryCount more reads fail, at intervals of badBlockRetryDelay, while the disk reads other data.
	badBlockRetryCount = 3
	badBlockRetryDelay = 100 * time.Millisecond
	// maxBadBlockCount is the most that one use of a file skips. More indicate a fault of the disk.
	maxBadBlockCount = 64
)

// confirmBadBlock repeats read, which has returned err, and reports whether it fails persistently although probe succeeds.
// Otherwise it returns the last error of read.
func confirmBadBlock(err error, read, probe func() error) (isBad bool, _ error) {
	for retryCount := 0; isMediaError(err) && probe() == nil; retryCount++ {
		if retryCount == badBlockRetryCount {
			return true, nil
		}
		time.Sleep(badBlockRetryDelay)
		err = read()
	}
	return false, err
}

// readFirstBlock reads from the device, since files use direct I/O.
func (d *device) readFirstBlock(name string) error {
	file, err := d.openReadOnly(context.Background(), classMaintenance, name)
	if err != nil {
		return err
	}
	defer file.release()
	block := buffer.Get(blockSize)
	defer block.Release()
	return file.readAt(context.Background(), classMaintenance, 0, block)
}

// readIndexBytes returns size bytes from offset, with zeros in place of each bad block. No header or footer is valid
// with those, so a bad block has the effect of wrong bytes. Only one goroutine uses f.
func (f *deviceFile) readIndexBytes(offset int64, size int) (*buffer.Buffer, error) {
	data, err := readWithRetry(context.Background(), classMaintenance, f, offset, size)
	if !isMediaError(err) {
		return data, err
	}
	data = buffer.Get(size)
	for target := range slices.Chunk(data.Bytes(), blockSize) {
		readBlock := func() error {
			block, err := readWithRetry(context.Background(), classMaintenance, f, offset, len(target))
			if err == nil {
				copy(target, block.Bytes())
				block.Release()
			}
			return err
		}
		isBad, err := confirmBadBlock(readBlock(), readBlock, func() error { return f.device.readFirstBlock(labelName) })
		if isBad {
			clear(target)
			if f.badBlockCount++; f.badBlockCount > maxBadBlockCount {
				err = deviceError{fmt.Errorf("a segment in %s has over %d unreadable blocks", f.device.directory, maxBadBlockCount)}
			}
		}
		if err != nil {
			data.Release()
			return nil, err
		}
		offset += blockSize
	}
	return data, nil
}

// readLabelUnlessBad is readLabel, except that a bad block counts as a damaged label on a disk with a segment that
// names its owner or that the catalog knows. inferLabel then decides whether the label is written again.
func (v *volume) readLabelUnlessBad() (found *label, err error) {
	read := func() (err error) {
		found, err = v.readLabel()
		return err
	}
	_, err = confirmBadBlock(read(), read, func() error {
		files, err := v.listSegmentFiles()
		index := slices.IndexFunc(files, func(file segmentName) bool { return file.hasOwner() || v.catalog.getSegment(file.id) != nil })
		if err != nil || index < 0 {
			return fmt.Errorf("%s has no known segment", v.device.directory)
		}
		return v.device.readFirstBlock(files[index].String())
	})
	return found, err
}
