package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	// stagingTimeout is how long a body is kept after its latest fragment.
	stagingTimeout = 3 * time.Second
	// tombstoneLifetime is how long the stream of an expired body is refused. It exceeds the timeout of a StoreBody
	// call, which would otherwise wait for an expired fragment that its sender considered in flight.
	tombstoneLifetime = 5 * stagingTimeout
)

// ErrNotStaged means that fragments have expired or did not fit in memory.
var ErrNotStaged = errors.New("the fragments of the body are not staged")

// Stager assembles bodies from fragments in bounded memory. It is safe for concurrent use.
type Stager struct {
	memory *semaphore.Weighted
	mutex  sync.Mutex
	// bodies has nil, a tombstone, for a body that has expired.
	bodies map[streamKey]*stagedBody
}

type streamKey struct {
	sender  cluster.NodeID
	id      uint64
	maxSize uint32
}

type stagedBody struct {
	key     streamKey
	changed chan struct{}

	// mutex is taken before Stager.mutex. data is nil after removeBody.
	mutex        sync.Mutex
	data         *buffer.Buffer
	hasher       chunk.PrefixHasher
	fragmentMask uint64
	expiry       *time.Timer
	// isClaimed means that a StoreBody waits for the body, which then does not expire.
	isClaimed bool
}

// StartStager serves StageFragment on endpoint.
func StartStager(endpoint *peer.Endpoint, memoryBytes int64) *Stager {
	s := newStager(memoryBytes)
	shardrpc.StageFragment.HandleWithBodies(endpoint, func(_ context.Context, from cluster.NodeID, position *shardrpc.StagingPosition, bodies []*buffer.Buffer) (*peer.Empty, []*buffer.Buffer, error) {
		if len(bodies) != 1 || bodies[0] == nil {
			return nil, nil, fmt.Errorf("stage request has %d bodies, expected 1", len(bodies))
		}
		return nil, nil, s.addFragment(from, position, bodies[0].Bytes())
	})
	return s
}

func newStager(memoryBytes int64) *Stager {
	return &Stager{memory: semaphore.NewWeighted(memoryBytes), bodies: map[streamKey]*stagedBody{}}
}

// findOrAddBody returns the body that size bytes at position belong to.
func (s *Stager) findOrAddBody(sender cluster.NodeID, position *shardrpc.StagingPosition, size int) (*stagedBody, error) {
	offset, maxSize := int(position.Offset), int(position.MaxSize)
	if maxSize > chunk.MaxStoredSize || offset%shardrpc.FragmentSize != 0 || offset+size > maxSize {
		return nil, fmt.Errorf("%d bytes at offset %d are no part of a body of at most %d bytes", size, offset, maxSize)
	}
	key := streamKey{sender, position.StreamID, position.MaxSize}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	body, isKnown := s.bodies[key]
	if body == nil {
		if isKnown || !s.memory.TryAcquire(int64(maxSize)) {
			return nil, ErrNotStaged
		}
		body = &stagedBody{key: key, changed: make(chan struct{}, 1), data: buffer.Get(maxSize), hasher: chunk.NewPrefixHasher(maxSize)}
		body.expiry = time.AfterFunc(stagingTimeout, func() { s.removeBody(body, true) })
		s.bodies[key] = body
	}
	return body, nil
}

func (s *Stager) removeBody(body *stagedBody, isExpired bool) {
	body.mutex.Lock()
	defer body.mutex.Unlock()
	if body.data == nil {
		return
	}
	body.data.Release()
	body.data = nil
	async.Signal(body.changed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memory.Release(int64(body.key.maxSize))
	if !isExpired {
		delete(s.bodies, body.key)
		return
	}
	s.bodies[body.key] = nil
	time.AfterFunc(tombstoneLifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.bodies, body.key)
	})
}

func (s *Stager) addFragment(sender cluster.NodeID, position *shardrpc.StagingPosition, fragment []byte) error {
	if len(fragment) != shardrpc.FragmentSize {
		return fmt.Errorf("fragment has %d bytes, expected %d", len(fragment), shardrpc.FragmentSize)
	}
	body, err := s.findOrAddBody(sender, position, shardrpc.FragmentSize)
	if err != nil {
		return err
	}
	body.mutex.Lock()
	defer body.mutex.Unlock()
	bit := uint64(1) << (position.Offset / shardrpc.FragmentSize)
	if body.data == nil || body.fragmentMask&bit != 0 {
		return ErrNotStaged
	}
	destination := body.data.Bytes()[position.Offset:][:shardrpc.FragmentSize]
	copy(destination, fragment)
	body.hasher.AddBlocks(destination, int(position.Offset))
	body.fragmentMask |= bit
	if !body.isClaimed {
		body.expiry.Reset(stagingTimeout)
	}
	async.Signal(body.changed)
	return nil
}

// StoreVerified passes the body of request to store if it matches the reference. data is the whole body or, with
// request.Staged, what follows its fragments.
func (s *Stager) StoreVerified(ctx context.Context, sender cluster.NodeID, request *shardrpc.StoreRequest, data *buffer.Buffer, store func(*buffer.Buffer) error) error {
	position, reference := request.Staged, request.Reference
	if position == nil {
		if err := reference.VerifyBuffer(data); err != nil {
			return err
		}
		return store(data)
	}
	if position.Offset == 0 || data.Len() == 0 || int(position.Offset)+data.Len() != int(reference.Size) {
		return fmt.Errorf("chunk %s: %d bytes at offset %d, expected the end of %d bytes", reference.ID, data.Len(), position.Offset, reference.Size)
	}
	body, err := s.findOrAddBody(sender, position, data.Len())
	if err != nil {
		return err
	}
	defer s.removeBody(body, false)
	whole, err := body.addRemainder(ctx, position, data.Bytes())
	if err != nil {
		return err
	}
	defer whole.Release()
	if err := body.hasher.Verify(reference, whole.Bytes()[position.Offset:]); err != nil {
		return err
	}
	return store(whole)
}

// addRemainder waits for the fragments before position, and returns the whole body, which no longer changes.
func (b *stagedBody) addRemainder(ctx context.Context, position *shardrpc.StagingPosition, remainder []byte) (*buffer.Buffer, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClaimed || position.ConfirmedMask&^b.fragmentMask != 0 {
		return nil, ErrNotStaged
	}
	b.isClaimed = true
	b.expiry.Stop()
	for expectedMask := uint64(1)<<(position.Offset/shardrpc.FragmentSize) - 1; b.data != nil && expectedMask&^b.fragmentMask != 0; {
		b.mutex.Unlock()
		select {
		case <-b.changed:
		case <-ctx.Done():
		}
		b.mutex.Lock()
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	if b.data == nil {
		return nil, ErrNotStaged
	}
	b.fragmentMask = ^uint64(0)
	b.data.Truncate(int(position.Offset) + copy(b.data.Bytes()[position.Offset:], remainder))
	return b.data.Retain(), nil
}
