package control

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/test/knownissues"
)

// The only node is the gateway and the leader, and its clock is a day slow. It has no later sample of another clock, as just after a suspend.
func TestKnownIssueSlowLeaderAdmitsItsOwnForgottenBucketAttempt(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		node, trueTime := c.nodes[0], time.Now().Add(24*time.Hour)
		window := callWindowRow{Window: object.CallWindow{Generation: 2, FenceUnixMilli: trueTime.Add(-time.Hour).UnixMilli()}}
		require.NoError(t, node.Agent.config.Metadata.Set(makeCallWindowKey(), codec.Marshal(&window), nil))
		err := node.RecordCall(t.Context(), &object.Call{Version3Attempt: object.Version3Attempt{AttemptNumber: 1}, SignedUnixMilli: trueTime.Add(-2 * time.Hour).UnixMilli()}, CallResult{})
		var violation error
		if !errors.Is(err, ErrCallExpired) {
			require.NoError(t, err)
			violation = errors.New("an attempt that was signed before the fence was admitted")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
