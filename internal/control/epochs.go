package control

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// maxEpochDuration ends an epoch within a term, because a leader that returns to a memory snapshot keeps its term.
	maxEpochDuration = time.Hour
	// maxChangeCount bounds by how much cluster.Map.Changes exceeds the number of buckets and keys.
	maxChangeCount = 4096
)

func generateEpochID() uint64 { return rand.Uint64N(math.MaxUint64) + 1 }

// trackHistory adds the subjects of d to its Changes. It starts the epoch proposed unless d continues that of base.
func (d *delta) trackHistory(base *cluster.Map, proposed cluster.Epoch) {
	if base.Epoch.Term != proposed.Term || base.Epoch.ID == 0 || proposed.StartUnixMilli-base.Epoch.StartUnixMilli >= maxEpochDuration.Milliseconds() {
		d.Header.Epoch, d.Epochs[d.Header.Version] = proposed, &proposed
		versions := slices.Sorted(maps.Keys(base.Epochs))
		for _, version := range versions[:max(len(versions)+1-cluster.MaxEpochCount, 0)] {
			d.Epochs[version] = nil
		}
	}
	change := &cluster.RecordChange{MapVersion: d.Header.Version}
	for name, bucket := range d.Buckets {
		subject, bucketChange := cluster.MakeBucketSubject(cmp.Or(bucket, base.Buckets[name]).ID), *change
		if base.Buckets[name] == nil {
			bucketChange.CreationMapVersion = d.Header.Version
		} else if previous := base.Changes[subject]; previous != nil {
			bucketChange.CreationMapVersion = previous.CreationMapVersion
		}
		d.Changes[subject] = &bucketChange
	}
	for id := range d.AccessKeys {
		d.Changes[cluster.MakeKeySubject(id)] = change
	}
	if d.Header.Settings != base.Settings {
		d.Changes[cluster.SettingsSubject] = change
	}
	if len(d.Changes) > 0 && len(base.Changes) > len(base.Buckets)+len(base.AccessKeys)+maxChangeCount {
		d.dropOldestDeletions(base)
	}
}

// dropOldestDeletions keeps the change of each existing subject, because a merge takes a subject without one as unchanged.
func (d *delta) dropOldestDeletions(base *cluster.Map) {
	deletions := maps.Clone(base.Changes)
	delete(deletions, cluster.SettingsSubject)
	for _, bucket := range base.Buckets {
		delete(deletions, cluster.MakeBucketSubject(bucket.ID))
	}
	for id := range base.AccessKeys {
		delete(deletions, cluster.MakeKeySubject(id))
	}
	subjects := slices.SortedFunc(maps.Keys(deletions), func(a, b string) int {
		return cmp.Or(cmp.Compare(deletions[a].MapVersion, deletions[b].MapVersion), cmp.Compare(a, b))
	})
	// Dropping a batch keeps this sort out of most commands.
	for _, subject := range subjects[:len(subjects)-maxChangeCount*7/8] {
		if d.Changes[subject] == nil {
			d.Changes[subject] = nil
		}
	}
}

// continuesMap reports whether the result of d descends from current, whose version is from d.BaseVersion to d.Header.Version.
func (d *delta) continuesMap(current *cluster.Map) bool {
	if d.isFull() {
		return d.applyTo(nil).Includes(current.GetPosition())
	}
	if epoch := cluster.FindEpoch(d.Epochs, current.Version); epoch != nil {
		return epoch.ID == current.Epoch.ID
	}
	return d.BaseEpochID == current.Epoch.ID
}

// coversPosition reports whether m, the map of a control replica, descends from the map at position or has superseded it
// by a later recovery. A copy of m proves no such thing: the control group may have been restored to before that recovery.
func coversPosition(m *cluster.Map, position cluster.MapPosition) bool {
	return hasMoreRecoveries(m.Version, position.Version) || m.Includes(position)
}

// hasMoreRecoveries reports whether more recoveries led to version than to otherVersion.
func hasMoreRecoveries(version, otherVersion uint64) bool {
	return version/recoveryVersionGap > otherVersion/recoveryVersionGap
}

// isForkedFrom reports whether m proves that neither it nor the map at position descends from the other.
// Only the map with the higher version can prove that.
func isForkedFrom(m *cluster.Map, position cluster.MapPosition) bool {
	return position.Version != 0 && position.Version <= m.Version && !m.Includes(position)
}

// findForkVersion returns the last version that a and b have in common, or zero if they share no epoch.
func findForkVersion(a, b *cluster.Map) uint64 {
	var commonStart uint64
	for version, epoch := range a.Epochs {
		if other := b.Epochs[version]; other != nil && other.ID == epoch.ID {
			commonStart = max(commonStart, version)
		}
	}
	if commonStart == 0 {
		return 0
	}
	forkVersion := min(a.Version, b.Version)
	for _, m := range []*cluster.Map{a, b} {
		for version := range m.Epochs {
			if version > commonStart {
				forkVersion = min(forkVersion, version-1)
			}
		}
	}
	return forkVersion
}
