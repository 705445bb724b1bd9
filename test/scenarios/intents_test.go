package scenarios

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/backup"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// These scenarios append the entries that the release of cluster.Version2 leaves in a log.

// buildIntent returns an intent for key whose witnesses are all voters with their present disks. It stores the body on
// holders, and expects it as the key's content if there are any.
func (f *fixture) buildIntent(key string, holders ...*machine) *object.Command {
	n := f.waitForLeader(onlyShard).GetNode()
	response, err := shardrpc.GetRoute.Call(f.t.Context(), n.Endpoint, n.Endpoint.Node(), &shardrpc.RouteRequest{Shard: onlyShard})
	require.NoError(f.t, err)
	body, sequence := buffer.Get(objectSize), uint64(time.Now().UnixNano())
	defer body.Release()
	content := makeBody(objectSize)
	copy(body.Bytes(), content)
	reference := chunk.NewReference(chunk.NewID(response.Route.Epoch, sequence, 0), content)
	command := &object.Command{
		RequestID: object.RequestID(content), Epoch: response.Route.Epoch, UnixMilli: time.Now().UnixMilli(), Key: key,
		Intent: &object.Intent{ID: object.IntentID(sequence)},
		Put:    &object.Put{ETag: strings.Repeat("0", 32), Content: object.Content{Chunks: []chunk.Stored{{Reference: reference}}}},
	}
	command.SetBucket(f.GetMap().Buckets[bucketName])
	for _, voter := range response.Route.Membership.Voters {
		diskSetID := f.findMachine(voter).GetNode().Bodies.GetDiskSetID()
		command.Intent.Witnesses = append(command.Intent.Witnesses, object.Witness{Replica: voter, LedgerID: 1, DiskSetID: diskSetID})
	}
	for _, holder := range holders {
		stored, _, err := shardrpc.StoreBody.CallWithBodies(f.t.Context(), n.Endpoint, holder.GetNode().Endpoint.Node(), &shardrpc.StoreRequest{Shard: onlyShard, Reference: reference}, body)
		require.NoError(f.t, err)
		require.NotZero(f.t, stored.Receipt)
		f.objects[key] = content
	}
	return command
}

// commitIntent returns when the leader has opened the intent.
func (f *fixture) commitIntent(command *object.Command) {
	result, err := f.waitForLeader(onlyShard).GetNode().Host.GetGroup(onlyShard).Propose(f.t.Context(), object.EncodeEntry(command, cluster.Version2))
	require.NoError(f.t, err)
	require.Nil(f.t, result.(*object.Result).Error)
}

// putWithoutDecision leaves an intent whose only copy is on holder, so that it stays open for a second.
func (f *fixture) putWithoutDecision(holder *machine, key string) {
	command := f.buildIntent(key, holder)
	time.AfterFunc(time.Second, f.stallSegments(disktest.OpWrite, excludeMachines(f.ListMachines(), holder)...).release)
	f.commitIntent(command)
}

func TestAcknowledgedIntentIsVisibleToEveryRequest(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, _ *machine) {
		f.putWithoutDecision(leader, commitKey)
		f.requireObject(first, commitKey)
		f.putWithoutDecision(leader, "listed")
		require.Contains(t, string(f.requireStatus(http.StatusOK, first, http.MethodGet, "?list-type=2", nil).Body), "listed")
		f.putWithoutDecision(leader, "conditional")
		require.Equal(t, http.StatusPreconditionFailed, f.sendWithHeader(first, http.MethodPut, "/"+bucketName+"/conditional", http.Header{"If-None-Match": {"*"}}))
		f.putWithoutDecision(leader, "deleted")
		f.deleteObject(first, "deleted")
		f.requireHealed()
	})
}

func TestClusterIsNotHealedWhileAnAcknowledgedIntentLacksACopy(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, _, second *machine) {
		f.putWithoutDecision(leader, commitKey)
		require.NoError(t, f.WaitHealed(healTimeout))
		require.Equal(t, f.listBodies(leader), f.listBodies(second))
	})
}

func TestNewLeaderCopiesTheBodyOfAnAcknowledgedIntent(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, second *machine) {
		intent := f.buildIntent(commitKey, leader, first)
		leader.Wipe()
		f.commitIntent(intent)
		f.requireObjects(first, second)
		f.startMachines(leader)
		f.requireHealed()
	})
}

