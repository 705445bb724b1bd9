package control

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// maxRevocationCount bounds cluster.Map.Revocations. A merge misses a revocation that this many have followed.
const maxRevocationCount = 4096

// restrictionMergers are all that a recovery takes from a discarded history. Each adds to m what other forbids, and
// returns a sentence for each effect. None may grant anything, so their order and that of the histories do not matter.
var restrictionMergers = []func(m, other *cluster.Map) []string{
	mergeRevocations,
	mergePrivateBuckets,
	mergePolicies,
	mergeAccessBlocks,
	mergeLifecycleRules,
	mergeReplicaRoles,
	mergeOrphanSuspensions,
}

// MergeRestrictions returns kept with the restrictions of the discarded maps, and a sentence for each effect.
func MergeRestrictions(kept *cluster.Map, discarded []*cluster.Map) (merged *cluster.Map, effects []string) {
	m := *kept
	m.AccessKeys, m.Buckets, m.Shards = maps.Clone(m.AccessKeys), maps.Clone(m.Buckets), slices.Clone(m.Shards)
	m.Revocations = listRevocations(kept)
	for _, other := range discarded {
		for _, merge := range restrictionMergers {
			effects = append(effects, merge(&m, other)...)
		}
	}
	for _, id := range listOldestRevocations(m.Revocations, len(m.Revocations)-maxRevocationCount) {
		delete(m.Revocations, id)
	}
	slices.Sort(effects)
	return &m, effects
}

// HasRevoked reports whether other has revoked key, which m has, in a change that m lacks. Where the histories leave
// that open, because m has created the ID again, the answer is yes.
func HasRevoked(other, m *cluster.Map, key *cluster.AccessKey) bool {
	tombstone, own := findRevocation(other, key.ID), findRevocation(m, key.ID)
	return tombstone != nil && (own == nil || *own != *tombstone) && !bytes.Equal(codec.Marshal(key), codec.Marshal(other.AccessKeys[key.ID]))
}

func mergeRevocations(m, other *cluster.Map) (effects []string) {
	for id, key := range m.AccessKeys {
		if HasRevoked(other, m, key) {
			delete(m.AccessKeys, id)
			m.Revocations[id] = &cluster.Revocation{MapVersion: max(m.Version, other.Version) + 1}
			effects = append(effects, fmt.Sprintf("Access key %s (%q) is revoked.", id, key.Name))
		}
	}
	// The recovered map may be discarded in turn, by a history that still has the key.
	for id, tombstone := range listRevocations(other) {
		if own := m.Revocations[id]; m.AccessKeys[id] == nil && (own == nil || own.MapVersion < tombstone.MapVersion) {
			m.Revocations[id] = tombstone
		}
	}
	return effects
}

func mergePrivateBuckets(m, other *cluster.Map) (effects []string) {
	for name, own := range m.Buckets {
		if theirs, merged := other.Buckets[name], *own; theirs != nil && theirs.ID == own.ID && policy.RestrictGrants(&merged, theirs) {
			m.Buckets[name] = &merged
			effects = append(effects, fmt.Sprintf("Bucket %q loses its public ACL and the grants of its policy, because the other history grants less.", name))
		}
	}
	return effects
}

// mergePolicies keeps each Deny of either history, and each Allow that both have.
func mergePolicies(m, other *cluster.Map) (effects []string) {
	for name, own := range m.Buckets {
		theirs := other.Buckets[name]
		if theirs == nil || theirs.ID != own.ID {
			continue
		}
		if merged := *own; policy.RestrictStatements(&merged, theirs) {
			m.Buckets[name] = &merged
			effects = append(effects, fmt.Sprintf("The policy of bucket %q gets each Deny of the other history, and loses each Allow which that lacks.", name))
		}
	}
	return effects
}

func mergeAccessBlocks(m, other *cluster.Map) (effects []string) {
	for name, own := range m.Buckets {
		theirs := other.Buckets[name]
		if theirs == nil || theirs.ID != own.ID {
			continue
		}
		if merged := *own; merged.MergeAccessBlock(theirs) {
			m.Buckets[name] = &merged
			effects = append(effects, fmt.Sprintf("Bucket %q gets the public access block and the enforced ownership of the other history.", name))
		}
	}
	return effects
}

// mergeLifecycleRules disables each rule that other lacks, because objects may have been stored after its removal.
func mergeLifecycleRules(m, other *cluster.Map) (effects []string) {
	for name, own := range m.Buckets {
		theirs := other.Buckets[name]
		if theirs == nil || theirs.ID != own.ID {
			continue
		}
		merged := *own
		for _, ruleID := range merged.DisableRulesAbsentFrom(theirs) {
			m.Buckets[name] = &merged
			effects = append(effects, fmt.Sprintf("Lifecycle rule %q of bucket %q is disabled, because the other history lacks it.", ruleID, name))
		}
	}
	return effects
}

func mergeOrphanSuspensions(m, other *cluster.Map) (effects []string) {
	for index, own := range m.Shards {
		if theirs := other.GetPlacement(cluster.GroupID(index)); theirs != nil && theirs.IsOrphanDeletionSuspended && !own.IsOrphanDeletionSuspended {
			suspended := *own
			suspended.IsOrphanDeletionSuspended, m.Shards[index] = true, &suspended
			effects = append(effects, fmt.Sprintf("Shard %d keeps its bodies without a reference.", index))
		}
	}
	return effects
}

// recordRevocation adds the tombstone of the access key with id.
func (u *update) recordRevocation(id string) {
	if u.m.ClusterVersion < cluster.Version4 {
		return
	}
	if len(u.m.Revocations) >= maxRevocationCount {
		// Dropping a batch keeps the sort out of most commands.
		for _, oldest := range listOldestRevocations(u.m.Revocations, maxRevocationCount/8) {
			u.Revocations[oldest] = nil
		}
	}
	u.Revocations[id] = &cluster.Revocation{MapVersion: u.m.Version + 1}
}

// listOldestRevocations accepts a negative count.
func listOldestRevocations(revocations map[string]*cluster.Revocation, count int) []string {
	return slices.SortedFunc(maps.Keys(revocations), func(a, b string) int {
		return cmp.Or(cmp.Compare(revocations[a].MapVersion, revocations[b].MapVersion), cmp.Compare(a, b))
	})[:max(count, 0)]
}
