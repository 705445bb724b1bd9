package scenarios

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) sendWithHeader(m *machine, method, target string, header http.Header) int {
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: method, Target: target, Header: header})
	require.NoError(f.t, err)
	return response.Status
}

// putEmptyObject adds 2 KB of metadata and no body, and returns the status.
func (f *fixture) putEmptyObject(m *machine, index int) int {
	return f.sendWithHeader(m, http.MethodPut, fmt.Sprint("/", bucketName, "/empty", index), http.Header{"X-Amz-Meta-Text": {hex.EncodeToString(makeBody(1000))}})
}

func getSpaceLevel(m *machine) freespace.Level { return m.GetNode().Space.GetStatus().Level }

func TestEveryRequestThatAddsMetadataIsRefusedBeforeTheVolumeIsFull(t *testing.T) {
	const tagging = "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObjects(m, 3)
		f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?tagging", []byte(tagging))
		key := requireAdminCall(t, m, adminapi.CreateKey, adminapi.Key{})
		for _, full := range f.ListMachines() {
			full.FillMetadataVolume(3 << 20)
		}
		for index := 0; f.putEmptyObject(m, index) != http.StatusInsufficientStorage; index++ {
			require.Less(t, index, 1000)
		}
		for _, full := range f.ListMachines() {
			require.Positive(t, full.GetNode().Space.GetStatus().FreeBytes)
			full.FillMetadataVolume(0)
		}
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("metadata_volume_full")))
		time.Sleep(2 * time.Second)

		f.requireStatus(http.StatusInsufficientStorage, m, http.MethodPut, "new", makeBody(objectSize))
		f.requireStatus(http.StatusInsufficientStorage, m, http.MethodPut, "key0?tagging", []byte(tagging))
		f.requireStatus(http.StatusInsufficientStorage, m, http.MethodPost, "new?uploads", nil)
		require.Equal(t, http.StatusInsufficientStorage, f.sendWithHeader(m, http.MethodPut, "/"+bucketName+"/key0",
			http.Header{"X-Amz-Copy-Source": {bucketName + "/key0"}, "X-Amz-Metadata-Directive": {"REPLACE"}}))
		require.Equal(t, http.StatusInsufficientStorage, f.sendWithHeader(m, http.MethodPut, "/other", nil))
		f.requireStatus(http.StatusInsufficientStorage, m, http.MethodPut, "?cors",
			[]byte("<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"))
		_, err := simcluster.CallAdmin(t.Context(), m, adminapi.CreateKey, &adminapi.Key{})
		var refusal *adminapi.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, http.StatusInsufficientStorage, refusal.StatusCode)
		// These settings free or protect data.
		f.configureBucket(m, "lifecycle", expiryDocument)
		f.setBucketACL(m, "private")
		requireAdminCall(t, m, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: key.AccessKey})
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "?tagging", nil)
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "key0?tagging", nil)
		f.deleteObject(m, "key1")
		f.requireObjects(f.ListMachines()...)

		for _, full := range f.ListMachines() {
			full.ClearMetadataVolume()
		}
		f.waitUntil("writes resume", 5*time.Second, func() bool { return f.putEmptyObject(m, 0) == http.StatusOK })
	})
}

func TestNodesStartAndServeReadsAndDeletesOnVolumesThatAnotherProgramFilled(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
		machines := f.ListMachines()
		f.putObjects(machines[0], 30)
		f.requireHealed()
		for round, endProcess := range []func(*machine){(*machine).Stop, (*machine).Kill} {
			for _, m := range machines {
				endProcess(m)
				m.FillMetadataVolume(0)
				m.GetDisks().Bodies.SetCapacity(f.getUsedBytes(m))
			}
			f.startMachines(machines...)
			for index, m := range machines {
				f.deleteObject(m, formatKey(round*len(machines)+index))
			}
			f.requireHealed()
		}
	})
}

func TestOneFullMetadataVolumeFailsNoWriteAndStopsNoNode(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		full, _, other := f.getShardMachines()
		full.FillMetadataVolume(0)
		// These objects are larger than the ballast.
		for index := range 3000 {
			require.Equal(t, http.StatusOK, f.putEmptyObject(full, index))
		}
		full.Stop()
		f.startMachines(full)
		f.putObjects(full, 5)
		f.requireObjects(full)
		require.NotEqual(t, freespace.LevelNormal, getSpaceLevel(full))

		other.Kill()
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusInsufficientStorage, f.putEmptyObject(full, 0))
		f.startMachines(other)
		full.ClearMetadataVolume()
		f.requireHealed()
	})
}

