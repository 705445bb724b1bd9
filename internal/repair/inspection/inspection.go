// Package inspection examines a replica's bodies on request: for an operator's command, or after a peer has met a bad copy.
package inspection

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	rehashPageSize  = 4096
	rehashPageBytes = 128 << 20
	rehashReadCount = 4
	// A batch shares its lookups and its open files.
	rehashBatchBytes, minBatchedBodyBytes = 4 << 20, 32 << 10
	// maxPacedDelay is the longest wait of a paced batch, which gives a page a floor of about 8 MiB/s.
	maxPacedDelay = 2 * time.Second
)

// Request selects a page of one replica's references for Inspector.Inspect.
type Request struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// After resumes behind this chunk. The zero ID starts at the beginning.
	After chunk.ID `cbor:"2,keyasint"`
	// Bucket limits the page to one bucket. Zero selects all.
	Bucket cluster.BucketID `cbor:"3,keyasint,omitempty"`
	// IsRehash rereads and rehashes each body. Otherwise only the missing set is listed, which reads only quarantined bodies.
	IsRehash bool `cbor:"4,keyasint,omitempty"`
	// IDs, unless empty, limits the page to those chunks, and makes their rehash paced background work. They ascend.
	IDs []chunk.ID `cbor:"190,keyasint,omitempty" since:"5"`
}

func (r *Request) isExcluded(body inventory.Body) bool {
	_, isListed := slices.BinarySearchFunc(r.IDs, body.ID, chunk.ID.Compare)
	return r.Bucket != 0 && body.Bucket != r.Bucket || len(r.IDs) > 0 && !isListed
}

// Result is one page of Inspector.Inspect. Each damaged copy is already queued for repair.
type Result struct {
	ChunkCount int64              `cbor:"1,keyasint,omitempty"`
	ByteCount  int64              `cbor:"2,keyasint,omitempty"`
	Damaged    []inventory.Damage `cbor:"3,keyasint,omitempty"`
	// Last is the After of the next page.
	Last   chunk.ID `cbor:"4,keyasint"`
	IsDone bool     `cbor:"5,keyasint,omitempty"`
	// IsNonVoter means that the replica was a learner or retiring at the start or the end of the page.
	IsNonVoter bool `cbor:"6,keyasint,omitempty"`
}

// Backfill obtains the bodies that the node's replicas lack.
type Backfill interface {
	// Prioritize asks for a body ahead of the backlog. It never blocks.
	Prioritize(shard cluster.GroupID, id chunk.ID)
	// GetSettledIndex returns the log index above which a missing body may still be in flight, and whether the node has a replica.
	GetSettledIndex(shard cluster.GroupID) (uint64, bool)
}

// Inspector examines the bodies of one node.
type Inspector struct {
	Store    *inventory.Store
	Backfill Backfill
	Pacer    *pace.Pacer
}

// Inspect examines one page of a replica's chunks.
func (n *Inspector) Inspect(ctx context.Context, request *Request) (*Result, error) {
	bodies := n.Store.GetShard(request.Shard)
	var page inventory.Page
	var err error
	if request.IsRehash {
		page, err = bodies.ReadExpectedPage(request.After, rehashPageSize, rehashPageBytes)
	} else {
		page, err = bodies.ReadMissingPage(request.After, inventory.LogRange{Last: math.MaxUint64}, inventory.PageSize)
	}
	if err != nil {
		return nil, err
	}
	absent := slices.DeleteFunc(page.Bodies, request.isExcluded)
	result := &Result{ChunkCount: int64(len(absent)), ByteCount: inventory.SumSizes(absent), Last: page.Last, IsDone: page.IsDone}
	if request.IsRehash {
		if absent, result.Damaged, err = n.rehashBodies(ctx, bodies, absent, len(request.IDs) > 0); err != nil {
			return nil, err
		}
	}
	// A page with more absent bodies than can be in flight belongs to a backlog.
	// Nor is a body in flight after its grace period, so a list of lost chunks does not wait on each shard.
	if len(absent) <= inventory.MaxInFlightCount && (request.IsRehash || len(n.listNewReferences(bodies, absent)) > 0) {
		if request.IsRehash {
			// A write that skipped this replica a moment ago is not damage.
			for _, id := range n.listNewReferences(bodies, absent) {
				n.Backfill.Prioritize(request.Shard, id)
			}
		}
		if absent, err = bodies.WaitForBodies(ctx, absent, nil); err != nil {
			return nil, err
		}
	}
	for _, body := range absent {
		cause := chunk.ErrMissing
		if request.IsRehash {
			err = errors.Join(err, bodies.RecordMissing(body.ID))
		} else if bodies.MayHaveIntactCopy(ctx, body.ID) {
			cause = chunk.ErrUnreadable
		}
		result.Damaged = append(result.Damaged, body.DescribeDamage(cause))
	}
	if err == nil && len(result.Damaged) > 0 {
		// Reported damage must stay known after a crash.
		err = n.Store.Metadata.Sync()
	}
	return result, err
}

