package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// windowKey is equal for windows that have the same pieces.
type windowKey struct {
	id                    chunk.ID
	start, end, pieceSize int
}

// sharedReads lets concurrent downloads of one window share a read. Bodies are immutable, so a download may join a read
// that started before it. The zero value is ready.
type sharedReads struct {
	mutex sync.Mutex
	// waiters has an entry for each running read. Each channel has the capacity for its one result.
	waiters map[windowKey][]chan readResult
}

// readWindow returns the result of read, or that of a running read of the same window. The caller owns the pieces.
// If the running read fails, for example because its client has left, each waiter calls its own read.
func (s *sharedReads) readWindow(ctx context.Context, window *chunk.Window, read func() (readResult, error)) (result readResult, err error) {
	key := windowKey{window.Reference.ID, window.Start, window.End, window.PieceSize}
	waiter := s.joinRead(key)
	if waiter == nil {
		defer func() { s.finishRead(key, result) }()
		if result, err = read(); err != nil {
			return readResult{}, err
		}
		return result, nil
	}
	select {
	case result = <-waiter:
	case <-ctx.Done():
		s.leaveRead(key, waiter)
		return readResult{}, ctx.Err()
	}
	if len(result.pieces) == 0 {
		return read()
	}
	return result, nil
}

// joinRead returns nil if no read of key was running. The caller must then call finishRead.
func (s *sharedReads) joinRead(key windowKey) (waiter chan readResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiters == nil {
		s.waiters = map[windowKey][]chan readResult{}
	}
	waiters, isRunning := s.waiters[key]
	if isRunning {
		waiter = make(chan readResult, 1)
		waiters = append(waiters, waiter)
	}
	s.waiters[key] = waiters
	return waiter
}

// finishRead gives each waiter its own references to the pieces of result, which is zero after a failure.
func (s *sharedReads) finishRead(key windowKey, result readResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, waiter := range s.waiters[key] {
		shared := result
		shared.pieces = slices.Clone(result.pieces)
		for _, piece := range shared.pieces {
			piece.Retain()
		}
		waiter <- shared
	}
	delete(s.waiters, key)
}

// leaveRead removes waiter, or releases the result that it has received.
func (s *sharedReads) leaveRead(key windowKey, waiter chan readResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case result := <-waiter:
		buffer.ReleaseAll(result.pieces)
	default:
		s.waiters[key] = slices.DeleteFunc(s.waiters[key], func(other chan readResult) bool { return other == waiter })
	}
}
