package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

const (
	maintenanceInterval = 3 * time.Second
	// maintenancePause separates the steps of a long task, such as collecting a large object.
	maintenancePause = 20 * time.Millisecond
	proposalTimeout  = 5 * time.Second
)

// runMaintenance proposes epoch advances, garbage collection and expiry while this replica leads its shard.
func (s *Service) runMaintenance(ctx context.Context, group *multiraft.Group) {
	if group.ID() == cluster.ControlGroup {
		return
	}
	planner := shard.NewPlanner(group.ID())
	var plannedTerm uint64
	for delay := async.GetTickDelay(maintenanceInterval); async.Sleep(ctx, delay) && waitForLeadership(ctx, group) != nil; {
		// A scan before a new leader has applied its log would miss rows until the next one.
		if term := group.GetStatus().Term; term != plannedTerm {
			if _, err := group.ReadIndex(ctx); err != nil {
				continue
			}
			plannedTerm = term
		}
		now, err := s.waitForShardTime(ctx, group, time.Time{})
		if err != nil {
			continue
		}
		planner.UsualEpoch = s.medianEpoch.getMedian(s.listEpochs)
		planner.MaxDeletedKeyBytes = s.getDeleteBudget(group.GetStatus().Membership)
		planner.SkipsDeleteMarkers = s.hasReachedLevel(group.GetStatus().Membership, freespace.LevelCritical)
		commands, hasMore, err := planner.Plan(s.config.Metadata, s.config.Control.GetMap(), now.Earliest)
		if err != nil {
			s.config.Logger.Error("could not plan shard maintenance", "shard", group.ID().String(), "error", err)
		}
		proposalCtx, cancel := context.WithTimeout(ctx, proposalTimeout)
		for index := 0; index < len(commands) && err == nil; index++ {
			if !s.admitDelete(group.GetStatus().Membership, commands[index]) {
				// Other deletes have used the budget since the plan.
				err = disk.ErrNoSpace
				break
			}
			if commands[index].Expire != nil {
				// Its delete markers start the periods of noncurrent versions.
				if now, err = s.waitForShardTime(proposalCtx, group, time.Now()); err != nil {
					break
				}
				stampCommand(commands[index], now)
			}
			_, err = s.proposeCommand(proposalCtx, group, commands[index])
		}
		cancel()
		if err != nil && len(commands) > 0 {
			planner.RewindScans()
		}
		if delay = async.GetTickDelay(maintenanceInterval); hasMore && err == nil {
			delay = maintenancePause
		}
	}
}

// medianEpochCache shares one median among the leaders of a node. One median each would cost the square of the shard count.
type medianEpochCache struct {
	mutex      sync.Mutex
	epoch      chunk.Epoch
	expiryTime time.Time
}

// getMedian returns the lower median of a recent result of listEpochs, or zero if that is empty.
func (c *medianEpochCache) getMedian(listEpochs func() []chunk.Epoch) chunk.Epoch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !time.Now().Before(c.expiryTime) {
		c.epoch = 0
		if epochs := listEpochs(); len(epochs) > 0 {
			slices.Sort(epochs)
			c.epoch = epochs[(len(epochs)-1)/2]
		}
		c.expiryTime = time.Now().Add(maintenanceInterval / 2)
	}
	return c.epoch
}

// listEpochs returns the epoch of each of this node's initialized shards.
func (s *Service) listEpochs() (epochs []chunk.Epoch) {
	for _, group := range s.config.Host.ListGroups() {
		if epoch := getShardState(group).Epoch; epoch > 0 {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}
