package multiraft

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// diskStallTimeout is how long one sync may take before the node transfers its leaderships without a comparison
	// with its peers, which finds a single slow disk sooner.
	diskStallTimeout = 5 * time.Second
	// diskHangTimeout is how long one sync may take before the node counts as down. An idle log syncs this often.
	diskHangTimeout = 30 * time.Second
	// slowSyncDuration is half the timeout of a report, for which a replica under write load may need two syncs to become current.
	slowSyncDuration = 500 * time.Millisecond
	// maxSlowSyncExcess is by how much the time with such syncs must exceed the time without them before the node counts as down.
	maxSlowSyncExcess = time.Minute
	// maxSyncSampleAge is the time without a sync after which measureSync starts one.
	maxSyncSampleAge = 100 * time.Millisecond
)

// logWrite is one group's append. Its responses are delivered once it and every earlier write is durable.
type logWrite struct {
	group *Group
	// state is nil if the write only orders its responses.
	state   *hardState
	entries []*raftpb.Entry
	// isCheckEnded deletes the group's rowCheck.
	isCheckEnded bool
	// lineage, unless nil, replaces the group's rowLineage.
	lineage   *lineageState
	responses []*raftpb.Message
}

// logWriter makes the appends of all groups durable with one sync per batch.
// Raft's flow control bounds the queue: a leader limits its uncommitted bytes and its messages in flight.
type logWriter struct {
	host    *Host
	marker  *marker
	wakeup  chan struct{}
	scratch []byte
	// readSlot, a semaphore of one, serializes the reads of the log for lagging followers.
	readSlot chan struct{}

	mutex sync.Mutex
	queue []logWrite
	// syncStart is zero unless a sync is running.
	syncStart time.Time
	// lastSyncEnd and lastSyncDuration describe the latest sync that ended.
	lastSyncEnd      time.Time
	lastSyncDuration time.Duration
	// isSampleDue makes the writer sync even an empty batch.
	isSampleDue atomic.Bool
	// hasNewWrite is set by submit and cleared by runTicker.
	hasNewWrite atomic.Bool
	// slowSyncExcess belongs to runTicker. isPersistentlySlow is set when it reaches maxSlowSyncExcess, and cleared at zero.
	slowSyncExcess     time.Duration
	isPersistentlySlow atomic.Bool
}

func newLogWriter(host *Host, marker *marker) *logWriter {
	return &logWriter{host: host, marker: marker, wakeup: make(chan struct{}, 1), readSlot: make(chan struct{}, 1), lastSyncEnd: time.Now().Add(-maxSyncSampleAge)}
}

func (w *logWriter) submit(write logWrite) {
	write.group.pendingWriteCount.Add(1)
	w.hasNewWrite.Store(true)
	w.mutex.Lock()
	w.queue = append(w.queue, write)
	w.mutex.Unlock()
	async.Signal(w.wakeup)
}

func (w *logWriter) run(ctx context.Context) {
	var writes []logWrite
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.wakeup:
		}
		// Groups that are ready to run may add their appends to this sync.
		runtime.Gosched()
		w.mutex.Lock()
		writes, w.queue = w.queue, writes[:0]
		w.mutex.Unlock()
		w.host.requireNoError(w.persist(writes))
		for _, write := range writes {
			w.complete(write)
		}
		clear(writes)
	}
}

func (w *logWriter) persist(writes []logWrite) error {
	batch := w.host.config.Metadata.NewBatch()
	defer batch.Close()
	for _, write := range writes {
		if err := write.addTo(batch); err != nil {
			return err
		}
	}
	if isSampleDue := w.isSampleDue.Swap(false); batch.Empty() && !isSampleDue {
		return nil
	}
	w.mutex.Lock()
	w.syncStart = time.Now()
	w.mutex.Unlock()
	err := w.marker.commit(batch)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.syncStart, w.lastSyncEnd, w.lastSyncDuration = time.Time{}, time.Now(), time.Since(w.syncStart)
	return err
}

func (write logWrite) addTo(batch *pebble.Batch) (err error) {
	id := write.group.id
	for _, entry := range write.entries {
		key := makeEntryKey(id, entry.GetIndex())
		operation := batch.SetDeferred(len(key), proto.Size(entry))
		copy(operation.Key, key)
		_, marshalErr := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(operation.Value[:0], entry)
		err = errors.Join(err, marshalErr, operation.Finish())
	}
	if write.state != nil {
		err = errors.Join(err, setRow(batch, id, rowHardState, write.state))
	}
	if write.lineage != nil {
		err = errors.Join(err, setRow(batch, id, rowLineage, &write.lineage.lineageRow))
	}
	if write.isCheckEnded {
		err = errors.Join(err, batch.Delete(makeRowKey(id, rowCheck), nil))
	}
	return err
}

// complete sends the responses for other replicas directly, which saves a hop through the group's goroutine.
func (w *logWriter) complete(write logWrite) {
	group := write.group
	if write.lineage != nil {
		close(write.lineage.saved)
	}
	local := write.responses[:0]
	for _, response := range write.responses {
		if response.GetTo() == uint64(group.replica) {
			local = append(local, response)
		} else {
			w.scratch, _ = w.host.send(group.id, response, w.scratch)
		}
	}
	group.deliverStorageResponses(local)
	if group.pendingWriteCount.Add(-1) == 0 {
		async.Signal(group.writesDone)
	}
}

func (w *logWriter) isStalled() bool { return w.getSyncAge() > diskStallTimeout }

// getSyncAge returns how long the running sync has taken, or zero if there is none.
func (w *logWriter) getSyncAge() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.syncStart.IsZero() {
		return 0
	}
	return time.Since(w.syncStart)
}

// measureSync returns the duration of the latest sync or, if longer, of the running one. An idle writer then syncs,
// so that the next call returns a new sample.
func (w *logWriter) measureSync() time.Duration {
	syncAge := w.getSyncAge()
	defer w.syncIfIdle(maxSyncSampleAge)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return max(syncAge, w.lastSyncDuration)
}

// sampleSlowness counts one heartbeatInterval. Only a node that isSlowerThanPeers becomes persistently slow, so a cause
// that all nodes share marks none as down.
func (w *logWriter) sampleSlowness(isSlowerThanPeers func() bool) {
	syncAge := w.getSyncAge()
	w.mutex.Lock()
	isSlow := max(syncAge, w.lastSyncDuration) > slowSyncDuration
	w.mutex.Unlock()
	switch {
	case syncAge > diskHangTimeout:
		// One hang counts as down only until it ends.
	case isSlow:
		w.syncIfIdle(maxSyncSampleAge)
		if w.slowSyncExcess = min(w.slowSyncExcess+heartbeatInterval, maxSlowSyncExcess); w.slowSyncExcess == maxSlowSyncExcess && isSlowerThanPeers() {
			w.isPersistentlySlow.Store(true)
		}
	default:
		if w.slowSyncExcess = max(w.slowSyncExcess-heartbeatInterval, 0); w.slowSyncExcess == 0 {
			w.isPersistentlySlow.Store(false)
		}
	}
}

// syncIfIdle starts a sync if none has run for idleDuration.
func (w *logWriter) syncIfIdle(idleDuration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.syncStart.IsZero() && time.Since(w.lastSyncEnd) > idleDuration {
		w.isSampleDue.Store(true)
		async.Signal(w.wakeup)
	}
}
