package repair

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// Backlog is the missing work of one replica.
type Backlog struct {
	// BodyCount and ByteCount estimate the referenced bodies that the replica lacks.
	BodyCount int64 `cbor:"1,keyasint,omitempty"`
	ByteCount int64 `cbor:"2,keyasint,omitempty"`
	// IsScanRequired means that the counts are a lower bound until the reference scan has finished.
	IsScanRequired bool `cbor:"3,keyasint,omitempty"`
	// Unavailable samples the missing chunks that no peer supplied in the latest pass.
	Unavailable []inventory.Damage `cbor:"4,keyasint,omitempty"`
	// UnavailableCount is the number of such chunks.
	UnavailableCount int64 `cbor:"5,keyasint,omitempty"`
	// StallReason says why backfill makes no progress. It is empty otherwise.
	StallReason string `cbor:"6,keyasint,omitempty"`
	// HasSilentSource means that a peer which may have one of those chunks did not answer in that pass.
	HasSilentSource bool `cbor:"7,keyasint,omitempty"`
	// UnreadableCount is the number of those chunks that a node may have but could not read. ReadFailure is one cause.
	UnreadableCount int64        `cbor:"8,keyasint,omitempty"`
	ReadFailure     *ReadFailure `cbor:"9,keyasint,omitempty"`
	// HasUnverifiedBodies means that the replica has adopted bodies which it has not hashed yet.
	HasUnverifiedBodies bool `cbor:"20,keyasint,omitempty"`
	// HasUncountedLoss means that a damaged file is still being checked, or that the node has no usable disk.
	HasUncountedLoss bool `cbor:"130,keyasint,omitempty" since:"4"`
	// LacksSpace means that the StallReason, if there is one, is that the node's body disks are full.
	LacksSpace bool `cbor:"192,keyasint,omitempty" since:"5"`
}

// IsExact reports whether the replica has a verified copy of every referenced body that is not in its missing set.
func (b *Backlog) IsExact() bool {
	return !b.IsScanRequired && !b.HasUnverifiedBodies && !b.HasUncountedLoss
}

// ReadFailure says why a node could not read a body.
type ReadFailure struct {
	Node  cluster.NodeID `cbor:"1,keyasint,omitempty"`
	Error string         `cbor:"2,keyasint,omitempty"`
}

// Status is the repair activity of one node.
type Status struct {
	// BytesPerSecond and BodiesPerSecond are the recent rates at which this node received bodies.
	BytesPerSecond  float64 `cbor:"1,keyasint,omitempty"`
	BodiesPerSecond float64 `cbor:"2,keyasint,omitempty"`
	// UploadLimitBytesPerSecond is the cap in force on this node's repair upload.
	UploadLimitBytesPerSecond int64 `cbor:"3,keyasint,omitempty"`
	// IsThrottled means that backfill is below the cap to protect commit latency.
	IsThrottled bool `cbor:"4,keyasint,omitempty"`
	// LastScrubUnixMilli is when the latest full scrub pass ended, or zero.
	LastScrubUnixMilli int64 `cbor:"5,keyasint,omitempty"`
	// ScrubPassDuration estimates one scrub pass under the current settings.
	ScrubPassDuration time.Duration `cbor:"6,keyasint,omitempty"`
	// MeasuredBytesPerSecond is BytesPerSecond in the node's latest backfill of a second or more. It is zero before the first.
	MeasuredBytesPerSecond float64 `cbor:"7,keyasint,omitempty"`
	// SampleDuration is the time over which BytesPerSecond is averaged. It is zero while the node is idle.
	SampleDuration time.Duration `cbor:"190,keyasint,omitempty" since:"5"`
}
