package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const uploadDuration = 72 * time.Hour

func (f *fixture) completeAfterDelay(key string, id object.UploadID) *object.Version {
	part := f.putPart(key, id, 1, f.newContent(10))
	f.now = f.now.Add(uploadDuration)
	command := f.newComplete(key, id, part)
	command.SetBucket(f.bucket)
	f.requireSuccess(command)
	return f.query(key, object.Query{Get: &object.GetQuery{IsHead: true}}).Version
}

func TestMultipartVersionIsDatedAtItsInitiationFromVersion3(t *testing.T) {
	for version, expectedDelay := range map[uint32]time.Duration{cluster.Version2: uploadDuration, cluster.Version3: 0} {
		f := newFixture(t)
		f.version = version
		expected := f.now.Add(expectedDelay).UnixMilli()
		require.Equal(t, expected, f.completeAfterDelay("video", f.createUpload("video")).ModifiedUnixMilli)
	}
}

func TestMultipartVersionKeepsItsDateOverALaterWrite(t *testing.T) {
	f := newFixture(t)
	id, expected := f.createUpload("video"), f.now.UnixMilli()
	f.now = f.now.Add(3 * time.Second)
	f.put("video", 10)
	require.Equal(t, expected, f.completeAfterDelay("video", id).ModifiedUnixMilli)
}

func TestSlowPutOfVersion3IsDatedAfterEveryEarlierVersion(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		for transferSeconds, expectedOffset := range map[int64]int64{7: 3, 20: 1} {
			f := newFixture(t)
			f.version = cluster.Version3
			expected := f.put("photo", 10).ModifiedUnixMilli/1000 + expectedOffset
			if isDeleted {
				f.delete("photo", 0)
			}
			f.now = f.now.Add(10 * time.Second)
			command := f.newPut("photo", 10)
			command.Put.TransferMillis = transferSeconds * 1000
			require.Equal(t, f.now.UnixMilli(), f.requireSuccess(command).ModifiedUnixMilli)
			version := f.get("photo", 0).Version
			require.Equal(t, expected, version.ModifiedUnixMilli/1000)
			require.Equal(t, f.now.UnixMilli(), version.GetCommitUnixMilli())
		}
	}
}

// Version 3 takes the first unused second. Version 4 stays within a second of the initiation, and marks a used one as weak.
func TestMultipartVersionIsIdentifiedByNoDateOfAnotherVersion(t *testing.T) {
	for steps, expectedOffset := range map[string]int64{
		"create put":                                1,
		"create put delete":                         1,
		"put delete create":                         1,
		"put create sleep sleep put":                1,
		"create put sleep put sleep delete":         2,
		"create create sleep complete delete":       1,
		"create create sleep put complete":          2,
		"create sleep put create complete":          2,
		"create sleep put delete sleep put":         0,
		"create" + strings.Repeat(" put sleep", 70): 70 + int64(uploadDuration.Seconds()),
	} {
		for _, versioning := range []cluster.Versioning{cluster.VersioningOff, cluster.VersioningEnabled} {
			f := newFixture(t)
			f.version = cluster.Version3
			f.setVersioning(versioning)
			expected := f.now.Unix() + expectedOffset
			version, _, _ := f.runUploadSteps(steps)
			require.Equal(t, expected, version.ModifiedUnixMilli/1000, steps)

			f = newFixture(t)
			f.setVersioning(versioning)
			version, startTime, earlierVersions := f.runUploadSteps(steps)
			require.WithinRange(t, time.UnixMilli(version.ModifiedUnixMilli), startTime, startTime.Add(time.Second), steps)
			for _, earlier := range earlierVersions {
				require.False(t, version.IsIdentifiedByDate(earlier.ModifiedUnixMilli/1000), steps)
			}
		}
	}
}

