// Package multiraft runs many Raft groups on one node, with one shared, group-committed log.
package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	defaultRetainedEntryCount = 8192
	// entryCacheBytes bounds the applied entries that all groups keep in memory.
	entryCacheBytes = 4 << 20
)

var (
	// ErrNotLeader means that the request had no effect, because the replica does not lead or knows no leader.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrOutcomeUnknown means that leadership was lost after the proposal, which may still be committed.
	ErrOutcomeUnknown = errors.New("leadership was lost before the entry was applied")
	// ErrStopped means that the replica was removed or the node is stopping.
	ErrStopped = errors.New("replica is stopped")
	// ErrStaleMembership means that another membership change was applied first.
	ErrStaleMembership = errors.New("membership change is out of date")
)

// Entry is a committed proposal.
type Entry struct {
	Index, Term uint64
	// Membership is the configuration in force at Index.
	Membership cluster.Membership
	Data       []byte
}

// StateMachine is the replicated state of one group. Its replicated rows are those under
// metastore.SpaceState.MakeGroupKey(group). One goroutine calls all its methods, and none may wait for a peer.
type StateMachine interface {
	// Load reads the state at start and after a snapshot. The state is empty before the first snapshot.
	Load(reader pebble.Reader) error
	// Apply writes the effect of entry to an indexed batch. An error stops the node.
	Apply(batch *pebble.Batch, entry Entry) (result any, err error)
	// NotifyCommitted is called once the batch of the preceding Apply calls is visible to readers.
	NotifyCommitted()
}

// Config configures Open.
type Config struct {
	Endpoint        *peer.Endpoint
	Metadata        *metastore.Store
	Maps            cluster.MapSource
	NewStateMachine func(cluster.GroupID) StateMachine
	// AcceptsEntry, unless nil, reports whether a follower may append a proposal now. It must not block.
	AcceptsEntry func(group cluster.GroupID, data []byte) bool
	// AcceptsBlockingEntries reports whether a follower may append refused proposals that block the log. It is required
	// with AcceptsEntry, and must not block.
	AcceptsBlockingEntries func() bool
	// OnEntriesAccepted, unless nil, receives the size of each entry of an accepted message. It must not block.
	OnEntriesAccepted func(byteCount int)
	// LacksSpace, unless nil, reports whether a replica must keep a short log, and may take only a snapshot that frees space.
	// It must not block.
	LacksSpace func() bool
	// DelaysSnapshots, unless nil, reports whether a replica must pause between two snapshots, because one may not fit.
	// LacksSpace implies it. It must not block.
	DelaysSnapshots func() bool
	// HasSpace, unless nil, reports whether the state that a snapshot replaces may keep its space until a compaction. It must not block.
	HasSpace func() bool
	// RuntimeFileSystem and RuntimeDirectory hold the sync marker, which is valid only for BootID.
	RuntimeFileSystem vfs.FS
	RuntimeDirectory  string
	BootID            string
	// IsCopy means that the metadata was copied since its last use. Open records that durably.
	IsCopy bool
	// IsOriginal means that the metadata is known to be no copy. Without birth times, neither field is set.
	IsOriginal bool
	// RetainedEntryCount is the number of applied entries that truncation keeps, if they are small. Zero selects the default.
	RetainedEntryCount uint64
	// RetainedLogBytes, unless zero, lowers RetainedEntryCount so that all logs together retain no more.
	RetainedLogBytes uint64
	// IsTruncationSuspended, unless nil, reports whether group must keep its whole log.
	IsTruncationSuspended func(group *Group) bool
	Logger                *slog.Logger
	// OnFatalError is called when metadata cannot be read or written. It must not return. Nil panics.
	OnFatalError func(error)
}