func TestEntriesThatBlockTheLogLeaveAFollowerSpaceForARestart(t *testing.T) {
	config := simcluster.Config{ConfigureNode: func(_ *machine, config *node.Config) { config.MemoryBytes = 1 << 30 }}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		leader, full, hung := f.getShardMachines()
		f.putObjects(leader, 3)
		f.requireHealed()
		full.FillMetadataVolume(0)
		time.Sleep(5 * time.Second)
		resume := hung.Pause()
		defer resume()
		// These objects are larger than the ballast.
		var requests sync.WaitGroup
		for index := range 1000 {
			request := simcluster.Request{
				Method: http.MethodPut, Target: fmt.Sprint("/", bucketName, "/empty", index),
				Header: http.Header{"X-Amz-Meta-Text": {hex.EncodeToString(makeBody(3500))}},
			}
			// A request may fail, because only the leader has space for all of them.
			requests.Go(func() { _, _ = leader.SendS3Request(t.Context(), request) })
		}
		requests.Wait()
		time.Sleep(5 * time.Minute)
		require.NoError(t, full.GetExitError())
		full.Stop()
		f.startMachines(full)
		resume()
		full.ClearMetadataVolume()
		f.requireHealed()
	})
}

func TestNodeWithoutSpaceOrBallastExitsAndReturnsWithSpace(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, full, _ := f.getShardMachines()
		id := full.GetNode().Endpoint.Node()
		full.FillMetadataVolume(-simcluster.MetadataCapacityBytes)
		f.putObjects(leader, 3)
		require.ErrorIs(t, full.GetExitError(), freespace.ErrExhausted)
		full.ClearMetadataVolume()
		f.startMachines(full)
		f.requireHealed()
		require.Equal(t, id, full.GetNode().Endpoint.Node())
	})
}

func TestUploadsLeaveTwiceTheConfiguredReserve(t *testing.T) {
	const capacityBytes, size = 16 << 20, 256 << 10
	for _, reserve := range []disk.Reserve{{Bytes: capacityBytes / 4}, {Percent: 25}} {
		config := simcluster.Config{ChunkSize: size, ConfigureNode: func(_ *machine, config *node.Config) { config.Reserve = reserve }}
		runScenario(t, config, func(t *testing.T, f *fixture) {
			for _, m := range f.ListMachines() {
				m.GetDisks().Bodies.SetCapacity(capacityBytes)
			}
			require.InDelta(t, 0.4, float64(f.fillDisks(f.GetMachine(0), size)*size)/capacityBytes, 0.1)
		})
	}
}

func TestStoppingNodeFailsItsReadinessProbeAndServesDuringTheStopDelay(t *testing.T) {
	const delay = 5 * time.Second
	config := simcluster.Config{ConfigureNode: func(_ *machine, config *node.Config) { config.StopDelay = delay }}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		m, balancer := f.GetMachine(0), f.Network.StartHost("balancer")
		client := http.Client{Transport: &http.Transport{
			DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return balancer.Dial(ctx, address) },
		}}
		fetchReadiness := func() int {
			response, err := client.Get("http://" + m.GetAdminAddress() + "/readyz")
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}
		require.Equal(t, http.StatusOK, fetchReadiness())
		go m.Stop()
		time.Sleep(delay - time.Second)
		require.Equal(t, http.StatusServiceUnavailable, fetchReadiness())
		f.putObjects(m, 3)
		f.waitUntil("the node has stopped", time.Minute, func() bool { return m.GetNode() == nil })
	})
}

func TestReplicasLeaveANodeWhoseMetadataVolumeIsCritical(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, full, _ := f.getShardMachines()
		f.putObjects(leader, 3)
		full.FillMetadataVolume(0)
		// These objects are larger than the ballast.
		for index := range 3000 {
			require.Equal(t, http.StatusOK, f.putEmptyObject(leader, index))
			time.Sleep(5 * time.Millisecond)
		}
		f.requireHealed()
		require.NotContains(t, f.listVoters(onlyShard), full)
	})
}

func TestFollowerWithACriticalMetadataVolumeCatchesUpAfterDeletions(t *testing.T) {
	const objectCount = 4000
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, full, _ := f.getShardMachines()
		f.putObjects(leader, 3)
		full.FillMetadataVolume(2 << 20)
		for index := range objectCount {
			require.Equal(t, http.StatusOK, f.putEmptyObject(leader, index))
			time.Sleep(5 * time.Millisecond)
		}
		require.NoError(t, full.GetExitError())
		status := full.GetNode().Host.GetGroup(onlyShard).GetStatus()
		time.Sleep(time.Minute)
		require.NoError(t, full.GetExitError())
		require.Equal(t, freespace.LevelCritical, getSpaceLevel(full))
		require.Equal(t, status.AppliedIndex, full.GetNode().Host.GetGroup(onlyShard).GetStatus().AppliedIndex, "the index while the state does not fit")

		for index := range objectCount {
			f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, fmt.Sprint("empty", index), nil)
		}
		f.requireHealed()
		require.Equal(t, status.ID, full.GetNode().Host.GetGroup(onlyShard).GetStatus().ID)
		f.waitUntil("the volume is no longer critical", time.Minute, func() bool { return getSpaceLevel(full) != freespace.LevelCritical })
	})
}

