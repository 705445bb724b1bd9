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
	if err := s.beginTask(); err != nil {
		return err
	}
	defer s.tasks.Done()
	for _, body := range bodies {
		if size := body.Data.Len(); size != int(body.Reference.Size) || size > chunk.MaxStoredSize {
			return fmt.Errorf("put chunk %s: size %d, expected %d and at most %d",
				body.Reference.ID, size, body.Reference.Size, chunk.MaxStoredSize)
		}
	}
	return s.storeBodies(ctx, class, bodies, nil)
}

// storeBodies tries each writable disk at most once. It adds an attempt whenever all earlier ones have failed or
// wait for stalled disks, and takes the first success. sources is nil or holds the moved copy of each body.
func (s *Store) storeBodies(ctx context.Context, class Class, bodies []Body, sources []IndexEntry) (err error) {
	if len(bodies) == 0 {
		return nil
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
			if v := s.chooseVolume(class, triedVolumes, len(runningCalls) > 0); v != nil {
				triedVolumes, runningCalls = append(triedVolumes, v), append(runningCalls, v.enqueue(class, bodies, sources, finished))
			} else if len(runningCalls) == 0 {
				return result
			}
		}
		select {
		case call := <-finished:
			runningCalls = slices.DeleteFunc(runningCalls, func(other *putCall) bool { return other == call })
			if call.err == nil {
				return nil
			}
			if !errors.Is(result, ErrFull) {
				result = call.err
			}
		case <-stallChecks:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// chooseVolume returns the writable disk with the least unfinished work per free byte, or nil. Stalled disks come last.
// A hedge, which duplicates a write, goes only to a disk with spare throughput, so that it never adds to an overload.
func (s *Store) chooseVolume(class Class, excluded []*volume, isHedge bool) (best *volume) {
	bestCost, isBestStalled := 0.0, false
	for _, v := range s.volumes {
		if !v.isWritable() || slices.Contains(excluded, v) {
			continue
		}
		cost, hasBacklog := v.getWriteLoad(class)
		isStalled := v.device.isStalled()
		if isHedge && (isStalled || hasBacklog) {
			continue
		}
		if best == nil || (isBestStalled && !isStalled) || (isBestStalled == isStalled && cost < bestCost) {
			best, bestCost, isBestStalled = v, cost, isStalled
		}
	}
	return best
}
