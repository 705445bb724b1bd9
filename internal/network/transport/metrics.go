package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type classMetrics struct {
	sentBytes, receivedBytes, overloads prometheus.Counter
	connections                         prometheus.Gauge
}

type metrics struct {
	classes                                                         [classCount]classMetrics
	repairUploadBytes, handshakeFailures, silences, droppedMessages prometheus.Counter
	handshakes, sentFrames                                          prometheus.Counter
	delayProbes, slowVerdicts, stallVerdicts                        prometheus.Counter
	// These divide the time of the writes to ClassRepair connections.
	creditSeconds, capSeconds, socketSeconds, rateSeconds prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels})
	}
	m := &metrics{
		repairUploadBytes: newCounter("kavrel_repair_upload_bytes_total", "Bytes written to repair connections, with framing and encryption.", nil),
		handshakes:        newCounter("kavrel_peer_handshakes_total", "TLS handshakes that this node began as the dialer.", nil),
		sentFrames:        newCounter("kavrel_peer_sent_frames_total", "Requests, responses, one-way messages and pings queued for peers.", nil),
		handshakeFailures: newCounter("kavrel_peer_handshake_failures_total", "Peer connections that ended before their handshake did.", nil),
		silences:          newCounter("kavrel_peer_silence_timeouts_total", "Peer connections closed because the other side was silent.", nil),
		delayProbes:       newCounter("kavrel_peer_delay_probes_total", "Probes that compared a peer with others after a late request.", nil),
		slowVerdicts:      newCounter("kavrel_peer_slow_verdicts_total", "Times that this node began to avoid a peer as slow.", nil),
		stallVerdicts:     newCounter("kavrel_peer_stall_verdicts_total", "Times that this node found a peer stalled.", nil),
		droppedMessages:   newCounter("kavrel_peer_dropped_messages_total", "One-way messages that could not be queued.", nil),
	}
	newStage := func(stage string) prometheus.Counter {
		return newCounter("kavrel_repair_upload_seconds_total", "Time that writes to repair connections have spent in each stage.", prometheus.Labels{"stage": stage})
	}
	m.creditSeconds, m.capSeconds, m.socketSeconds, m.rateSeconds = newStage("credit"), newStage("cap"), newStage("socket"), newStage("rate")
	for class := range Class(classCount) {
		labels := prometheus.Labels{"class": class.String()}
		m.classes[class] = classMetrics{
			sentBytes:     newCounter("kavrel_peer_sent_bytes_total", "Bytes written to peer connections.", labels),
			receivedBytes: newCounter("kavrel_peer_received_bytes_total", "Bytes read from peer connections.", labels),
			overloads:     newCounter("kavrel_peer_overloads_total", "Requests and messages that this node refused because a bound was reached.", labels),
			connections: factory.NewGauge(prometheus.GaugeOpts{
				Name: "kavrel_peer_connections", Help: "Established peer connections.", ConstLabels: labels,
			}),
		}
	}
	return m
}
