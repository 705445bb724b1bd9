package node

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/coding/encoder"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// codingMemoryPercent is the share of Config.MemoryBytes for each of degraded reads, new stripes and rebuilds.
// It is in use only while those run.
const codingMemoryPercent = 8

// maxStripeMemoryPercent bounds one stripe, which each of those takes even if that exceeds its share.
const maxStripeMemoryPercent = 20

// maxPacedCodingBytes bounds the shares for new stripes and rebuilds. Each admitted operation starts after its longest
// wait in paceFragments, so a larger share would raise the rate below which the pacing cannot go.
const maxPacedCodingBytes = 320 << 20

func (n *Node) getPacedCodingBytes() int64 {
	return min(n.getMemoryShare(codingMemoryPercent), maxPacedCodingBytes)
}

func (n *Node) openFragmentClient() error {
	n.Fragments = fragments.NewClient(fragments.Config{
		Endpoint: n.Endpoint, Maps: n.Control, MemoryBytes: n.getMemoryShare(codingMemoryPercent), Registerer: n.activity,
	})
	n.deferClose(n.Fragments.Close)
	return nil
}

// paceFragments bounds each wait, which gives coding a floor: the operations that its memory admits, per wait.
// The operations of one stripe start together, and would occupy all processors of an otherwise idle node.
func (n *Node) paceFragments(ctx context.Context, class chunkstore.Class, byteCount int, run func() error) error {
	if n.config.OnMoveStart != nil {
		n.config.OnMoveStart()
	}
	maxDelay := 2 * time.Second
	switch class {
	case chunkstore.ClassUrgentRepair:
		maxDelay = 100 * time.Millisecond
	case chunkstore.ClassRepair:
		maxDelay = time.Second
	}
	return n.Repair.Pacer.Run(ctx, pace.Work{Class: class, ByteCount: int64(byteCount), BodyCount: 1, MaxDelay: maxDelay}, run)
}

// createFragmentHolder precedes the opening of the chunk store, whose hooks wake it.
func (n *Node) createFragmentHolder() {
	n.Holder = holder.New(holder.Config{
		Endpoint: n.Endpoint, Control: n.Control, Client: n.Fragments, Repair: n.Repair, Pace: n.paceFragments,
		MemoryBytes: n.getPacedCodingBytes(), ReadMemoryBytes: n.getRepairMemoryBytes(), Logger: n.config.Logger, Registerer: n.activity,
	})
}

func (n *Node) checkReference(space chunkstore.SpaceID, stored chunk.Reference) error {
	return errors.Join(n.Repair.GetStore().CheckReference(space, stored), n.Holder.CheckReference(space, stored))
}

func (n *Node) recordLostBody(batch *pebble.Batch, space chunkstore.SpaceID, id chunk.ID) {
	n.Repair.RecordLostBody(batch, space, id)
	n.Holder.Wake(space)
}

func (n *Node) recordLostBodies(batch *pebble.Batch) {
	n.Repair.RecordLostBodies(batch)
	n.Holder.WakeAll()
}

func (n *Node) recordAdoptedBody(batch *pebble.Batch, space chunkstore.SpaceID, id chunk.ID) {
	n.Repair.RecordAdoptedBody(batch, space, id)
	n.Holder.Wake(space)
}

// startCoding follows the start of the control agent, to which holders and leaders report.
func (n *Node) startCoding() {
	if n.Bodies == nil {
		return
	}
	n.Holder.Start()
	n.deferClose(n.Holder.Close)
	n.Encoder = encoder.Start(encoder.Config{
		Endpoint: n.Endpoint, Host: n.Host, Control: n.Control, Client: n.Fragments, Repair: n.Repair, Pace: n.paceFragments,
		Propose: n.Replicas.ProposeCoding, MemoryBytes: n.getPacedCodingBytes(), MaxStripeBytes: n.getMemoryShare(maxStripeMemoryPercent),
		Logger: n.config.Logger, Registerer: n.activity,
	})
	n.deferClose(n.Encoder.Close)
}
