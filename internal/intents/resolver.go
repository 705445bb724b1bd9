package intents

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// maxHeldBodies bounds the bodies that the resolutions of a node hold in memory. Further ones wait.
	maxHeldBodies = 4
	// roundTimeout bounds one attempt to decide an intent. The pause before the next doubles up to maxRoundInterval.
	roundTimeout     = 5 * time.Second
	minRoundInterval = 4 * time.Millisecond
	maxRoundInterval = 500 * time.Millisecond
	// warningInterval paces the log messages about an intent that cannot be decided.
	warningInterval = 30 * time.Second
)

var (
	// inspectBody reports on the chunk's body.
	inspectBody = peer.Method[shardrpc.StoreRequest, inspection]{Name: "shard.fence-intent", Class: transport.ClassMetadata}
	// storeBody is inspectBody after it has stored one body, for which it may use the reserve of repair.
	storeBody = peer.Method[shardrpc.StoreRequest, inspection]{Name: "shard.store-intent", Class: transport.ClassBody}
)

type bodyState uint8

const (
	// bodyUnknown means that a copy may be on a disk that is out of service, or unreadable at present.
	bodyUnknown bodyState = iota
	bodyAbsent
	bodyStored
)

type inspection struct {
	// Witness.Replica is zero if the node has none. Witness.DiskSetID is zero unless the disks show no sign of having had
	// the body. Key 2 is reserved.
	Witness object.Witness `cbor:"1,keyasint"`
	Body    bodyState      `cbor:"3,keyasint,omitempty"`
}

// UndecidedWrite describes an open intent for an operator.
type UndecidedWrite struct {
	Key          string           `cbor:"1,keyasint,omitempty"`
	AwaitedNodes []cluster.NodeID `cbor:"2,keyasint,omitempty"`
	Bucket       cluster.BucketID `cbor:"3,keyasint,omitempty"`
	// IsLost means that no node has the body although a quorum may have had it, and that WriteOff would abort the intent.
	IsLost bool `cbor:"4,keyasint,omitempty"`
}

// Config configures Start.
type Config struct {
	Endpoint *peer.Endpoint
	Host     *multiraft.Host
	Metadata *metastore.Store
	Bodies   *chunkstore.Store
	Maps     cluster.MapSource
	Logger   *slog.Logger
}

// Resolver decides the open intents of the shards that a node leads, and answers the resolvers of other nodes.
type Resolver struct {
	config     Config
	cancel     context.CancelFunc
	tasks      sync.WaitGroup
	heldBodies *semaphore.Weighted
}

// Start registers the peer methods and starts to watch the replicas' tables.
func Start(config Config) *Resolver {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Resolver{config: config, cancel: cancel, heldBodies: semaphore.NewWeighted(maxHeldBodies)}
	WriteOff.Handle(config.Endpoint, r.handleWriteOff)
	inspectBody.Handle(config.Endpoint, r.handleInspectBody)
	storeBody.HandleWithBodies(config.Endpoint, r.handleStoreBody)
	r.tasks.Go(func() { config.Host.RunTasks(ctx, r.startTask) })
	return r
}

// Close stops the resolutions.
func (r *Resolver) Close() {
	r.cancel()
	r.tasks.Wait()
}

// getShard returns the node's replica of a shard, or nil if it has none or that replica has no state yet.
func (r *Resolver) getShard(id cluster.GroupID) *multiraft.Group {
	if group := r.config.Host.GetGroup(id); group != nil && id != cluster.ControlGroup && group.GetStatus().Membership.Generation > 0 {
		return group
	}
	return nil
}

