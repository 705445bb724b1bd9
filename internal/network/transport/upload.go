package transport

import (
	"context"
	"math"
	"time"
)

// uploadWindowCapacity is the weight in Transport.uploadWindow of one second of Config.RepairLimiter with its burst.
const uploadWindowCapacity = 1 << 40

// writeInUploadWindow writes data, which on ClassRepair occupies its share of Transport.uploadWindow until one second
// after the write has ended. So the writes that overlap any second fit in the window together. Tokens alone do not
// ensure that, because any time can pass between the grant of a token and its write.
func (s *socket) writeInUploadWindow(ctx context.Context, data []byte) (int, error) {
	if limiter, window := s.transport.config.RepairLimiter, s.transport.uploadWindow; s.class == ClassRepair && limiter != nil {
		share := min(float64(len(data))/(float64(limiter.Limit())+float64(limiter.Burst())), 1)
		weight := int64(math.Ceil(share * uploadWindowCapacity))
		if err := window.Acquire(ctx, weight); err != nil {
			return 0, err
		}
		defer time.AfterFunc(time.Second, func() { window.Release(weight) })
	}
	count, err := s.Conn.Write(data)
	s.countWritten(count)
	return count, err
}
