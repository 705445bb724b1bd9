package multiraft

import (
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// epochRecordDensity is the number of records that an epochHistory keeps for each doubling of their age.
const epochRecordDensity = 16

// EpochMachine is a StateMachine whose entries advance an epoch at regular intervals.
type EpochMachine interface {
	// GetEpoch returns the epoch after the latest Apply.
	GetEpoch() uint32
}

// epochRecord identifies the entry that opened an epoch. Its random proposal ID stands for the whole log before it.
type epochRecord struct {
	_      struct{} `cbor:",toarray"`
	Epoch  uint32
	Record entryRecord
}

// epochHistory exposes two histories within one term, and reaches further back than the records of terms.
// It is in log order. Old records thin out by their epoch alone, so two replicas keep the same ones.
type epochHistory []epochRecord

// addRecord returns a new array, because a snapshot transfer may be reading the previous one.
func (h epochHistory) addRecord(added epochRecord) epochHistory {
	return append(slices.DeleteFunc(slices.Clone(h), func(record epochRecord) bool {
		return bits.TrailingZeros32(record.Epoch)+1 < bits.Len32((added.Epoch-record.Epoch)/epochRecordDensity)
	}), added)
}

// compare returns the last record that both have, or zero, and whether they differ in any epoch.
func (h epochHistory) compare(other epochHistory) (lastCommon entryRecord, isDifferent bool) {
	for len(h) > 0 && len(other) > 0 {
		switch {
		case h[0].Epoch < other[0].Epoch:
			h = h[1:]
		case h[0].Epoch > other[0].Epoch:
			other = other[1:]
		case h[0] != other[0]:
			return lastCommon, true
		default:
			lastCommon, h, other = h[0].Record, h[1:], other[1:]
		}
	}
	return lastCommon, false
}

func (g *Group) getEpoch() uint32 {
	if machine, hasEpochs := g.machine.(EpochMachine); hasEpochs {
		return machine.GetEpoch()
	}
	return 0
}

// recordEpoch reports whether it has added entry, which was just applied in previousEpoch, to the epochHistory.
func (g *Group) recordEpoch(entry *raftpb.Entry, previousEpoch uint32) bool {
	epoch, history := g.getEpoch(), &g.storage.terms.Epochs
	if epoch == previousEpoch || len(*history) > 0 && epoch <= (*history)[len(*history)-1].Epoch || !g.host.hasClusterVersion(cluster.Version4) {
		return false
	}
	*history = history.addRecord(epochRecord{Epoch: epoch, Record: makeEntryRecord(entry)})
	return true
}
