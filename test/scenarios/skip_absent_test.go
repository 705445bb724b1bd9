package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const skipTimeout = 2 * time.Minute

func (f *fixture) enableSkipAbsent() {
	requireAdminCall(f.t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{SkipAbsentAfterMillis: new(skipTimeout.Milliseconds())})
	time.Sleep(5 * time.Second)
}

func TestSkipAbsentAfterEndsTheWait(t *testing.T) {
	for name, isClean := range map[string]bool{"power loss": false, "planned shutdown": true} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{NodeCount: 6, ShardCount: 24}
			if isClean {
				// Witnesses save their tickets only for nodes with which they share a group, and would otherwise end the wait.
				config.ShardCount = 1
			}
			runScenario(t, config, func(t *testing.T, f *fixture) {
				f.enableSkipAbsent()
				absent, first, second := f.getShardMachines()
				f.putObjects(first, 48)
				f.requireHealed()
				if isClean {
					stopTogether(f.ListMachines()...)
				}
				rebootMachines(f.ListMachines()...)
				f.startMachines(excludeMachines(f.ListMachines(), absent)...)
				time.Sleep(skipTimeout - 5*time.Second)
				require.Nil(t, f.FindLeader(onlyShard))
				time.Sleep(15 * time.Second)
				f.requireObjects(first, second)
				f.putObjects(second, 48)
				f.startMachines(absent)
				f.requireHealed()
			})
		})
	}
}

// In each case a and b commit a write that c lacks, a fails, and b reboots from a disk without that write.
func TestSkipAbsentAfterRefusesARestoredDisk(t *testing.T) {
	for name, prepareImage := range map[string]func(f *fixture, b, c *machine) simcluster.Disks{
		"a later beacon": func(f *fixture, b, c *machine) simcluster.Disks {
			image := b.CaptureImage()
			time.Sleep(3 * time.Second)
			c.Kill()
			return image
		},
		"no recent beacon": func(f *fixture, b, c *machine) simcluster.Disks {
			c.Kill()
			time.Sleep(5 * time.Second)
			return b.CaptureImage()
		},
		"a later lineage": func(f *fixture, b, c *machine) simcluster.Disks {
			// c saves no further beacon before its next tick.
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
			image := b.CaptureImage()
			b.CutPower(0)
			f.startMachines(b)
			time.Sleep(500 * time.Millisecond)
			c.Kill()
			return image
		},
		"a copy of the files": func(f *fixture, b, c *machine) simcluster.Disks {
			c.Kill()
			return b.CaptureImage().CopyFiles()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				f.enableSkipAbsent()
				a, b, c := f.getShardMachines()
				image := prepareImage(f, b, c)
				f.putObjects(a, 2)
				a.Kill()
				b.RestoreImage(image)
				// The second start has the beacons of the first.
				for range 2 {
					b.CutPower(100)
					c.Kill()
					f.startMachines(b, c)
					time.Sleep(2 * skipTimeout)
					f.requireUnavailable(formatKey(0), b, c)
				}
				f.startMachines(a)
				f.requireHealed()
			})
		})
	}
}

func TestSkipAbsentAfterHasAMinimum(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		for _, millis := range []int64{-1, 29_999, 1 << 62} {
			_, err := simcluster.CallAdmin(t.Context(), f.GetMachine(0), adminapi.UpdateSettings, &adminapi.Settings{SkipAbsentAfterMillis: &millis})
			require.ErrorContains(t, err, "expected 0, or from 30 seconds")
		}
		require.Zero(t, f.GetMap().Settings.SkipAbsentAfter)
	})
}

// A replica with a token waits outside the full check. The beacons of its first start must not pass the second.
func TestSkipAbsentAfterRefusesARestoredTokenAtEachStart(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		f.enableSkipAbsent()
		a, b, c := f.getShardMachines()
		b.Stop()
		image := b.CaptureImage()
		c.Kill()
		f.startMachines(b)
		time.Sleep(20 * time.Second)
		f.putObjects(a, 2)
		a.Kill()
		b.RestoreImage(image)
		b.CutPower(100)
		f.startMachines(c)
		for range 2 {
			f.startMachines(b)
			time.Sleep(skipTimeout + 20*time.Second)
			f.requireUnavailable(formatKey(0), b, c)
			b.Kill()
		}
		f.startMachines(a, b)
		f.requireHealed()
	})
}
