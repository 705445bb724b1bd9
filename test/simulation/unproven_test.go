package simulation

import (
	"fmt"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// discardUnprovenLogs acts as the operator. With one history, such a log is only that of a leader which was replaced
// during the first write of its term. The history check then shows that the discarded writes had no acknowledgement.
func (r *run) discardUnprovenLogs() error {
	if r.cluster.GetMap().ClusterVersion < cluster.Version4 {
		return nil
	}
	logs, err := runCommand(r.ctx, r, adminapi.ListUnprovenLogs, adminapi.Empty{})
	if err != nil {
		return err
	}
	for _, log := range *logs {
		if log.FirstIndex < log.FirstSavedIndex {
			return fmt.Errorf("a replica has no record in common with its shard: %+v", log)
		}
		r.t.Logf("discard unproven entries: %+v", log)
		if _, err := runCommand(r.ctx, r, adminapi.DiscardUnprovenLog, log); err != nil {
			return err
		}
	}
	return nil
}
