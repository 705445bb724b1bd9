package repair

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	fetchedBodies, fetchedBytes, oneCopyBodies, rejectedBodies, lostBodies prometheus.Counter
	probeDuration                                                          prometheus.Histogram
	// These divide the time of batches. A source's readSeconds are part of its receiver's fetchSeconds.
	queueSeconds, fetchSeconds, readSeconds, hashSeconds, writeSeconds, syncSeconds prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.config.Registerer)
	newGauge := func(name, help string, get func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kavrel_repair_" + name, Help: help}, func() float64 { return float64(get()) })
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "kavrel_repair_" + name + "_total", Help: help})
	}
	newGauge("missing_bodies", "Referenced bodies that this node's replicas lack.", s.missingBodies.Load)
	newGauge("missing_bytes", "Size of the referenced bodies that this node's replicas lack.", s.missingBytes.Load)
	stageSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "kavrel_repair_batch_seconds_total", Help: "Time that batches of bodies have spent in each stage on this node.",
	}, []string{"stage"})
	getStage := stageSeconds.WithLabelValues
	return &metrics{
		queueSeconds: getStage("queue"), fetchSeconds: getStage("fetch"), readSeconds: getStage("read"), hashSeconds: getStage("hash"),
		writeSeconds: getStage("write"), syncSeconds: getStage("sync"),
		probeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "kavrel_repair_probe_duration_seconds", Help: "Round trips to the sources of running fetches, which set their pace.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 12),
		}),
		fetchedBodies:  newCounter("fetched_bodies", "Bodies that backfill verified and stored."),
		fetchedBytes:   newCounter("fetched_bytes", "Size of the bodies that backfill verified and stored."),
		oneCopyBodies:  newCounter("one_copy_bodies", "Fetched bodies that had priority because their chunk had one copy."),
		rejectedBodies: newCounter("rejected_bodies", "Fetched bodies that did not match their reference."),
		lostBodies:     newCounter("corrupt_bodies", "Local copies that failed verification."),
	}
}