// runUploadSteps runs the steps on one key, and then completes the upload that was created last, at startTime.
func (f *fixture) runUploadSteps(steps string) (version *object.Version, startTime time.Time, earlierVersions []*object.Version) {
	var ids []object.UploadID
	for step := range strings.FieldsSeq(steps) {
		switch step {
		case "create":
			ids, startTime = append(ids, f.createUpload("video")), f.now
		case "complete":
			earlierVersions = append(earlierVersions, f.completeAfterDelay("video", ids[0]))
		case "put":
			f.put("video", 10)
			earlierVersions = append(earlierVersions, f.get("video", 0).Version)
		case "delete":
			f.delete("video", 0)
		case "sleep":
			f.now = f.now.Add(time.Second)
		}
	}
	return f.completeAfterDelay("video", ids[len(ids)-1]), startTime, earlierVersions
}

func TestRetentionAndExpiryCountFromTheCompletion(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	f.bucket.LifecycleRules = []cluster.LifecycleRule{{IsEnabled: true, Prefix: "video", ExpirationDays: 1, NoncurrentDays: 1}}
	previous := f.put("video", 10)
	f.bucket.ObjectLock = cluster.ObjectLock{IsEnabled: true, DefaultMode: cluster.RetentionCompliance, DefaultDays: 1}
	version := f.completeAfterDelay("video", f.createUpload("video"))
	require.Equal(t, f.now.AddDate(0, 0, 1).UnixMilli(), version.Attributes.Lock.Retention.UntilUnixMilli)
	for _, expected := range []*object.Error{nil, object.ErrNoSuchKey} {
		f.runMaintenance()
		require.Equal(t, expected, f.query("video", object.Query{Get: &object.GetQuery{IsHead: true}}).Error)
		require.Equal(t, expected == nil, f.query("video", object.Query{Get: &object.GetQuery{VersionID: previous.VersionID, IsHead: true}}).Error == nil)
		f.now = f.now.AddDate(0, 0, 2)
	}
}

func TestOverwriteOfVersion3UpdatesABoundedNumberOfUploads(t *testing.T) {
	countChangedRows := func(uploadCount int) (changedCount int) {
		f := newFixture(t)
		f.version = cluster.Version3
		for range uploadCount {
			f.createUpload("video")
		}
		f.put("video", 10)
		before := f.dumpRows(tableUpload.makeKey(testShard))
		f.put("video", 10)
		for key, value := range f.dumpRows(tableUpload.makeKey(testShard)) {
			if before[key] != value {
				changedCount++
			}
		}
		return changedCount
	}
	require.Positive(t, countChangedRows(100))
	require.Equal(t, countChangedRows(100), countChangedRows(300))
}

func TestEveryUploadOfAKeyAvoidsTheSecondOfADeletedVersion(t *testing.T) {
	const uploadCount = 40
	for _, creationVersion := range []uint32{cluster.Version2, cluster.Version3} {
		for completedIndex := range uploadCount {
			f := newFixture(t)
			f.version = creationVersion
			var ids []object.UploadID
			for range uploadCount {
				ids = append(ids, f.createUpload("video"))
			}
			expected := f.put("video", 10).ModifiedUnixMilli/1000 + 1
			f.delete("video", 0)
			f.version = cluster.Version3
			for _, id := range ids[completedIndex+1:] {
				f.run("video", object.Command{AbortUpload: &object.AbortUpload{UploadID: id}})
			}
			require.Equal(t, expected, f.completeAfterDelay("video", ids[completedIndex]).ModifiedUnixMilli/1000,
				"upload %d of cluster version %d", completedIndex, creationVersion)
		}
	}
}

func TestAbandonedUploadsDoNotChangeTheDateOfANewUpload(t *testing.T) {
	f := newFixture(t)
	for range 100 {
		f.createUpload("video")
	}
	id, expected := f.createUpload("video"), f.now.UnixMilli()
	f.now = f.now.Add(3 * time.Second)
	f.put("video", 10)
	require.Equal(t, expected, f.completeAfterDelay("video", id).ModifiedUnixMilli)
}
