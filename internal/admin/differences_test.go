package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestImportNamesEachBucketSettingThatDiffers(t *testing.T) {
	current := map[string]*cluster.Bucket{"changed": {ID: 1}, "equal": {ID: 2, Revision: 7}, "added": {ID: 3}}
	exported := map[string]*cluster.Bucket{"equal": {ID: 2, Tags: []cluster.Tag{}}, "missing": {ID: 4}, "changed": {
		ID: 1, PrefixDepth: 1, PendingVersioning: cluster.VersioningEnabled, ObjectLock: cluster.ObjectLock{IsEnabled: true},
		LifecycleRules: []cluster.LifecycleRule{{}}, CORSRules: []cluster.CORSRule{{}}, Tags: []cluster.Tag{{}}, IsPublicRead: true, Policy: "{}",
	}}
	expectedSettings := []string{"prefix depth", "versioning", "object lock", "lifecycle rules", "CORS rules", "tags", "ACL", "policy"}
	require.Equal(t, []adminapi.BucketDifference{{Name: "changed", Settings: expectedSettings}}, listDifferentBuckets(exported, current, true))
}
