package scenarios

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// closedEpochsDuration lets the holders' cursors pass every stripe.
const closedEpochsDuration = 6 * time.Minute

func (f *fixture) rotFragment(m *machine, id chunk.ID) {
	body, err := m.GetNode().Bodies.Get(f.t.Context(), chunkstore.ClassClient, chunkstore.GetFragmentSpace(onlyShard), id)
	require.NoError(f.t, err)
	defer body.Release()
	f.rotStoredBytes(m, body.Bytes())
}

// Slots 0 and 1 are rehashed by their holders, and the parity in slots 3 and 4 is decoded by another node.
func TestCopiesStayUntilEveryFragmentIsReadBack(t *testing.T) {
	for _, firstSlot := range []int{0, 3} {
		t.Run(fmt.Sprint("slot ", firstSlot), func(t *testing.T) {
			runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
				f.putCodedObjects(3, 8<<10)
				// The leader must still read its own copies.
				holder := excludeMachines(f.listHolders()[firstSlot:firstSlot+2], f.waitForLeader(onlyShard))[0]
				stripeCount, failureCount := len(f.listStripes()), f.sumMetric("kavrel_coding_failed_stripes_total")
				// The label stays readable, because a disk that is out of service would stop the coding by itself.
				setBodyInjector(holder, func(operation disktest.Operation, path string) error {
					if operation == disktest.OpRead && strings.HasSuffix(path, ".segment") {
						return disktest.ErrInjected
					}
					return nil
				})
				f.putCodedObject("next", 3*8<<10)
				f.waitUntil("a stripe is abandoned or committed", codingTimeout, func() bool {
					return f.sumMetric("kavrel_coding_failed_stripes_total") > failureCount || len(f.listStripes()) > stripeCount
				})
				require.Len(t, f.listStripes(), stripeCount)
				holder.SetInjector(nil)
				f.waitUntilCoded()
				f.requireStripesHealed()
				f.waitUntilNoGarbage()
			})
		})
	}
}

func TestPowerLossDuringATransitionLosesAndLeaksNothing(t *testing.T) {
	for _, operationCount := range []int64{1, 4, 8, 12, 16, 22} {
		t.Run(fmt.Sprint("operation ", operationCount), func(t *testing.T) {
			runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
				f.putCodedObject("key", 6*8<<10)
				time.Sleep(100 * time.Millisecond)
				var count atomic.Int64
				reached := make(chan struct{})
				for _, m := range f.ListMachines() {
					m.SetInjector(func(volume simcluster.Volume, _ disktest.Operation, path string) error {
						if volume == simcluster.VolumeBodies && strings.HasSuffix(path, ".segment") && count.Add(1) == operationCount {
							close(reached)
							time.Sleep(time.Millisecond)
						}
						return nil
					})
				}
				<-reached
				for _, m := range f.ListMachines() {
					m.CutPower(50)
				}
				f.startMachines(f.ListMachines()...)
				require.NoError(t, f.WaitHealed(healTimeout))
				f.waitUntilCoded()
				f.requireStripesHealed()
				f.waitUntilNoGarbage()
			})
		})
	}
}

func TestDegradedRangeSurvivesACorruptSource(t *testing.T) {
	const chunkSize = 256 << 10
	runCodingScenario(t, simcluster.Config{NodeCount: 5, ChunkSize: chunkSize}, 5, "3+2", func(t *testing.T, f *fixture) {
		f.putCodedObjects(1, 3*chunkSize)
		stripe, holders := f.listStripes()[0], f.listHolders()
		time.Sleep(closedEpochsDuration)
		f.rotFragment(holders[0], stripe.ID.GetFragmentID(0))
		f.rotFragment(holders[3], stripe.ID.GetFragmentID(3))
		// Without repair, each gateway meets both corrupt fragments.
		for _, m := range holders {
			failBodyOperations(m, disk.ErrNoSpace, disktest.OpWrite)
		}
		for index, m := range f.ListMachines() {
			for offset := index * 50_000; offset < 3*chunkSize; offset += chunkSize / 2 {
				end := min(offset+70_000, 3*chunkSize)
				response, err := m.SendS3Request(t.Context(), simcluster.Request{
					Method: http.MethodGet, Target: "/" + bucketName + "/key0", Header: http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, end-1)}},
				})
				require.NoError(t, err)
				require.True(t, bytes.Equal(f.objects["key0"][offset:end], response.Body), "offset %d on %s: status %d", offset, m, response.Status)
			}
		}
		f.requireObjects(f.ListMachines()...)
		require.Positive(t, f.sumMetric("kavrel_coding_degraded_reads_total"))
		f.requireNotHealed(f.GetMachine(0), 3*time.Second)
		for _, m := range holders {
			m.SetInjector(nil)
		}
		require.NoError(t, f.WaitHealed(healTimeout))
		// A read may not have needed the parity.
		_ = f.Verify(t.Context())
		f.requireStripesHealed()
	})
}

