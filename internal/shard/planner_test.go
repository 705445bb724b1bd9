package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const day = 24 * time.Hour

func (f *fixture) setRule(rule cluster.LifecycleRule) {
	rule.IsEnabled, rule.IsEmptyFilterConfirmed = true, true
	f.bucket.LifecycleRules = []cluster.LifecycleRule{rule}
	f.bucket.Revision++
}

func (f *fixture) listKeys(kind object.ListKind) (keys []string) {
	for _, entry := range f.listAll(object.ListQuery{Kind: kind, Limit: object.MaxPageSize}) {
		keys = append(keys, entry.Key)
	}
	return keys
}

func (f *fixture) runMaintenanceAfter(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.runMaintenance()
}

func (f *fixture) setTags(key string, tags ...object.Tag) {
	f.run(key, object.Command{UpdateVersion: &object.UpdateVersion{ReplacesTags: true, Tags: tags}})
}

func TestPlannerAdvancesEpochOncePerDuration(t *testing.T) {
	f := newFixture(t)
	f.runMaintenance()
	f.runMaintenanceAfter(EpochDuration - time.Second)
	require.EqualValues(t, 1, f.machine.GetState().Epoch)
	f.runMaintenanceAfter(time.Second)
	require.EqualValues(t, 2, f.machine.GetState().Epoch)
	f.runMaintenanceAfter(-day)
	f.runMaintenance()
	require.EqualValues(t, 3, f.machine.GetState().Epoch)
}

func TestLateAndLaggingEpochsReturnToTheSchedule(t *testing.T) {
	f := newFixture(t)
	startTime, planner := f.now, NewPlanner(testShard)
	// The other shards are in epoch 3 when this one opens epoch 1, late in a minute.
	for f.now = f.now.Add(170 * time.Second); f.now.Sub(startTime) < time.Hour; f.now = f.now.Add(time.Second) {
		planner.UsualEpoch = chunk.Epoch(1 + f.now.Sub(startTime)/EpochDuration)
		commands, _, err := planner.Plan(f.store, nil, f.now)
		require.NoError(t, err)
		for _, command := range commands {
			require.GreaterOrEqual(t, command.UnixMilli-f.machine.state.EpochStartUnixMilli, minEpochDuration.Milliseconds())
			f.run("", *command)
		}
		if f.now.Sub(startTime) > 30*time.Minute {
			require.Equal(t, planner.UsualEpoch, f.machine.GetState().Epoch)
		}
	}
}

func TestIdleAttemptExpiresUnlessItResumes(t *testing.T) {
	f := newFixture(t)
	idle, resumed := f.newContent(1), f.newContent(2)
	f.run("key", object.Command{AppendChunks: &idle})
	attempt := f.run("key", object.Command{AppendChunks: &resumed}).Attempt
	f.advanceEpochs(attemptIdleEpochs)
	commands, _ := f.plan()
	require.Len(t, commands[0].ExpireAttempts.Attempts, 2)
	f.run("key", object.Command{AppendChunks: &object.Content{Attempt: attempt, Offset: 2}})
	f.requireSuccess(commands[0])
	f.advanceEpochs(OpenEpochCount)
	f.runMaintenance()
	require.EqualValues(t, 2, f.machine.GetState().ChunkBytes)
}

func TestLifecycleExpiresOnlyWhatItsFilterSelects(t *testing.T) {
	f := newFixture(t)
	tag := object.Tag{Key: "class", Value: "temporary"}
	f.setRule(cluster.LifecycleRule{Prefix: "log/", Tags: []object.Tag{tag}, SizeGreaterThan: new(int64(1)), SizeLessThan: 3, ExpirationDays: 1})
	for key, size := range map[string]int{"log/large": 3, "log/match": 2, "log/small": 1, "other": 2} {
		f.put(key, size)
		f.setTags(key, tag)
	}
	f.put("log/untagged", 2)
	f.runMaintenanceAfter(day + 12*time.Hour - time.Millisecond)
	require.Len(t, f.listKeys(object.ListVersions), 5, "the period ends at midnight")
	f.runMaintenanceAfter(time.Millisecond)
	require.Equal(t, []string{"log/large", "log/small", "log/untagged", "other"}, f.listKeys(object.ListVersions))
}

func TestLifecycleDecisionIsCheckedAtApply(t *testing.T) {
	f := newFixture(t)
	f.advanceEpochs(1)
	f.setRule(cluster.LifecycleRule{ExpirationUnixMilli: 1})
	for _, key := range []string{"overwritten", "retagged", "unchanged"} {
		f.put(key, 1)
	}
	commands, _ := f.plan()
	f.put("overwritten", 1)
	f.setTags("retagged")
	f.requireSuccess(commands[0])
	require.Equal(t, []string{"overwritten", "retagged"}, f.listKeys(object.ListObjects))

	f.advanceEpochs(versionScanEpochs)
	commands, _ = f.plan()
	f.setRule(cluster.LifecycleRule{})
	f.run("", object.Command{SyncBucket: &object.SyncBucket{}})
	f.requireFailure(commands[len(commands)-1], object.ErrStaleCommand)
	require.Len(t, f.listKeys(object.ListObjects), 2)
}

