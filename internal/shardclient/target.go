package shardclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// mapRefreshTimeout bounds one wait for the control group. The map's distribution may deliver a split sooner.
	mapRefreshTimeout = 100 * time.Millisecond
	// maxRestartCount bounds how often splits restart one call of RunAcrossSplits.
	maxRestartCount = 16
)

// Target is a range of positions, or one explicit shard. A request keeps its target, and never the shard that a
// position belongs to, because that can change between two attempts. A call fails with object.ErrWrongShard once a split has divided its range.
type Target struct {
	positions  cluster.PositionRange
	shard      cluster.GroupID
	isExplicit bool
}

// SelectKey returns the target that follows key of bucket.
func SelectKey(bucket *cluster.Bucket, key string) Target {
	position := bucket.ComputePosition(key)
	return SelectPositions(cluster.PositionRange{First: position, Last: position})
}

// SelectPositions returns the target of positions, which one shard serves in a recent map.
func SelectPositions(positions cluster.PositionRange) Target { return Target{positions: positions} }

// SelectRange returns the target of all that shard serves in m.
func SelectRange(m *cluster.Map, shard cluster.GroupID) Target {
	return SelectPositions(m.GetRange(shard))
}

// SelectShard returns the target that is always shard, whatever that serves. Requests to all shards use SelectRange instead.
func SelectShard(shard cluster.GroupID) Target { return Target{shard: shard, isExplicit: true} }

// Extend returns the smallest target that has the positions of t and of other.
func (t Target) Extend(other Target) Target {
	return SelectPositions(cluster.PositionRange{First: min(t.positions.First, other.positions.First), Last: max(t.positions.Last, other.positions.Last)})
}

// Resolve returns the router of the shard that serves the start of target by the node's current map, which must have target.
// The result is valid for one attempt.
func (c *Client) Resolve(target Target) *Router {
	if target.isExplicit {
		return c.getRouter(target.shard)
	}
	return c.getRouter(c.maps.GetMap().LocatePosition(target.positions.First))
}

// getPosition returns the object.Command.Position of a request to shard. It is zero while the map has no split of that shard.
func (c *Client) getPosition(target Target, shard cluster.GroupID) uint64 {
	if placement := c.maps.GetMap().GetPlacement(shard); placement == nil || placement.Split == nil && len(placement.Children) == 0 {
		return 0
	}
	return max(target.positions.Last, object.OwnPosition)
}

func (c *Client) checkTarget(target Target) error {
	clusterMap := c.maps.GetMap()
	if clusterMap == nil || int64(target.shard) >= int64(len(clusterMap.Shards)) {
		return fmt.Errorf("shard %s is not in this node's map", target.shard)
	}
	if first, last := target.positions.First, target.positions.Last; first != last && clusterMap.LocatePosition(first) != clusterMap.LocatePosition(last) {
		return object.ErrWrongShard
	}
	return nil
}

// followSplit follows a refusal with object.ErrWrongShard by the shard of router. It reports whether the map now names another one.
func (c *Client) followSplit(ctx context.Context, target Target, router *Router) (isMoved bool, err error) {
	if syncer, canSync := c.maps.(mapSyncer); canSync && c.Resolve(target) == router && c.checkTarget(target) == nil {
		ctx, cancel := context.WithTimeout(ctx, mapRefreshTimeout)
		defer cancel()
		// The next refusal repeats it.
		_, _ = syncer.SyncMap(ctx)
	}
	return c.Resolve(target) != router, c.checkTarget(target)
}

type mapSyncer interface {
	SyncMap(ctx context.Context) (*cluster.Map, error)
}

// RunAcrossSplits calls run with the node's map, and again whenever it fails because a split has divided one of its targets.
func (c *Client) RunAcrossSplits(run func(*cluster.Map) error) error {
	for restartCount := 0; ; restartCount++ {
		if err := run(c.maps.GetMap()); !errors.Is(err, object.ErrWrongShard) || restartCount == maxRestartCount {
			return err
		}
	}
}

// RunOnEachShard calls run for a target of each shard, up to limit at a time, and returns the first error, which cancels the other calls.
// If a call fails with object.ErrWrongShard, it is repeated for each part of its range.
func (c *Client) RunOnEachShard(ctx context.Context, limit int, run func(context.Context, Target) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, target := range c.DivideTarget(SelectPositions(cluster.PositionRange{Last: math.MaxUint64})) {
		group.Go(func() error { return c.RunOnParts(target, func(part Target) error { return run(ctx, part) }) })
	}
	return group.Wait()
}

// RunOnParts calls run for target and, if a split has divided that, for each of its parts in turn.
func (c *Client) RunOnParts(target Target, run func(Target) error) error {
	err := run(target)
	if !errors.Is(err, object.ErrWrongShard) {
		return err
	}
	if parts := c.DivideTarget(target); len(parts) > 1 {
		for _, part := range parts {
			if err = c.RunOnParts(part, run); err != nil {
				break
			}
		}
	}
	return err
}

// DivideTarget returns the parts of target that one shard each serves in the node's map, in ascending order.
func (c *Client) DivideTarget(target Target) (parts []Target) {
	m := c.maps.GetMap()
	for part := target.positions; ; part.First = part.Last + 1 {
		part.Last = min(target.positions.Last, m.GetRange(m.LocatePosition(part.First)).Last)
		if parts = append(parts, SelectPositions(part)); part.Last == target.positions.Last {
			return parts
		}
	}
}

// Contains reports whether position is in t, which is not explicit.
func (t Target) Contains(position uint64) bool { return t.positions.Contains(position) }
