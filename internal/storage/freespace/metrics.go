package freespace

import "github.com/prometheus/client_golang/prometheus"

// RegisterMetrics exports the latest Status.
func (g *Guard) RegisterMetrics(registerer prometheus.Registerer) {
	addGauge := func(name, help string, getValue func(Status) int64) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(g.GetStatus())) }))
	}
	addGauge("kavrel_metadata_capacity_bytes", "Size of the metadata volume.", func(s Status) int64 { return s.CapacityBytes })
	addGauge("kavrel_metadata_free_bytes", "Free space of the metadata volume.", func(s Status) int64 { return s.FreeBytes })
	addGauge("kavrel_metadata_ballast_bytes", "Space that the node holds for a full metadata volume.", func(s Status) int64 { return s.BallastBytes })
}
