package repair

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	fetchedBodies, fetchedBytes, rejectedBodies, lostBodies, orphans, scrubbedBytes prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.config.Registerer)
	newGauge := func(name, help string, get func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kavrel_repair_" + name, Help: help}, func() float64 { return float64(get()) })
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "kavrel_repair_" + name + "_total", Help: help})
	}
	newGauge("missing_bodies", "Referenced bodies that this node's replicas lack.", func() int64 {
		bodyCount, _ := s.sumBacklogs()
		return bodyCount
	})
	newGauge("missing_bytes", "Size of the referenced bodies that this node's replicas lack.", func() int64 {
		_, byteCount := s.sumBacklogs()
		return byteCount
	})
	newGauge("pace_bytes_per_second", "Rate to which this node limits its own backfill.", func() int64 {
		return int64(s.pacer.limiter.Limit())
	})
	return &metrics{
		fetchedBodies:  newCounter("fetched_bodies", "Bodies that backfill verified and stored."),
		fetchedBytes:   newCounter("fetched_bytes", "Size of the bodies that backfill verified and stored."),
		rejectedBodies: newCounter("rejected_bodies", "Fetched bodies that did not match their reference."),
		lostBodies:     newCounter("corrupt_bodies", "Local copies that failed verification."),
		orphans:        newCounter("orphan_bodies", "Unreferenced bodies that the reference scan deleted."),
		scrubbedBytes:  newCounter("scrubbed_bytes", "Size of the bodies that the scrub rehashed."),
	}
}
