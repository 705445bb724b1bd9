package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/repair/schedule"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	// readsPerDisk bounds the fetches of each class that a source reads at once from each of its disks.
	readsPerDisk = 8
	// sourceReadTimeout bounds a fetch's wait for its turn at the source's disks, and then its reads.
	sourceReadTimeout = 15 * time.Second
)

var (
	fetchMethod = peer.Method[fetchRequest, fetchResponse]{Name: "repair.fetch", Class: transport.ClassRepair}
	probeMethod = peer.Method[schedule.Pace, schedule.ProbeResponse]{Name: "repair.probe", Class: transport.ClassMetadata}
)

// Field 3 of fetchRequest and fields 1 and 2 of fetchResponse are retired.
type fetchRequest struct {
	Shard    cluster.GroupID   `cbor:"1,keyasint,omitempty"`
	IDs      []chunk.ID        `cbor:"2,keyasint,omitempty"`
	Priority schedule.Priority `cbor:"4,keyasint,omitempty"`
	Pace     schedule.Pace     `cbor:"5,keyasint"`
	// IsCiphertext means that every body is sealed, so that the link need not encrypt them.
	IsCiphertext bool `cbor:"6,keyasint,omitempty"`
}

// fetchResponse comes with one body per requested ID, which is empty if the source lacks it or cannot read it.
type fetchResponse struct {
	// UnreadableIDs are the bodies that the source may have but could not read. ReadError is one of the errors.
	UnreadableIDs []chunk.ID `cbor:"3,keyasint,omitempty"`
	ReadError     string     `cbor:"4,keyasint,omitempty"`
}

// getDiskClass returns the class of a job's reads at the source and of its writes at the receiver.
func getDiskClass(priority schedule.Priority) chunkstore.Class {
	switch priority {
	case schedule.PriorityReader, schedule.PriorityOneCopy:
		return chunkstore.ClassUrgentRepair
	case schedule.PriorityTwoCopies:
		return chunkstore.ClassRepair
	default:
		return chunkstore.ClassMove
	}
}

func (s *Service) handleLocate(_ context.Context, _ cluster.NodeID, request *holders.Request) (*holders.Response, error) {
	response, err := holders.BuildResponse(s.store.GetShard(request.Shard), request.IDs)
	if w := s.getWorker(request.Shard); w != nil && err == nil {
		response.CanFetch = w.canFetch()
	}
	return response, err
}

func (s *Service) handleProbe(ctx context.Context, receiver cluster.NodeID, requested *schedule.Pace) (*schedule.ProbeResponse, error) {
	s.RecordProbe()
	pacer := s.config.Endpoint.GetRepairPacer(receiver)
	bytesPerSecond, share := s.applyPace(receiver, *requested)
	var pingRoundTrip time.Duration
	if requested.PingTimeout > 0 {
		if node, isFound := s.drawPeer(receiver); isFound {
			pingRoundTrip = s.MeasureRoundTrip(ctx, node, requested.PingTimeout)
		}
	}
	return &schedule.ProbeResponse{
		Share: share, SentBytes: pacer.TakeSentBytes(), HasWaited: pacer.TakeHasWaited() && bytesPerSecond == requested.BytesPerSecond,
		HasClientLoad: s.HasClientLoad(), AmbientRoundTrip: s.GetAmbientRoundTrip(), PingRoundTrip: pingRoundTrip,
		ClockUnixNano: s.dispatcher.mergeClock(requested.ClockUnixNano),
	}, nil
}

// paceLifetime ends the rate and the window of a receiver that no longer fetches or probes. Fragments share its connection,
// and would otherwise keep the last ones of a backfill for ever.
const paceLifetime = 5 * time.Second

// applyPace returns the receiver's rate, and its share of this node's upload.
func (s *Service) applyPace(receiver cluster.NodeID, requested schedule.Pace) (bytesPerSecond int64, share float64) {
	s.dispatcher.urgency.recordPace(requested)
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	bytesPerSecond, share = s.uploads.Allocate(time.Now(), receiver, requested, s.getUploadLimit())
	pacer := s.config.Endpoint.GetRepairPacer(receiver)
	pacer.SetRate(bytesPerSecond)
	if timer := s.paceTimers[receiver]; timer != nil {
		timer.Stop()
	} else if s.paceTimers == nil {
		s.paceTimers = map[cluster.NodeID]*time.Timer{}
	}
	s.paceTimers[receiver] = time.AfterFunc(paceLifetime, func() { pacer.SetRate(0) })
	return bytesPerSecond, share
}

// handleFetch serves any body that the node has, with or without a replica. The transport paces the response.
func (s *Service) handleFetch(ctx context.Context, receiver cluster.NodeID, request *fetchRequest, _ []*buffer.Buffer) (*fetchResponse, []*buffer.Buffer, error) {
	if len(request.IDs) > maxBatchBodyCount {
		return nil, nil, fmt.Errorf("fetch of %d bodies exceeds the limit of %d", len(request.IDs), maxBatchBodyCount)
	}
	s.applyPace(receiver, request.Pace)
	stopwatch := async.StartStopwatch()
	defer stopwatch.EndLap(s.metrics.readSeconds)
	response, bodies, err := s.readForFetch(ctx, request)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: the body disks did not answer within %s: %w", transport.ErrOverloaded, sourceReadTimeout, err)
	}
	return response, bodies, nil
}

// readForFetch returns even if a disk hangs, so that the source continues to serve from its other disks.
func (s *Service) readForFetch(ctx context.Context, request *fetchRequest) (*fetchResponse, []*buffer.Buffer, error) {
	class := getDiskClass(request.Priority)
	waitCtx, cancelWait := context.WithTimeout(ctx, sourceReadTimeout)
	defer cancelWait()
	if err := s.reads[class].Acquire(waitCtx, 1); err != nil {
		return nil, nil, err
	}
	defer s.reads[class].Release(1)
	ctx, cancel := context.WithTimeout(ctx, sourceReadTimeout)
	defer cancel()
	if _, err := s.store.GetShard(request.Shard).InheritBodies(request.IDs); err != nil {
		return nil, nil, err
	}
	bodies, errs := s.store.Bodies.GetMany(ctx, class, chunkstore.GetShardSpace(request.Shard), request.IDs)
	if err := ctx.Err(); err != nil {
		buffer.ReleaseAll(bodies)
		return nil, nil, err
	}
	response, byteCount := &fetchResponse{}, int64(0)
	for index, err := range errs {
		if err == nil {
			byteCount += int64(bodies[index].Len())
		}
		if errors.Is(err, chunk.ErrMissing) && chunkstore.IsAbsentOrCorrupt(err) {
			// The next fetch gets a copy that this has linked.
			err = cmp.Or(s.store.GetShard(request.Shard).VerifyAncestorCopies(ctx, request.IDs[index]), err)
		}
		if err == nil && request.IsCiphertext {
			bodies[index].MarkCiphertext()
		} else if err != nil && !chunkstore.IsAbsentOrCorrupt(err) {
			response.UnreadableIDs, response.ReadError = append(response.UnreadableIDs, request.IDs[index]), err.Error()
		}
	}
	s.Pacer.RecordBackfill(byteCount, int64(len(bodies)))
	return response, bodies, nil
}
