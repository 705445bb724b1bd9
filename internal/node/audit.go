package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/base/audit"
)

// auditCloseTimeout bounds the wait for a hung audit log when the server stops.
const auditCloseTimeout = 5 * time.Second

// CloseAuditLog writes the queue of log. The log outlasts the restarts of a Node inside Run, so its opener closes it.
func CloseAuditLog(log *audit.Log) error {
	ctx, cancel := context.WithTimeout(context.Background(), auditCloseTimeout)
	defer cancel()
	return log.Close(ctx)
}

func (n *Node) registerAuditMetrics() {
	getCounts := func() audit.Counts { return audit.Counts{} }
	if log := n.config.AuditLog; log != nil {
		getCounts = log.GetCounts
	}
	n.Registry.MustRegister(
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "kavrel_audit_written_records_total", Help: "Records in the audit log."},
			func() float64 { return float64(getCounts().WrittenCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "kavrel_audit_dropped_records_total", Help: "Records that the audit log lacks, because its output was slow or failed."},
			func() float64 { return float64(getCounts().DroppedCount) }))
}
