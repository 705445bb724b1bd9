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

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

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
	// SnapshotIndex is the result of GetSnapshotIndex. It changes after the rows, and before AppliedIndex.
	SnapshotIndex uint64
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
	// exited is closed when the group has run for the last time.
	exited chan struct{}

	status            atomic.Pointer[Status]
	termView          atomic.Pointer[TermView]
	appliedIndex      atomic.Uint64
	pendingWriteCount atomic.Int32
	lineage           atomic.Pointer[lineageState]
	plannedToken      atomic.Pointer[token]
	// isExecuting means that run has begun and has not become idle. The group may then be blocked.
	isExecuting atomic.Bool
	// isTentative mirrors startupCheck.isTentative.
	isTentative  atomic.Bool
	refusedEntry atomic.Pointer[refusedEntry]
	// isComparingHistory means that the goroutine of startHistoryComparison runs.
	isComparingHistory atomic.Bool
	// leaderContact is the Host.getUptime of the latest message from the leader.
	leaderContact atomic.Int64
	// lastLeaderNode is the sender of the latest leader message that arrived during the start-up check.
	lastLeaderNode atomic.Uint64
	writesDone     chan struct{}
	// runFunction is run, allocated once.
	runFunction func()
	// incomingSnapshot holds the transfer in progress, or nil. Taking the value locks it.
	incomingSnapshot chan *incomingSnapshot
	// nextShrinkTime is the earliest start of a snapshot while the node lacks space. incomingSnapshot guards it.
	nextShrinkTime time.Time

	mutex   sync.Mutex
	inbox   inbox
	summary summary
	// isRunning means that the group is queued or has a goroutine, has not started or has stopped.
	isRunning    bool
	skippedNodes []cluster.NodeID
	// statusTasks is immutable.
	statusTasks []*Task

	// Only the group's goroutine uses the remaining fields.
	round     inbox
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
	// registrations has the lineage of this replica that some members have recorded.
	registrations map[cluster.ReplicaID]uint64
	// cancelRegistration ends the goroutines of registerWithMembers.
	cancelRegistration context.CancelFunc
	// checkpoints are the newest views, some of which may have ended.
	checkpoints []checkpointView
	// queuedSnapshots has the replicas whose snapshot waits for one of Host.snapshotSlots.
	queuedSnapshots map[cluster.ReplicaID]bool
	// sentSnapshots has the replicas that are receiving a snapshot or catching up after one.
	sentSnapshots map[cluster.ReplicaID]sentSnapshot
	// snapshotPageTime, unless nil, is when this replica last delivered a page. snapshotFailure may be nil too.
	snapshotPageTime atomic.Pointer[time.Time]
	snapshotFailure  atomic.Pointer[SnapshotFailure]
	// memberPositions has the latest samples of OfferSnapshot.
	memberPositions map[cluster.ReplicaID]memberPosition
	// received has the rows of the snapshot message that is being stepped.
	received *incomingSnapshot
	// receivedTerms and receivedDigest belong to the same snapshot.
	receivedTerms  termHistory
	receivedDigest *rowdigest.Digest
	scratch        []byte
	// otherMembers caches listOtherMembers for the membership of otherMembersGeneration.
	otherMembers           []cluster.ReplicaID
	otherMembersGeneration uint32
}

func loadGroup(host *Host, id cluster.GroupID) (*Group, error) {
	g := &Group{
		host:               host,
		id:                 id,
		machine:            host.config.NewStateMachine(id),
		exited:             make(chan struct{}),
		writesDone:         make(chan struct{}, 1),
		isRunning:          true,
		incomingSnapshot:   make(chan *incomingSnapshot, 1),
		storage:            storage{host: host, group: id},
		queuedSnapshots:    map[cluster.ReplicaID]bool{},
		sentSnapshots:      map[cluster.ReplicaID]sentSnapshot{},
		memberPositions:    map[cluster.ReplicaID]memberPosition{},
		restartedVoters:    map[cluster.ReplicaID]bool{},
		registrations:      map[cluster.ReplicaID]uint64{},
		cancelRegistration: func() {},
	}
	g.incomingSnapshot <- nil
	g.runFunction = g.run
	g.digest.tracker = newTracker(id, g.machine)
	if err := finishInstall(host.config.Metadata, id); err != nil {
		return nil, fmt.Errorf("install snapshot of group %s: %w", id, err)
	}
	var check *checkRow
	var lineage *lineageRow
	var snapshotIndex uint64
	for _, row := range []namedRow{
		{rowReplica, &g.replica}, {rowHardState, &g.storage.state}, {rowApplied, &g.storage.applied},
		{rowTruncated, &g.storage.truncated}, {rowMembership, &g.storage.membership}, {rowCheck, &check}, {rowLineage, &lineage},
		{rowTerms, &g.storage.terms}, {rowCopiedLog, &g.copiedLog}, {rowSnapshot, &snapshotIndex},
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
	g.status.Store(&Status{ID: g.replica, Membership: g.storage.membership, SnapshotIndex: snapshotIndex, Changed: make(chan struct{})})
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
	g.wakeTasks()
}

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
		g.notices.isProbing = true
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
	g.raft, g.notices = node, commitNotices{}
	g.handleRoleChange(&raft.SoftState{RaftState: raft.StateFollower})
}

// raftLogger logs at debug level, because elections are routine. Panics keep their message.
type raftLogger struct {
	*raft.DefaultLogger
	isEnabled bool
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}, logger.Enabled(context.Background(), slog.LevelDebug)}
}

// Infof formats nothing that the handler would discard. Raft calls it about ten times for each election or membership change.
func (l raftLogger) Infof(format string, values ...any) {
	if l.isEnabled {
		l.DefaultLogger.Infof(format, values...)
	}
}
