package control

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// callMachine is a machine of cluster.Version5 whose commands have the time now.
type callMachine struct {
	*testMachine
	now time.Time
	// clockLead is by how much one of two answering clocks is ahead.
	clockLead  time.Duration
	lastCallID uint64
}

func newCallMachine(t *testing.T) *callMachine {
	s, m := newEmptyTestMachine(t), newTestMap(4, 8)
	m.ClusterVersion = cluster.Version5
	require.Nil(t, s.apply(command{Initialize: m}))
	return &callMachine{testMachine: s, now: time.Now()}
}

func (s *callMachine) applyNow(change command) *refusal {
	change.EarliestUnixMilli, change.LatestUnixMilli = s.now.UnixMilli(), s.now.Add(s.clockLead).UnixMilli()
	change.UnixMilli = change.LatestUnixMilli
	return s.apply(change)
}

func (s *callMachine) newCall(signedTime time.Time) *object.Call {
	s.lastCallID++
	call := &object.Call{SignedUnixMilli: signedTime.UnixMilli()}
	binary.BigEndian.PutUint64(call.Key.ID[:], s.lastCallID)
	return call
}

func (s *callMachine) recordCall(call *object.Call) *refusal {
	return s.applyNow(command{Call: call, RecordCall: &CallResult{}})
}

// recordOtherCalls requires the success of rotationCount*attemptsPerRotation calls, from clients whose clocks are up to 15 minutes wrong.
func (s *callMachine) recordOtherCalls(rotationCount int) {
	for index := range rotationCount * attemptsPerRotation {
		require.Nil(s.t, s.recordCall(s.newCall(s.now.Add(time.Duration(index%3-1)*15*time.Minute))))
	}
}

func (s *callMachine) isCallStored(call *object.Call, generation uint64) bool {
	isFound, err := metastore.GetRow(s.store, makeCallKey(generation, call.Key), nil)
	require.NoError(s.t, err)
	return isFound
}

func TestBurstOfBucketCallsDropsNoRecord(t *testing.T) {
	s := newCallMachine(t)
	call, deleted := s.newCall(s.now), &cluster.Bucket{ID: 1, Name: "photos", PrefixDepth: 1, IsRoutedByName: true, DeletionAttempt: 1}
	require.Nil(t, s.applyNow(command{Call: call, CreateBucket: deleted}))
	require.Nil(t, s.applyNow(command{DeleteBucket: deleted}))
	expectedPredecessors := []cluster.Predecessor{deleted.MakePredecessor(s.now.UnixMilli())}

	s.now = s.now.Add(object.GenerationRetention - time.Second)
	s.recordOtherCalls(9)
	require.ErrorIs(t, s.applyNow(command{Call: call, CreateBucket: deleted}), ErrCallRepeated)
	require.Nil(t, s.applyNow(command{CreateBucket: &cluster.Bucket{ID: 2, Name: "photos", IsRoutedByName: true}}))
	require.Equal(t, expectedPredecessors, s.getMap().Buckets["photos"].Predecessors)
}

func TestDroppedBucketCallsAreFencedAndTimelyOnesAreNot(t *testing.T) {
	s := newCallMachine(t)
	call := s.newCall(s.now.Add(15 * time.Minute))
	require.Nil(t, s.recordCall(call))
	for range 2 {
		s.now = s.now.Add(object.GenerationRetention)
		s.recordOtherCalls(2)
		s.reload()
	}
	require.False(t, s.isCallStored(call, 0))
	call.SignedUnixMilli += (9 * time.Minute).Milliseconds()
	require.ErrorIs(t, s.recordCall(call), ErrCallExpired)
}

