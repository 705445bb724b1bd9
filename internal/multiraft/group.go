package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// maxInboxLength bounds a group's queued peer messages (dropped on overflow), proposals and reads (refused).
const maxInboxLength = 8192

// Status is a replica's view of its group.
type Status struct {
	ID cluster.ReplicaID
	// Leader is zero during an election.
	Leader   cluster.ReplicaID
	IsLeader bool
	// Leader last changed in Term, at LeaderChangeTime.
	Term             uint64
	LeaderChangeTime time.Time
	// Membership has generation zero until a new replica has installed its first snapshot.
	Membership   cluster.Membership
	AppliedIndex uint64
	// QuarantinedMembers have asked to be replaced. Some may have left Membership since.
	QuarantinedMembers []cluster.ReplicaID
	// AwaitedNodes are the voters without whose answer or log the start-up check cannot finish.
	AwaitedNodes []cluster.NodeID
	State        StartupState
	// HasWrongRows means that the replica has found its rows to differ from their digest. It then sends no snapshot.
	HasWrongRows bool
	// SentSnapshotCount counts the snapshots that this replica has delivered since its start.
	SentSnapshotCount int
	// Changed is closed when a field other than AppliedIndex and AwaitedNodes changes.
	Changed chan struct{}
}

// inbox is the work that other goroutines have queued for a group.
type inbox struct {
	messages, storageResponses []*raftpb.Message
	proposals                  []*proposal
	reads                      []*readRequest
	tasks                      []func()
	isTickDue                  bool
}

// Group is the node's replica of one Raft group.
type Group struct {
	host    *Host
	id      cluster.GroupID
	replica cluster.ReplicaID
	machine StateMachine
	logger  *slog.Logger
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	// exited is closed when the group's goroutine has returned.
	exited chan struct{}

	status            atomic.Pointer[Status]
	termView          atomic.Pointer[TermView]
	appliedIndex      atomic.Uint64
	pendingWriteCount atomic.Int32
	lineage           atomic.Pointer[lineageState]
	plannedToken      atomic.Pointer[token]
	// isTentative mirrors startupCheck.isTentative.
	isTentative  atomic.Bool
	refusedEntry atomic.Pointer[refusedEntry]
	// isComparingHistory means that the goroutine of startHistoryComparison runs.
	isComparingHistory atomic.Bool
	// unansweredHeartbeatCount is the number of other members minus the heartbeat responses since the leader's last tick.
	unansweredHeartbeatCount atomic.Int32
	// lastLeaderNode is the sender of the latest leader message that arrived during the start-up check.
	lastLeaderNode atomic.Uint64
	writesDone     chan struct{}
	wakeup         chan struct{}
	// incomingSnapshot holds the transfer in progress, or nil. Taking the value locks it.
	incomingSnapshot chan *incomingSnapshot
	// nextShrinkTime is the earliest start of a snapshot while the node lacks space. incomingSnapshot guards it.
	nextShrinkTime time.Time

	mutex        sync.Mutex
	inbox        inbox
	skippedNodes []cluster.NodeID

	// Only the group's goroutine uses the remaining fields.
	raft      *raft.RawNode
	storage   storage
	check     *startupCheck
	election  election
	proposals proposalTable
	reads     readQueue
	notices   commitNotices
	digest    digestState
	// copiedLog is the value of rowCopiedLog, or nil.
	copiedLog *EntryID
	// committedEntry is the latest one that a voter had applied when this replica's lineage was confirmed.
	committedEntry EntryID
	// restartedVoters have begun a new lineage while this replica led in its term, and have not answered it since.
	restartedVoters map[cluster.ReplicaID]bool
	// isRemoved means that the replica has saved its unproven entries, and accepts no message until it is destroyed.
	isRemoved bool
	// comparedSenders are outside the membership, and have shown no other history since it changed.
	comparedSenders []cluster.ReplicaID
	// cancelRegistration ends the goroutines of registerWithMembers.
	cancelRegistration context.CancelFunc
	// checkpoints are the newest views, some of which may have ended.
	checkpoints []checkpointView
	// queuedSnapshots has the replicas whose snapshot waits for one of Host.snapshotSlots.
	queuedSnapshots map[cluster.ReplicaID]bool
	// sentSnapshots has the replicas that are receiving a snapshot or catching up after one.
	sentSnapshots map[cluster.ReplicaID]sentSnapshot
	// memberPositions has the latest samples of OfferSnapshot.
	memberPositions map[cluster.ReplicaID]memberPosition
	// receivedSnapshotPath names the rows of the snapshot message that is being stepped.
	receivedSnapshotPath string
	// receivedTerms and receivedDigest belong to the same snapshot.
	receivedTerms  termHistory
	receivedDigest *rowdigest.Digest
	scratch        []byte
}

