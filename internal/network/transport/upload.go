package transport

import (
	"context"
	"math"
	"net"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// uploadWindowCapacity is the weight in Transport.uploadWindow of one second of Config.RepairLimiter with its burst.
	uploadWindowCapacity = 1 << 40
	// A paced write takes about 1/pacingSlicesPerSecond of the limit, so that connections alternate quickly,
	// and a blocked write holds only that share of Transport.uploadWindow.
	pacingSlicesPerSecond = 100
	pacingRetryDelay      = 10 * time.Millisecond
	// maxRatedSliceSize bounds the time for which one write at a Pacer's rate keeps its core.
	maxRatedSliceSize = 544 << 10
)

// writeRepair writes vectors to a ClassRepair socket, in slices that the credit, the cap and the rate allow.
// It modifies the elements of vectors, but not their bytes.
func (s *socket) writeRepair(ctx context.Context, vectors ...[]byte) error {
	size := 0
	for _, vector := range vectors {
		size += len(vector)
	}
	for metrics := s.transport.metrics; size > 0; {
		stopwatch := async.StartStopwatch()
		sliceSize, err := s.waitForCredit(ctx, s.limitSlice(size))
		if stopwatch.EndLap(metrics.creditSeconds); err != nil {
			return err
		}
		sliceSize, err = s.waitForTokens(ctx, sliceSize)
		if stopwatch.EndLap(metrics.capSeconds); err != nil {
			return err
		}
		err = s.writeInUploadWindow(ctx, vectors, sliceSize)
		if stopwatch.EndLap(metrics.socketSeconds); err != nil {
			return err
		}
		err = s.pacer.waitAfter(ctx, sliceSize)
		if stopwatch.EndLap(metrics.rateSeconds); err != nil {
			return err
		}
		size -= sliceSize
	}
	return nil
}

// limitSlice returns how many of size bytes may be written at once. A fragment is sent on ClassRepair without a rate,
// and one write of it would keep the core for milliseconds.
func (s *socket) limitSlice(size int) int {
	if size <= socketBufferSize || s.pacer != nil && s.pacer.GetRate() > 0 {
		return s.pacer.limitSlice(min(size, maxRatedSliceSize))
	}
	if s.pacer == nil {
		// A pacer yields after each write.
		async.YieldCore()
	}
	return socketBufferSize
}

// waitForTokens returns how many of size bytes may be written now. The limiter serves waiters in order of arrival
// and each connection has one waiter, which makes the shares equal.
func (s *socket) waitForTokens(ctx context.Context, size int) (int, error) {
	limiter := s.transport.config.RepairLimiter
	if limiter == nil {
		return size, nil
	}
	for {
		limit := float64(limiter.Limit())
		sliceSize := int(min(float64(size), max(limit/pacingSlicesPerSecond, 1)))
		if burst := limiter.Burst(); burst > 0 {
			sliceSize = min(sliceSize, burst)
		}
		if limit > 0 && limiter.WaitN(ctx, sliceSize) == nil {
			return sliceSize, nil
		}
		// Unless ctx ended, the limit is zero or the burst was lowered concurrently.
		if !async.Sleep(ctx, pacingRetryDelay) {
			return 0, ctx.Err()
		}
	}
}

// writeInUploadWindow writes the first size bytes of vectors, which occupy their share of Transport.uploadWindow until one
// second after the write has ended. So the writes that overlap any second fit in the window together. Tokens alone do not
// ensure that, because any time can pass between the grant of a token and its write.
func (s *socket) writeInUploadWindow(ctx context.Context, vectors [][]byte, size int) error {
	if limiter, window := s.transport.config.RepairLimiter, s.transport.uploadWindow; limiter != nil {
		share := min(float64(size)/(float64(limiter.Limit())+float64(limiter.Burst())), 1)
		weight := int64(math.Ceil(share * uploadWindowCapacity))
		if err := window.Acquire(ctx, weight); err != nil {
			return err
		}
		defer time.AfterFunc(time.Second, func() { window.Release(weight) })
	}
	var prefix net.Buffers
	for index, vector := range vectors {
		if length := min(len(vector), size); length > 0 {
			prefix, vectors[index], size = append(prefix, vector[:length]), vector[length:], size-length
		}
	}
	if len(prefix) == 1 {
		count, err := s.Conn.Write(prefix[0])
		s.countWritten(count)
		return err
	}
	// This bypasses tcpConnection.Write, which holds no bytes back on ClassRepair.
	count, err := prefix.WriteTo(s.Conn)
	s.countWritten(int(count))
	return err
}
