package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replica"
)

func TestRecoveryPrefersAnIntactLearnerWithTheSameLog(t *testing.T) {
	f := newFixture(7, 1)
	learner := cluster.NewReplicaID(4, 2)
	f.setMembership(func(m *cluster.Membership) { m.Learners = []cluster.ReplicaID{learner} }, 1)
	f.modify(loseQuorum, 1)
	report := f.Reports[1].Replicas[0]
	report.ID = learner
	f.addReport(report)
	f.modify(func(report *replica.Report) { report.HasWrongRows = true }, 1)
	f.silence(transport.ErrUnreachable, 2, 3)
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	require.Equal(t, learner, recovery.Survivors[0])
	require.Empty(t, recovery.WrongShards)
}
