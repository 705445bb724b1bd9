package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

// Put stores bodies, which are durable and indexed when it returns nil. It borrows their Data and does not
// hash it. A body that is already stored is replaced. After an error any of the bodies may be stored.
func (s *Store) Put(ctx context.Context, class Class, bodies ...Body) error {
	_, err := s.putBodies(ctx, putRequest{class: class, bodies: bodies})
	return err
}

// Stage is Put for background work that can obtain the bodies again. It may return before they are durable, so that the
// bytes between two syncs of a hard disk need no memory. They are durable and indexed once waitForSync has returned nil.
func (s *Store) Stage(ctx context.Context, class Class, bodies ...Body) (waitForSync func(context.Context) error, err error) {
	call, err := s.putBodies(ctx, putRequest{class: class, bodies: bodies, isStaged: class != ClassClient})
	return call.waitForSync, err
}

func (s *Store) putBodies(ctx context.Context, request putRequest) (*putCall, error) {
	if err := s.beginTask(); err != nil {
		return nil, err
	}
	defer s.tasks.Done()
	for _, body := range request.bodies {
		if size := body.Data.Len(); size != int(body.Reference.Size) || size > chunk.MaxStoredSize {
			return nil, fmt.Errorf("put chunk %s: size %d, expected %d and at most %d",
				body.Reference.ID, size, body.Reference.Size, chunk.MaxStoredSize)
		}
	}
	return s.storeBodies(ctx, request)
}

// storeBodies tries each writable disk at most once. It adds an attempt whenever all earlier ones have failed or
// wait for stalled disks, and takes the first success. The call is nil after an error and without bodies.
func (s *Store) storeBodies(ctx context.Context, request putRequest) (_ *putCall, err error) {
	if len(request.bodies) == 0 {
		return nil, nil
	}
	var stallChecks <-chan time.Time
	if len(s.volumes) > 1 {
		ticker := time.NewTicker(stallTimeout / 2)
		defer ticker.Stop()
		stallChecks = ticker.C
	}
	var triedVolumes []*volume
	var runningCalls []*putCall
	defer func() {
		for _, call := range runningCalls {
			call.isSuperseded.Store(err == nil)
			call.volume.withdraw(call)
		}
	}()
	finished, result := make(chan *putCall, len(s.volumes)), ErrNoDisk
	for ctx.Err() == nil {
		if !slices.ContainsFunc(runningCalls, func(call *putCall) bool { return !call.volume.device.isStalled() }) {
			s.placementMutex.Lock()
			if v, isExclusive := s.chooseVolume(request.class, triedVolumes, len(runningCalls) > 0); v != nil {
				triedVolumes, runningCalls = append(triedVolumes, v), append(runningCalls, v.enqueue(request, isExclusive, finished))
			}
			s.placementMutex.Unlock()
			if len(runningCalls) == 0 {
				return nil, result
			}
		}
		select {
		case call := <-finished:
			runningCalls = slices.DeleteFunc(runningCalls, func(other *putCall) bool { return other == call })
			if call.err == nil {
				return call, nil
			}
			if !errors.Is(result, ErrFull) {
				result = call.err
			}
		case <-stallChecks:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
