package control

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/object"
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
