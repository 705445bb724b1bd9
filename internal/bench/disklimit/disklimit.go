// Package disklimit measures the direct I/O limits of a disk, as the reference for throughput figures.
package disklimit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

const (
	mebibyte = 1 << 20
	// allocationStep is how far ahead of its writes a writer allocates, as the chunk store does with segments.
	allocationStep = 64 * mebibyte
)

// Config configures Measure. Sizes must be multiples of 4 KiB.
type Config struct {
	// ParentDirectory receives a temporary directory. It defaults to os.TempDir.
	ParentDirectory string
	// Duration limits each of the two phases. MaxBytes also ends the write phase.
	Duration    time.Duration
	MaxBytes    int64
	WriterCount int
	WriteSize   int
	ReaderCount int
	ReadSize    int
}

// Result holds the measured rates.
type Result struct {
	WriteMiBPerSecond float64 `json:"write_mib_per_second"`
	SyncsPerSecond    float64 `json:"syncs_per_second"`
	ReadMiBPerSecond  float64 `json:"read_mib_per_second"`
	ReadsPerSecond    float64 `json:"reads_per_second"`
}

// WriteText prints one "name value" line per rate.
func (r Result) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "write_mib_per_second %.0f\nsyncs_per_second %.0f\nread_mib_per_second %.0f\nreads_per_second %.0f\n",
		r.WriteMiBPerSecond, r.SyncsPerSecond, r.ReadMiBPerSecond, r.ReadsPerSecond)
	return err
}

// dataFile is one writer's file.
type dataFile struct {
	disk.File
	writtenBytes   int64
	allocatedBytes int64
}

// Measure appends incompressible data with a sync after each write, reads it back at random offsets, and deletes it.
func Measure(ctx context.Context, config Config) (result Result, err error) {
	for _, size := range []int{config.WriteSize, config.ReadSize} {
		if size <= 0 || size%buffer.Alignment != 0 {
			return result, fmt.Errorf("I/O size is %d, expected a positive multiple of %d", size, buffer.Alignment)
		}
	}
	if config.WriterCount < 1 || config.ReaderCount < 1 {
		return result, fmt.Errorf("writer count %d and reader count %d must be at least 1", config.WriterCount, config.ReaderCount)
	}
	directory, err := os.MkdirTemp(config.ParentDirectory, "kavrel-bench-disk-")
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	files := make([]dataFile, config.WriterCount)
	for index := range files {
		if files[index].File, err = (disk.OS{}).Create(filepath.Join(directory, strconv.Itoa(index))); err != nil {
			return result, err
		}
		defer files[index].Close()
	}

	generator := payload.NewGenerator(rand.Uint64())
	result.SyncsPerSecond, err = measureRate(ctx, config.Duration, config.WriterCount, config.WriteSize, func(worker int, data []byte) (bool, error) {
		file := &files[worker]
		_, _ = generator.NewBody(strconv.Itoa(worker), uint64(file.writtenBytes), int64(len(data))).ReadAt(data, 0) // The sizes are equal.
		err := file.appendSynced(data)
		return file.writtenBytes >= config.MaxBytes/int64(len(files)), err
	})
	if err != nil {
		return result, err
	}
	result.ReadsPerSecond, err = measureRate(ctx, config.Duration, config.ReaderCount, config.ReadSize, func(_ int, data []byte) (bool, error) {
		file := &files[rand.IntN(len(files))]
		if file.writtenBytes < int64(len(data)) {
			return true, fmt.Errorf("read size %d exceeds the %d bytes written to a file", len(data), file.writtenBytes)
		}
		return false, file.ReadAt(rand.Int64N(file.writtenBytes/int64(len(data)))*int64(len(data)), data)
	})
	result.WriteMiBPerSecond = result.SyncsPerSecond * float64(config.WriteSize) / mebibyte
	result.ReadMiBPerSecond = result.ReadsPerSecond * float64(config.ReadSize) / mebibyte
	return result, err
}

func (f *dataFile) appendSynced(data []byte) error {
	for f.allocatedBytes < f.writtenBytes+int64(len(data)) {
		if err := f.Allocate(f.allocatedBytes, allocationStep); err != nil {
			return err
		}
		f.allocatedBytes += allocationStep
	}
	if err := f.WriteAt(f.writtenBytes, data); err != nil {
		return err
	}
	f.writtenBytes += int64(len(data))
	return f.Sync()
}

// measureRate returns the operations per second of workers that each repeat operation on their own aligned buffer.
// All stop when one is done, so that the concurrency is constant during the measurement.
func measureRate(ctx context.Context, duration time.Duration, workerCount, size int, operation func(worker int, data []byte) (isDone bool, err error)) (float64, error) {
	phaseContext, endPhase := context.WithTimeout(ctx, duration)
	defer endPhase()
	var operationCount atomic.Int64
	var workers errgroup.Group
	start := time.Now()
	for worker := range workerCount {
		workers.Go(func() error {
			defer endPhase()
			data := buffer.Get(size)
			defer data.Release()
			for {
				isDone, err := operation(worker, data.Bytes())
				operationCount.Add(1)
				if isDone || err != nil || phaseContext.Err() != nil {
					return err
				}
			}
		})
	}
	err := cmp.Or(workers.Wait(), ctx.Err())
	return float64(operationCount.Load()) / time.Since(start).Seconds(), err
}
