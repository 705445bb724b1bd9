package cluster

import "time"

const (
	// DefaultScrubBytesPerSecond is the Settings.ScrubBytesPerSecond of a new cluster.
	DefaultScrubBytesPerSecond = 10_000_000
	// DefaultScrubPeriod applies while neither of the scrub's settings has been changed.
	DefaultScrubPeriod = 7 * 24 * time.Hour
	// NoScrubPeriod is the Settings.ScrubPeriod that makes the rate a cap.
	NoScrubPeriod time.Duration = -1
)

// GetScrubPeriod returns the time within which the scrub rereads every body, or zero if only its rate applies.
// An operator who has chosen a rate and no period keeps that rate as a cap.
func (s Settings) GetScrubPeriod() time.Duration {
	if s.ScrubPeriod == 0 && s.ScrubBytesPerSecond == DefaultScrubBytesPerSecond {
		return DefaultScrubPeriod
	}
	return max(s.ScrubPeriod, 0)
}
