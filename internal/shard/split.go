package shard

import (
	"cmp"
	"iter"
	"maps"
	"net/http"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// SplitPhase says which rows a shard has beside those of the positions that it serves. The values are stored.
type SplitPhase uint8

// Phases. Zero means that the shard has no other rows.
const (
	// PhaseImporting is that of a child which serves nothing yet.
	PhaseImporting SplitPhase = iota + 1
	// PhaseCut means that the shard has given up positions, and may take them back.
	PhaseCut
	// PhaseSharing means that another shard serves some of the rows. In PhasePurging, a part of those is removed.
	PhaseSharing
	PhasePurging
)

// SplitState is zero in a shard that has taken part in no split.
type SplitState struct {
	// Range is zero in a shard of cluster init that serves all its positions, and in a child before its activation.
	Range cluster.PositionRange `cbor:"1,keyasint,omitzero"`
	Phase SplitPhase            `cbor:"2,keyasint,omitempty"`
	// Attempt is the latest that the shard has begun as a parent.
	Attempt uint64 `cbor:"3,keyasint,omitempty"`
	// ImportAttempt is the parent's attempt whose rows the shard has received, in PageCount pages.
	ImportAttempt uint64 `cbor:"4,keyasint,omitempty"`
	PageCount     uint64 `cbor:"5,keyasint,omitempty"`
	// SequenceBase is added to each sequence, so that a child repeats none of its ancestors'.
	SequenceBase uint64 `cbor:"6,keyasint,omitempty"`
	// OtherCounts are the ranges whose usage tablePrefixUsage has beside that of Range. Both are set, or neither.
	OtherCounts [2]cluster.PositionRange `cbor:"7,keyasint,omitzero"`
}

// HasRange reports whether Range is set.
func (s SplitState) HasRange() bool { return s.Range != cluster.PositionRange{} }

// HasForeignRows reports whether the shard may have rows and counts of keys that it does not serve.
func (s SplitState) HasForeignRows() bool { return s.Phase != 0 }

// Admits reports whether the shard serves a request with the given object.Command.Position (I12). A range only loses its upper
// end, so the highest position of a request decides. A sender that names none has a map without the split.
func (s SplitState) Admits(position uint64) bool {
	return s.Phase != PhaseImporting && (!s.HasRange() || position != 0 && position <= s.Range.Last)
}

// ErrUnroutedBucket refuses an object.SplitCut.
var ErrUnroutedBucket = &object.Error{Code: "UnroutedBucket", HTTPStatus: http.StatusConflict, Message: "A bucket has rows and no route."}

var errStaleAttempt = object.ErrStaleCommand.WithMessage("A later attempt of the split supersedes the step.")

// ComputeSequenceLimit returns a number above each sequence of a shard with state up to a log index and a membership generation.
// It allows for the entries and the membership change of one more batch.
func ComputeSequenceLimit(state State, generation uint32, index uint64) uint64 {
	return state.Split.SequenceBase + uint64(generation+2)<<generationShift + index<<sequenceBits
}

func getSplitSpaceUse(command *object.Command) SpaceUse {
	return SpaceUse{AddsData: command.Split.Step == object.SplitImport}
}

// executeSplit is idempotent, because no step has a request ID.
func (t *transaction) executeSplit(operation *object.Split) *object.Result {
	state := &t.state.Split
	switch step := operation.Step; {
	case step >= object.SplitReset:
		return newFailure(t.executeImportStep(operation))
	case state.Phase == PhaseImporting:
		return newFailure(object.ErrWrongShard)
	case step == object.SplitBegin:
		state.Attempt = t.allocateSequence()
	case step == object.SplitAddRoutes:
		for _, route := range operation.Routes {
			t.set(tableRoute.makeKey(t.shard, uint64(route.Bucket)), &route.Routing)
		}
	case step == object.SplitCount:
		return newFailure(t.countHalves(operation))
	case operation.Attempt != state.Attempt:
		return newFailure(errStaleAttempt)
	case step == object.SplitCut:
		if slices.ContainsFunc(t.listUnroutedBuckets(), func(b UnroutedBucket) bool { return !slices.Contains(operation.AbsentBuckets, b.ID) }) {
			return newFailure(ErrUnroutedBucket)
		}
		t.setRange(operation.Range, PhaseCut)
	case step == object.SplitReopen && operation.Range == cluster.PositionRange{}:
		t.setRange(operation.Range, 0)
	case step == object.SplitReopen:
		t.setRange(operation.Range, PhaseSharing)
	case step == object.SplitConfirm && state.Phase == PhaseCut:
		state.Phase = PhaseSharing
		t.setOtherCounts([2]cluster.PositionRange{})
	case step == object.SplitPurge && state.Phase >= PhaseSharing:
		state.Phase = PhasePurging
		t.purgeForeignRows(operation.RowCount)
	}
	return &object.Result{Attempt: object.AttemptID(state.Attempt)}
}

// setRange keeps the usage of the previous range if it has that of served, so that a cut can be undone.
// Otherwise it empties tablePrefixUsage, and the leader counts the served keys again.
func (t *transaction) setRange(served cluster.PositionRange, phase SplitPhase) {
	state := &t.state.Split
	previous := state.getServedRange()
	state.Range, state.Phase, t.state.PurgeCursor = served, phase, ""
	if index := slices.Index(state.OtherCounts[:], state.getServedRange()); index >= 0 {
		state.OtherCounts[index] = previous
	} else if previous != state.getServedRange() {
		state.OtherCounts = [2]cluster.PositionRange{}
		t.deletePrefix(tablePrefixUsage.makeKey(t.shard))
		clear(t.counts)
	}
}

// keyOwnership tells the keys that a shard serves from those whose rows it only keeps. The zero value owns every key.
type keyOwnership struct {
	served cluster.PositionRange
	// routing is that of bucket, which is the latest that was asked for. It is nil if the bucket has no route.
	bucket  cluster.BucketID
	routing *cluster.Routing
}

// loadOwnership makes isForeign follow state.
func (v *view) loadOwnership(state *SplitState) {
	if v.ownership = (keyOwnership{}); state.HasForeignRows() {
		v.ownership.served = state.Range
	}
}

// isForeign reports whether another shard serves n. A bucket without a route is absent, or has had no row here before the cut or the activation.
func (v *view) isForeign(n name) bool {
	return v.ownership.served != cluster.PositionRange{} && v.isOutside(v.ownership.served, n)
}

// isOutside is false in a bucket without a route.
func (v *view) isOutside(positions cluster.PositionRange, n name) bool {
	o := &v.ownership
	if o.bucket != n.bucket {
		if o.bucket, o.routing = n.bucket, new(cluster.Routing); !v.get(tableRoute.makeKey(v.shard, uint64(n.bucket)), o.routing) {
			o.routing = nil
		}
	}
	return o.routing != nil && !positions.Contains(o.routing.ComputePosition(n.key))
}

// isForeignEvent is false for a gap without a key, which both sides deliver.
func (v *view) isForeignEvent(bucket cluster.BucketID, event *object.FeedEvent) bool {
	return event.Key != "" && v.isForeign(name{bucket, event.Key})
}

// hasOwnRow reports whether a table with names has a row of a served key of bucket.
func (v *view) hasOwnRow(named table, bucket cluster.BucketID) bool {
	for key := range v.scan(named.makeKey(v.shard, uint64(bucket)), nil) {
		if !v.isForeign(parseName(key)) {
			return true
		}
	}
	return false
}

// UnroutedBucket has rows that a split divides, and no route.
type UnroutedBucket struct {
	ID          cluster.BucketID
	HasVersions bool
}

// ListUnroutedBuckets returns the buckets for which shard would refuse an object.SplitCut.
func ListUnroutedBuckets(reader pebble.Reader, shard cluster.GroupID) (buckets []UnroutedBucket, err error) {
	err = readConsistently(reader, shard, func(v *view) { buckets = v.listUnroutedBuckets() })
	return buckets, err
}

// listUnroutedBuckets takes one seek for each bucket of each table.
func (v *view) listUnroutedBuckets() (buckets []UnroutedBucket) {
	hasVersions := map[cluster.BucketID]bool{}
	for _, divided := range listTables(func(descriptor tableDescriptor) bool { return descriptor.hasNames }) {
		for bucket := range v.scanBuckets(divided) {
			hasVersions[bucket] = hasVersions[bucket] || tableDescriptors[divided].hasVersions
		}
	}
	addBucket := func(bucket cluster.BucketID) { hasVersions[bucket] = cmp.Or(hasVersions[bucket]) }
	for bucket := range v.scanBuckets(tableEvent) {
		addBucket(bucket)
	}
	for _, value := range v.scan(tableAttempt.makeKey(v.shard), nil) {
		if attempt := new(attemptRow); v.decode(value, attempt) {
			addBucket(attempt.Bucket)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(hasVersions)) {
		if !v.get(tableRoute.makeKey(v.shard, uint64(id)), nil) {
			buckets = append(buckets, UnroutedBucket{id, hasVersions[id]})
		}
	}
	return buckets
}

// scanBuckets yields each bucket that has a row in a table whose keys start with a bucket ID.
func (v *view) scanBuckets(source table) iter.Seq[cluster.BucketID] {
	return func(yield func(cluster.BucketID) bool) {
		iterator := v.newIterator(source.makeKey(v.shard))
		defer v.closeIterators(iterator)
		for isValid := iterator != nil && iterator.First(); isValid && yield(cluster.BucketID(parseNumber(iterator.Key(), 0))); {
			isValid = iterator.SeekGE(metastore.GetPrefixEnd(iterator.Key()[:tablePrefixSize+numberSize]))
		}
	}
}
