package shard

import (
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// uploadIdleEpochs is the number of epochs, about seven days, without a new part after which
// a multipart upload is aborted if the map has lost its bucket. No client or rule can reach it then.
const uploadIdleEpochs = 7 * 24 * 60

// findBucket returns the map's record of a bucket, or nil.
func (p *plan) findBucket(id cluster.BucketID) *cluster.Bucket {
	if p.buckets == nil {
		p.buckets = make(map[cluster.BucketID]*cluster.Bucket, len(p.clusterMap.Buckets))
		for _, bucket := range p.clusterMap.Buckets {
			p.buckets[bucket.ID] = bucket
		}
	}
	return p.buckets[id]
}

// getExpire returns the operation that gathers the decisions made under state.
func (p *plan) getExpire(state object.BucketState) *object.Expire {
	command := p.getLastCommand()
	if command.Expire == nil || command.Bucket != state {
		command = p.addCommand(&object.Command{Bucket: state, Expire: &object.Expire{}})
	}
	return command.Expire
}

func (p *plan) hasElapsed(startUnixMilli int64, dayCount int) bool {
	return dayCount > 0 && object.AddLifecycleDays(startUnixMilli, dayCount) <= p.nowUnixMilli
}

func (p *plan) visitUpload(key, value []byte) scanStep {
	var upload uploadRow
	if !p.decode(value, &upload) {
		return stepNextBucket
	}
	n := parseName(key)
	var isExpired bool
	var state object.BucketState
	if bucket := p.findBucket(n.bucket); bucket != nil {
		state = object.NewBucketState(bucket)
		isExpired = slices.ContainsFunc(bucket.LifecycleRules, func(rule cluster.LifecycleRule) bool {
			return rule.IsActive() && strings.HasPrefix(n.key, rule.Prefix) &&
				p.hasElapsed(upload.InitiatedUnixMilli, rule.AbortUploadDays)
		})
	} else {
		// The map lacks a deleted bucket, but also one that is newer than the map. And a seal alone may be undone.
		row, _ := p.getBucket(n.bucket)
		state = object.BucketState{ID: n.bucket, Revision: row.Revision, Versioning: row.Versioning}
		isExpired = row.isSealed() && p.clusterMap.Version > row.SealMapVersion || p.state.Epoch-upload.LastEpoch >= uploadIdleEpochs
	}
	if isExpired {
		operation := p.getExpire(state)
		operation.Uploads = append(operation.Uploads, object.ExpiredUpload{Key: n.key, ID: upload.ID, LastEpoch: upload.LastEpoch})
	}
	return stepNextRow
}

func (p *plan) visitVersion(key, value []byte) scanStep {
	n := parseName(key)
	bucket := p.findBucket(n.bucket)
	if bucket == nil || !slices.ContainsFunc(bucket.LifecycleRules, canExpireVersions) && !slices.ContainsFunc(bucket.LifecycleRules, hasTransitions) {
		return stepNextBucket
	}
	row := p.decodeVersion(value)
	if row == nil {
		return stepNextRow
	}
	expired := object.ExpiredVersion{Key: n.key, Sequence: row.Sequence, Revision: row.Revision}
	var isExpired bool
	if row.IsNoncurrent {
		keptCount, isDue := p.findKeptCount(bucket.LifecycleRules, n, row)
		isExpired = isDue && p.hasNewerNoncurrent(&p.noncurrent, n, row.Sequence, keptCount)
		expired.KeptNoncurrentCount = keptCount
	} else {
		isExpired = p.isVersionExpired(bucket.LifecycleRules, n, row)
	}
	isExpired = isExpired && bucket.Replica == nil
	if !isExpired && !p.planner.SkipsDeleteMarkers {
		p.planTransition(bucket, n, row)
	}
	state := object.NewBucketState(bucket)
	if !isExpired || p.planner.SkipsDeleteMarkers && !row.isInHistory() && state.Versioning == cluster.VersioningEnabled {
		return stepNextRow
	}
	if p.deletedKeyBytes+len(n.key) > p.planner.MaxDeletedKeyBytes {
		return stepWait
	}
	p.deletedKeyBytes += len(n.key)
	operation := p.getExpire(state)
	operation.Versions = append(operation.Versions, expired)
	return stepNextRow
}

func canExpireVersions(rule cluster.LifecycleRule) bool {
	return rule.IsActive() &&
		(rule.ExpirationDays > 0 || rule.ExpirationUnixMilli != 0 || rule.ExpiresDeleteMarkers || rule.NoncurrentDays > 0)
}

// findKeptCount returns the lowest NewerNoncurrentVersions of the rules whose period has ended for a noncurrent row.
func (p *plan) findKeptCount(rules []cluster.LifecycleRule, n name, row *versionRow) (keptCount int, isDue bool) {
	for index := range rules {
		rule := &rules[index]
		if p.hasElapsed(row.NoncurrentUnixMilli, rule.NoncurrentDays) && object.MatchLifecycleRule(rule, n.key, &row.Version) &&
			(!isDue || rule.NewerNoncurrentVersions < keptCount) {
			keptCount, isDue = rule.NewerNoncurrentVersions, true
		}
	}
	return keptCount, isDue && row.Attributes.Lock.AllowsDeletion(p.nowUnixMilli, false)
}

// isVersionExpired decides for a current version or delete marker.
func (p *plan) isVersionExpired(rules []cluster.LifecycleRule, n name, row *versionRow) bool {
	rule, unixMilli := object.FindExpiration(rules, n.key, &row.Version)
	isExpired := rule != nil && unixMilli <= p.nowUnixMilli
	if !row.IsDeleteMarker {
		return isExpired
	}
	isExpired = isExpired || slices.ContainsFunc(rules, func(rule cluster.LifecycleRule) bool {
		return rule.ExpiresDeleteMarkers && object.MatchLifecycleRule(&rule, n.key, &row.Version)
	})
	return isExpired && p.findInHistory(n, row.Sequence) == nil
}

// noncurrentCursor counts the noncurrent versions of one key, newest first.
type noncurrentCursor struct {
	name name
	// count is the number of them with a sequence of at least lowest, which is zero before the first.
	count  int
	lowest object.Sequence
}

// hasNewerNoncurrent reports whether n has at least count noncurrent versions after sequence. It continues from cursor,
// so calls for the descending sequences of one key read each row once. Rows that cursor has counted must remain.
func (v *view) hasNewerNoncurrent(cursor *noncurrentCursor, n name, sequence object.Sequence, count int) bool {
	if cursor.name != n || cursor.lowest <= sequence {
		*cursor = noncurrentCursor{name: n}
	}
	if cursor.count < count {
		for row := range v.scanHistory(n, cursor.lowest) {
			if row.Sequence <= sequence || cursor.count == count {
				break
			}
			if row.IsNoncurrent {
				cursor.count, cursor.lowest = cursor.count+1, row.Sequence
			}
		}
	}
	return cursor.count >= count
}
