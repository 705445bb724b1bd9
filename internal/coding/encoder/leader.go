package encoder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/erasure/stripeplan"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// queuePageSize is the number of queued chunks among which stripes are formed.
	queuePageSize = 4096
	// overdueEpochs is how many epochs begin before a chunk joins a stripe that is incomplete or has mixed sizes.
	overdueEpochs = 2
	// maxHintCount bounds the lists of damaged stripes that wait. Holders repeat those that are dropped.
	maxHintCount = 16
	// advanceVersionCount bounds one object.AdvanceCoding.
	advanceVersionCount = 256
	proposalTimeout     = 10 * time.Second
)

// shardEncoder works for one shard while this node leads it. All that it remembers is a hint.
type shardEncoder struct {
	*Service
	group       *multiraft.Group
	damagedIDs  chan []chunk.ID
	stallReason atomic.Pointer[string]

	// queuePosition is that of the next page of the queue.
	queuePosition []byte
	// idleState is the latest state in which the queue had no work until the next epoch.
	idleState shard.State
	// compactState is the latest in which no stripe was worth coding again. compactTime is when the next search may start.
	compactState shard.CodingState
	compactTime  time.Time
	backoff      backoff
}

// round is what the stripes of one step have in common.
type round struct {
	*shardEncoder
	clusterMap *cluster.Map
	state      shard.State
	usages     map[cluster.CodeID]shard.StripeUsage
	code       erasure.Code
	// targets has the nodes that get each slot of a new stripe.
	targets fragments.Sources
	buckets map[cluster.BucketID]*cluster.Bucket
}

// member is a chunk that is to join a new stripe.
type member struct {
	shard.ChunkRow
	// stripe is nil for a chunk that has copies.
	stripe *object.Stripe
}

func (e *shardEncoder) run() {
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	defer context.AfterFunc(e.group.Context(), cancel)()
	for ctx.Err() == nil && e.group.GetStatus().IsLeader {
		hasAdvanced, err := e.runStep(ctx)
		if e.stallReason.Store(nil); err != nil && !hasAdvanced {
			e.stallReason.Store(new(err.Error()))
			e.config.Logger.Debug("erasure coding waits", "shard", e.group.ID().String(), "error", err)
		}
		if !hasAdvanced {
			async.WaitForTick(ctx, roundInterval)
		}
	}
}

func (e *shardEncoder) read(read func(shard.StripeReader)) error {
	return shard.ReadStripes(e.config.Repair.GetStore().Metadata, e.group.ID(), read)
}

// runStep reports whether another step should follow at once.
func (e *shardEncoder) runStep(ctx context.Context) (hasAdvanced bool, err error) {
	r := &round{shardEncoder: e, clusterMap: e.config.Control.GetMap()}
	if err := e.read(func(reader shard.StripeReader) { r.state, r.usages = reader.GetState(), reader.GetUsage() }); err != nil {
		return false, err
	}
	if err := r.updateHolderSets(ctx); err != nil {
		return false, err
	}
	if r.state.Split.HasForeignRows() || r.clusterMap.IsSplitting(e.group.ID()) {
		// The split waits for the child's holders, which cannot complete a stripe that is undecodable.
		if !r.state.Split.HasForeignRows() && r.clusterMap.GetPlacement(e.group.ID()).IsUnfinishedChild() {
			hasAdvanced, err = r.saveDamagedStripes(ctx)
		}
		return hasAdvanced, errors.Join(errors.New("the shard is being split"), err)
	}
	for _, step := range []func(context.Context) (bool, error){r.saveDamagedStripes, r.codeQueuePage, r.compactStripes} {
		hasStepAdvanced, stepErr := step(ctx)
		hasAdvanced, err = hasAdvanced || hasStepAdvanced, errors.Join(err, stepErr)
	}
	return hasAdvanced, err
}

// updateHolderSets gives each code with a stripe a holder set. That of the new code stays while anything could be coded.
// The stripes do not depend on that: a set that is missing is added again, and its holders then find the fragments.
func (r *round) updateHolderSets(ctx context.Context) (err error) {
	id := r.group.ID()
	placement := r.clusterMap.GetPlacement(id)
	for code := range r.usages {
		if _, hasSet := placement.GetHolderSet(code); !hasSet {
			err = errors.Join(err, r.config.Control.AddHolderSet(ctx, id, code))
		}
	}
	for _, set := range placement.HolderSets {
		if r.usages[set.Code].StripeCount > 0 || (r.state.Coding.QueuedVersionCount > 0 || len(r.usages) > 0) && r.isNewCode(set.Code) {
			continue
		}
		var isUsed bool
		_, readErr := r.readCommitted(ctx, id, func(reader shard.StripeReader) { isUsed = reader.GetUsage()[set.Code].StripeCount > 0 })
		if err = errors.Join(err, readErr); readErr == nil && !isUsed {
			err = errors.Join(err, r.config.Control.RemoveHolderSet(ctx, id, set))
		}
	}
	return err
}