func loadGroup(host *Host, id cluster.GroupID) (*Group, error) {
	g := &Group{
		host:               host,
		id:                 id,
		machine:            host.config.NewStateMachine(id),
		exited:             make(chan struct{}),
		writesDone:         make(chan struct{}, 1),
		wakeup:             make(chan struct{}, 1),
		incomingSnapshot:   make(chan *incomingSnapshot, 1),
		storage:            storage{host: host, group: id},
		queuedSnapshots:    map[cluster.ReplicaID]bool{},
		sentSnapshots:      map[cluster.ReplicaID]sentSnapshot{},
		memberPositions:    map[cluster.ReplicaID]memberPosition{},
		restartedVoters:    map[cluster.ReplicaID]bool{},
		cancelRegistration: func() {},
	}
	g.incomingSnapshot <- nil
	g.digest.tracker = newTracker(id, g.machine)
	if err := finishInstall(host.config.Metadata, id); err != nil {
		return nil, fmt.Errorf("install snapshot of group %s: %w", id, err)
	}
	var check *checkRow
	var lineage *lineageRow
	for _, row := range []namedRow{
		{rowReplica, &g.replica}, {rowHardState, &g.storage.state}, {rowApplied, &g.storage.applied},
		{rowTruncated, &g.storage.truncated}, {rowMembership, &g.storage.membership}, {rowCheck, &check}, {rowLineage, &lineage},
		{rowTerms, &g.storage.terms}, {rowCopiedLog, &g.copiedLog},
	} {
		if _, err := metastore.GetRow(host.config.Metadata, makeRowKey(id, row.name), row.value); err != nil {
			return nil, fmt.Errorf("load group %s: %w", id, err)
		}
	}
	if err := g.machine.Load(host.config.Metadata); err != nil {
		return nil, fmt.Errorf("load state of group %s: %w", id, err)
	}
	// A change of the commit index alone is not written.
	g.storage.state.Commit = max(g.storage.state.Commit, g.storage.applied.Index)
	g.logger = host.config.Logger.With("group", id.String(), "replica", g.replica.String())
	g.ctx, g.cancel = context.WithCancel(host.ctx)
	g.appliedIndex.Store(g.storage.applied.Index)
	g.status.Store(&Status{ID: g.replica, Membership: g.storage.membership, Changed: make(chan struct{})})
	if err := g.loadDigest(); err != nil {
		return nil, fmt.Errorf("load digest of group %s: %w", id, err)
	}
	g.loadCheck(check, lineage)
	return g, nil
}

// ID returns the group's ID.
func (g *Group) ID() cluster.GroupID { return g.id }

// GetStateMachine returns the value that Config.NewStateMachine created for this replica.
func (g *Group) GetStateMachine() StateMachine { return g.machine }

// Context ends when the replica stops, which happens before its rows are deleted.
func (g *Group) Context() context.Context { return g.ctx }

// GetStatus returns the replica's current view without blocking.
func (g *Group) GetStatus() *Status {
	status := *g.status.Load()
	status.AppliedIndex = g.appliedIndex.Load()
	return &status
}

func (g *Group) updateStatus(update func(*Status)) {
	previous := g.status.Load()
	status := *previous
	update(&status)
	status.Changed = make(chan struct{})
	g.status.Store(&status)
	close(previous.Changed)
}

func (g *Group) start() { g.tasks.Go(g.run) }

// stop returns once the group has no goroutine and, unless the host is closing, no write in progress.
func (g *Group) stop() {
	g.cancel()
	g.tasks.Wait()
	g.waitForWrites()
	g.discardSnapshot(<-g.incomingSnapshot)
}

// waitForWrites reports whether all submitted log writes became durable before the host closed.
func (g *Group) waitForWrites() bool {
	for g.pendingWriteCount.Load() > 0 {
		select {
		case <-g.host.ctx.Done():
			return false
		case <-g.writesDone:
		}
	}
	return true
}

func (g *Group) enqueue(add func(*inbox)) {
	g.mutex.Lock()
	add(&g.inbox)
	g.mutex.Unlock()
	async.Signal(g.wakeup)
}

func (g *Group) deliver(message *raftpb.Message) {
	g.enqueue(func(in *inbox) { in.messages, _ = appendBounded(in.messages, message) })
}

