package chunkstore

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/storage/iosched"
)

type metrics struct {
	writtenBytes, readBytes                  [classCount]prometheus.Counter
	syncDuration                             [classCount]prometheus.Observer
	punchedBytes, lostBodies, droppedDeletes prometheus.Counter
	compactedBytes                           prometheus.Counter
	collectors                               []prometheus.Collector
	diskGauges                               []diskGauge
}

// diskGauge has one series per configured directory.
type diskGauge struct {
	description *prometheus.Desc
	getValue    func(diskSample) int64
}

type diskSample struct {
	DiskStatus
	iosched.Estimates
}

func newMetrics() *metrics {
	const prefix = "kavrel_chunkstore_"
	m := &metrics{}
	addCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		counter := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
		m.collectors = append(m.collectors, counter)
		return counter
	}
	writtenBytes := addCounter("written_bytes_total", "Bytes appended to segments, with headers and padding.", "class")
	readBytes := addCounter("read_bytes_total", "Bytes read from body disks.", "class")
	m.punchedBytes = addCounter("punched_bytes_total", "Bytes freed by hole punching.").WithLabelValues()
	m.compactedBytes = addCounter("compacted_bytes_total", "Bytes of bodies moved out of sparse segments.").WithLabelValues()
	m.lostBodies = addCounter("lost_bodies_total", "Bodies dropped from the index as bad or lost.").WithLabelValues()
	m.droppedDeletes = addCounter("dropped_deletes_total", "Delete hints dropped by a full queue.").WithLabelValues()
	syncDuration := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + "sync_duration_seconds", Help: "Time to write and sync one batch.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	}, []string{"class"})
	m.collectors = append(m.collectors, syncDuration)
	for class := range classCount {
		m.writtenBytes[class] = writtenBytes.WithLabelValues(class.String())
		m.readBytes[class] = readBytes.WithLabelValues(class.String())
		m.syncDuration[class] = syncDuration.WithLabelValues(class.String())
	}
	addGauge := func(name, help string, getValue func(diskSample) int64) {
		description := prometheus.NewDesc(prefix+"disk_"+name, help, []string{"directory"}, nil)
		m.diskGauges = append(m.diskGauges, diskGauge{description, getValue})
	}
	addGauge("capacity_bytes", "Size of the volume.", func(d diskSample) int64 { return d.CapacityBytes })
	addGauge("free_bytes", "Free space of the volume.", func(d diskSample) int64 { return d.FreeBytes })
	addGauge("inodes", "Inodes of the volume, or 0 if it has no limit.", func(d diskSample) int64 { return d.InodeCount })
	addGauge("free_inodes", "Free inodes of the volume.", func(d diskSample) int64 { return d.FreeInodeCount })
	addGauge("live_bytes", "Total size of the indexed bodies.", func(d diskSample) int64 { return d.LiveBytes })
	addGauge("bodies", "Indexed bodies.", func(d diskSample) int64 { return d.BodyCount })
	addGauge("quarantined_bodies", "Bad copies that await a good one.", func(d diskSample) int64 { return d.QuarantinedCount })
	addGauge("iops_limit", "Requests per second at which the disk pauses, or 0.", func(d diskSample) int64 { return int64(d.IOPSLimit) })
	addGauge("bandwidth_limit_bytes", "Bytes per second at which the disk pauses, or 0.",
		func(d diskSample) int64 { return int64(d.BytesPerSecondLimit) })
	addGauge("pauses", "Times since the start that the disk paused for over 25 ms.", func(d diskSample) int64 { return d.PauseCount })
	addGauge("failed", "1 if the disk is out of service.", func(d diskSample) int64 {
		if d.State == DiskFailed {
			return 1
		}
		return 0
	})
	return m
}

// collector exports the metrics of a store.
type collector struct{ store *Store }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c collector) Collect(samples chan<- prometheus.Metric) {
	for _, child := range c.store.metrics.collectors {
		child.Collect(samples)
	}
	for _, v := range c.store.volumes {
		status := diskSample{v.getStatus(), v.device.admission.getEstimates()}
		for _, gauge := range c.store.metrics.diskGauges {
			value := float64(gauge.getValue(status))
			samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, value, status.Directory)
		}
	}
}
