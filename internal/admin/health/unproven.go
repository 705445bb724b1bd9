package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// ListUnprovenLogs returns the logs of all reports, ordered by shard, node and index.
func (o *Observation) ListUnprovenLogs() []adminapi.UnprovenLog {
	logs := []adminapi.UnprovenLog{}
	for _, report := range o.Reports {
		logs = append(logs, report.UnprovenLogs...)
	}
	slices.SortFunc(logs, func(first, second adminapi.UnprovenLog) int {
		return cmp.Or(cmp.Compare(first.Shard, second.Shard), CompareNodeNames(first.Node, second.Node), cmp.Compare(first.LastIndex, second.LastIndex))
	})
	return logs
}

func (o *Observation) addUnprovenProblem(list *problemList) {
	if logCount, nodeNames := o.sumFileCounts(func(r *NodeReport) int { return len(r.UnprovenLogs) }); logCount > 0 {
		list.add(adminapi.SeverityWarning, "unproven_writes",
			fmt.Sprintf("Shards may lack writes of %s, as after a restore or a recovery. The entries and bodies are kept on %s.",
				english.Plural(logCount, "former replica", ""), summarizeNames(nodeNames)),
			"`kavrel unproven list` names the keys. The shard may have applied a listed write and replaced it since, so compare each key with its source before you write or delete it again. Then run `kavrel unproven discard`.")
	}
}
