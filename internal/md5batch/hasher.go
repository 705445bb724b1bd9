// Package md5batch computes the MD5 of concurrent streams in the lanes of one vector. MD5 is a chain of dependent
// instructions, so eight streams take about as long as one. No stream waits for others to arrive.
package md5batch

import (
	"crypto/md5"
	"hash"
	"slices"
	"sync"
)

const (
	laneCount = 8
	// stepSize is the number of bytes after which a batch admits new streams. It takes about 25 µs.
	stepSize = 16 << 10
)

// Hasher combines the concurrent writes to its digests. The zero value is ready, and starts no goroutine.
type Hasher struct {
	mutex   sync.Mutex
	batches []*batch
}

// batch holds 1 to laneCount jobs, under Hasher.mutex. The goroutine of the first job computes all of them.
type batch struct{ jobs []*job }

// job is the remainder of one write, in whole blocks.
type job struct {
	state  state
	blocks []byte
	// wake receives a value when another goroutine has finished the job, or has made it the first of its batch.
	wake chan struct{}
}

// NewDigest returns an MD5 digest. Without AVX-512 it is that of the standard library.
func (h *Hasher) NewDigest() hash.Hash {
	if !hasVectorKernel {
		return md5.New()
	}
	return newDigest(h)
}

// runJob advances j.state over j.blocks.
func (h *Hasher) runJob(j *job) {
	b, isFirst := h.joinBatch(j)
	if !isFirst {
		<-j.wake
	}
	for len(j.blocks) > 0 {
		var jobs [laneCount]*job
		h.mutex.Lock()
		count := copy(jobs[:], b.jobs)
		h.mutex.Unlock()
		advanceJobs(jobs[:count])
		h.removeFinishedJobs(b)
	}
}

func (h *Hasher) joinBatch(j *job) (_ *batch, isFirst bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, b := range h.batches {
		if len(b.jobs) < laneCount {
			j.wake, b.jobs = make(chan struct{}, 1), append(b.jobs, j)
			return b, false
		}
	}
	b := &batch{append(make([]*job, 0, laneCount), j)}
	h.batches = append(h.batches, b)
	return b, true
}

func (h *Hasher) removeFinishedJobs(b *batch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	first := b.jobs[0]
	b.jobs = slices.DeleteFunc(b.jobs, func(j *job) bool {
		isFinished := len(j.blocks) == 0
		if isFinished && j != first {
			j.wake <- struct{}{}
		}
		return isFinished
	})
	if len(b.jobs) == 0 {
		h.batches = slices.DeleteFunc(h.batches, func(other *batch) bool { return other == b })
	} else if b.jobs[0] != first {
		b.jobs[0].wake <- struct{}{}
	}
}

// advanceJobs compresses the same number of bytes of each job, and at most stepSize.
func advanceJobs(jobs []*job) {
	size := stepSize
	for _, j := range jobs {
		size = min(size, len(j.blocks))
	}
	if len(jobs) == 1 {
		jobs[0].state.compress(jobs[0].blocks[:size])
	} else {
		compressJobs(jobs, size)
	}
	for _, j := range jobs {
		j.blocks = j.blocks[size:]
	}
}
