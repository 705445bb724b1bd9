package history

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	maxNodeEventCount = 16
	// maxEventCount bounds a node's list of map changes, and a merged list.
	maxEventCount = 200
)

// Event is something that happened within the TickInterval before UnixMilli.
type Event struct {
	UnixMilli int64  `cbor:"1,keyasint,omitempty" json:"unix_milli"`
	Message   string `cbor:"2,keyasint,omitempty" json:"message"`
	IsWarning bool   `cbor:"3,keyasint,omitempty" json:"warning"`
	// A change of the map follows AfterMapVersion, and is part of MapVersion.
	AfterMapVersion uint64 `cbor:"180,keyasint,omitempty" json:"-" since:"5"`
	MapVersion      uint64 `cbor:"181,keyasint,omitempty" json:"-" since:"5"`
}

// isSameChange reports whether two nodes have recorded one change of the map as e and other.
// It needs their times only below cluster.Version5, because a node that was cut off records a change late.
func (e Event) isSameChange(other Event) bool {
	if e.MapVersion == 0 || other.MapVersion == 0 {
		return e.Message == other.Message && max(e.UnixMilli-other.UnixMilli, other.UnixMilli-e.UnixMilli) < 2*TickInterval.Milliseconds()
	}
	return e.Message == other.Message && min(e.AfterMapVersion, e.MapVersion-1) < other.MapVersion && min(other.AfterMapVersion, other.MapVersion-1) < e.MapVersion
}

// State is what a node knows at one time.
type State struct {
	Counters *Counters
	// Map is nil until the node has joined.
	Map *cluster.Map
	// Disks is keyed by directory.
	Disks map[string]Disk
	// AbsentBodies counts the copies that belong on absent voters. Only one voter of each shard counts them.
	AbsentBodies int64
	// LacksControlLeader means that the node is a control voter, and knows no leader. No map can record that.
	LacksControlLeader bool
}

// Disk is the part of a body disk's status whose changes are events.
type Disk struct {
	// Condition is empty for a disk that takes writes.
	Condition    string
	BadCopyCount int64
}

func appendEvent(events []Event, maxCount int, event Event) []Event {
	return append(slices.Delete(events, 0, max(len(events)+1-maxCount, 0)), event)
}

func (r *Recorder) addNodeEvent(now time.Time, isWarning bool, format string, values ...any) {
	r.nodeEvents = appendEvent(r.nodeEvents, maxNodeEventCount, Event{UnixMilli: now.UnixMilli(), Message: fmt.Sprintf(format, values...), IsWarning: isWarning})
}

// recordRepair reports a repair once a tick has passed without a fetch, so continual small ones are one event.
func (r *Recorder) recordRepair(sample Sample) {
	r.repairedBytes += sample.RepairedBytes
	if r.repairedBytes > 0 && sample.RepairedBytes == 0 && sample.Millis >= TickInterval.Milliseconds()/2 {
		r.addNodeEvent(r.previousTime, false, "%s fetched %s of missing bodies.", r.name, humanize.IBytes(uint64(r.repairedBytes)))
		r.repairedBytes = 0
	}
}

// recordOutages reports what the map cannot, because the control group may have had no majority meanwhile.
func (r *Recorder) recordOutages(now time.Time, state State) {
	if elapsed := now.Round(0).Sub(r.previousTime); elapsed >= 2*TickInterval && r.tickCount > 0 {
		r.addNodeEvent(now, true, "%s recorded nothing for %s: it was suspended, or its clock jumped.", r.name, elapsed.Round(time.Second))
	}
	// The first tick precedes the election that follows a start.
	switch lacksLeader := state.LacksControlLeader && r.tickCount > 0; {
	case lacksLeader && !r.lacksControlLeader:
		r.lacksControlLeader = true
		r.addNodeEvent(now, true, "The control group has no leader that %s can reach.", r.name)
	case !lacksLeader && r.lacksControlLeader:
		r.lacksControlLeader = false
		r.addNodeEvent(now, false, "%s has a leader of the control group again.", r.name)
	}
}

