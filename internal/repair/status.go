package repair

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Backlog is the missing work of one replica.
type Backlog struct {
	// BodyCount and ByteCount estimate the referenced bodies that the replica lacks.
	BodyCount int64 `cbor:"1,keyasint,omitempty"`
	ByteCount int64 `cbor:"2,keyasint,omitempty"`
	// IsScanRequired means that the counts are a lower bound until the reference scan has finished.
	IsScanRequired bool `cbor:"3,keyasint,omitempty"`
	// Unavailable samples the missing chunks that no peer supplied in the latest pass.
	Unavailable []Damage `cbor:"4,keyasint,omitempty"`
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
}

// ReadFailure says why a node could not read a body.
type ReadFailure struct {
	Node  cluster.NodeID `cbor:"1,keyasint,omitempty"`
	Error string         `cbor:"2,keyasint,omitempty"`
}

// Damage names a chunk that one replica lacks, and its object.
type Damage struct {
	ID     chunk.ID         `cbor:"1,keyasint"`
	Bucket cluster.BucketID `cbor:"2,keyasint,omitempty"`
	Key    string           `cbor:"3,keyasint,omitempty"`
	// IsCorrupt distinguishes a copy that failed verification from an absent one.
	IsCorrupt bool `cbor:"4,keyasint,omitempty"`
	// IsUnreadable means that a copy may be intact, but cannot be read or is on a disk that is out of service.
	IsUnreadable bool `cbor:"5,keyasint,omitempty"`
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
	// ScrubPassDuration estimates one scrub pass at the configured rate.
	ScrubPassDuration time.Duration `cbor:"6,keyasint,omitempty"`
	// MeasuredBytesPerSecond is BytesPerSecond in the node's latest backfill of a second or more. It is zero before the first.
	MeasuredBytesPerSecond float64 `cbor:"7,keyasint,omitempty"`
}

// InspectRequest selects a page of one replica's references for Service.Inspect.
type InspectRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// After resumes behind this chunk. The zero ID starts at the beginning.
	After chunk.ID `cbor:"2,keyasint"`
	// Bucket limits the page to one bucket. Zero selects all.
	Bucket cluster.BucketID `cbor:"3,keyasint,omitempty"`
	// IsRehash rereads and rehashes each body. Otherwise only the missing set is listed, which reads only quarantined bodies.
	IsRehash bool `cbor:"4,keyasint,omitempty"`
}

// InspectResult is one page of Service.Inspect. Each damaged copy is already queued for repair.
type InspectResult struct {
	ChunkCount int64    `cbor:"1,keyasint,omitempty"`
	ByteCount  int64    `cbor:"2,keyasint,omitempty"`
	Damaged    []Damage `cbor:"3,keyasint,omitempty"`
	// Last is the After of the next page.
	Last   chunk.ID `cbor:"4,keyasint"`
	IsDone bool     `cbor:"5,keyasint,omitempty"`
	// IsNonVoter means that the replica was a learner or retiring at the start or the end of the page.
	IsNonVoter bool `cbor:"6,keyasint,omitempty"`
}