func TestFastClockNeitherDropsNorKeepsBucketCalls(t *testing.T) {
	s := newCallMachine(t)
	call := s.newCall(s.now)
	require.Nil(t, s.recordCall(call))
	s.clockLead = 365 * 24 * time.Hour
	s.recordOtherCalls(2)
	require.True(t, s.isCallStored(call, 0))

	s.now = s.now.Add(object.GenerationRetention)
	s.recordOtherCalls(1)
	s.clockLead = 0
	s.recordOtherCalls(1)
	require.True(t, s.isCallStored(call, 0))
	s.now = s.now.Add(object.GenerationRetention)
	s.recordOtherCalls(1)
	require.False(t, s.isCallStored(call, 0), "the generation began by the fast clock")
}

func TestRequestWhoseOutcomeIsDroppedIsRefused(t *testing.T) {
	s := newCallMachine(t)
	creation := command{RequestID: 1, MinIndex: s.minIndex.Load(), CreateAccessKey: &cluster.AccessKey{ID: "key", Secret: "secret"}}
	require.Nil(t, s.apply(creation))
	require.Nil(t, s.apply(command{RequestID: 2, RevokeAccessKey: new("key")}))
	for id := range uint64(maxOutcomeCount) {
		require.ErrorIs(t, s.apply(command{RequestID: 3 + id, MinIndex: s.minIndex.Load(), RevokeAccessKey: new("other")}), ErrNoSuchKey)
		if _ = s.apply(creation); id == maxOutcomeCount/2 {
			s.reload()
		}
		require.Empty(t, s.getMap().AccessKeys, "a late copy restored a revoked key after %d requests", id)
	}
	require.ErrorIs(t, s.apply(creation), ErrRequestExpired)
}

func TestIdleNodeChangesTheMapAfterManyRequestsOfOthers(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		idle, busy := c.nodes[0], c.nodes[1]
		createBucket(t, idle, "first")
		stale := &command{RevokeAccessKey: new("key")}
		require.NoError(t, idle.identifyRequest(t.Context(), stale))
		for range maxOutcomeCount + 1 {
			require.ErrorIs(t, busy.execute(t.Context(), &command{RevokeAccessKey: new("key")}), ErrNoSuchKey)
		}
		createBucket(t, idle, "second")
		require.ErrorIs(t, idle.callLeader(t.Context(), leaderRequest{Command: stale}), ErrRequestExpired)
	})
}

func TestEndedKeyCommitsNoBucketCommand(t *testing.T) {
	for name, change := range map[string]command{
		"create": {CreateBucket: &cluster.Bucket{ID: 2, Name: "other"}},
		"update": {UpdateBucket: &cluster.Bucket{ID: 1, Name: "photos", Revision: 1}},
		"delete": {DeleteBucket: &cluster.Bucket{ID: 1, Name: "photos", DeletionAttempt: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCallMachine(t)
			require.Nil(t, s.applyNow(command{CreateBucket: &cluster.Bucket{ID: 1, Name: "photos", DeletionAttempt: 1}}))
			for _, id := range []string{"revoked", "valid"} {
				require.Nil(t, s.applyNow(command{CreateAccessKey: &cluster.AccessKey{ID: id, Secret: "secret"}}))
			}
			mapVersion := s.getMap().Version
			require.Nil(t, s.applyNow(command{RevokeAccessKey: new("revoked")}))
			change.Call, s.clockLead = s.newCall(s.now), 50*time.Second
			applyAs := func(id string, lifetime time.Duration) *refusal {
				change.Caller = object.Caller{AccessKeyID: id, MapVersion: mapVersion, ExpiresUnixMilli: s.now.Add(lifetime).UnixMilli()}
				return s.applyNow(change)
			}
			expected := s.getMap()
			require.ErrorIs(t, applyAs("revoked", time.Hour), ErrCallerEnded)
			require.ErrorIs(t, applyAs("valid", 0), ErrCallerEnded)
			require.ErrorIs(t, applyAs("valid", 30*time.Second), ErrCallerMayHaveEnded)
			require.Same(t, expected, s.getMap())
			require.Nil(t, applyAs("valid", time.Hour), "the attempt of a renewed session")
			require.NotSame(t, expected, s.getMap())
		})
	}
}
