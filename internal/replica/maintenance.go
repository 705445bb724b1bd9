package replica

import (
	"context"
	"slices"
	"sync"
	"time"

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

// maintainer proposes epoch advances, garbage collection and expiry while its replica leads its shard.
type maintainer struct {
	*Service
	task          *multiraft.Task
	planner       *shard.Planner
	plannedTerm   uint64
	nextRoundTime time.Time
}

func (s *Service) startMaintenance(task *multiraft.Task) multiraft.Step {
	m := &maintainer{Service: s, task: task, planner: shard.NewPlanner(task.Group.ID()), nextRoundTime: task.GetNextTickTime(maintenanceInterval)}
	return m.runStep
}

func (m *maintainer) runStep() time.Duration {
	if group := m.task.Group; group.ID() == cluster.ControlGroup || !group.GetStatus().IsLeader {
		return 0
	}
	if time.Until(m.nextRoundTime) <= 0 {
		hasMore := m.runRound(m.task.Context, m.task.Group)
		if m.nextRoundTime = m.task.GetNextTickTime(maintenanceInterval); hasMore {
			m.nextRoundTime = time.Now().Add(maintenancePause)
		}
	}
	return max(time.Until(m.nextRoundTime), 1)
}

// runRound reports whether it has finished a step of a longer task.
func (m *maintainer) runRound(ctx context.Context, group *multiraft.Group) bool {
	// A scan before a new leader has applied its log would miss rows until the next one.
	if term := group.GetStatus().Term; term != m.plannedTerm {
		if view := group.GetTermView(); !view.IsLeading || view.Term != term {
			if _, err := group.ReadIndex(ctx); err != nil {
				return false
			}
		}
		m.plannedTerm = term
	}
	now, err := m.waitForShardTime(ctx, group, time.Time{})
	if err != nil {
		return false
	}
	planner := m.planner
	planner.UsualEpoch = m.medianEpoch.getMedian(m.listEpochs)
	planner.MaxDeletedKeyBytes = m.getDeleteBudget(group.GetStatus().Membership)
	planner.SkipsDeleteMarkers = m.hasReachedLevel(group.GetStatus().Membership, freespace.LevelCritical)
	commands, hasMore, err := planner.Plan(m.config.Metadata, m.config.Control.GetMap(), now.Earliest)
	if err != nil {
		m.config.Logger.Error("could not plan shard maintenance", "shard", group.ID().String(), "error", err)
	}
	proposalCtx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	for index := 0; index < len(commands) && err == nil; index++ {
		if !m.admitDelete(group.GetStatus().Membership, commands[index]) {
			// Other deletes have used the budget since the plan.
			err = disk.ErrNoSpace
			break
		}
		if commands[index].Expire != nil {
			// Its delete markers start the periods of noncurrent versions.
			if now, err = m.waitForShardTime(proposalCtx, group, time.Now()); err != nil {
				break
			}
			stampCommand(commands[index], now)
		}
		_, err = m.proposeOwnCommand(proposalCtx, group, commands[index])
	}
	if err != nil && len(commands) > 0 {
		planner.RewindScans()
	}
	return hasMore && err == nil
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
