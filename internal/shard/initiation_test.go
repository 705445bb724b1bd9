package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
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

func TestMultipartVersionIsDatedAfterTheVersionThatItReplaces(t *testing.T) {
	f := newFixture(t)
	id := f.createUpload("video")
	f.now = f.now.Add(time.Hour)
	replaced := f.put("video", 10)
	require.Equal(t, replaced.ModifiedUnixMilli+1000, f.completeAfterDelay("video", id).ModifiedUnixMilli)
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
