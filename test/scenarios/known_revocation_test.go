package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// checkKeyIsRefused returns an error if a PUT with key succeeds on m.
func (f *fixture) checkKeyIsRefused(m *machine, key *adminapi.Key) error {
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket/key", Key: key})
	require.NoError(f.t, err)
	if response.Status == http.StatusOK {
		return fmt.Errorf("a PUT with a revoked key has status %d on %s, expected 403 or 503", response.Status, m.Name)
	}
	return nil
}

func TestKnownIssueShardThatIsCutOffAcceptsARevokedKey(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 7}, func(t *testing.T, f *fixture) {
		leader, follower, other := f.getShardMachines()
		key := requireAdminCall(t, other, adminapi.CreateKey, adminapi.Key{})
		f.Partition(leader, follower)
		time.Sleep(10 * time.Second)
		require.Len(t, requireAdminCall(t, other, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: key.AccessKey}).UnconfirmedNodes, 2)
		violation = f.checkKeyIsRefused(leader, key)
	})
	knownissues.ExpectFailure(t, violation)
}

func TestKnownIssueRecoveryBringsBackARevokedKey(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		first, second, survivor := f.getShardMachines()
		key := requireAdminCall(t, first, adminapi.CreateKey, adminapi.Key{})
		survivor.Kill()
		time.Sleep(10 * time.Second)
		requireAdminCall(t, first, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: key.AccessKey})
		f.recoverOn(survivor, []*machine{first, second})
		time.Sleep(10 * time.Second)
		violation = f.checkKeyIsRefused(survivor, key)
	})
	knownissues.ExpectFailure(t, violation)
}