func TestLifecycleExpiresHistoryAcrossPlannerCalls(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	const keptCount = planRowBudget + 10
	f.setRule(cluster.LifecycleRule{NoncurrentDays: 1, NewerNoncurrentVersions: keptCount})
	held := f.newPut("key", 1)
	held.Put.Attributes.Lock.LegalHold = object.LegalHoldOn
	heldID := f.requireSuccess(held).VersionID
	for range keptCount + 6 {
		f.put("key", 1)
	}
	f.runMaintenance()
	require.EqualValues(t, keptCount+7, f.machine.GetState().ObjectCount)
	f.runMaintenanceAfter(2 * day)
	require.EqualValues(t, keptCount+2, f.machine.GetState().ObjectCount)

	f.setRule(cluster.LifecycleRule{ExpirationDays: 1, NoncurrentDays: 1})
	f.runMaintenance()
	require.Empty(t, f.listKeys(object.ListObjects))
	require.EqualValues(t, 2, f.machine.GetState().ObjectCount, "the expired version has only just become noncurrent")
	f.setRule(cluster.LifecycleRule{NoncurrentDays: 1, ExpiresDeleteMarkers: true})
	f.runMaintenanceAfter(2 * day)
	f.runMaintenance()
	require.Len(t, f.listKeys(object.ListVersions), 2, "the delete marker hides the held version")
	f.run("key", object.Command{UpdateVersion: &object.UpdateVersion{VersionID: heldID, LegalHold: object.LegalHoldOff}})
	f.runMaintenance()
	f.runMaintenance()
	require.Empty(t, f.listKeys(object.ListVersions))
}

func TestExpireKeepsDeleteMarkerThatHidesAVersion(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	f.put("key", 1)
	marker := object.ExpiredVersion{Key: "key", Sequence: object.Sequence(f.delete("key", 0).VersionID)}
	f.run("", object.Command{Expire: &object.Expire{Versions: []object.ExpiredVersion{marker}}})
	require.Empty(t, f.listKeys(object.ListObjects))
}

func TestPlannerSkipsBucketsWithoutRules(t *testing.T) {
	f := newFixture(t)
	f.advanceEpochs(1)
	for index := range 2 * planRowBudget {
		f.put(fmt.Sprint(index))
	}
	commands, hasMore := f.plan()
	require.Empty(t, commands)
	require.False(t, hasMore)
}

func TestAbandonedUploadsAreAborted(t *testing.T) {
	f := newFixture(t)
	f.setRule(cluster.LifecycleRule{Prefix: "rule/", AbortUploadDays: 1})
	f.createUpload("rule/key")
	f.createUpload("idle")
	id := f.createUpload("active")
	f.runMaintenance()
	require.Len(t, f.listKeys(object.ListUploads), 3)
	f.runMaintenanceAfter(2 * day)
	require.Equal(t, []string{"active", "idle"}, f.listKeys(object.ListUploads))

	f.advanceEpochs(2 * uploadIdleEpochs)
	f.runMaintenanceAfter(30 * day)
	require.Equal(t, []string{"active", "idle"}, f.listKeys(object.ListUploads))

	// A recovery has lost the bucket.
	f.advanceEpochs(pendingScanEpochs)
	f.clusterMap = &cluster.Map{Version: f.clusterMap.Version + 1}
	commands, _ := f.plan()
	f.putPart("active", id, 1, f.newContent(1))
	f.requireSuccess(commands[0])
	require.Equal(t, []string{"active"}, f.listKeys(object.ListUploads))
}

func TestUploadsOfSealedBucketAreCollectedOnceDeletionIsFinal(t *testing.T) {
	f := newFixture(t)
	f.putPart("key", f.createUpload("key"), 1, f.newContent(1))
	f.requireSuccess(f.newSeal(2))
	sealVersion := f.clusterMap.Version
	for _, f.clusterMap = range []*cluster.Map{nil, {Version: sealVersion - 1}, {Version: sealVersion + 1, Buckets: f.clusterMap.Buckets}} {
		f.runMaintenance()
		require.Len(t, f.listKeys(object.ListUploads), 1)
	}
	f.clusterMap = &cluster.Map{Version: sealVersion + 1}
	f.runMaintenance()
	f.advanceEpochs(OpenEpochCount)
	f.runMaintenance()
	require.Empty(t, f.listKeys(object.ListUploads))
	require.Zero(t, f.machine.GetState().ChunkCount)
}
