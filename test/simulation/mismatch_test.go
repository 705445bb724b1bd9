package simulation

import (
	"fmt"
	"strings"

	"github.com/kavrel/kavrel/internal/scrub"
)

// checkNoReplicaDiverged keeps the scrub from hiding a fault of apply, since no injected fault changes a row silently.
func (r *run) checkNoReplicaDiverged() error {
	for _, machine := range r.cluster.ListRunningMachines() {
		replicas, err := machine.GetNode().Host.ListQuarantinedReplicas()
		if err != nil {
			return err
		}
		for _, replica := range replicas {
			if strings.Contains(replica.Cause, scrub.ErrDiverged.Error()) {
				return fmt.Errorf("%s quarantined its replica of group %s: %s", machine, replica.Group, replica.Cause)
			}
		}
	}
	return nil
}