func appendBounded[T any](queue []T, item T) (_ []T, isAdded bool) {
	if len(queue) >= maxInboxLength {
		return queue, false
	}
	return append(queue, item), true
}

// post runs task on the group's goroutine.
func (g *Group) post(task func()) { g.enqueue(func(in *inbox) { in.tasks = append(in.tasks, task) }) }

// callInGroup runs task on the group's goroutine and returns its result.
func callInGroup[T any](ctx context.Context, g *Group, task func() T) (T, error) {
	result := make(chan T, 1)
	g.post(func() { result <- task() })
	return awaitResult(ctx, g, result)
}

func awaitResult[T any](ctx context.Context, g *Group, result <-chan T) (value T, err error) {
	select {
	case value = <-result:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-g.ctx.Done():
		return value, ErrStopped
	}
}

func (g *Group) run() {
	defer close(g.exited)
	g.election.timer = time.NewTimer(leaderTimeout)
	defer g.election.timer.Stop()
	g.notices.timer = time.NewTimer(maxNoticeDelay)
	defer g.notices.timer.Stop()
	g.restartRaft()
	g.resumeCheck()
	g.startFirstSum()
	var in inbox
	for {
		g.processReady()
		select {
		case <-g.ctx.Done():
			return
		case <-g.election.timer.C:
			g.handleElectionTimer()
		case <-g.notices.timer.C:
			g.sendNotices()
		case <-g.wakeup:
			g.mutex.Lock()
			in, g.inbox = g.inbox, in
			g.mutex.Unlock()
			g.processInbox(&in)
		}
	}
}

// processInbox handles the queued work and leaves in empty.
func (g *Group) processInbox(in *inbox) {
	for _, response := range in.storageResponses {
		// Raft returns an error only for a replica that is no longer a member.
		_ = g.raft.Step(response)
	}
	for _, message := range in.messages {
		g.stepPeerMessage(message)
	}
	if in.isTickDue {
		g.tickLeader()
	}
	g.propose(in.proposals)
	g.reads.add(in.reads)
	for _, task := range in.tasks {
		// A task sees a storage and a status that reflect every message stepped so far.
		g.processReady()
		task()
	}
	*in = inbox{
		messages: resetSlice(in.messages), storageResponses: resetSlice(in.storageResponses),
		proposals: resetSlice(in.proposals), reads: resetSlice(in.reads),
	}
}

func resetSlice[T any](items []T) []T {
	clear(items)
	return items[:0]
}

func (g *Group) stepPeerMessage(message *raftpb.Message) {
	if !g.isAdmittedByCheck(message) || !g.isAdmittedByHistory(message) {
		return
	}
	if !g.isAdmittedByElection(message) {
		return
	}
	if g.isForeignAcknowledgement(message) {
		g.stopForDivergence(cluster.ReplicaID(message.GetFrom()))
		return
	}
	if message.GetType() == raftpb.MsgReadIndex && !g.canConfirmReads() {
		g.reads.deferPeerRequest(message)
		return
	}
	// Raft repeats its probe of a lagging follower for each heartbeat response, and a resumed node sends many at once.
	g.storage.isProbing = message.GetType() == raftpb.MsgHeartbeatResp
	// Raft returns an error only for a response from a replica that is no longer a member.
	_ = g.raft.Step(message)
	g.storage.isProbing = false
	if isLeaderMessage(message) && message.GetTerm() >= g.storage.state.Term {
		g.recordLeaderContact()
	} else if message.GetType() == raftpb.MsgHeartbeatResp {
		g.unansweredHeartbeatCount.Add(-1)
		delete(g.restartedVoters, cluster.ReplicaID(message.GetFrom()))
	}
}

// restartRaft rebuilds the Raft node from storage, as a restart of the process would. No write is in progress.
func (g *Group) restartRaft() {
	g.withdrawTerm()
	g.enqueue(func(in *inbox) { in.storageResponses = nil })
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.replica),
		HeartbeatTick:             1,
		ElectionTick:              int(quorumTimeout / heartbeatInterval),
		Storage:                   &g.storage,
		Applied:                   g.storage.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             256 << 10,
		MaxCommittedSizePerReady:  1 << 20,
		MaxUncommittedEntriesSize: 16 << 20,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          2 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(g.logger),
	})
	g.host.requireNoError(err)
	g.raft = node
	g.handleRoleChange(&raft.SoftState{RaftState: raft.StateFollower})
}

// newRaftLogger logs at debug level, because elections are routine. Panics keep their message.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
