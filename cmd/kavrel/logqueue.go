package main

import (
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 4 << 20
	logFlushTimeout   = 5 * time.Second
)

// logQueue is a writer that never waits for its output, which may be a pipe that nobody reads.
// While maxQueuedLogBytes are queued it drops records, and it logs their number afterwards.
type logQueue struct {
	output io.Writer
	// directLogger writes to output.
	directLogger *slog.Logger

	mutex                   sync.Mutex
	records                 [][]byte
	byteCount, droppedCount int
	// drained is nil unless writeRecords runs, which closes it.
	drained chan struct{}
}

// Write queues one record.
func (q *logQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount >= maxQueuedLogBytes {
		q.droppedCount++
		return len(record), nil
	}
	q.records, q.byteCount = append(q.records, slices.Clone(record)), q.byteCount+len(record)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeRecords()
	}
	return len(record), nil
}

func (q *logQueue) writeRecords() {
	for records, droppedCount := q.takeRecords(); records != nil; records, droppedCount = q.takeRecords() {
		for _, record := range records {
			_, _ = q.output.Write(record) // A failure of the log cannot be logged.
		}
		if droppedCount > 0 {
			q.directLogger.Error("dropped log records, because standard error was blocked", "count", droppedCount)
		}
	}
}

// takeRecords empties the queue. If it was empty, the caller must return.
func (q *logQueue) takeRecords() (records [][]byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if records, droppedCount = q.records, q.droppedCount; records == nil {
		close(q.drained)
		q.drained = nil
	}
	q.records, q.byteCount, q.droppedCount = nil, 0, 0
	return records, droppedCount
}

// flushRecords waits until the queued records are written, for at most logFlushTimeout.
func (q *logQueue) flushRecords() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