func (r *Resolver) handleInspectBody(ctx context.Context, _ cluster.NodeID, request *shardrpc.StoreRequest) (*inspection, error) {
	response, id, bodies := &inspection{}, request.Reference.ID, r.config.Bodies
	if group := r.getShard(request.Shard); group != nil {
		response.Witness.Replica = group.GetStatus().ID
	}
	space := chunkstore.GetShardSpace(request.Shard)
	isStored, err := bodies.HasCountedBody(space, id)
	if isStored {
		response.Body = bodyStored
	} else if !bodies.MayHaveIntactCopy(ctx, space, id) {
		if bodies.HasUnresolvedDamage() {
			// The check in progress may yet find a loss.
			return response, err
		}
		response.Body = bodyAbsent
		hasLostBodies, lossErr := inventory.HasLostBodies(r.config.Metadata)
		if err = errors.Join(err, lossErr); !hasLostBodies && errors.Is(bodies.Verify(ctx, space, id), chunk.ErrMissing) {
			response.Witness.DiskSetID = bodies.GetDiskSetID()
		}
	}
	return response, err
}

func (r *Resolver) handleStoreBody(ctx context.Context, from cluster.NodeID, request *shardrpc.StoreRequest, bodies []*buffer.Buffer) (*inspection, []*buffer.Buffer, error) {
	if len(bodies) != 1 || bodies[0] == nil {
		return nil, nil, fmt.Errorf("store request has %d bodies, expected 1", len(bodies))
	}
	if err := request.Reference.VerifyBuffer(bodies[0]); err != nil {
		return nil, nil, err
	}
	if err := r.config.Bodies.Put(ctx, chunkstore.ClassUrgentRepair, chunkstore.Body{Space: chunkstore.GetShardSpace(request.Shard), Reference: request.Reference, Data: bodies[0]}); err != nil {
		return nil, nil, err
	}
	response, err := r.handleInspectBody(ctx, from, request)
	return response, nil, err
}

// resolveGroup starts the resolution of each open intent while this replica leads its shard.
func (r *Resolver) startTask(task *multiraft.Task) multiraft.Step {
	if task.Group.ID() == cluster.ControlGroup {
		return func() time.Duration { return 0 }
	}
	table := GetTable(task.Group)
	table.task.Store(task)
	return func() time.Duration {
		r.resolveGroup(task.Context, task.Group, table)
		return 0
	}
}

