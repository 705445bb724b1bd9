package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func (o *Observation) addLifecycleProblems(list *problemList) {
	for _, name := range slices.Sorted(maps.Keys(o.Map.Buckets)) {
		for _, rule := range o.Map.Buckets[name].LifecycleRules {
			if rule.NeedsConfirmation() {
				list.add(adminapi.SeverityWarning, "lifecycle_rule_suspended",
					fmt.Sprintf("Lifecycle rule %q of bucket %s expires nothing, because an earlier release may have stored a mistyped filter as its empty one.", rule.ID, name),
					"Once the upgrade is finished, store the bucket's lifecycle again, with the intended filter and the status Enabled.")
			}
		}
	}
}
