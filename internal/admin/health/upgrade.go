package health

import (
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// markObsoleteVersion makes a cluster unavailable whose version has not yet risen from one that serves no client.
func (o *Observation) markObsoleteVersion(status *adminapi.Status) {
	if !o.Map.IsObsolete() {
		return
	}
	if status.IsHealed = false; adminapi.HealthUnavailable.Compare(status.Health) > 0 {
		status.Health = adminapi.HealthUnavailable
	}
	status.Problems = slices.Insert(status.Problems, 0, adminapi.Problem{
		Severity: adminapi.SeverityCritical, Code: "upgrade_pending",
		Message: fmt.Sprintf("The data has cluster version %d, so S3 requests get 503 until the control leader has raised it.", o.Map.ClusterVersion),
		Action:  "Stop every node that runs an earlier release, and start the others with this one.",
	})
}
