package inventory

import (
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const scanPageSize = 4096

// ScanBasis is everything whose change can make bodies missing without a row in the missing set.
// A replica requires a scan while its basis differs from the one at the start of its last finished scan.
type ScanBasis struct {
	Replica       cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	SnapshotIndex uint64            `cbor:"2,keyasint,omitempty"`
	// LossToken changes with each loss of a disk or a segment.
	LossToken uint64 `cbor:"3,keyasint,omitempty"`
}

func makeLossTokenKey() []byte { return metastore.SpaceNode.MakeNamedKey("body-loss-token") }

// RecordLostBodies changes the ScanBasis of every inventory of the node.
func RecordLostBodies(batch *pebble.Batch) error {
	return batch.Set(makeLossTokenKey(), codec.Marshal(rand.Uint64()), nil)
}

// HasLostBodies reports whether RecordLostBodies has ever changed the node's metadata.
func HasLostBodies(metadata pebble.Reader) (bool, error) {
	return metastore.GetRow(metadata, makeLossTokenKey(), nil)
}

func (i Inventory) readScannedBasis() (basis ScanBasis, err error) {
	_, err = metastore.GetRow(i.Metadata, metastore.SpaceRepair.MakeGroupKey(i.Group), &basis)
	return basis, err
}

// ReadScanBasis returns the current basis. A scan is also required after an error.
func (i Inventory) ReadScanBasis(replica cluster.ReplicaID, snapshotIndex uint64) (basis ScanBasis, isScanRequired bool, err error) {
	basis = ScanBasis{Replica: replica, SnapshotIndex: snapshotIndex}
	scanned, scannedErr := i.readScannedBasis()
	_, tokenErr := metastore.GetRow(i.Metadata, makeLossTokenKey(), &basis.LossToken)
	err = errors.Join(scannedErr, tokenErr)
	return basis, err != nil || basis != scanned, err
}

// FinishScan records the basis that was read before the scan's first page.
func (i Inventory) FinishScan(basis ScanBasis) error {
	return i.Metadata.Set(metastore.SpaceRepair.MakeGroupKey(i.Group), codec.Marshal(basis), pebble.NoSync)
}

// ScannedPage is the result of ScanPage.
type ScannedPage struct {
	// Unreferenced are the stored bodies that the table does not list.
	Unreferenced []ReferenceState
	// MissingCount and MissingBytes describe the references without a counted body.
	MissingCount, MissingBytes int64
	Last                       chunk.ID
	IsDone                     bool
}

// ScanPage merge-joins a page of the table with the body index. A reference without a counted body enters the missing set.
// An existing row of the missing set keeps its log index unless isRequired, when it may be from another log.
func (i Inventory) ScanPage(after chunk.ID, isRequired bool) (page ScannedPage, err error) {
	v := i.openView(after)
	defer func() { err = errors.Join(err, v.close()) }()
	batch := i.Metadata.NewBatch()
	defer batch.Close()
	references, bodies := v.getReferences(), v.getBodies()
	// Opening it passes every deleted row up to the next one, which after a backfill is the rest of the set.
	getMissing := sync.OnceValue(func() *metastore.ChunkCursor { return v.openCursor(metastore.SpaceMissing.MakeGroupKey(i.Group)) })
	addMissing := func(id chunk.ID) {
		// The walk of the missing set reports a row that cannot be parsed.
		body, _ := i.Expected.ParseRow(id, references.GetValue())
		page.MissingCount, page.MissingBytes = page.MissingCount+1, page.MissingBytes+int64(body.Size)
		if isRequired || !getMissing().AdvanceTo(id) {
			err = errors.Join(err, i.AddMissing(batch, id, 0))
		}
	}
	for count := 0; count < scanPageSize && (references.IsValid() || bodies.IsValid()); count++ {
		switch {
		case !bodies.IsValid() || references.IsValid() && references.GetID().Compare(bodies.GetID()) < 0:
			page.Last = references.GetID()
			addMissing(page.Last)
			references.Next()
		case references.IsValid() && references.GetID() == bodies.GetID():
			if page.Last = references.GetID(); !bodies.IsCounted() {
				addMissing(page.Last)
			}
			references.Next()
			bodies.Next()
		default:
			page.Last = bodies.GetID()
			page.Unreferenced = append(page.Unreferenced, ReferenceState{ID: page.Last, IsEpochClosed: v.isEpochClosed(page.Last)})
			bodies.Next()
		}
	}
	if err = errors.Join(err, v.getError()); err != nil {
		return ScannedPage{}, err
	}
	page.IsDone = !references.IsValid() && !bodies.IsValid()
	return page, batch.Commit(pebble.NoSync)
}