func TestIntentWithoutABodyIsAborted(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, first *machine){
		"power loss of all nodes": func(f *fixture, _ *machine) {
			for _, m := range f.ListMachines() {
				m.CutPower(0)
			}
		},
		"loss of one disk": func(_ *fixture, first *machine) { first.WipeBodies() },
	} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(_ *testing.T, f *fixture, _, first, second *machine) {
				intent := f.buildIntent(commitKey)
				injectFault(f, first)
				f.startMachines(slices.DeleteFunc(f.ListMachines(), func(m *machine) bool { return m.GetNode() != nil })...)
				f.commitIntent(intent)
				f.requireObject(second, commitKey)
				f.requireHealed()
			})
		})
	}
}

func TestIntentDoesNotRevertAfterAllItsCopiesRot(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, second *machine) {
		previousBody := f.objects[commitKey]
		intent := f.buildIntent(commitKey, leader, first)
		for _, holder := range []*machine{leader, first} {
			f.rotStoredBytes(holder, f.objects[commitKey])
			require.ErrorIs(f.t, holder.GetNode().Bodies.Verify(f.t.Context(), chunkstore.GetShardSpace(onlyShard), intent.Put.Content.Chunks[0].Reference.ID), chunk.ErrCorrupt)
		}
		f.commitIntent(intent)
		f.objects[commitKey] = previousBody
		f.writeOffLostIntent(second)
	})
}

// The body is on the leader and on first, which loses it. The leader's copy is out of reach for a while.
func TestMissingBodyDoesNotAbortAnAcknowledgedIntent(t *testing.T) {
	for name, hideCopy := range map[string]func(f *fixture, leader *machine){
		"down": func(_ *fixture, leader *machine) { leader.Kill() },
		"not mounted": func(f *fixture, leader *machine) {
			leader.CutPower(0)
			failBodyOperations(leader, disk.ErrNotMounted)
			f.startMachines(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, second *machine) {
				// The index row then follows the last sync of the metadata.
				leader.GetDisks().Bodies.SetLatency(20 * time.Millisecond)
				intent := f.buildIntent(commitKey, leader, first)
				first.WipeBodies()
				hideCopy(f, leader)
				f.startMachines(first)
				time.Sleep(10 * time.Second)
				f.commitIntent(intent)
				f.putObject(second, "other", objectSize)
				f.requireObject(second, "other")
				f.requireStatus(http.StatusServiceUnavailable, second, http.MethodGet, commitKey, nil)
				_, err := simcluster.CallAdmin(f.t.Context(), second, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: commitKey})
				require.ErrorContains(f.t, err, "may still have a copy")
				leader.Kill()
				leader.SetInjector(nil)
				f.startMachines(leader)
				f.requireHealed()
			})
		})
	}
}

func TestUndecidedIntentIsNamedAndDelaysNoRebuild(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
		intent := f.buildIntent(commitKey)
		leader.Kill()
		f.commitIntent(intent)
		spare := f.AddMachine()
		f.startMachines(first, second, spare)
		f.waitUntil("the spare has the bodies", healTimeout, func() bool { return len(f.listBodies(spare)) == len(f.listChunks(first)) })
		status, err := f.GetStatus(t.Context())
		require.NoError(t, err)
		require.Contains(t, findProblem(t, status, "write_undecided").Message, `key "key" in shard 0 waits for `+leader.Name)
		requireAdminCall(t, first, adminapi.RemoveNode, adminapi.RemoveRequest{Node: leader.Name})
		f.requireHealed()
	})
}

// writeOffLostIntent requires that commitKey is refused and reported as lost, and that its write-off heals the cluster.
func (f *fixture) writeOffLostIntent(gateway *machine) {
	f.requireStatus(http.StatusServiceUnavailable, gateway, http.MethodGet, commitKey, nil)
	status, err := f.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	require.Contains(f.t, findProblem(f.t, status, "write_lost").Message, `key "key" in bucket `+bucketName)
	requireAdminCall(f.t, gateway, adminapi.WriteOff, adminapi.WriteOffRequest{Bucket: bucketName, Key: commitKey})
	f.requireHealed()
}

