package cluster

import "time"

// MaxClockDisagreement is by how much the later of two clocks may be wrong if no third one decides between them.
const MaxClockDisagreement = time.Minute

// TimeInterval contains the true time while only a minority of the clocks is wrong.
type TimeInterval struct {
	// Earliest is the last time that a majority has reached. It decides whether stored data may be deleted.
	Earliest time.Time
	// Latest is the first time that a majority has not passed. It starts new periods. A signature or key that has expired only by it gets 503.
	Latest time.Time
}

// IsAmbiguous reports whether Latest may be the time of a minority's clock that is far ahead.
func (i TimeInterval) IsAmbiguous() bool { return i.Latest.Sub(i.Earliest) > MaxClockDisagreement }
