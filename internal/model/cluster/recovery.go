package cluster

import (
	"cmp"
	"fmt"
	"strconv"
)

// RecoveryHeader is the HTTP header in which a proxy names a RecoveryID that the node's map must have.
const RecoveryHeader = "X-Kavrel-Recovery-Id"

// RecoveryID identifies one run of `cluster recover`. It is random; zero stands for the creation of the cluster.
type RecoveryID uint64

func (id RecoveryID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseRecoveryID is the inverse of RecoveryID.String.
func ParseRecoveryID(text string) (RecoveryID, error) {
	number, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("recovery ID %q is not a hexadecimal number of up to 16 digits", text)
	}
	return RecoveryID(number), nil
}

// Recovery records one run of `cluster recover`.
type Recovery struct {
	// MapVersion is that of the first map with the recovery.
	MapVersion uint64 `cbor:"1,keyasint,omitempty"`
	// Survivor recorded the recovery. A history in which that node is gone does not yield to it.
	Survivor NodeID `cbor:"2,keyasint,omitempty"`
	// ReplacedMaps are the maps of another history that answering nodes had. The plan listed their differences, and
	// their restrictions are merged, so a node with one of them takes the recovered map.
	ReplacedMaps []MapLink `cbor:"3,keyasint,omitempty"`
}

// Revocation is the tombstone of an access key.
type Revocation struct {
	MapVersion uint64 `cbor:"1,keyasint,omitempty"`
}

// MapLink identifies a map among all histories of a cluster.
type MapLink struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Hash    uint64
}

// MapPosition identifies a map and all that precede it.
type MapPosition struct {
	Version    uint64     `cbor:"1,keyasint,omitempty"`
	Epoch      Epoch      `cbor:"2,keyasint,omitzero"`
	Hash       uint64     `cbor:"150,keyasint,omitempty"`
	RecoveryID RecoveryID `cbor:"151,keyasint,omitempty"`
}

// GetLink returns the link of the map at p. Below Version4, the ID of its epoch stands for its hash.
func (p MapPosition) GetLink() MapLink {
	return MapLink{Version: p.Version, Hash: cmp.Or(p.Hash, p.Epoch.ID)}
}

// GetPosition returns the position of m.
func (m *Map) GetPosition() MapPosition { return MapPosition{m.Version, m.Epoch, m.Hash, m.RecoveryID} }

// HasRecovery reports whether the recovery with id led to m.
func (m *Map) HasRecovery(id RecoveryID) bool { return id == 0 || m.Recoveries[id] != nil }