// Host owns the replicas of one node.
type Host struct {
	config Config
	node   cluster.NodeID
	writer *logWriter
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// workers run the groups.
	workers     async.Queue
	startTime   time.Time
	unanswered  unansweredCounts
	notices     noticeQueue
	queueDelays queueDelays
	// tickCount belongs to runTicker.
	tickCount uint64
	// leaderlessCount is the number of replicas that knew no leader at the latest tick.
	leaderlessCount atomic.Int32
	// hasLostReplicas means that the node may have had a replica of a group of which it has no row.
	hasLostReplicas bool

	// ticketLock is held during updateTicket.
	ticketLock chan struct{}
	redeemer   ticketRedeemer
	beacons    beaconState
	skips      skipState
	// isStopping is set by AnnounceStop.
	isStopping       atomic.Bool
	wonElectionCount atomic.Int64
	// creations holds leaders' messages for replicas that do not exist yet. On overflow they are dropped.
	creations chan envelope
	// lifecycle, a semaphore of one, serializes the creation and destruction of replicas.
	lifecycle chan struct{}
	// snapshotSlots bounds the outgoing snapshots, besides the one that each node has in reservedSnapshotSlots.
	snapshotSlots chan struct{}
	// reservedSnapshotSlots maps a cluster.NodeID to a semaphore of one.
	reservedSnapshotSlots sync.Map
	// firstSumSlot, a semaphore of one, serializes the scans of startFirstSum.
	firstSumSlot chan struct{}
	// comparisons holds the nodes that await compareLeader. pendingComparisons has them until it has ended.
	comparisons        chan cluster.NodeID
	pendingComparisons sync.Map
	// savedHolders maps a cluster.NodeID to its durable transport.Holder. holderWrite is a semaphore of one.
	savedHolders sync.Map
	holderWrite  chan struct{}

	mutex  sync.RWMutex
	groups map[cluster.GroupID]*Group
	// sortedGroups has the values of groups in the order of their IDs. Each change replaces it.
	sortedGroups []*Group
	// watchers are called for each new replica, under mutex.
	watchers map[*func(*Group)]struct{}
}

// Open loads the node's replicas, registers the peer methods and starts the groups.
func Open(config Config) (*Host, error) {
	if config.RetainedEntryCount == 0 {
		config.RetainedEntryCount = defaultRetainedEntryCount
	}
	h := &Host{
		config:        config,
		node:          config.Endpoint.Node(),
		creations:     make(chan envelope, 256),
		comparisons:   make(chan cluster.NodeID, 64),
		lifecycle:     make(chan struct{}, 1),
		snapshotSlots: make(chan struct{}, maxOutgoingSnapshotCount),
		firstSumSlot:  make(chan struct{}, 1),
		holderWrite:   make(chan struct{}, 1),
		watchers:      map[*func(*Group)]struct{}{},
		startTime:     time.Now(),
		notices:       noticeQueue{wakeup: make(chan struct{}, 1)},
		groups:        map[cluster.GroupID]*Group{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	if err := h.load(); err != nil {
		h.cancel()
		return nil, err
	}
	config.Endpoint.Receive(raftMethod, h.receiveMessage)
	config.Endpoint.Receive(heartbeatMethod, h.receiveHeartbeat)
	config.Endpoint.Receive(heartbeatAnswerMethod, h.receiveHeartbeatAnswer)
	config.Endpoint.OnDisconnect(h.handleDisconnect)
	config.Endpoint.SetLogHooks(transport.LogHooks{
		MeasureSync: h.writer.measureSync, OnSlowNode: h.handleSlowNode, OnLateRequest: h.queueComparison, GetQueueAllowance: h.queueDelays.getAllowance,
	})
	termsMethod.HandleInline(config.Endpoint, h.handleTerms)
	readIndexesMethod.Handle(config.Endpoint, h.handleReadIndexes)
	h.registerTicketHandlers()
	probeMethod.Handle(config.Endpoint, h.handleProbe)
	config.Endpoint.Receive(beaconMethod, h.receiveBeacon)
	lastBeaconMethod.Handle(config.Endpoint, h.handleLastBeacon)
	quarantinedLogMethod.Handle(config.Endpoint, h.handleQuarantinedLog)
	snapshotMethod.HandleWithBodies(config.Endpoint, h.handleSnapshotPage)
	h.tasks.Go(func() { h.writer.run(h.ctx) })
	h.tasks.Go(h.runTicker)
	h.tasks.Go(h.runBeacons)
	h.tasks.Go(h.runSkips)
	h.tasks.Go(h.runNotices)
	h.tasks.Go(h.runLeaderTimeouts)
	h.tasks.Go(h.runCreations)
	h.tasks.Go(h.runComparisons)
	h.tasks.Go(h.runRemovalChecks)
	for _, group := range h.ListGroups() {
		group.start()
	}
	return h, nil
}

func (h *Host) load() error {
	ids, err := listStoredGroups(h.config.Metadata)
	if err != nil {
		return err
	}
	if h.hasLostReplicas, err = metastore.GetRow(h.config.Metadata, makeLostReplicasKey(), nil); err != nil {
		return err
	}
	if err := h.loadHolders(); err != nil {
		return err
	}
	if err := deleteAllOrphanedRows(h.config.Metadata, ids); err != nil {
		return fmt.Errorf("delete orphaned rows: %w", err)
	}
	if err := h.resetSnapshotDirectory(); err != nil {
		return err
	}
	if err := h.loadSkipState(ids); err != nil {
		return err
	}
	marker, err := openMarker(h.config, h.node, ids)
	if err != nil {
		return err
	}
	h.writer = newLogWriter(h, marker)
	for _, id := range ids {
		if h.groups[id], err = loadGroup(h, id); err != nil {
			return errors.Join(err, marker.close())
		}
		h.sortedGroups = append(h.sortedGroups, h.groups[id])
	}
	return nil
}

// Close stops every group and writes the tokens that PrepareStop planned. It does not transfer leadership.
func (h *Host) Close() error {
	h.cancel()
	h.lifecycle <- struct{}{}
	for _, group := range h.ListGroups() {
		group.stop()
	}
	h.tasks.Wait()
	h.workers.Close()
	return errors.Join(h.writeTokens(), h.writer.marker.close())
}

// GetGroup returns the node's replica of group, or nil.
func (h *Host) GetGroup(group cluster.GroupID) *Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.groups[group]
}

func (h *Host) getEntryCacheShare() int64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return entryCacheBytes / int64(max(len(h.groups), 1))
}

