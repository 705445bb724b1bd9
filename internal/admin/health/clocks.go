package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// maxClockSkew exceeds the time that a report can spend in transit.
const maxClockSkew = 5 * time.Second

// addClockProblems names each node whose clock differs from the median. An even count has two medians, so of two
// nodes that disagree, both are named.
func (o *Observation) addClockProblems(list *problemList) {
	offsets := map[string]time.Duration{}
	for node, report := range o.Reports {
		if report.ClockUnixMilli != 0 && !o.IsGone(node) {
			offsets[o.getName(node)] = time.UnixMilli(report.ClockUnixMilli).Sub(time.UnixMilli(report.ReceivedUnixMilli))
		}
	}
	sorted := slices.Sorted(maps.Values(offsets))
	for _, name := range slices.Sorted(maps.Keys(offsets)) {
		skew, direction := offsets[name]-sorted[(len(sorted)-1)/2], "ahead of"
		if lag := sorted[len(sorted)/2] - offsets[name]; lag > skew {
			skew, direction = lag, "behind"
		}
		if skew > maxClockSkew {
			list.add(adminapi.SeverityWarning, "clock_skew",
				fmt.Sprintf("The clock of %s is %v %s the other nodes.", name, skew.Round(time.Second), direction),
				"Check its time synchronization. Two wrong clocks in one shard can expire objects and end retention early.")
		}
	}
}
