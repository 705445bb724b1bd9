package shard

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func (t *transaction) transitionVersions(operation *object.Transition) *object.Result {
	if failure := checkItemCount(len(operation.Versions), object.MaxPageSize); failure != nil {
		return newFailure(failure)
	}
	if t.bucket.Revision > t.command.Bucket.Revision {
		return newFailure(object.ErrStaleCommand)
	}
	for _, version := range operation.Versions {
		n := name{t.name.bucket, version.Key}
		if row := t.findBySequence(n, version.Sequence); row != nil && row.Revision == version.Revision && canTransition(row) && !t.isForeign(n) {
			previous := *row
			row.Attributes.StorageClass = object.ClassCoded
			row.Revision++
			t.changeVersion(versionChange{name: n, before: &previous, after: row})
		}
	}
	return &object.Result{}
}

func canTransition(row *versionRow) bool {
	return !row.IsDeleteMarker && row.Attributes.StorageClass == object.ClassStandard
}

func hasTransitions(rule cluster.LifecycleRule) bool {
	return rule.IsActive() && len(rule.Transitions) > 0
}

// planTransition adds row to a Transition command if one of the rules of bucket is due.
func (p *plan) planTransition(bucket *cluster.Bucket, n name, row *versionRow) {
	startUnixMilli := row.GetCommitUnixMilli()
	if row.IsNoncurrent {
		startUnixMilli = row.NoncurrentUnixMilli
	}
	isDue := func(transition cluster.LifecycleTransition) bool {
		return transition.IsNoncurrent == row.IsNoncurrent && object.GetTransitionUnixMilli(transition, startUnixMilli) <= p.nowUnixMilli &&
			p.hasNewerNoncurrent(&p.noncurrent, n, row.Sequence, transition.NewerNoncurrentVersions)
	}
	if !canTransition(row) || !slices.ContainsFunc(bucket.LifecycleRules, func(rule cluster.LifecycleRule) bool {
		return len(rule.Transitions) > 0 && object.MatchTransitionRule(&rule, n.key, &row.Version) && slices.ContainsFunc(rule.Transitions, isDue)
	}) {
		return
	}
	if state := object.NewBucketState(bucket); p.transition == nil || p.transition.Bucket != state {
		p.transition = p.addCommand(&object.Command{Bucket: state, Transition: &object.Transition{}})
	}
	operation := p.transition.Transition
	operation.Versions = append(operation.Versions, object.ExpiredVersion{Key: n.key, Sequence: row.Sequence, Revision: row.Revision})
}

// followTransitionRules makes the scans of versions due when a bucket with transitions has changed.
func (p *Planner) followTransitionRules(m *cluster.Map) {
	if m.Version == p.mapVersion {
		return
	}
	var revisionSum uint64
	for _, bucket := range m.Buckets {
		if slices.ContainsFunc(bucket.LifecycleRules, hasTransitions) {
			revisionSum += uint64(bucket.ID) + bucket.Revision
		}
	}
	if revisionSum != p.transitionRevisionSum {
		for index := range p.scans {
			if scan := &p.scans[index]; tableDescriptors[scan.table].hasVersions {
				scan.nextEpoch, scan.isOutdated = 0, scan.nextKey != nil
			}
		}
	}
	p.mapVersion, p.transitionRevisionSum = m.Version, revisionSum
}
