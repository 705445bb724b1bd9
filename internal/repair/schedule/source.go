package schedule

import (
	"maps"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
)

// UploadAllocator divides a source's upload among its receivers. The zero value is ready.
type UploadAllocator struct {
	claims map[cluster.NodeID]claim
}

type claim struct {
	weight uint8
	time   time.Time
}

// Allocate records the pace that receiver asks for. It returns the rate at which to send to it, which is zero if
// unlimited, and its ProbeResponse.Share. While a more urgent receiver is active, it gets only that share of the limit.
func (a *UploadAllocator) Allocate(now time.Time, receiver cluster.NodeID, pace Pace, limitBytesPerSecond int64) (bytesPerSecond int64, share float64) {
	if pace.Weight == 0 {
		return 0, 1
	}
	if a.claims == nil {
		a.claims = map[cluster.NodeID]claim{}
	}
	a.claims[receiver] = claim{pace.Weight, now}
	maps.DeleteFunc(a.claims, func(_ cluster.NodeID, c claim) bool { return now.Sub(c.time) > activityTimeout })
	totalWeight, isMostUrgent := 0, true
	for _, other := range a.claims {
		totalWeight, isMostUrgent = totalWeight+int(other.weight), isMostUrgent && other.weight <= pace.Weight
	}
	if share = float64(pace.Weight) / float64(totalWeight); isMostUrgent {
		return pace.BytesPerSecond, share
	}
	return min(pace.BytesPerSecond, int64(share*float64(limitBytesPerSecond))+1), share
}
