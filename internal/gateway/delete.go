package gateway

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// deletePartRetryInterval is that at which followers report their space for deletes.
const deletePartRetryInterval = 500 * time.Millisecond

var errOtherKeys = object.ErrInvalidRequest.WithMessage("The invocation ID belongs to a request with other keys.")

// itemDeletion is one request to delete items, which it sends to each shard separately.
type itemDeletion struct {
	gateway *Gateway
	bucket  *cluster.Bucket
	command *object.Command
	// positions and results have one element for each item.
	positions []uint64
	results   []object.DeleteResult
	// refusedCount is the number of items whose shard has refused its first command for good.
	refusedCount atomic.Int32
	// progressTime is nil until a shard has executed a part, and then the time of the latest.
	progressTime atomic.Pointer[time.Time]
}

// deletePart is the next command of an itemDeletion for one target.
//
// A result that the shard has remembered may be from before a split. It then covers the items of a wider range, and numbers the
// later parts by those. So every attempt follows the ranges of the results, and not its own map.
type deletePart struct {
	target shardclient.Target
	// pending are the indexes of the items that no earlier part has covered, in the range of the previous result.
	// doneCount is the number of items that the earlier parts have covered.
	pending   []int
	doneCount int
	call      *object.Call
	// isProbe sends only the first item.
	isProbe bool
	// previous, unless nil, has sent this part to a leader without space, or to a target that a split has divided since. It may have been applied.
	previous *mutation
}

// deleteItems deletes in each shard separately. If any command has an unknown outcome, so does the request.
// A final refusal concerns only the items of its shard, unless every shard refuses.
func (g *Gateway) deleteItems(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	items, targets, m := command.Delete.Items, targetSet{}, g.GetMap()
	d := &itemDeletion{gateway: g, bucket: bucket, command: command, positions: make([]uint64, len(items)), results: make([]object.DeleteResult, len(items))}
	indexes := make([]int, len(items))
	for index, item := range items {
		d.positions[index], indexes[index] = bucket.ComputePosition(item.Key), index
		targets.addKey(m, bucket, item.Key)
	}
	err := runOnShards(ctx, g, maps.Values(targets), func(ctx context.Context, target shardclient.Target) error {
		return d.deleteInParts(ctx, deletePart{target: target, pending: indexes, call: command.Call})
	})
	if err != nil {
		return nil, err
	}
	return &object.Result{Deleted: d.results}, nil
}

// selectItems returns those of indexes whose position satisfies isSelected.
func (d *itemDeletion) selectItems(indexes []int, isSelected func(uint64) bool) (selected []int) {
	for _, index := range indexes {
		if isSelected(d.positions[index]) {
			selected = append(selected, index)
		}
	}
	return selected
}

// deleteInParts deletes the pending items of part.target. A leader that is short of space executes only a prefix of them, and the
// rest follow in further commands.
func (d *itemDeletion) deleteInParts(ctx context.Context, part deletePart) error {
	for own := d.selectItems(part.pending, part.target.Contains); len(own) > 0; own = d.selectItems(part.pending, part.target.Contains) {
		m := d.newMutation(part, own)
		result, err := m.commit(ctx)
		for err == nil && !result.IsRepeated && result.Error.IsDeleteSpaceRefusal() && d.waitForSpace(ctx, len(own)) {
			part.previous = m
			m = d.newMutation(part, own)
			result, err = m.commit(ctx)
		}
		if err = getResultError(result, err); errors.Is(err, object.ErrWrongShard) {
			part.previous = m
			return d.deleteInEachShard(ctx, part)
		} else if err != nil {
			return d.refuseItems(own, part.doneCount == 0, err)
		}
		resultRange := d.getResultRange(result, own[0])
		covered := d.selectItems(part.pending, resultRange.Contains)
		if !resultRange.Contains(d.positions[own[0]]) {
			// A recovery has made the shard copy the record of the other side.
			return object.ErrServiceUnavailable.WithMessage("Another attempt of the request may have taken effect before a recovery.")
		}
		if len(result.Deleted)+result.OmittedCount != len(covered) || len(result.Deleted) == 0 {
			return errOtherKeys
		}
		for position, deleted := range result.Deleted {
			if index := covered[position]; part.target.Contains(d.positions[index]) {
				d.results[index] = deleted
			}
		}
		d.progressTime.Store(new(time.Now()))
		part.pending, part.doneCount, part.previous = covered[len(result.Deleted):], part.doneCount+len(result.Deleted), nil
		part.call = part.call.ContinueAt(part.doneCount, result)
		// The next part probably has a record too. One item finds it, and leaves the space to the parts that have none.
		part.isProbe = result.IsFromOtherAttempt && !part.call.MayShareID()
	}
	return nil
}

// waitForSpace reports whether a refused part of itemCount items is to be repeated, which it is while any shard advances the request.
// The earlier parts have used the space, and a retry without a record would pay for them again.
func (d *itemDeletion) waitForSpace(ctx context.Context, itemCount int) bool {
	// Other shards may be executing their first parts.
	if itemCount == len(d.results) || !async.Sleep(ctx, deletePartRetryInterval) {
		return false
	}
	progressTime := d.progressTime.Load()
	return progressTime != nil && time.Since(*progressTime) < shardclient.RetryTimeout
}

// deleteInEachShard continues part, whose target a split has divided, on each side.
func (d *itemDeletion) deleteInEachShard(ctx context.Context, part deletePart) error {
	targets := d.gateway.shards.DivideTarget(part.target)
	if len(targets) == 1 {
		return object.ErrWrongShard
	}
	for _, part.target = range targets {
		if err := d.deleteInParts(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

func (d *itemDeletion) newMutation(part deletePart, own []int) *mutation {
	command := *d.command
	// The first part of a unique call stays one, because it has to find the record of another attempt.
	isContinuation := part.doneCount > 0 || d.progressTime.Load() != nil && (part.call == nil || part.call.MayShareID())
	command.Call, command.Delete = part.call, &object.Delete{BypassesGovernance: d.command.Delete.BypassesGovernance, IsContinuation: isContinuation}
	for _, index := range own {
		command.Delete.Items = append(command.Delete.Items, d.command.Delete.Items[index])
	}
	if part.isProbe {
		command.Delete = command.Delete.Truncate(1)
	}
	if part.previous == nil {
		return d.gateway.newMutation(part.target, d.bucket, &command)
	}
	m, repeated := *part.previous, *part.previous.Command
	repeated.Delete = command.Delete
	m.Target, m.Command = part.target, &repeated
	return &m
}

// getResultRange returns the positions whose items the command of result had. They include that of the item at index.
func (d *itemDeletion) getResultRange(result *object.Result, index int) cluster.PositionRange {
	if result.Range != (cluster.PositionRange{}) {
		return result.Range
	}
	m := d.gateway.GetMap()
	shard := m.LocatePosition(d.positions[index])
	for m.Shards[shard].Split != nil {
		shard = m.Shards[shard].Split.Parent
	}
	return m.GetInitialRange(shard)
}

// refuseItems makes a final refusal the result of each item with one of indexes. It returns any other error.
func (d *itemDeletion) refuseItems(indexes []int, isFirstPart bool, err error) error {
	refusal, isCoded := errors.AsType[*object.Error](err)
	if !isCoded || refusal.IsRetryable() || isFirstPart && int(d.refusedCount.Add(int32(len(indexes)))) == len(d.results) {
		return err
	}
	for _, index := range indexes {
		d.results[index] = object.DeleteResult{Error: refusal}
	}
	return nil
}
