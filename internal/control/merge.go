package control

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Merge is a map with the changes of several branches.
type Merge struct {
	// Map has the highest version of the branches. It is valid only as the input of a recovery.
	Map *cluster.Map
	// Conflicts has a sentence for each change that Map lacks.
	Conflicts []string
	// OmittedNodes are the nodes of another branch whose names are taken in Map.
	OmittedNodes []*cluster.Node
}

// MergeBranches adds to base the changes of each of heads that it does not include. A revocation always takes effect.
// No other change does if it could cost objects or publish them. usedBuckets may have objects, and no other bucket does.
func MergeBranches(base *cluster.Map, heads []*cluster.Map, usedBuckets []cluster.BucketID) *Merge {
	merged := *base
	merged.Nodes, merged.Shards = copyRecords(base.Nodes), slices.Clone(base.Shards)
	merged.Buckets, merged.AccessKeys, merged.Changes = copyRecords(base.Buckets), copyRecords(base.AccessKeys), copyRecords(base.Changes)
	result := &Merge{Map: &merged}
	for _, other := range heads {
		if base.Includes(other.GetPosition()) {
			continue
		}
		step := &mergeStep{Merge: result, other: other, forkVersion: findForkVersion(base, other), usedBuckets: usedBuckets}
		step.mergeKeys()
		step.mergeBuckets()
		step.mergeSettings()
		step.mergeNodes()
		step.mergePlacements()
		for subject, change := range other.Changes {
			if step.hasChanged(other, subject) {
				// This version is after the fork from any further head.
				merged.Changes[subject] = &cluster.RecordChange{MapVersion: base.Version + 1, CreationMapVersion: change.CreationMapVersion}
				if step.wasCreated(other, subject) {
					merged.Changes[subject].CreationMapVersion = base.Version + 1
				}
			}
		}
		merged.Version, merged.ClusterVersion = max(merged.Version, other.Version), max(merged.ClusterVersion, other.ClusterVersion)
		merged.FormerVoterCount = max(merged.FormerVoterCount, other.FormerVoterCount)
	}
	slices.Sort(result.Conflicts)
	result.Conflicts = slices.Compact(result.Conflicts)
	return result
}

// copyRecords is maps.Clone whose result is never nil.
func copyRecords[Key comparable, Record any](records map[Key]*Record) map[Key]*Record {
	return maps.Collect(maps.All(records))
}

// mergeStep adds the changes of other after forkVersion to Merge.Map.
type mergeStep struct {
	*Merge
	other       *cluster.Map
	forkVersion uint64
	usedBuckets []cluster.BucketID
}

func (s *mergeStep) hasChanged(m *cluster.Map, subject string) bool {
	change := m.Changes[subject]
	return change != nil && change.MapVersion > s.forkVersion
}

func (s *mergeStep) wasCreated(m *cluster.Map, subject string) bool {
	change := m.Changes[subject]
	return change != nil && change.CreationMapVersion > s.forkVersion
}

func (s *mergeStep) addConflict(format string, values ...any) {
	s.Conflicts = append(s.Conflicts, fmt.Sprintf(format, values...))
}

// mergeKeys keeps a key that the branches do not agree on only if exactly one of them has changed it.
func (s *mergeStep) mergeKeys() {
	keys := copyRecords(s.other.AccessKeys)
	maps.Copy(keys, s.Map.AccessKeys)
	for id, key := range keys {
		own, other, subject := s.Map.AccessKeys[id], s.other.AccessKeys[id], cluster.MakeKeySubject(id)
		var kept *cluster.AccessKey
		switch isOwnChanged, isOtherChanged := s.hasChanged(s.Map, subject), s.hasChanged(s.other, subject); {
		case own != nil && other != nil && bytes.Equal(encodeKeyRights(*own), encodeKeyRights(*other)), isOwnChanged && !isOtherChanged:
			kept = own
		case isOtherChanged && !isOwnChanged:
			kept = other
		default:
			s.addConflict("Access key %s (%q) is revoked, because the histories disagree on it.", id, key.Name)
		}
		if s.Map.AccessKeys[id] = kept; kept == nil {
			delete(s.Map.AccessKeys, id)
		}
	}
}

func encodeKeyRights(key cluster.AccessKey) []byte {
	key.Name, key.CreatedUnixMilli = "", 0
	return codec.Marshal(&key)
}

func (s *mergeStep) mergeBuckets() {
	for name, own := range s.Map.Buckets {
		if other := s.other.Buckets[name]; other == nil || other.ID != own.ID {
			s.Map.Buckets[name] = s.keepBucket(own, s.Map, s.other)
		}
	}
	for name, other := range s.other.Buckets {
		switch own := s.Map.Buckets[name]; {
		case own == nil:
			s.Map.Buckets[name] = s.keepBucket(other, s.other, s.Map)
		case own.ID == other.ID:
			s.Map.Buckets[name] = s.mergeBucketSettings(own, other)
		default:
			s.resolveNameConflict(own, other)
		}
	}
}

// keepBucket returns the merged record of a bucket that is in holder but not in lacking. A deletion never takes effect:
// each shard may continue either branch, and so may have accepted objects since.
func (s *mergeStep) keepBucket(bucket *cluster.Bucket, holder, lacking *cluster.Map) *cluster.Bucket {
	if subject := cluster.MakeBucketSubject(bucket.ID); s.wasCreated(holder, subject) && !s.hasChanged(lacking, subject) {
		return bucket
	}
	s.addConflict("The deletion of bucket %q in one history is undone, and the bucket becomes private.", bucket.Name)
	return makeBucketPrivate(*bucket)
}

