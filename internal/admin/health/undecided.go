package health

import (
	"fmt"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

func (o *Observation) addUndecidedProblems(list *problemList, shards []*Group) {
	for _, group := range shards {
		for _, leader := range group.listMembers(func(report *replica.Report) bool { return report.Undecided != nil }) {
			write := group.GetReport(leader).Undecided
			if write.IsLost {
				list.add(adminapi.SeverityCritical, "write_lost",
					fmt.Sprintf("An interrupted write of key %q in bucket %s may have been acknowledged, and no node has its body. Requests and listings that include the key get 503.",
						write.Key, o.getBucketName(write.Bucket)),
					"Bring back a lost body disk and restart its node. Otherwise run `kavrel object write-off BUCKET KEY`, which returns the key to its previous state.")
				continue
			}
			var names []string
			for _, node := range write.AwaitedNodes {
				names = append(names, o.getName(node))
			}
			list.add(adminapi.SeverityCritical, "write_undecided",
				fmt.Sprintf("An interrupted write of key %q in shard %s waits for %s. Requests and listings that include the key get 503.", write.Key, group.ID, summarizeNames(names)),
				"Start those nodes with all their body disks, and with free space. Drop a lost disk from --body-dir, and run `kavrel node remove` for a lost node.")
		}
	}
}

func (o *Observation) getBucketName(id cluster.BucketID) string {
	for name, bucket := range o.Map.Buckets {
		if bucket.ID == id {
			return name
		}
	}
	return fmt.Sprintf("%x", uint64(id))
}
