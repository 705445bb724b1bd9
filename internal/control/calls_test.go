package control

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestBucketCallIsRememberedAndThenFenced(t *testing.T) {
	s, now := newTestMachine(t), time.Now()
	call := &object.Call{SignedUnixMilli: now.UnixMilli()}
	applyAttempt := func(number uint32) *refusal {
		call.AttemptNumber = number
		return s.apply(command{UnixMilli: now.UnixMilli(), Call: call, CreateBucket: &cluster.Bucket{Name: "photos"}})
	}
	require.Nil(t, applyAttempt(2))
	s.reload()
	require.ErrorIs(t, applyAttempt(2), ErrBucketExists)
	require.ErrorIs(t, applyAttempt(3), ErrCallRepeated)

	for index := range uint64(2 * attemptsPerRotation) {
		now = now.Add(time.Second)
		other := &object.Call{SignedUnixMilli: now.UnixMilli()}
		binary.BigEndian.PutUint64(other.Key.ID[:], index+1)
		require.Nil(t, s.apply(command{UnixMilli: now.UnixMilli(), Call: other, RecordCall: &CallResult{}}))
	}
	isFound, err := metastore.GetRow(s.store, makeCallKey(0, call.Key), nil)
	require.NoError(t, err)
	require.False(t, isFound)
	require.ErrorIs(t, applyAttempt(1), ErrCallExpired)
}

// The system clock is a day behind the time of the cluster and the clients.
func TestSlowLeaderKeepsTheFenceOfBucketCalls(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		node, now := c.nodes[0], time.Now().Add(24*time.Hour)
		node.stop()
		node.config.Clock = func() time.Time { return now }
		c.start(node)
		recordAttempt := func(id uint64, number uint32, signedTime time.Time) error {
			call := &object.Call{Version3Attempt: object.Version3Attempt{AttemptNumber: number}, SignedUnixMilli: signedTime.UnixMilli()}
			binary.BigEndian.PutUint64(call.Key.ID[:], id)
			return node.RecordCall(t.Context(), call, CallResult{})
		}
		window := callWindowRow{Window: object.CallWindow{Generation: 2, FenceUnixMilli: now.Add(-time.Hour).UnixMilli()}}
		require.NoError(t, node.Agent.config.Metadata.Set(makeCallWindowKey(), codec.Marshal(&window), nil))
		require.NoError(t, recordAttempt(1, 1, now))
		require.ErrorIs(t, recordAttempt(2, 2, now.Add(-2*time.Hour)), ErrCallExpired)
	})
}

// The only node is the gateway and the leader, and its own clock is a day slow.
func TestSlowLeaderRefusesItsOwnAttemptBehindTheFence(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		node, now := c.nodes[0], time.Now().Add(24*time.Hour)
		var clockErr error
		node.stop()
		node.waitForTime = func(_ context.Context, _ cluster.Membership, since time.Time) (cluster.TimeInterval, error) {
			// The samples from before the request are as slow, because the monotonic clock has stood still too.
			if since.Before(time.Now()) {
				return cluster.TimeInterval{Earliest: time.Now(), Latest: time.Now()}, nil
			}
			return cluster.TimeInterval{Earliest: now, Latest: now}, clockErr
		}
		c.start(node)
		window := callWindowRow{Window: object.CallWindow{Generation: 2, FenceUnixMilli: now.Add(-time.Hour).UnixMilli()}}
		require.NoError(t, node.Agent.config.Metadata.Set(makeCallWindowKey(), codec.Marshal(&window), nil))
		recordAttempt := func(signedTime time.Time) error {
			return node.RecordCall(t.Context(), &object.Call{Version3Attempt: object.Version3Attempt{AttemptNumber: 1}, SignedUnixMilli: signedTime.UnixMilli()}, CallResult{})
		}
		require.ErrorIs(t, recordAttempt(now.Add(-2*time.Hour)), ErrCallExpired)
		require.NoError(t, recordAttempt(now))
		clockErr = object.ErrServiceUnavailable
		require.ErrorIs(t, recordAttempt(now), ErrUnavailable)
	})
}

// The process pauses after it has read the time, so the attempt may be behind the fence by then.
func TestPauseAfterWaitForTimeCommitsNoBucketCall(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		node, pauseDuration := c.nodes[0], 2*requestTimeout
		node.stop()
		node.waitForTime = func(context.Context, cluster.Membership, time.Time) (cluster.TimeInterval, error) {
			defer time.Sleep(pauseDuration)
			return cluster.TimeInterval{Earliest: time.Now(), Latest: time.Now()}, nil
		}
		c.start(node)
		call := &object.Call{Version3Attempt: object.Version3Attempt{AttemptNumber: 1}, SignedUnixMilli: time.Now().UnixMilli()}
		require.ErrorIs(t, node.RecordCall(t.Context(), call, CallResult{}), ErrUnavailable)
		pauseDuration = 0
		require.NoError(t, node.RecordCall(t.Context(), call, CallResult{}), "a recorded attempt gets ErrCallRepeated")
	})
}