func TestLossesBehindTheCursorAreHealed(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObjects(6, 8<<10)
		stripe, holders := f.listStripes()[0], f.listHolders()
		time.Sleep(closedEpochsDuration)
		f.rotFragment(holders[4], stripe.ID.GetFragmentID(4))
		failBodyOperations(holders[4], disk.ErrNoSpace, disktest.OpWrite)
		require.Error(t, f.Verify(t.Context()))
		f.requireNotHealed(f.GetMachine(0), time.Second)
		holders[4].SetInjector(nil)
		f.requireStripesHealed()

		time.Sleep(time.Minute)
		deleteSegments(holders[1])
		require.Error(t, f.Verify(t.Context()))
		f.requireStripesHealed()
	})
}

func TestDownloadOutlastsTheReleaseOfItsCopies(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObject("key", 12*8<<10)
		bucket := f.GetMap().Buckets[bucketName]
		var content bytes.Buffer
		query := &object.Query{Bucket: bucket.ID, Key: "key", Get: &object.GetQuery{}}
		require.NoError(t, f.GetMachine(0).GetNode().Gateway.Download(t.Context(), bucket, query, func(result *object.QueryResult) (io.Writer, error) {
			require.False(t, result.Extents[11].Location.IsCoded())
			f.waitUntilCoded()
			return &content, nil
		}))
		require.True(t, bytes.Equal(f.objects["key"], content.Bytes()))
	})
}

func TestRecoveryFromBeforeTheCodingRestoresCopiesFromFragments(t *testing.T) {
	runSmallCodingScenario(t, 7, func(t *testing.T, f *fixture) {
		f.putCodedObject("key", 3*8<<10)
		require.NoError(t, f.WaitHealed(healTimeout))
		_, survivor, _ := f.getShardMachines()
		others, image := excludeMachines(f.listVoters(onlyShard), survivor), survivor.CaptureImage()
		require.Empty(t, f.listStripes())
		f.waitUntilCoded()
		for _, m := range others {
			m.WipeMetadata()
		}
		survivor.RestoreImage(simcluster.Disks{Metadata: image.Metadata})
		f.startMachines(append(others, survivor)...)
		time.Sleep(10 * time.Second)
		f.recoverLostMajority(survivor)
		// The fragments' epoch closes meanwhile.
		for _, m := range f.ListRunningMachines() {
			failBodyOperations(m, disk.ErrNoSpace, disktest.OpWrite)
		}
		time.Sleep(2 * closedEpochsDuration)
		for _, m := range f.ListRunningMachines() {
			m.SetInjector(nil)
		}
		_ = f.Verify(t.Context())
		_, err := simcluster.CallAdmin(t.Context(), survivor, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: "key"})
		require.Error(t, err)
		f.requireStripesHealed()
		require.Positive(t, f.sumMetric("kavrel_coding_rescued_bodies_total"))
	})
}

func TestChangedCodeAppliesToNewStripes(t *testing.T) {
	runSmallCodingScenario(t, 6, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, 8<<10)
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{ErasureCode: new("4+2")})
		f.putCodedObject("next", 4*8<<10)
		f.waitUntilCoded()
		stripes := f.listStripes()
		require.Equal(t, []string{"3+2", "4+2"}, []string{stripes[0].Code.String(), stripes[1].Code.String()})
		f.wipeBodies(f.GetMachine(0), f.GetMachine(1))
		f.requireStripesHealed()
		_, err := simcluster.CallAdmin(t.Context(), f.GetMachine(0), adminapi.UpdateSettings, &adminapi.Settings{ErasureCode: new("4+5")})
		require.ErrorContains(t, err, "5 parity fragments, expected 1 to 4")
	})
}

// Fragments share the connections of backfill, whose receivers set their rates.
func TestRateOfAFinishedBackfillExpires(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 6)
		receiver := f.GetMachine(2)
		f.wipeBodies(receiver)
		f.requireHealed()
		time.Sleep(10 * time.Second)
		for _, source := range f.ListMachines()[:2] {
			require.Zero(t, source.GetNode().Endpoint.GetRepairPacer(receiver.GetNode().Endpoint.Node()).GetRate())
		}
	})
}

func TestRecoveryOfAMapFromBeforeTheFirstStripeKeepsTheFragments(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putObject(f.GetMachine(0), "key", 3*8<<10)
		f.requireHealed()
		_, survivor, _ := f.getShardMachines()
		lost := excludeMachines(f.listVoters(onlyShard), survivor)
		images := map[*machine]simcluster.Disks{}
		for _, m := range excludeMachines(f.ListMachines(), lost...) {
			images[m] = m.CaptureImage()
		}
		f.configureBucket(survivor, "lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>"+
			"<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition></Rule></LifecycleConfiguration>")
		f.waitUntilCoded()
		for _, m := range lost {
			m.WipeMetadata()
		}
		for m, image := range images {
			m.RestoreImage(simcluster.Disks{Metadata: image.Metadata})
		}
		f.startMachines(f.ListMachines()...)
		time.Sleep(10 * time.Second)
		f.recoverLostMajority(survivor)
		require.Empty(t, f.GetMap().GetPlacement(onlyShard).HolderSets)
		require.True(t, f.GetMap().GetPlacement(onlyShard).IsOrphanDeletionSuspended)
		f.requireStripesHealed()
	})
}