func (r *Recorder) recordDisks(now time.Time, disks map[string]Disk) {
	for _, directory := range slices.Sorted(maps.Keys(disks)) {
		before, after := r.previous.Disks[directory], disks[directory]
		if after.Condition != before.Condition && after.Condition == "" {
			r.addNodeEvent(now, false, "Disk %s of %s is active again.", directory, r.name)
		} else if after.Condition != before.Condition {
			r.addNodeEvent(now, true, "Disk %s of %s is %s.", directory, r.name, after.Condition)
		}
		if count := after.BadCopyCount - before.BadCopyCount; count > 0 {
			r.addNodeEvent(now, true, "Disk %s of %s had %s.", directory, r.name, english.Plural(int(count), "bad copy", "bad copies"))
		}
	}
}

func (r *Recorder) recordMap(now time.Time, after *cluster.Map) {
	before := r.previous.Map
	if before == nil || after == nil || before == after {
		return
	}
	addEvent := func(message string, isWarning bool) {
		r.clusterEvents = appendEvent(r.clusterEvents, maxEventCount, Event{
			UnixMilli: now.UnixMilli(), Message: message, IsWarning: isWarning, AfterMapVersion: before.Version, MapVersion: after.Version,
		})
	}
	// A wiped incarnation precedes the one that replaces it.
	var joinedNames []string
	for _, id := range slices.Sorted(maps.Keys(after.Nodes)) {
		node := after.Nodes[id]
		if before.Nodes[id] == nil && node.State != cluster.NodeGone {
			joinedNames = append(joinedNames, node.Name)
		} else if change, isWarning := describeNodeChange(before.Nodes[id], node); change != "" {
			addEvent(node.Name+" "+change+".", isWarning)
		}
	}
	for _, name := range joinedNames {
		addEvent(name+" joined the cluster.", false)
	}
	recordSplits(before, after, addEvent)
	if after.ClusterVersion != before.ClusterVersion {
		addEvent(fmt.Sprintf("The cluster version became %d.", after.ClusterVersion), false)
	}
	if after.RecoveryID != before.RecoveryID {
		addEvent("The cluster was recovered by force.", true)
	}
}

// recordSplits reports a series of splits by its start and its end, so that thousands of them displace no other event.
func recordSplits(before, after *cluster.Map, addEvent func(message string, isWarning bool)) {
	var abandoned []*cluster.Split
	for index, shard := range after.Shards {
		if shard.GetSplitPhase() == cluster.SplitAbandoned && before.GetPlacement(cluster.GroupID(index)).GetSplitPhase() != cluster.SplitAbandoned {
			abandoned = append(abandoned, shard.Split)
		}
	}
	isRunning := func(m *cluster.Map) bool {
		return slices.ContainsFunc(m.Shards, (*cluster.Placement).IsUnfinishedChild)
	}
	if !isRunning(before) && isRunning(after) {
		addEvent(fmt.Sprintf("Splits began, at %s.", english.Plural(before.CountShards(), "shard", "")), false)
	}
	if len(abandoned) > 0 {
		addEvent(fmt.Sprintf("%s abandoned, such as that of shard %s: %s.",
			english.Plural(len(abandoned), "split was", "splits were"), abandoned[0].Parent, abandoned[0].AbandonReason), true)
	}
	if !isRunning(after) && (isRunning(before) || len(after.Shards) > len(before.Shards)) {
		addEvent(fmt.Sprintf("Splits ended, at %s.", english.Plural(after.CountShards(), "shard", "")), false)
	}
}

// describeNodeChange returns the most important change, or "". before may be nil if after is gone.
func describeNodeChange(before, after *cluster.Node) (change string, isWarning bool) {
	switch {
	case before != nil && before.State == cluster.NodeGone:
		return "", false
	case after.State == cluster.NodeGone && after.IsRemoved:
		return "was removed", false
	case after.State == cluster.NodeGone:
		return "lost its data", true
	case after.State == cluster.NodeLost && before.State != cluster.NodeLost:
		return "was absent for too long, and counts as lost", true
	case after.IsDown && !before.IsDown:
		return "counts as down: it is unreachable, or has no usable disk", true
	case !after.IsDown && before.IsDown:
		return "is back", false
	case after.IsDrainRequested && !before.IsDrainRequested:
		return "began to drain", false
	case !after.IsDrainRequested && before.IsDrainRequested:
		return "is no longer draining", false
	case after.IsInMaintenance && !before.IsInMaintenance:
		return "entered maintenance", false
	case !after.IsInMaintenance && before.IsInMaintenance:
		return "left maintenance", false
	}
	return "", false
}
