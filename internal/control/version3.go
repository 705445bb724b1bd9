package control

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A map of cluster.Version3 has epochs in place of hashes, and lists changes in place of revocations. This file keeps
// the effect of that version's log entries, and converts its maps.

const (
	maxEpochCount    = 4096
	maxEpochDuration = time.Hour
	// maxChangeCount bounds by how much cluster.Map.Changes exceeds the number of buckets and keys.
	maxChangeCount = 4096

	// The keys of cluster.Map.Changes.
	settingsSubject  = "s"
	keySubjectPrefix = "k"
)

func makeBucketSubject(id cluster.BucketID) string { return "b" + strconv.FormatUint(uint64(id), 36) }

// newEpoch returns the epoch that a command of cluster.Version3 proposes.
func newEpoch(term uint64) cluster.Epoch {
	return cluster.Epoch{ID: rand.Uint64N(math.MaxUint64) + 1, Term: term, StartUnixMilli: time.Now().UnixMilli()}
}

// trackHistory adds the subjects of d to its Changes. It starts the epoch proposed unless d continues that of base.
func (d *delta) trackHistory(base *cluster.Map, proposed cluster.Epoch) {
	if base.Epoch.Term != proposed.Term || base.Epoch.ID == 0 || proposed.StartUnixMilli-base.Epoch.StartUnixMilli >= maxEpochDuration.Milliseconds() {
		d.Header.Epoch, d.Epochs[d.Header.Version] = proposed, &proposed
		versions := slices.Sorted(maps.Keys(base.Epochs))
		for _, version := range versions[:max(len(versions)+1-maxEpochCount, 0)] {
			d.Epochs[version] = nil
		}
	}
	change := &cluster.RecordChange{MapVersion: d.Header.Version}
	for name, bucket := range d.Buckets {
		subject, bucketChange := makeBucketSubject(cmp.Or(bucket, base.Buckets[name]).ID), *change
		if base.Buckets[name] == nil {
			bucketChange.CreationMapVersion = d.Header.Version
		} else if previous := base.Changes[subject]; previous != nil {
			bucketChange.CreationMapVersion = previous.CreationMapVersion
		}
		d.Changes[subject] = &bucketChange
	}
	for id := range d.AccessKeys {
		d.Changes[keySubjectPrefix+id] = change
	}
	if d.Header.Settings != base.Settings {
		d.Changes[settingsSubject] = change
	}
	if len(d.Changes) > 0 && len(base.Changes) > len(base.Buckets)+len(base.AccessKeys)+maxChangeCount {
		d.dropOldestDeletions(base)
	}
}

// dropOldestDeletions keeps the change of each existing subject.
func (d *delta) dropOldestDeletions(base *cluster.Map) {
	deletions := maps.Clone(base.Changes)
	delete(deletions, settingsSubject)
	for _, bucket := range base.Buckets {
		delete(deletions, makeBucketSubject(bucket.ID))
	}
	for id := range base.AccessKeys {
		delete(deletions, keySubjectPrefix+id)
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

// recoveryConfirmation raises the RecoveryCount of Node. A zero DiscardedPosition keeps the recorded one.
type recoveryConfirmation struct {
	Node              cluster.NodeID      `cbor:"1,keyasint,omitempty"`
	RecoveryCount     uint64              `cbor:"2,keyasint,omitempty"`
	DiscardedPosition cluster.MapPosition `cbor:"3,keyasint,omitzero"`
}

func (u *update) confirmRecovery(confirmation *recoveryConfirmation) *refusal {
	if record := u.m.Nodes[confirmation.Node]; record != nil && record.RecoveryCount < confirmation.RecoveryCount {
		node := *record
		node.RecoveryCount, node.DiscardedPosition = confirmation.RecoveryCount, cmp.Or(confirmation.DiscardedPosition, node.DiscardedPosition)
		u.putNode(node)
	}
	return nil
}

// convertEpochs returns the chain of a map with epochs, which may be none. It ignores nil values.
func convertEpochs(epochs map[uint64]*cluster.Epoch) (links chain) {
	if len(epochs) < maxEpochCount {
		links = chain{{}}
	}
	return appendEpochs(links, epochs)
}

func appendEpochs(links chain, epochs map[uint64]*cluster.Epoch) chain {
	for _, version := range slices.Sorted(maps.Keys(epochs)) {
		if epoch := epochs[version]; epoch != nil {
			links = append(links, cluster.MapLink{Version: version, Hash: epoch.ID})
		}
	}
	return links
}

// listEpochLinks returns the chain of d, which has no hash.
func (d *delta) listEpochLinks() chain {
	if d.isFull() {
		return convertEpochs(d.Epochs)
	}
	return appendEpochs(chain{{Version: d.BaseVersion, Hash: d.BaseEpochID}}, d.Epochs)
}

// findRevocation returns the tombstone of the access key with id, or nil. At cluster.Version3, any change of the key
// stands for one, because a creation may have replaced it.
func findRevocation(m *cluster.Map, id string) *cluster.Revocation {
	if change := m.Changes[keySubjectPrefix+id]; change != nil && m.Revocations[id] == nil {
		return &cluster.Revocation{MapVersion: change.MapVersion}
	}
	return m.Revocations[id]
}

// listRevocations returns m.Revocations, with those that a map of cluster.Version3 implies. The caller owns the result.
func listRevocations(m *cluster.Map) map[string]*cluster.Revocation {
	revocations := maps.Collect(maps.All(m.Revocations))
	for subject := range m.Changes {
		if id, isKey := strings.CutPrefix(subject, keySubjectPrefix); isKey && m.AccessKeys[id] == nil {
			revocations[id] = findRevocation(m, id)
		}
	}
	return revocations
}

// convertVersion3Map returns m, which has just left cluster.Version3 or an earlier version, without that version's records.
func convertVersion3Map(m *cluster.Map) *cluster.Map {
	next := *m
	next.Epoch, next.Epochs, next.Changes, next.Revocations = cluster.Epoch{}, nil, nil, listRevocations(m)
	next.Nodes = map[cluster.NodeID]*cluster.Node{}
	for id, record := range m.Nodes {
		node := *record
		node.RecoveryCount, node.DiscardedPosition, next.Nodes[id] = 0, cluster.MapPosition{}, &node
	}
	return &next
}
