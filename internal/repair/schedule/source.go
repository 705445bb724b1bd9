package schedule

import (
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// UploadAllocator divides a source's upload among its receivers. The zero value is ready.
type UploadAllocator struct {
	claims []claim
}

type claim struct {
	Pace
	receiver cluster.NodeID
	time     time.Time
}

// getDemand includes the share, so that a receiver with few sources gets as much in total as one with many.
func (p Pace) getDemand() float64 { return float64(p.Weight) * p.Share }

// Allocate records the pace that receiver asks for. It returns the rate at which to send to it, which is zero if
// unlimited, and its ProbeResponse.Share. While a more urgent receiver is active, it gets only that share of the limit.
func (a *UploadAllocator) Allocate(now time.Time, receiver cluster.NodeID, pace Pace, limitBytesPerSecond int64) (bytesPerSecond int64, share float64) {
	if isValid := pace.getDemand() > 0 && pace.Share <= 1; !isValid {
		return 0, 1
	}
	a.claims = slices.DeleteFunc(a.claims, func(c claim) bool { return c.receiver == receiver || now.Sub(c.time) > activityTimeout })
	a.claims = append(a.claims, claim{pace, receiver, now})
	totalDemand, isMostUrgent := 0.0, true
	for _, other := range a.claims {
		totalDemand, isMostUrgent = totalDemand+other.getDemand(), isMostUrgent && other.Weight <= pace.Weight
	}
	if share = pace.getDemand() / totalDemand; isMostUrgent {
		return pace.BytesPerSecond, share
	}
	return min(pace.BytesPerSecond, int64(share*float64(limitBytesPerSecond))+1), share
}