func (r *round) isNewCode(id cluster.CodeID) bool {
	code, err := erasure.SelectCode(r.clusterMap)
	return err == nil && code.GetID() == id
}

// selectTargets sets the code and the nodes of new stripes, or returns why there are none now.
func (r *round) selectTargets(ctx context.Context) (err error) {
	if r.code, err = erasure.SelectCode(r.clusterMap); err != nil {
		return err
	}
	if _, hasSet := r.clusterMap.GetPlacement(r.group.ID()).GetHolderSet(r.code.GetID()); !hasSet {
		if err := r.config.Control.AddHolderSet(ctx, r.group.ID(), r.code.GetID()); err != nil {
			return err
		}
	}
	r.targets, err = r.listTargets()
	return err
}

// listTargets returns each slot's holder and incoming holder, without a holder that is being replaced for its loss.
func (r *round) listTargets() (fragments.Sources, error) {
	m := r.config.Control.GetMap()
	targets := make(fragments.Sources, r.code.GetSlotCount())
	for index := range targets {
		slot := m.GetSlot(r.group.ID(), r.code.GetID(), index)
		if slot.Holder == 0 {
			return nil, fmt.Errorf("the holders of code %s are not assigned yet; that needs %d running nodes with free space", r.code, len(targets))
		}
		if targets[index] = slot.ListNodes(); slot.Reason == cluster.HolderMoveRebuild {
			targets[index] = []cluster.NodeID{slot.Incoming}
		}
		for _, node := range targets[index] {
			if record := m.Nodes[node]; record == nil || record.IsDown {
				return nil, errors.New("a holder is down")
			}
		}
	}
	return targets, nil
}

// describeMember returns the input of package stripeplan for row.
func (r *round) describeMember(row *shard.ChunkRow, isOverdue bool) stripeplan.Candidate {
	if r.buckets == nil {
		r.buckets = map[cluster.BucketID]*cluster.Bucket{}
		for _, bucket := range r.clusterMap.Buckets {
			r.buckets[bucket.ID] = bucket
		}
	}
	candidate := stripeplan.Candidate{ID: row.ID, Size: row.Size, IsOverdue: isOverdue}
	if bucket := r.buckets[row.Bucket]; bucket != nil {
		candidate.Position = bucket.ComputePosition(row.Key)
	}
	return candidate
}

// codeQueuePage codes the stripes that one page of the queue allows.
func (r *round) codeQueuePage(ctx context.Context) (hasAdvanced bool, err error) {
	if r.state.Coding.QueuedVersionCount == 0 || r.state.Coding == r.idleState.Coding && r.state.Epoch == r.idleState.Epoch {
		return false, nil
	}
	if err := r.selectTargets(ctx); err != nil {
		return false, err
	}
	position, store := r.queuePosition, r.config.Repair.GetStore()
	var page shard.QueuePage
	if err := r.read(func(reader shard.StripeReader) { page = reader.ReadQueue(position, queuePageSize) }); err != nil {
		return false, err
	}
	var candidates []stripeplan.Candidate
	members := map[chunk.ID]member{}
	for _, queued := range page.Chunks {
		// A chunk that backfill has yet to fetch, or that is lost, must not hold up the others of its stripe.
		if hasBody, _ := store.Bodies.HasCountedBody(store.GetShard(r.group.ID()).Space, queued.ID); hasBody {
			members[queued.ID] = member{ChunkRow: queued.ChunkRow}
			candidates = append(candidates, r.describeMember(&queued.ChunkRow, r.state.Epoch >= queued.QueuedEpoch+overdueEpochs))
		}
	}
	committedCount, err := r.codeStripes(ctx, stripeplan.SelectMembers(r.code, candidates), members, causeTransition)
	if committedCount > 0 {
		err = errors.Join(err, r.read(func(reader shard.StripeReader) {
			page.Advanceable = reader.ReadQueue(position, queuePageSize).Advanceable
		}))
	}
	hasAdvanced = committedCount > 0
	for versions := range slices.Chunk(page.Advanceable, advanceVersionCount) {
		if err := r.propose(ctx, &object.Command{AdvanceCoding: &object.AdvanceCoding{Versions: versions}}); err != nil {
			return false, err
		}
		hasAdvanced = true
	}
	if r.queuePosition = page.Next; !hasAdvanced && err == nil && position == nil && page.Next == nil && len(candidates) == len(page.Chunks) {
		r.idleState = r.state
	}
	return hasAdvanced || err == nil && page.Next != nil, err
}

func (e *shardEncoder) propose(ctx context.Context, command *object.Command) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return e.config.Propose(ctx, e.group, command)
}
