package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kavrel/kavrel/internal/gateway/admission"
)

type metrics struct {
	factory                             promauto.Factory
	commitDuration                      prometheus.Histogram
	spooledChunks, resentBodies         prometheus.Counter
	rejections                          *prometheus.CounterVec
	restores                            prometheus.Counter
	droppedCopies, delayedWrites        prometheus.Counter
	wrongEpochs                         prometheus.Counter
	cacheHits, cacheMisses              prometheus.Counter
	hedges, badBodies, unreadableChunks prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newDirectionCounter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"direction"})
	}
	return &metrics{
		factory: factory,
		commitDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "kavrel_commit_duration_seconds",
			Help:    "Time from the last byte of an object or part to its acknowledged commit.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 1.25, 46),
		}),
		spooledChunks:    newCounter("kavrel_gateway_spooled_chunks_total", "Chunks of slow uploads that waited in the spool."),
		resentBodies:     newCounter("kavrel_gateway_resent_bodies_total", "Copies sent whole because a replica had not staged their fragments."),
		rejections:       newDirectionCounter("kavrel_gateway_rejected_requests_total", "Requests refused because too many were in progress."),
		restores:         newCounter("kavrel_gateway_restored_commits_total", "Commits whose chunks were stored again for new voters or a new epoch."),
		wrongEpochs:      newCounter("kavrel_gateway_wrong_epochs_total", "Chunks sent again because their predicted epoch was not open."),
		droppedCopies:    newCounter("kavrel_gateway_dropped_copies_total", "Copies beyond the quorum that were left to backfill."),
		delayedWrites:    newCounter("kavrel_gateway_delayed_writes_total", "Chunks that waited for a lagging replica after their quorum."),
		cacheHits:        newCounter("kavrel_gateway_cache_hits_total", "Chunk reads served from the cache."),
		cacheMisses:      newCounter("kavrel_gateway_cache_misses_total", "Chunk reads not served from the cache."),
		hedges:           newCounter("kavrel_gateway_hedged_reads_total", "Chunk reads sent to another replica because the first was slow."),
		badBodies:        newCounter("kavrel_gateway_bad_bodies_total", "Copies that failed verification on a read."),
		unreadableChunks: newCounter("kavrel_gateway_unreadable_chunks_total", "Chunk reads that found no good copy."),
	}
}

func (m *metrics) registerGauge(name, help string, labels prometheus.Labels, getValue func() int64) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
}

func (m *metrics) registerAdmission(direction string, a *admission.Limiter) {
	labels := prometheus.Labels{"direction": direction}
	m.registerGauge("kavrel_gateway_buffer_bytes", "Memory of the chunks that requests hold.", labels, a.Memory.GetUsedBytes)
	m.registerGauge("kavrel_gateway_active_requests", "Requests that wait for memory or for the cluster.", labels, a.GetActiveCount)
}