// ListGroups returns the node's replicas in group order. The caller must not modify the slice.
func (h *Host) ListGroups() []*Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.sortedGroups
}

// setGroup makes group the node's replica of id, or removes that replica if group is nil.
func (h *Host) setGroup(id cluster.GroupID, group *Group) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, isFound := slices.BinarySearchFunc(h.sortedGroups, id, func(other *Group, id cluster.GroupID) int { return cmp.Compare(other.id, id) })
	earlier, later := h.sortedGroups[:index], h.sortedGroups[index:]
	if isFound {
		later = later[1:]
	}
	if group == nil {
		delete(h.groups, id)
		h.sortedGroups = slices.Concat(earlier, later)
		return
	}
	h.groups[id], h.sortedGroups = group, slices.Concat(earlier, []*Group{group}, later)
	for watcher := range h.watchers {
		(*watcher)(group)
	}
}

// RunForEachGroup costs a goroutine for each replica, so work that is usually idle uses RunTasks. It calls run once for
// each present and future replica, on a goroutine of its own and with a context
// that ends with ctx or with the replica. It returns when ctx has ended and every call has returned.
func (h *Host) RunForEachGroup(ctx context.Context, run func(context.Context, *Group)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	h.watchGroups(ctx, func(group *Group) {
		calls.Go(func() {
			groupCtx, cancel := context.WithCancel(group.ctx)
			defer cancel()
			defer context.AfterFunc(ctx, cancel)()
			run(groupCtx, group)
		})
	})
}

// watchGroups calls watcher, which must not block, for each present and future replica. It returns when ctx has ended.
func (h *Host) watchGroups(ctx context.Context, watcher func(*Group)) {
	h.mutex.Lock()
	h.watchers[&watcher] = struct{}{}
	for _, group := range h.sortedGroups {
		watcher(group)
	}
	h.mutex.Unlock()
	<-ctx.Done()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.watchers, &watcher)
}

func (h *Host) getUptime() time.Duration { return time.Since(h.startTime) }

// IsDiskStalled reports whether a log sync has been running for diskStallTimeout.
func (h *Host) IsDiskStalled() bool { return h.writer.isStalled() }

// IsDiskHung reports whether a log sync has been running for diskHangTimeout, or the syncs are persistently too slow for a replica.
func (h *Host) IsDiskHung() bool {
	return h.writer.getSyncAge() > diskHangTimeout || h.writer.isPersistentlySlow.Load()
}

// CountWonElections returns how often a replica has become a leader since Open.
func (h *Host) CountWonElections() int64 { return h.wonElectionCount.Load() }

func (h *Host) handleDisconnect(node cluster.NodeID) {
	for _, group := range h.ListGroups() {
		if group.status.Load().Leader.Node() == node {
			group.post(func() { group.replaceDisconnectedLeader(node) })
		}
	}
}

// syncMetadata makes every earlier metadata write durable.
func (h *Host) syncMetadata() error { return h.config.Metadata.LogData(nil, pebble.Sync) }

// requireNoError stops the node after a metadata error, because a replica cannot skip a write or an entry.
func (h *Host) requireNoError(err error) {
	if err == nil {
		return
	}
	if pebble.IsCorruptionError(err) {
		// Only this goroutine ends. The node closes its components and salvages the database.
		h.config.Metadata.ReportCorruption(err)
		runtime.Goexit()
	}
	err = fmt.Errorf("raft storage: %w", err)
	if h.config.OnFatalError != nil {
		h.config.OnFatalError(err)
	}
	panic(err)
}

func isLeaderMessage(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}
