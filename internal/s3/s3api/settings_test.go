package s3api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

var settingSelectors = []string{"versioning", "object-lock", "acl", "cors", "lifecycle", "policy", "tagging"}

// shardlessBackend reaches no shard.
type shardlessBackend struct{ Backend }

func (shardlessBackend) Query(context.Context, *cluster.Bucket, *object.Query) (*object.QueryResult, error) {
	return nil, object.ErrServiceUnavailable
}

func (f *fixture) modifyBucket(modify func(*cluster.Bucket)) {
	require.NoError(f.t, f.backend.updateMap(func(m *cluster.Map) error {
		bucket := *m.Buckets[bucketName]
		modify(&bucket)
		m.Buckets[bucketName] = &bucket
		return nil
	}))
}

func TestIsolatedNodeAnswersNoBucketCall(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.Backend = shardlessBackend{config.Backend} })
	f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicReadACL)
	anonymous := f.withKey(nil)
	f.backend.isControlDown.Store(true)
	for _, query := range slices.Concat(settingSelectors, []string{"location", "max-keys=0"}) {
		f.requireCode("ServiceUnavailable", "GET", "/photos?"+query, "")
	}
	f.requireCode("ServiceUnavailable", "PUT", "/photos", "", aclHeader, publicReadACL)
	anonymous.requireCode("ServiceUnavailable", "GET", "/photos?max-keys=0", "")
	for _, caller := range []*fixture{f, anonymous} {
		require.Equal(t, http.StatusServiceUnavailable, caller.send("HEAD", "/photos", "").status)
	}
}

func TestShardConfirmsADeniedReadWithoutTheControlGroup(t *testing.T) {
	f := newFixture(t)
	f.backend.isControlDown.Store(true)
	f.withKey(nil).requireCode("AccessDenied", "GET", "/photos/key", "")
}

func TestHalfAppliedSettingIsNotReported(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos?versioning", enabledVersioning)
	f.modifyBucket(func(bucket *cluster.Bucket) { bucket.PendingVersioning = cluster.VersioningSuspended })
	var requests sync.WaitGroup
	for _, selector := range settingSelectors {
		requests.Go(func() { assert.Equal(t, "ServiceUnavailable", f.send("GET", "/photos?"+selector, "").code, selector) })
	}
	requests.Wait()
	f.modifyBucket(func(bucket *cluster.Bucket) {
		bucket.Versioning, bucket.PendingVersioning = cluster.VersioningSuspended, cluster.VersioningOff
	})
	require.Contains(t, f.requireSuccess("GET", "/photos?versioning", "").body, "Suspended")
}

func TestRuleForTheWholeBucketReadsAsItActs(t *testing.T) {
	const document = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
	f := newFixture(t)
	requireActive := func(isActive bool, status string) {
		require.Contains(t, f.requireSuccess("GET", "/photos?lifecycle", "").body, status)
		require.Equal(t, isActive, f.requireSuccess("PUT", "/photos/a", "data").header.Get("X-Amz-Expiration") != "")
	}
	f.modifyBucket(func(bucket *cluster.Bucket) {
		bucket.LifecycleRules = []cluster.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}}
	})
	requireActive(false, "Disabled")
	f.requireSuccess("PUT", "/photos?lifecycle", document)
	requireActive(true, "Enabled")
}