// resolveGroup returns when table has no open intent.
func (r *Resolver) resolveGroup(ctx context.Context, group *multiraft.Group, table *Table) {
	var resolutions sync.WaitGroup
	defer resolutions.Wait()
	// runningIDs is the set of object.IntentID with a goroutine in resolutions.
	var runningIDs sync.Map
	for open := table.listOpen(); len(open) > 0 && ctx.Err() == nil; open = table.listOpen() {
		status := group.GetStatus()
		for _, intent := range open {
			if !status.IsLeader {
				break
			}
			if _, isRunning := runningIDs.LoadOrStore(intent.GetID(), true); !isRunning {
				resolutions.Go(func() {
					defer async.Signal(table.opened)
					defer runningIDs.Delete(intent.GetID())
					r.resolveIntent(ctx, group, intent)
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-status.Changed:
		case <-table.opened:
		}
	}
}

// commitDecision appends an entry that carries only decision.
func commitDecision(ctx context.Context, group *multiraft.Group, decision object.Decision) error {
	command := &object.Command{DecideIntents: &object.DecideIntents{}, Decisions: []object.Decision{decision}}
	_, err := group.Propose(ctx, object.EncodeEntry(command, cluster.Version2))
	return err
}

// resolveIntent returns when intent is closed or the replica no longer leads.
func (r *Resolver) resolveIntent(ctx context.Context, group *multiraft.Group, intent *shard.OpenIntent) {
	defer GetTable(group).undecided.Store(nil)
	warningTime := time.Now()
	for delay := minRoundInterval; group.GetStatus().IsLeader && shard.FindIntent(GetTable(group).listOpen(), intent.GetID()) != nil; delay = min(2*delay, maxRoundInterval) {
		err := r.decideIntent(ctx, group, intent)
		if err != nil && time.Since(warningTime) >= warningInterval {
			warningTime = time.Now()
			r.config.Logger.Warn("an interrupted write is undecided, and requests for its key are refused",
				"shard", group.ID().String(), "key", intent.Command.Key, "error", err)
		}
		if !async.Sleep(ctx, delay) {
			return
		}
	}
}

// decideIntent proposes a decision, or records for status why there is none.
func (r *Resolver) decideIntent(ctx context.Context, group *multiraft.Group, intent *shard.OpenIntent) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	found, err := r.collectEvidence(ctx, group, intent)
	if err == nil {
		decision := found.findDecision()
		r.config.Logger.Info("deciding an interrupted write of an earlier release", "shard", group.ID().String(), "key", intent.Command.Key,
			"takes_effect", len(decision.Receipts) > 0)
		return commitDecision(ctx, group, *decision)
	}
	if found != nil {
		GetTable(group).undecided.Store(&UndecidedWrite{intent.Command.Key, found.listAwaitedNodes(), intent.Command.Bucket.ID, found.isAbsentEverywhere()})
	}
	return err
}

// collectEvidence returns as soon as the answers allow a decision, so that it waits for no node that it can do without.
// Otherwise it returns an error, with the evidence if it has asked the nodes. The caller must cancel ctx afterwards.
func (r *Resolver) collectEvidence(ctx context.Context, group *multiraft.Group, intent *shard.OpenIntent) (*evidence, error) {
	clusterMap := r.config.Maps.GetMap()
	if clusterMap == nil || clusterMap.IsObsolete() {
		return nil, errors.New("the cluster version has not risen yet")
	}
	found := &evidence{intent, group.GetStatus().Membership, clusterMap, map[cluster.NodeID]*inspection{}}
	type nodeAnswer struct {
		node     cluster.NodeID
		response *inspection
		err      error
	}
	request, nodes := &shardrpc.StoreRequest{Shard: group.ID(), Reference: intent.GetReference().RemoveSeal()}, found.listNodes()
	// Each node is asked once and gets at most one copy.
	answers, pendingCount := make(chan nodeAnswer, 2*len(nodes)), 0
	startCall := func(node cluster.NodeID, call func() (*inspection, error)) {
		pendingCount++
		r.tasks.Go(func() {
			response, err := call()
			answers <- nodeAnswer{node, response, err}
		})
	}
	for _, node := range nodes {
		startCall(node, func() (*inspection, error) { return inspectBody.Call(ctx, r.config.Endpoint, node, request) })
	}
	failure, isCopying := errors.New("no quorum has stored the chunk"), map[cluster.NodeID]bool{}
	for ; pendingCount > 0; pendingCount-- {
		answer := <-answers
		if answer.err != nil {
			failure = fmt.Errorf("%w; node %s: %w", failure, answer.node, answer.err)
		}
		if answer.err == nil || !isCopying[answer.node] {
			found.answers[answer.node] = answer.response
		}
		if found.findDecision() != nil {
			return found, nil
		}
		sources, targets := found.planCopies()
		for _, target := range targets {
			if !isCopying[target] {
				isCopying[target] = true
				startCall(target, func() (*inspection, error) { return r.copyBody(ctx, request, sources, target) })
			}
		}
	}
	return found, failure
}

// copyBody sends target the body from the first of sources that has a good copy.
func (r *Resolver) copyBody(ctx context.Context, request *shardrpc.StoreRequest, sources []cluster.NodeID, target cluster.NodeID) (*inspection, error) {
	if err := r.heldBodies.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.heldBodies.Release(1)
	for _, source := range sources {
		_, bodies, _ := shardrpc.ReadBody.CallWithBodies(ctx, r.config.Endpoint, source, &shardrpc.ReadRequest{Shard: request.Shard, ID: request.Reference.ID})
		if len(bodies) == 1 && bodies[0] != nil && request.Reference.Verify(bodies[0].Bytes()) == nil {
			response, _, err := storeBody.CallWithBodies(ctx, r.config.Endpoint, target, request, bodies[0])
			bodies[0].Release()
			return response, err
		}
		buffer.ReleaseAll(bodies)
		// A bad copy must leave the index, or its holder would prevent the write-off for ever. The next round repeats this.
		_, _ = shardrpc.ReportBadBody.Call(ctx, r.config.Endpoint, source, &shardrpc.BodyRequest{Shard: request.Shard, ID: request.Reference.ID})
	}
	return nil, fmt.Errorf("nodes %v may have chunk %s but cannot read it", sources, request.Reference.ID)
}
