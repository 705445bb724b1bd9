package cluster

import "strconv"

// MaxEpochCount bounds Map.Epochs. The oldest are dropped.
const MaxEpochCount = 4096

// Epoch is a range of map versions that one control leader committed. A control group that has lost changes assigns
// their versions again, but in an epoch with another ID. Versions before the first epoch have the zero Epoch.
type Epoch struct {
	// ID is random.
	ID uint64 `cbor:"1,keyasint,omitempty"`
	// Term is the Raft term of the changes, or zero for a recovery.
	Term uint64 `cbor:"2,keyasint,omitempty"`
	// StartUnixMilli only bounds the duration of an epoch. It does not order epochs, which are of different clocks.
	StartUnixMilli int64 `cbor:"3,keyasint,omitempty"`
}

// MapPosition identifies a map and all that precede it.
type MapPosition struct {
	Version uint64 `cbor:"1,keyasint,omitempty"`
	Epoch   Epoch  `cbor:"2,keyasint,omitzero"`
}

// RecordChange is the latest creation, update or deletion of a bucket, an access key or the settings.
type RecordChange struct {
	MapVersion uint64 `cbor:"1,keyasint,omitempty"`
	// CreationMapVersion is the version that added a bucket, or zero if that is not recorded.
	CreationMapVersion uint64 `cbor:"2,keyasint,omitempty"`
}

// SettingsSubject is the key of Map.Settings in Map.Changes.
const SettingsSubject = "s"

// MakeBucketSubject returns the key of a bucket in Map.Changes.
func MakeBucketSubject(id BucketID) string { return "b" + strconv.FormatUint(uint64(id), 36) }

// MakeKeySubject returns the key of an access key in Map.Changes.
func MakeKeySubject(id string) string { return "k" + id }

// GetPosition returns the position of m.
func (m *Map) GetPosition() MapPosition { return MapPosition{m.Version, m.Epoch} }

// Includes reports whether m is the map at position or descends from it. It assumes so for a position that is older
// than all of MaxEpochCount epochs.
func (m *Map) Includes(position MapPosition) bool {
	if position.Version > m.Version || position.Epoch.ID == m.Epoch.ID {
		return position.Version <= m.Version
	}
	if epoch := FindEpoch(m.Epochs, position.Version); epoch != nil {
		return epoch.ID == position.Epoch.ID
	}
	return position.Epoch.ID == 0 || len(m.Epochs) >= MaxEpochCount
}

// FindEpoch returns the last of epochs, which are keyed by their first versions, that begins at or before version, or nil.
func FindEpoch(epochs map[uint64]*Epoch, version uint64) (found *Epoch) {
	var foundVersion uint64
	for firstVersion, epoch := range epochs {
		if epoch != nil && firstVersion <= version && firstVersion >= foundVersion {
			found, foundVersion = epoch, firstVersion
		}
	}
	return found
}
