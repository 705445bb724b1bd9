package replica

import "github.com/kavrel/kavrel/internal/model/cluster"

// completenessCheck holds the log indexes up to which a leader requires bodies for its next membership step.
//
// Each index is read after the leader has applied the current membership. A later reference needs receipts from a
// quorum of that membership, so its body does not depend on a retiring member.
type completenessCheck struct {
	generation      uint32
	requiredIndexes map[cluster.ReplicaID]uint64
}

// setGeneration discards the indexes of another membership.
func (c *completenessCheck) setGeneration(generation uint32) {
	if c.generation != generation {
		*c = completenessCheck{generation: generation, requiredIndexes: map[cluster.ReplicaID]uint64{}}
	}
}

// checkReports takes the report of each of replicas, and reports whether all are complete in the current membership.
// A replica that was silent or not current gets a new index with its next report.
func (c *completenessCheck) checkReports(reports []Report, replicas []cluster.ReplicaID) bool {
	areComplete := true
	for index, report := range reports {
		c.requiredIndexes[replicas[index]] = report.RequiredIndex
		areComplete = areComplete && report.IsComplete && report.Membership.Generation == c.generation
	}
	return areComplete
}
