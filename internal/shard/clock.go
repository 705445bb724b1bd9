package shard

import "github.com/kavrel/kavrel/internal/model/cluster"

// getReachedUnixMilli returns the time that decides whether a deadline has passed. No minority's clock advances it.
func (t *transaction) getReachedUnixMilli() int64 {
	if t.state.Version < cluster.Version2 {
		return t.command.UnixMilli
	}
	return t.command.UnixMilli - t.command.ClockUncertaintyMillis
}

// hasPastRetention reports whether the gateway and a quorum agree that the command's retention date has passed.
func (t *transaction) hasPastRetention() bool {
	until := t.command.PastRetentionUnixMilli
	return t.state.Version >= cluster.Version2 && until != nil && *until <= t.getReachedUnixMilli()
}