// listNewReferences returns those of absent that are in their grace period, which outlasts WaitForBodies.
// It includes those without a readable row: WaitForBodies drops a body that has arrived, and reports an error of the database.
func (n *Inspector) listNewReferences(bodies inventory.Inventory, absent []inventory.Body) (ids []chunk.ID) {
	settledIndex, hasReplica := n.Backfill.GetSettledIndex(bodies.Group)
	for _, body := range absent {
		if hasReplica && bodies.GetMissingIndex(body.ID) > settledIndex {
			ids = append(ids, body.ID)
		}
	}
	return ids
}

// rehashBodies reads each of expected from the device and compares it with its reference.
func (n *Inspector) rehashBodies(ctx context.Context, bodies inventory.Inventory, expected []inventory.Body, isPaced bool) (absent []inventory.Body, damaged []inventory.Damage, err error) {
	if _, err := bodies.InheritBodies(inventory.ListIDs(expected)); err != nil {
		return nil, nil, err
	}
	outcomes := make([]error, len(expected))
	var reads errgroup.Group
	reads.SetLimit(rehashReadCount)
	for start := 0; start < len(expected); {
		first, references := start, takeBatch(expected[start:])
		start += len(references)
		rehashBatch := func() error {
			for index, isIntact := range n.Store.Bodies.FindIntact(ctx, bodies.Space, references) {
				if !isIntact {
					outcomes[first+index] = n.rehashBody(ctx, bodies, references[index])
				}
			}
			return nil
		}
		if isPaced {
			work := pace.Work{Class: chunkstore.ClassMove, ByteCount: inventory.SumSizes(expected[first:start]), BodyCount: int64(len(references)), MaxDelay: maxPacedDelay}
			reads.Go(func() error { return n.Pacer.Run(ctx, work, rehashBatch) })
		} else {
			reads.Go(rehashBatch)
		}
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	for index, outcome := range outcomes {
		switch {
		case errors.Is(outcome, chunk.ErrMissing):
			// The chunk may have been collected since its reference was read.
			_, isReferenced, err := bodies.Expected.FindBody(bodies.Metadata, expected[index].ID)
			if err != nil {
				return nil, nil, err
			}
			if isReferenced {
				absent = append(absent, expected[index])
			}
		case errors.Is(outcome, chunk.ErrCorrupt), errors.Is(outcome, chunk.ErrUnreadable):
			damaged = append(damaged, expected[index].DescribeDamage(outcome))
		case outcome != nil:
			return nil, nil, outcome
		}
	}
	return absent, damaged, nil
}

// takeBatch returns the references of the first bodies, and at least one.
func takeBatch(bodies []inventory.Body) (references []chunk.Reference) {
	byteCount := 0
	for _, body := range bodies {
		if byteCount += max(int(body.Size), minBatchedBodyBytes); len(references) > 0 && byteCount > rehashBatchBytes {
			break
		}
		references = append(references, body.Reference)
	}
	return references
}

// rehashBody relies on the chunk store's verification, which also notices a deleted file,
// and then checks that the store verified against the hash of the committed reference.
func (n *Inspector) rehashBody(ctx context.Context, bodies inventory.Inventory, reference chunk.Reference) error {
	if err := n.Store.Bodies.Verify(ctx, bodies.Space, reference.ID); err != nil {
		return err
	}
	return n.Store.Bodies.QuarantineIfMismatched(bodies.Space, reference)
}

// HandleBadBodyReport serves shardrpc.ReportBadBody. It trusts only its own verification, against its committed reference if it has one.
func (n *Inspector) HandleBadBodyReport(ctx context.Context, _ cluster.NodeID, request *shardrpc.BodyRequest) (*peer.Empty, error) {
	bodies := n.Store.GetShard(request.Shard)
	body, isReferenced, err := bodies.Expected.FindBody(bodies.Metadata, request.ID)
	if isReferenced && err == nil {
		err = n.rehashBody(ctx, bodies, body.Reference)
	} else if err == nil {
		err = n.Store.Bodies.Verify(ctx, bodies.Space, request.ID)
	}
	if errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrMissing) {
		n.Backfill.Prioritize(request.Shard, request.ID)
		err = nil
	}
	return &peer.Empty{}, err
}