// A node that has synced no index row since its image is in the state of one that never got the body.
func TestIntentDoesNotRevertAfterAllBodyDisksReturnToOldImages(t *testing.T) {
	for name, isIntentRowSynced := range map[string]bool{"its index rows are synced": true, "only earlier ones are": false} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
				images, previousBody := map[*machine]simcluster.Disks{}, f.objects[commitKey]
				for _, m := range f.ListMachines() {
					images[m] = simcluster.Disks{Bodies: m.CaptureImage().Bodies}
				}
				intent := f.buildIntent(commitKey, leader, first)
				require.NoError(t, errors.Join(leader.GetNode().Metadata.Sync(), first.GetNode().Metadata.Sync()))
				if !isIntentRowSynced {
					time.Sleep(time.Millisecond)
					intent = f.buildIntent(commitKey, leader, first)
				}
				for m, image := range images {
					m.RestoreImage(image)
				}
				f.startMachines(f.ListMachines()...)
				f.commitIntent(intent)
				f.objects[commitKey] = previousBody
				f.writeOffLostIntent(second)
			})
		})
	}
}

func TestAcknowledgedIntentThatLostEveryCopyFailsUntilItIsWrittenOff(t *testing.T) {
	for name, wipeLeader := range map[string]func(*machine){"body disks": (*machine).WipeBodies, "all disks": (*machine).Wipe} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
				previousBody := f.requireStatus(http.StatusOK, leader, http.MethodGet, commitKey, nil).Body
				intent := f.buildIntent(commitKey, leader, first)
				wipeLeader(leader)
				first.WipeBodies()
				f.startMachines(first)
				time.Sleep(10 * time.Second)
				f.commitIntent(intent)
				request := adminapi.WriteOffRequest{Bucket: bucketName, Key: commitKey}
				_, err := simcluster.CallAdmin(t.Context(), second, adminapi.WriteOff, &request)
				require.Error(t, err, "the node that is down may have a copy")

				f.startMachines(leader)
				time.Sleep(30 * time.Second)
				f.requireStatus(http.StatusServiceUnavailable, second, http.MethodGet, commitKey, nil)
				_, err = simcluster.CallAdmin(t.Context(), second, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: "other"})
				require.Error(t, err)
				requireAdminCall(t, second, adminapi.WriteOff, adminapi.WriteOffRequest{Bucket: bucketName, Key: commitKey, IsDryRun: true})
				status, err := f.GetStatus(t.Context())
				require.NoError(t, err)
				require.Contains(t, findProblem(t, status, "write_lost").Message, `key "key" in bucket `+bucketName)

				requireAdminCall(t, second, adminapi.WriteOff, request)
				require.Equal(t, previousBody, f.requireStatus(http.StatusOK, second, http.MethodGet, commitKey, nil).Body)
				f.putObject(second, commitKey, objectSize)
				f.requireHealed()
			})
		})
	}
}

func TestBackupAndUsageIncludeAnAcknowledgedIntent(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, _, second *machine) {
		getUsage := func() *adminapi.BucketUsage {
			return (*requireAdminCall(t, second, adminapi.ListBuckets, adminapi.Empty{}))[0].Usage
		}
		intent := f.buildIntent("counted", leader)
		stall := f.stallSegments(disktest.OpWrite, excludeMachines(f.ListMachines(), leader)...)
		f.commitIntent(intent)
		require.Equal(t, &adminapi.BucketUsage{ObjectCount: 1, Bytes: objectSize, IsPartial: true}, getUsage())
		time.AfterFunc(100*time.Millisecond, stall.release)
		require.Equal(t, &adminapi.BucketUsage{ObjectCount: 2, Bytes: 2 * objectSize}, getUsage())

		f.putWithoutDecision(leader, "saved")
		bucket := backup.Bucket{
			Endpoint: "http://" + second.GetS3Address(), Name: bucketName, Client: f.NewHTTPClient(),
			Signer: &sigv4.Signer{AccessKeyID: simcluster.AccessKey, Secret: simcluster.SecretKey},
		}
		var output strings.Builder
		_, err := bucket.Save(t.Context(), &output, backup.SaveOptions{HasS3Remote: true})
		require.NoError(t, err)
		require.Contains(t, output.String(), `"key":"saved"`)
	})
}
