package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestReportedBodyDamageIsRepairedAfterAPowerLoss(t *testing.T) {
	for name, reportDamage := range map[string]func(f *fixture, target *machine, id chunk.ID){
		"rot found by the scrub": func(f *fixture, target *machine, id chunk.ID) {
			f.rotBody(target, f.objects[formatKey(0)])
			require.ErrorIs(f.t, target.GetNode().Bodies.Verify(f.t.Context(), onlySpace, id), chunk.ErrCorrupt)
		},
		"wrong body found by verify": func(f *fixture, target *machine, id chunk.ID) {
			f.replaceBody(target, id, makeBody(objectSize))
			require.NoError(f.t, target.GetNode().Metadata.Flush())
			require.Error(f.t, f.Verify(f.t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			// In about one run of eight, an unrelated sync precedes the power loss and hides a missing one.
			for range 4 {
				runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
					leader, target, _ := f.getShardMachines()
					f.putObjects(leader, 1)
					f.requireHealed()
					// A start rehashes the end of an open segment, so the body must be in a sealed one.
					target.Stop()
					f.startMachines(target)
					f.requireHealed()
					reportDamage(f, target, f.listChunks(target)[0].ID)
					target.CutPower(0)
					f.startMachines(target)
					f.requireHealed()
				})
			}
		})
	}
}
