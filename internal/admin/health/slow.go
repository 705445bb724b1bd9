package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// addSlowNodes names the answering nodes that their peers avoid. A single observer points to the link between the two.
func (o *Observation) addSlowNodes(list *problemList, status *adminapi.Status) {
	evidenceByNode := map[string]map[string]transport.SlowNode{}
	for observer, report := range o.Reports {
		for node, evidence := range report.SlowNodes {
			if evidenceByNode[node.String()] == nil {
				evidenceByNode[node.String()] = map[string]transport.SlowNode{}
			}
			evidenceByNode[node.String()][o.getName(observer)] = evidence
		}
	}
	for index, node := range status.Nodes {
		observers := slices.SortedFunc(maps.Keys(evidenceByNode[node.ID]), CompareNodeNames)
		if len(observers) == 0 || !node.IsAnswering {
			continue
		}
		cause := describeSlowness(evidenceByNode[node.ID][observers[0]])
		if status.Nodes[index].IsSlow = len(observers) > 1; status.Nodes[index].IsSlow {
			list.add(adminapi.SeverityWarning, "node_slow", fmt.Sprintf("%s is slow for %s: %s.", node.Name, summarizeNames(observers), cause),
				"Check its network, CPU and metadata disk. Leaderships and reads avoid it until it has kept up for 20 s.")
		} else {
			list.add(adminapi.SeverityWarning, "link_slow", fmt.Sprintf("%s is slow only for %s: %s.", node.Name, observers[0], cause),
				"Check the network between them. Requests pass through other nodes meanwhile.")
		}
	}
}

func describeSlowness(evidence transport.SlowNode) string {
	measured, usual := evidence.Measured, evidence.Usual
	switch {
	case measured == transport.Delays{}:
		return "a probe failed"
	case measured.LogSync-usual.LogSync > measured.RoundTrip-usual.RoundTrip:
		return formatDelay("a log sync", measured.LogSync, usual.LogSync)
	}
	return formatDelay("a round trip", measured.RoundTrip, usual.RoundTrip)
}

func formatDelay(subject string, measured, usual time.Duration) string {
	return fmt.Sprintf("%s took %s, against %s for other nodes", subject, measured.Round(time.Millisecond), usual.Round(100*time.Microsecond))
}

// addSlowDisks compares each body disk with the median of all that take uploads.
func addSlowDisks(list *problemList, nodes []adminapi.NodeStatus) {
	var durations []time.Duration
	for _, node := range nodes {
		for _, disk := range node.Disks {
			if disk.WriteDuration > 0 {
				durations = append(durations, disk.WriteDuration)
			}
		}
	}
	if len(durations) == 0 {
		return
	}
	slices.Sort(durations)
	usual := durations[len(durations)/2]
	for _, node := range nodes {
		for _, disk := range node.Disks {
			if disk.IsInService && disk.WriteDuration > transport.ComputeDelayLimit(usual) {
				list.add(adminapi.SeverityWarning, "disk_slow",
					fmt.Sprintf("Disk %s of %s is slow: %s.", disk.Directory, node.Name, formatDelay("a write", disk.WriteDuration, usual)),
					"Check the disk and what else uses it. Requests use the other copies, and repair adds those that it misses.")
			}
		}
	}
}