// resolveNameConflict keeps own, unless only other may have objects.
func (s *mergeStep) resolveNameConflict(own, other *cluster.Bucket) {
	discarded, content := other, "It has no objects."
	if slices.Contains(s.usedBuckets, other.ID) && !slices.Contains(s.usedBuckets, own.ID) {
		s.Map.Buckets[own.Name], discarded = s.keepBucket(other, s.other, s.Map), own
	} else if slices.Contains(s.usedBuckets, other.ID) {
		content = "ALL its objects become unreachable."
	}
	s.addConflict("Each history has its own bucket %q. The one created at %s is discarded. %s", own.Name, time.UnixMilli(discarded.CreatedUnixMilli).UTC().Format(time.RFC3339), content)
}

func (s *mergeStep) mergeBucketSettings(own, other *cluster.Bucket) *cluster.Bucket {
	merged, subject := *own, cluster.MakeBucketSubject(own.ID)
	switch isOwnChanged, isOtherChanged := s.hasChanged(s.Map, subject), s.hasChanged(s.other, subject); {
	case bytes.Equal(encodeBucketSettings(*own), encodeBucketSettings(*other)), isOwnChanged && !isOtherChanged:
	case isOtherChanged && !isOwnChanged:
		merged = *other
	default:
		s.addConflict("Both histories changed bucket %q. The settings of the other history are discarded.", own.Name)
		if own.IsPublicRead && !other.IsPublicRead || own.IsListable() && !other.IsListable() || own.Policy != "" && own.Policy != other.Policy {
			merged = *makeBucketPrivate(merged)
			s.addConflict("Bucket %q becomes private, because the histories disagree on its public access.", own.Name)
		}
	}
	merged.Revision, merged.HasPublicObjects = max(own.Revision, other.Revision), own.HasPublicObjects || other.HasPublicObjects
	return &merged
}

func encodeBucketSettings(bucket cluster.Bucket) []byte {
	bucket.Versioning, bucket.PendingVersioning = bucket.GetTargetVersioning(), cluster.VersioningOff
	bucket.Revision, bucket.DeletionAttempt = 0, 0
	bucket.HasPendingSettings, bucket.IsDeletionCanceled, bucket.HasPublicObjects = false, false, false
	return codec.Marshal(&bucket)
}

func makeBucketPrivate(bucket cluster.Bucket) *cluster.Bucket {
	bucket.RevokePublicAccess()
	return &bucket
}

func (s *mergeStep) mergeSettings() {
	switch {
	case s.Map.Settings == s.other.Settings || !s.hasChanged(s.other, cluster.SettingsSubject):
	case s.hasChanged(s.Map, cluster.SettingsSubject):
		s.addConflict("Both histories changed the cluster's settings. Those of the other history are discarded.")
	default:
		s.Map.Settings = s.other.Settings
	}
}

// mergeNodes ends no node that hosts replicas in this branch: a restore may have brought it back with the only copies.
func (s *mergeStep) mergeNodes() {
	for id, other := range s.other.Nodes {
		switch own := s.Map.Nodes[id]; {
		case own == nil || own.State == cluster.NodeGone || !other.IsRemoved:
		case !hostsReplicas(s.Map, id):
			s.Map.Nodes[id] = other
		default:
			s.addConflict("The removal of %s in the other history is undone, because it has replicas in this one.", own.Name)
		}
	}
	for id, other := range s.other.Nodes {
		switch {
		case s.Map.Nodes[id] != nil:
		case other.State == cluster.NodeGone || s.Map.FindNode(other.Name) == nil:
			s.Map.Nodes[id] = other
		default:
			s.OmittedNodes = append(s.OmittedNodes, other)
			s.addConflict("Each history has its own node %s. The one with the ID %s at %s is left out.", other.Name, id, other.PeerAddress)
		}
	}
}

func hostsReplicas(m *cluster.Map, node cluster.NodeID) bool {
	for _, current := range m.IteratePlacements {
		if slices.Contains(current.ListHosts(), node) {
			return true
		}
	}
	return false
}

// mergePlacements keeps the targets of this branch, and adds the hosts of the other, where the members may be.
func (s *mergeStep) mergePlacements() {
	for group, other := range s.other.IteratePlacements {
		own := s.Map.GetPlacement(group)
		merged := *own
		addedHosts := slices.DeleteFunc(other.ListHosts(), func(node cluster.NodeID) bool {
			return s.Map.Nodes[node] == nil || s.Map.IsGone(node) || slices.Contains(own.ListHosts(), node)
		})
		if len(addedHosts) > 0 {
			merged = *own.Retarget(own.Nodes, cluster.MoveRebuild)
			merged.PreviousNodes = append(merged.PreviousNodes, addedHosts...)
		}
		merged.Version = max(own.Version, other.Version)
		merged.IsOrphanDeletionSuspended = own.IsOrphanDeletionSuspended || other.IsOrphanDeletionSuspended
		if group == cluster.ControlGroup {
			s.Map.Control = &merged
		} else {
			s.Map.Shards[group] = &merged
		}
	}
}
