package shard

import (
	"bytes"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// planRowBudget is the number of rows that one call of Plan visits. It bounds the items of a command too.
	planRowBudget = 256
	// pendingScanEpochs and versionScanEpochs are the pauses between scans of pending uploads and of versions.
	pendingScanEpochs = 5
	versionScanEpochs = 60
	// While a bucket has transitions, a scan of versions pauses for one epoch and one more for each transitionRowsPerEpoch.
	transitionRowsPerEpoch = 4096
)

// Planner finds the maintenance commands that are due in one shard, for its leader to propose. Every command is
// checked again when it is applied, so a planner may work from old state, and its commands may be lost or repeated.
// A Planner is not safe for concurrent use.
type Planner struct {
	// UsualEpoch is the epoch of most other shards. A shard that was unavailable catches up with it slowly, so that
	// gateways can predict the epoch of one shard from others.
	UsualEpoch chunk.Epoch
	// MaxDeletedKeyBytes bounds the sum of SpaceUse.DeletedKeyBytes over the commands of one call of Plan.
	// A scan waits at the first version that exceeds it.
	MaxDeletedKeyBytes int
	// SkipsDeleteMarkers leaves each expiry that would only add a delete marker, and each transition, to a later scan.
	SkipsDeleteMarkers bool

	shard cluster.GroupID
	// uncountedBuckets are those in the map with countedMapVersion whose prefixes may need a count.
	uncountedBuckets  []cluster.BucketID
	countedMapVersion uint64
	countedSplit      SplitState
	// previousScans is scans before the latest call of Plan.
	scans, previousScans []tableScan
	// transitionRevisionSum identifies the buckets with transitions in the map with mapVersion. It is zero without any.
	mapVersion, transitionRevisionSum uint64
}

// tableScan is the progress of the periodic scan of one table.
type tableScan struct {
	table          table
	intervalEpochs chunk.Epoch
	// visit plans for one row.
	visit     func(p *plan, key, value []byte) scanStep
	nextEpoch chunk.Epoch
	// nextKey is nil between scans.
	nextKey []byte
	// rowCount is the number of rows that the running scan has visited. isOutdated means that the rules changed meanwhile.
	rowCount   int
	isOutdated bool
}

// scanStep says where a scan continues after a row.
type scanStep uint8

const (
	stepNextRow scanStep = iota
	stepNextBucket
	// stepWait visits the same row in the next call of Plan.
	stepWait
)

// NewPlanner returns a planner whose scans are all due.
func NewPlanner(shard cluster.GroupID) *Planner {
	return &Planner{MaxDeletedKeyBytes: math.MaxInt, shard: shard, scans: []tableScan{
		{table: tableAttempt, intervalEpochs: pendingScanEpochs, visit: (*plan).visitAttempt},
		{table: tableUpload, intervalEpochs: pendingScanEpochs, visit: (*plan).visitUpload},
		{table: tableObject, intervalEpochs: versionScanEpochs, visit: (*plan).visitVersion},
		{table: tableHistory, intervalEpochs: versionScanEpochs, visit: (*plan).visitVersion},
		{table: tableHidden, intervalEpochs: versionScanEpochs, visit: (*plan).visitHidden},
	}}
}

// Plan does a bounded amount of reading and returns the commands that are due at now, a time that the clocks of a
// quorum have reached. If hasMore is true, the caller should call again soon after the commands are applied;
// otherwise a call every few seconds is enough.
// While clusterMap is nil, only epochs and garbage are planned.
func (p *Planner) Plan(
	reader pebble.Reader, clusterMap *cluster.Map, now time.Time,
) (commands []*object.Command, hasMore bool, err error) {
	if clusterMap != nil {
		p.followTransitionRules(clusterMap)
	}
	p.previousScans = append(p.previousScans[:0], p.scans...)
	current := plan{planner: p, clusterMap: clusterMap, nowUnixMilli: now.UnixMilli()}
	err = readConsistently(reader, p.shard, func(v *view) {
		current.view, current.state = v, v.getState()
		current.planEpoch()
		current.planGarbage()
		if clusterMap != nil {
			current.planUsage()
			current.planPrefixCount()
			current.continueScans()
		}
	})
	if err != nil {
		return nil, false, err
	}
	return current.commands, current.hasMore, nil
}

// RewindScans makes the next call of Plan visit the rows of the latest one again.
func (p *Planner) RewindScans() { copy(p.scans, p.previousScans) }

