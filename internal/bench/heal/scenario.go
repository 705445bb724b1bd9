// Package heal measures how fast a cluster rebuilds lost replicas, and what that costs its clients.
package heal

import (
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/bench/load"
)

// Scenario is the cluster, the data, the client load and the fault of one benchmark.
type Scenario struct {
	Name        string `json:"name"`
	NodeCount   int    `json:"nodes"`
	ShardCount  int    `json:"shards"`
	ObjectCount int    `json:"objects"`
	MinSize     int64  `json:"min_size"`
	MaxSize     int64  `json:"max_size"`
	// PutRate is the open-loop write rate. PutWorkers, without a rate, selects a closed loop.
	PutRate    float64 `json:"put_rate"`
	PutWorkers int     `json:"put_workers"`
	// PeakFraction, if positive, replaces PutRate with this share of the preload's write rate.
	PeakFraction float64 `json:"peak_fraction,omitempty"`
	GetRate      float64 `json:"get_rate"`
	// Outage, if positive, pauses the node for this long instead of wiping it.
	Outage time.Duration `json:"outage_ns,omitempty"`
	// RepairRates are set one after another during the rebuild, in bytes per second. The last one stays.
	RepairRates []int64 `json:"repair_rates,omitempty"`
	// HasBadSource corrupts 1% of one source's bodies, and pauses and restarts that source during the rebuild.
	HasBadSource bool `json:"bad_source,omitempty"`
	// ShouldRestartReceiver kills and restarts the rebuilding node during the rebuild.
	ShouldRestartReceiver bool `json:"restart_receiver,omitempty"`
	// StatusInterval, unless zero, replaces one second between the status samples, each of which asks every replica.
	StatusInterval time.Duration `json:"status_interval_ns,omitempty"`
}

// GetScenario returns the preset with the given name.
func GetScenario(name string) (Scenario, error) {
	s := Scenario{Name: name, NodeCount: 3, ShardCount: 24, ObjectCount: 40_000, MinSize: 64 << 10, MaxSize: 256 << 10}
	switch name {
	case "single-replica":
		s.ShardCount, s.ObjectCount, s.MaxSize, s.PutRate, s.GetRate = 1, 300_000, 64<<10, 500, 500
	case "wiped-node":
		s.NodeCount, s.ShardCount, s.PeakFraction, s.GetRate = 6, 48, 0.5, 500
	case "overflow":
		s.ObjectCount, s.MinSize, s.MaxSize, s.PutRate = 1000, 1<<10, 1<<10, 15_000
		s.Outage, s.ShouldRestartReceiver = 20*time.Second, true
	case "rate-cap":
		s.RepairRates = []int64{10 << 20, 50 << 20, 400 << 20}
	case "bad-source":
		s.PutRate, s.GetRate, s.HasBadSource, s.ShouldRestartReceiver = 200, 200, true, true
	case "saturation":
		s.NodeCount, s.ShardCount, s.PutWorkers = 6, 48, 128
	case "many-shards":
		s.NodeCount, s.ShardCount, s.ObjectCount, s.MinSize, s.MaxSize, s.PutRate = 6, 2880, 20_000, 4<<10, 4<<10, 200
		s.StatusInterval = time.Minute
	default:
		return Scenario{}, fmt.Errorf("unknown scenario %q", name)
	}
	return s, nil
}

func (s *Scenario) buildWorkload() load.Workload {
	return load.Workload{
		Write:        load.Stream{Rate: s.PutRate, Workers: s.PutWorkers},
		Get:          load.Stream{Rate: s.GetRate},
		ZipfExponent: load.DefaultZipfExponent,
	}
}
