package heal

import (
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/stats"
)

// Event is something that the benchmark did or observed.
type Event struct {
	Seconds     float64 `json:"seconds"`
	Description string  `json:"description"`
}

// RatePhase is the time during which one repair rate was set.
type RatePhase struct {
	BytesPerSecond int64 `json:"bytes_per_second"`
	// RequestSeconds and StartSeconds are when the change was requested and acknowledged.
	RequestSeconds float64 `json:"request_seconds"`
	StartSeconds   float64 `json:"start_seconds"`
}

// Result is the outcome of Run, Observe or Merge. All times are seconds since the start of the load.
type Result struct {
	Scenario         Scenario `json:"scenario,omitzero"`
	PreloadPerSecond float64  `json:"preload_per_second,omitempty"`
	IsSecondary      bool     `json:"secondary,omitempty"`
	// AffectedShardCount of ShardCount shards had a replica on the fault's nodes. Both are zero if no node was named.
	AffectedShardCount int `json:"affected_shards"`
	ShardCount         int `json:"shards"`
	// LostBodies and LostBytes are what the wiped nodes stored. They are zero in a scenario without a wipe.
	LostBodies          int64 `json:"lost_bodies"`
	LostBytes           int64 `json:"lost_bytes"`
	BaselineStartSecond int   `json:"baseline_start_second"`
	BaselineEndSecond   int   `json:"baseline_end_second"`
	FaultSecond         int   `json:"fault_second"`
	// FaultDurationSeconds is positive if a fixed time was measured instead of a rebuild.
	FaultDurationSeconds int `json:"fault_duration_seconds,omitempty"`
	// HealSeconds is zero if the cluster did not heal before the load ended.
	HealSeconds        float64 `json:"heal_seconds"`
	IsRefillUnfinished bool    `json:"refill_unfinished,omitempty"`
	// Metrics ends with the heal time, the writes per second and the latency ratio.
	Metrics stats.Metrics `json:"metrics"`
	// Timeline has the milestones of the rebuild and the shares of its stages, if Config.ShouldRecordTimeline was set.
	Timeline stats.Metrics `json:"timeline,omitempty"`
	// PeakUploadMiBPerSecond has each node's highest repair upload in one second, by admin address.
	PeakUploadMiBPerSecond map[string]float64 `json:"peak_upload_mib_per_second"`

	Events     []Event          `json:"events,omitempty"`
	RatePhases []RatePhase      `json:"rate_phases,omitempty"`
	Samples    []monitor.Sample `json:"samples"`
	Statuses   []StatusSample   `json:"statuses"`
	Load       *load.Report     `json:"load"`
}

// Check returns an error if an operation failed, or if the load ended before the rebuild did.
func (r *Result) Check() error {
	err := r.Load.Check()
	if r.HealSeconds == 0 && r.FaultDurationSeconds == 0 && !r.IsSecondary {
		err = errors.Join(err, fmt.Errorf("no rebuild ended between the fault at second %d and the end of the load at second %.0f", r.FaultSecond, r.Load.Seconds))
	}
	return err
}

// listWarnings returns the conditions that limit what the figures mean without invalidating them.
func (r *Result) listWarnings() (warnings []string) {
	if before := findStatusBefore(r.Statuses, r.BaselineEndSecond); before.UnhealedShardCount > 0 {
		warnings = append(warnings, fmt.Sprintf("the baseline may include repair: %d shards were not healed at second %.0f, the first because %s",
			before.UnhealedShardCount, before.Seconds, before.Reason))
	}
	if r.IsRefillUnfinished && !r.IsSecondary {
		warnings = append(warnings, fmt.Sprintf("the load ended at second %.0f, before the refill did", r.Load.Seconds))
	}
	return warnings
}
