package health

import (
	"fmt"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/audit"
)

func addAuditProblem(list *problemList, node adminapi.NodeStatus) {
	if node.RecentAuditDropCount > 0 {
		list.add(adminapi.SeverityWarning, "audit_records_dropped",
			fmt.Sprintf("The audit log of %s has dropped %d records, the latest within %.0f minutes.", node.Name, node.RecentAuditDropCount, audit.RecentDropPeriod.Minutes()),
			"Check the space and the speed of the volume of --audit-log.")
	}
}
