package scenarios

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueImportExceedsTheMemoryLimitOfSettings(t *testing.T) {
	const memoryBytes, maxSettingsBytes = 16 << 20, 16 << 20 * 12 / 100
	const bucketCount, ruleCount = 16, 1000
	var violation error
	config := simcluster.Config{ConfigureNode: func(_ *machine, config *node.Config) { config.MemoryBytes = memoryBytes }}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		// The export stands for that of a cluster with more memory.
		backup := requireAdminCall(t, m, adminapi.Export, adminapi.Empty{})
		var exported cluster.Map
		require.NoError(t, codec.Unmarshal(backup.Map, &exported))
		for index := range bucketCount {
			bucket := *exported.Buckets[bucketName]
			bucket.Name, bucket.ID = fmt.Sprint("imported", index), cluster.BucketID(index+1)
			for rule := range ruleCount {
				bucket.LifecycleRules = append(bucket.LifecycleRules, cluster.LifecycleRule{ID: fmt.Sprint(rule), ExpirationDays: 1})
			}
			exported.Buckets[bucket.Name] = &bucket
		}
		backup.Map = codec.Marshal(&exported)
		backup.MapChecksum = crc32.ChecksumIEEE(backup.Map)
		if _, err := simcluster.CallAdmin(t.Context(), m, adminapi.Import, &adminapi.ImportRequest{Backup: *backup}); err != nil {
			require.ErrorContains(t, err, "--memory")
		}
		var settingsBytes int
		for _, bucket := range f.GetMap().Buckets {
			settingsBytes += bucket.EstimateSettingsSize()
		}
		if settingsBytes > maxSettingsBytes {
			violation = fmt.Errorf("the settings take %d bytes after an import, expected at most %d", settingsBytes, maxSettingsBytes)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