// The volume has space for the snapshot, but not for the second copy that a compaction would write.
func TestSnapshotFreesTheStateThatItReplacesOnACriticalVolume(t *testing.T) {
	const objectCount, keptCount, usableBytes = 3000, 600, 4676 << 10
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, full, _ := f.getShardMachines()
		for index := range objectCount {
			require.Equal(t, http.StatusOK, f.putEmptyObject(leader, index))
		}
		f.requireHealed()
		require.NoError(t, full.GetNode().Metadata.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		time.Sleep(5 * time.Second)
		ballastBytes := full.GetNode().Space.GetStatus().BallastBytes
		full.Stop()
		for index := keptCount; index < objectCount; index++ {
			f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, fmt.Sprint("empty", index), nil)
		}
		time.Sleep(time.Minute)
		full.FillMetadataVolume(usableBytes - ballastBytes)
		f.startMachines(full)
		f.requireHealed()
		time.Sleep(time.Minute)
		require.NotEqual(t, freespace.LevelCritical, getSpaceLevel(full))
	})
}

func TestShardThatDoesNotFitOnAVolumeLeavesTheOtherShardsComplete(t *testing.T) {
	config := simcluster.Config{ShardCount: 4, ConfigureNode: func(_ *machine, config *node.Config) { config.Reserve = disk.Reserve{Bytes: 1 << 20} }}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		gateway, target := f.GetMachine(0), f.GetMachine(2)
		f.putObjects(gateway, 3)
		f.setVersioningStatus("Enabled")
		target.Stop()
		// These versions belong to one shard, and are larger than the free space and the ballast.
		for range 4000 {
			header := http.Header{"X-Amz-Meta-Text": {hex.EncodeToString(makeBody(3500))}}
			require.Equal(t, http.StatusOK, f.sendWithHeader(gateway, http.MethodPut, "/"+bucketName+"/large", header))
		}
		time.Sleep(time.Minute)
		target.FillMetadataVolume(8 << 20)
		f.startMachines(target)
		f.waitUntil("a snapshot has failed", time.Minute, func() bool { return getSpaceLevel(target) == freespace.LevelCritical })
		for range 10 {
			f.putObjects(gateway, 20)
			require.NoError(t, f.WaitForStatus(10*time.Second, func(status *adminapi.Status) bool { return status.ShardCounts[adminapi.HealthHealed] == 3 }))
			time.Sleep(5 * time.Second)
		}
		require.NoError(t, target.GetExitError())
		target.ClearMetadataVolume()
		f.requireHealed()
	})
}

// deleteOnCriticalVolumes sends deletes that are larger than the remaining ballast, and requires that no node exits.
// repeatDelete sends the last one again and reports whether it succeeded.
func (f *fixture) deleteOnCriticalVolumes(gateway *machine) (repeatDelete func() bool) {
	f.putObjects(gateway, 3)
	documents := make([]string, 20)
	// A delete of an absent key needs a log entry too.
	for index := range 500 * len(documents) {
		key := hex.EncodeToString(makeBody(500))
		if index%4 == 0 {
			f.requireStatus(http.StatusOK, gateway, http.MethodPut, key, nil)
		}
		documents[index/500] += "<Object><Key>" + key + "</Key></Object>"
	}
	time.Sleep(5 * time.Second)
	for _, m := range f.ListMachines() {
		m.FillMetadataVolume(-m.GetNode().Space.GetStatus().BallastBytes / 2)
	}
	time.Sleep(5 * time.Second)
	deleteObjects := func(document string) bool {
		body := []byte("<Delete><Quiet>true</Quiet>" + document + "</Delete>")
		digest := md5.Sum(body)
		header := http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(digest[:])}}
		response, err := gateway.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPost, Target: "/" + bucketName + "?delete", Header: header, Body: body})
		for _, m := range f.ListMachines() {
			require.NoError(f.t, m.GetExitError())
		}
		require.NoError(f.t, err)
		return response.Status == http.StatusOK && !bytes.Contains(response.Body, []byte("<Error>"))
	}
	f.deleteObject(gateway, formatKey(0))
	for _, document := range documents {
		deleteObjects(document)
		time.Sleep(time.Second)
	}
	return func() bool { return deleteObjects(documents[len(documents)-1]) }
}

func TestBulkDeletesOnFullVolumesStopNoNode(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 4}, func(t *testing.T, f *fixture) {
		repeatDelete := f.deleteOnCriticalVolumes(f.GetMachine(0))
		f.requireObjects(f.GetMachine(0))
		for _, m := range f.ListMachines() {
			m.ClearMetadataVolume()
		}
		f.requireHealed()
		f.waitUntil("deletes succeed again", time.Minute, repeatDelete)
	})
}

func TestDeletesContinueAfterAComparisonOfReplicasOnCriticalVolumes(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, _, _ := f.getShardMachines()
		f.putObjects(leader, 3)
		f.requireHealed()
		for _, m := range f.ListMachines() {
			f.waitUntil("the ballast is measured", time.Minute, func() bool { return m.GetNode().Space.GetStatus().BallastBytes > 0 })
			m.FillMetadataVolume(-m.GetNode().Space.GetStatus().BallastBytes * 5 / 8)
		}
		for index := range 2 {
			f.deleteObject(leader, formatKey(index))
			require.NoError(t, f.Verify(t.Context()))
			time.Sleep(2 * time.Second)
			for _, m := range f.ListMachines() {
				require.Equal(t, freespace.LevelCritical, getSpaceLevel(m))
			}
		}
		f.deleteObject(leader, formatKey(2))
	})
}
