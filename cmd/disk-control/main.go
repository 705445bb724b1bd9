// Command disk-control replays the disk I/O of the single-replica scenario without a cluster.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/disk"
)

const (
	mebibyte    = 1 << 20
	repairBytes = 512 << 10
)

var (
	directory = flag.String("dir", os.TempDir(), "directory on the disk")
	copyBytes = flag.Int64("copy-bytes", 300_000*64<<10, "bytes of one replica")
	phaseTime = flag.Duration("phase", 10*time.Second, "length of a phase")
	data      = buffer.Get(2 * mebibyte).Bytes()
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

type appender struct {
	disk.File
	end, size int64
}

func createAppender(name string) *appender {
	file, err := disk.OS{}.Create(filepath.Join(*directory, name))
	requireNoError(err)
	return &appender{File: file}
}

func (a *appender) appendSynced(size int) {
	if a.end+int64(size) > a.size {
		requireNoError(a.Allocate(a.size, 64*mebibyte))
		a.size += 64 * mebibyte
	}
	requireNoError(a.WriteAt(a.end, data[:size]))
	requireNoError(a.Sync())
	a.end += int64(size)
}

// startStage returns a function that writes size bytes to three files, with group commit, and waits for two.
func startStage(name string, size int) func() {
	var queues [3]chan chan struct{}
	for index := range queues {
		queue, file := make(chan chan struct{}, 4096), createAppender(fmt.Sprint(name, index))
		queues[index] = queue
		go func() {
			for first := range queue {
				batch := []chan struct{}{first}
				for len(queue) > 0 && len(batch) < 30 {
					batch = append(batch, <-queue)
				}
				file.appendSynced(len(batch) * size)
				for _, done := range batch {
					done <- struct{}{}
				}
			}
		}()
	}
	return func() {
		done := make(chan struct{}, 3)
		for _, queue := range queues {
			queue <- done
		}
		<-done
		<-done
	}
}

func main() {
	flag.Parse()
	var err error
	*directory, err = os.MkdirTemp(*directory, "control-")
	requireNoError(err)
	defer os.RemoveAll(*directory)
	rand.Read(data)
	var copies [3]*appender
	var tasks sync.WaitGroup
	for index := range copies {
		copies[index] = createAppender(fmt.Sprint("copy", index))
		tasks.Go(func() {
			for copies[index].end < *copyBytes {
				copies[index].appendSynced(len(data))
			}
		})
	}
	tasks.Wait()
	requireNoError(copies[2].Truncate(0))
	time.Sleep(*phaseTime * 3 / 2)
	storeBody, commit, target := startStage("body", 68<<10), startStage("log", 4<<10), createAppender("target")
	var readOffset atomic.Int64
	runPhase := func(name string, duration time.Duration, mebibytesPerSecond int, shouldRead, shouldWrite bool) {
		start := time.Now()
		latencies := make([]time.Duration, duration/(2*time.Millisecond))
		var nextIndex atomic.Int64
		var targetMutex sync.Mutex
		for worker := range min(mebibytesPerSecond, 4) {
			tasks.Go(func() {
				body := buffer.Get(repairBytes).Bytes()
				for time.Since(start) < duration {
					time.Sleep(time.Until(start.Add(time.Duration(nextIndex.Add(1)) * time.Second / time.Duration(2*mebibytesPerSecond))))
					if shouldRead {
						requireNoError(copies[worker%2].ReadAt(readOffset.Add(repairBytes)%(*copyBytes/mebibyte*mebibyte-mebibyte), body))
					}
					if shouldWrite {
						targetMutex.Lock()
						target.appendSynced(repairBytes)
						targetMutex.Unlock()
					}
				}
			})
		}
		for index := range latencies {
			time.Sleep(time.Until(start.Add(time.Duration(index) * 2 * time.Millisecond)))
			sendTime := time.Now()
			tasks.Go(func() {
				storeBody()
				commit()
				latencies[index] = time.Since(sendTime)
			})
		}
		tasks.Wait()
		slices.Sort(latencies)
		fmt.Printf("%s: %.0f MiB/s p50 %.2f p99 %.2f\n", name, float64(nextIndex.Load())/2/duration.Seconds(),
			latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3)
	}
	runPhase("idle", *phaseTime, 0, false, false)
	runPhase("idle for longer", 2**phaseTime, 0, false, false)
	runPhase("reads only", *phaseTime, 312, true, false)
	runPhase("writes only", *phaseTime, 312, false, true)
	runPhase("both at 150", *phaseTime, 150, true, true)
	runPhase("both at 312", 4**phaseTime, 312, true, true)
	runPhase("idle afterwards", *phaseTime, 0, false, false)
}