// plan is the state of one call of Planner.Plan.
type plan struct {
	*view
	planner      *Planner
	clusterMap   *cluster.Map
	nowUnixMilli int64
	state        stateRow
	// buckets indexes the buckets of clusterMap. It is built on first use.
	buckets    map[cluster.BucketID]*cluster.Bucket
	commands   []*object.Command
	hasMore    bool
	noncurrent noncurrentCursor
	// deletedKeyBytes is the sum of SpaceUse.DeletedKeyBytes over commands.
	deletedKeyBytes int
	// transition is the latest of commands with that operation, or nil.
	transition *object.Command
}

func (p *plan) addCommand(command *object.Command) *object.Command {
	command.UnixMilli = p.nowUnixMilli
	p.commands = append(p.commands, command)
	return command
}

// getLastCommand returns the command that was added last, or an empty one.
func (p *plan) getLastCommand() *object.Command {
	if len(p.commands) == 0 {
		return &object.Command{}
	}
	return p.commands[len(p.commands)-1]
}

func (p *plan) planEpoch() {
	// An epoch that began in the future, by this clock, ends too. Otherwise one wrong clock would stop collection.
	age := p.nowUnixMilli - p.state.EpochStartUnixMilli
	isDue := p.nowUnixMilli/EpochDuration.Milliseconds() > p.state.EpochStartUnixMilli/EpochDuration.Milliseconds() ||
		p.state.Epoch < p.planner.UsualEpoch
	if isDue && age >= minEpochDuration.Milliseconds() || age < -maxClockSkew.Milliseconds() {
		p.addCommand(&object.Command{AdvanceEpoch: &object.AdvanceEpoch{From: p.state.Epoch}})
	}
}

func (p *plan) planGarbage() {
	if m := p.clusterMap; m != nil && m.GetPlacement(p.shard) != nil {
		// The child would refer to bodies that the parent deletes before the child has linked them.
		// The wait for a serving child ends after one whole epoch, because a voter that is down keeps it unfinished.
		child, hasChild := m.FindUnfinishedChild(p.shard)
		if hasChild && (!m.Shards[child].IsServing() || uint32(p.state.Epoch) <= m.Shards[child].Split.Epoch+1) {
			return
		}
	}
	p.scanDueGarbage(&p.state, func(_, _ []byte) bool {
		p.addCommand(&object.Command{CollectGarbage: &object.CollectGarbage{}})
		p.hasMore = true
		return false
	})
}

func (p *plan) continueScans() {
	budget := planRowBudget
	for index := range p.planner.scans {
		if scan := &p.planner.scans[index]; scan.nextEpoch <= p.state.Epoch {
			p.continueScan(scan, &budget)
		}
	}
}

func (p *plan) continueScan(scan *tableScan, budget *int) {
	iterator := p.newIterator(scan.table.makeKey(p.shard))
	if iterator == nil {
		return
	}
	isValid := iterator.SeekGE(scan.nextKey)
	for ; isValid && *budget > 0; *budget-- {
		scan.rowCount++
		switch key := iterator.Key(); scan.visit(p, key, iterator.Value()) {
		case stepNextRow:
			isValid = iterator.Next()
		case stepNextBucket:
			isValid = iterator.SeekGE(metastore.GetPrefixEnd(key[:tablePrefixSize+numberSize]))
		case stepWait:
			scan.nextKey = bytes.Clone(key)
			p.check(iterator.Close())
			return
		}
	}
	if isValid {
		scan.nextKey, p.hasMore = bytes.Clone(iterator.Key()), true
	} else {
		scan.nextEpoch = p.state.Epoch + p.planner.getPause(scan)
		scan.nextKey, scan.rowCount, scan.isOutdated = nil, 0, false
	}
	p.check(iterator.Close())
}

// getPause returns the epochs between the end of scan and its next start.
func (p *Planner) getPause(scan *tableScan) chunk.Epoch {
	switch {
	case scan.isOutdated:
		return 0
	case p.transitionRevisionSum != 0 && tableDescriptors[scan.table].hasVersions:
		return min(1+chunk.Epoch(scan.rowCount/transitionRowsPerEpoch), scan.intervalEpochs)
	}
	return scan.intervalEpochs
}

func (p *plan) visitAttempt(key, value []byte) scanStep {
	var attempt attemptRow
	if p.decode(value, &attempt) && attempt.isIdle(p.state.Epoch) {
		operation := p.getLastCommand().ExpireAttempts
		if operation == nil {
			operation = &object.ExpireAttempts{}
			p.addCommand(&object.Command{ExpireAttempts: operation})
		}
		operation.Attempts = append(operation.Attempts, object.AttemptID(parseNumber(key, 0)))
	}
	return stepNextRow
}
