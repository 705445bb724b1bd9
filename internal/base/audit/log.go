// Package audit writes a log of JSON lines that never makes a request wait for its output.
//
// Each record is either written as one whole line, in the order of the Append calls, or counted as dropped, both in
// Counts and in a later line of the log. Lines are not synced: a crash loses the queue, and a power loss the page cache.
package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

// DefaultQueueBytes holds about two seconds of records at 15,000 requests a second.
const DefaultQueueBytes = 8 << 20

// RecentDropPeriod is the time without a drop after which CountRecentDrops starts again at zero.
const RecentDropPeriod = 10 * time.Minute

// Config configures Open.
type Config struct {
	// Open is called at the start and for each Reopen.
	Open func() (io.WriteCloser, error)
	// QueueBytes bounds the lines that wait. As many more may be in one write. Zero selects DefaultQueueBytes.
	QueueBytes int
	// Logger gets the output's failures.
	Logger *slog.Logger
}

// Counts are totals since Open.
type Counts struct{ WrittenCount, DroppedCount int64 }

// Log is safe for concurrent use.
type Log struct {
	config                 Config
	wakeup, reopenRequests chan struct{}
	done                   chan struct{}

	// mutex is never held during I/O.
	mutex           sync.Mutex
	queue           []byte
	counts          Counts
	isClosed        bool
	recentDropCount int64
	lastDropTime    time.Time

	// Only writeQueue uses these fields until done is closed.
	output            io.WriteCloser
	reportedDropCount int64
	isInLine          bool
	isFailing         bool
	closeErr          error
}

// Open fails if the first output cannot be opened.
func Open(config Config) (*Log, error) {
	output, err := config.Open()
	if err != nil {
		return nil, fmt.Errorf("open the audit log: %w", err)
	}
	config.QueueBytes = cmp.Or(config.QueueBytes, DefaultQueueBytes)
	l := &Log{config: config, output: output, wakeup: make(chan struct{}, 1), reopenRequests: make(chan struct{}, 1), done: make(chan struct{})}
	go l.writeQueue()
	return l, nil
}

// Append queues record, or drops it if the queue is full or the log is closed.
func (l *Log) Append(record Record) {
	encoded, err := line{Record: record}.encode()
	l.mutex.Lock()
	if err != nil || l.isClosed || len(l.queue)+len(encoded) > l.config.QueueBytes {
		l.addDrops(1)
	} else {
		l.queue = append(l.queue, encoded...)
	}
	l.mutex.Unlock()
	async.Signal(l.wakeup)
}

// Reopen makes the log open its output again, between two lines, after the file was renamed for a rotation.
// It does not wait. If that fails, the log keeps the earlier output.
func (l *Log) Reopen() { async.Signal(l.reopenRequests) }

// GetCounts omits the records that are queued or being written.
func (l *Log) GetCounts() Counts {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counts
}

// CountRecentDrops returns the number of records dropped since the latest RecentDropPeriod without a drop.
func (l *Log) CountRecentDrops() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getRecentDropCount()
}

// getRecentDropCount and addDrops need l.mutex.
func (l *Log) getRecentDropCount() int64 {
	if time.Since(l.lastDropTime) > RecentDropPeriod {
		return 0
	}
	return l.recentDropCount
}

func (l *Log) addDrops(count int64) {
	if count > 0 {
		l.counts.DroppedCount += count
		l.recentDropCount, l.lastDropTime = l.getRecentDropCount()+count, time.Now()
	}
}

// Close writes the queue and closes the output. It waits for a hung output only until ctx ends.
func (l *Log) Close(ctx context.Context) error {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	async.Signal(l.wakeup)
	select {
	case <-l.done:
		return l.closeErr
	case <-ctx.Done():
		return fmt.Errorf("close the audit log: %w", ctx.Err())
	}
}

func (l *Log) writeQueue() {
	defer close(l.done)
	var lines []byte
	for isClosed := false; !isClosed; {
		select {
		case <-l.wakeup:
		case <-l.reopenRequests:
			l.reopenOutput()
		}
		l.mutex.Lock()
		lines, l.queue, isClosed = l.queue, lines[:0], l.isClosed
		l.mutex.Unlock()
		writtenCount := l.writeLines(lines)
		l.mutex.Lock()
		l.counts.WrittenCount += writtenCount
		l.addDrops(countLines(lines) - writtenCount)
		droppedCount := l.counts.DroppedCount
		l.mutex.Unlock()
		l.reportDrops(droppedCount)
	}
	l.closeErr = l.output.Close()
}

func countLines(lines []byte) int64 { return int64(bytes.Count(lines, []byte{'\n'})) }

// reportDrops leaves the count for a later line if this one cannot be written.
func (l *Log) reportDrops(droppedCount int64) {
	if droppedCount == l.reportedDropCount {
		return
	}
	encoded, err := line{Record: Record{Time: time.Now(), Operation: OperationDropped}, DroppedCount: droppedCount - l.reportedDropCount}.encode()
	if err == nil && l.writeLines(encoded) == 1 {
		l.reportedDropCount = droppedCount
	}
}

// writeLines returns the number of whole records that it has written. It first ends the fragment of a failed write.
func (l *Log) writeLines(lines []byte) (writtenCount int64) {
	if len(lines) == 0 {
		return 0
	}
	var count int
	var err error
	if l.isInLine {
		count, err = l.output.Write([]byte{'\n'})
		l.isInLine, count = count == 0, 0
	}
	if err == nil {
		count, err = l.output.Write(lines)
		l.isInLine = count > 0 && lines[count-1] != '\n'
	}
	if err != nil && !l.isFailing {
		l.config.Logger.Error("the audit log drops records until its output works again", "error", err)
	}
	l.isFailing = err != nil
	if l.isInLine && count > 0 && lines[count] == '\n' {
		// Only the line break is missing, and the next write starts with one.
		count++
	}
	return countLines(lines[:count])
}

func (l *Log) reopenOutput() {
	output, err := l.config.Open()
	if err != nil {
		l.config.Logger.Error("could not reopen the audit log, which continues in the earlier file", "error", err)
		return
	}
	if err := l.output.Close(); err != nil {
		l.config.Logger.Error("could not close the earlier file of the audit log, which may lack records", "error", err)
	}
	l.output, l.isInLine = output, false
}
