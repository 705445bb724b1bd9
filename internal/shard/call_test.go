package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// advanceMinutes opens an epoch each minute, with a time that is wrong by clockError.
func (f *fixture) advanceMinutes(count int, clockError time.Duration) {
	for range count {
		f.now = f.now.Add(time.Minute + clockError)
		f.advanceEpochs(1)
		f.now = f.now.Add(-clockError)
	}
}

func (f *fixture) applyAttempt(id byte, number uint32, signedTime time.Time) *object.Result {
	command := f.newPut("key")
	command.Call = &object.Call{Key: object.CallKey{ID: [16]byte{id}, Content: 1}, Version3Attempt: object.Version3Attempt{AttemptNumber: number}, SignedUnixMilli: signedTime.UnixMilli()}
	return f.apply(command)
}

func TestCallTakesEffectOnceWhateverTheDelaysAndClocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.setVersioning(cluster.VersioningEnabled)
		drawMinutes := func(label string, values ...time.Duration) time.Duration {
			return rapid.SampledFrom(values).Draw(t, label) * time.Minute
		}
		hasWrongClock := rapid.Bool().Draw(t, "hasWrongClock")
		var startTimes, signedTimes []time.Time
		for id := range byte(30) {
			startTimes, signedTimes = append(startTimes, f.now), append(signedTimes, f.now.Add(drawMinutes("clientSkew", 0, -19, 15)))
			result := f.applyAttempt(id, 1, signedTimes[id])
			if hasWrongClock && result.Error != nil {
				// Early rotations may refuse a timely attempt. This one is ahead of every fence.
				signedTimes[id] = f.now.Add(15 * time.Minute)
				result = f.applyAttempt(id, 1, signedTimes[id])
			}
			require.Nil(t, result.Error)
			var clockError time.Duration
			if hasWrongClock {
				clockError = drawMinutes("clockError", 0, -500000, 500000)
			}
			f.advanceMinutes(rapid.SampledFrom([]int{0, 1, 7, 40}).Draw(t, "minutes"), clockError)
			if rapid.Bool().Draw(t, "restarts") {
				require.NoError(t, f.machine.Load(f.store))
			}
			late := rapid.ByteMax(id).Draw(t, "late")
			result = f.applyAttempt(late, uint32(id)+2, signedTimes[late].Add(drawMinutes("retryDelay", 0, -60, 9)))
			require.True(t, result.IsRepeated || result.Error.Is(object.ErrCallExpired) && f.now.Sub(startTimes[late]) > 30*time.Minute)
		}
		require.EqualValues(t, len(signedTimes), f.machine.GetState().ObjectCount)
	})
}

func TestCallRecordsAreDroppedEvenIfTheClockStops(t *testing.T) {
	f := newFixture(t)
	f.applyAttempt(1, 1, f.now)
	require.Len(t, f.dumpRows(tableCall.makeKey(testShard)), 1)
	f.advanceEpochs(8 * callGenerationEpochs)
	require.Empty(t, f.dumpRows(tableCall.makeKey(testShard)))
	require.Len(t, f.machine.callFilters, 2)
}

func TestSigningTimeInTheFutureNeitherDisablesNorRaisesTheFence(t *testing.T) {
	f := newFixture(t)
	signedTime := f.now
	f.applyAttempt(1, 2, signedTime)
	f.applyAttempt(2, 1, signedTime.AddDate(1, 0, 0))
	f.advanceMinutes(3*callGenerationEpochs, 0)
	require.ErrorIs(t, f.applyAttempt(1, 1, signedTime).Error.AsError(), object.ErrCallExpired)
	require.Nil(t, f.applyAttempt(3, 1, f.now).Error)

	f.now = f.now.AddDate(-1, 0, 0)
	require.Nil(t, f.applyAttempt(4, 1, f.now).Error, "a call after every clock was set back")
}

func TestRepeatedProposalOfAnAttemptIsNoNewCall(t *testing.T) {
	f := newFixture(t)
	first, colliding := f.newPut("key"), f.newPut("key")
	first.Call = &object.Call{Version3Attempt: object.Version3Attempt{AttemptNumber: 1}}
	colliding.Call = first.Call
	f.requireSuccess(first)
	require.False(t, f.requireSuccess(colliding).IsRepeated)
	require.True(t, f.requireSuccess(first).IsRepeated)
}

// applySharedAttempt returns what the client of a PUT with a shared ID is told.
func (f *fixture) applySharedAttempt(kind object.AttemptKind) *object.Result {
	return f.applySharedAttemptAt(kind, f.now)
}

func (f *fixture) applySharedAttemptAt(kind object.AttemptKind, signedTime time.Time) *object.Result {
	command := f.newPut("key")
	command.Put.ETag, command.Call = "A", &object.Call{Key: object.CallKey{ID: [16]byte{1}, Content: 1}, SignedUnixMilli: signedTime.UnixMilli()}
	command.Call.MarkSharedID(kind, f.version, [16]byte{2})
	return command.Call.CheckResult(f.apply(command))
}

func TestRefusedCallsWithASharedIDDoNotProlongItsRecord(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.applySharedAttempt(object.OtherAttemptWithSharedID).Error)
	f.put("key")
	startTime := f.now
	for f.applySharedAttempt(object.FirstAttemptWithSharedID).Error != nil {
		require.Equal(t, object.ErrAmbiguousCall, f.applySharedAttempt(object.OtherAttemptWithSharedID).Error)
		require.Less(t, f.now.Sub(startTime), 3*callGenerationEpochs*time.Minute)
		f.advanceMinutes(1, 0)
	}
	require.Greater(t, f.now.Sub(startTime), 30*time.Minute)
	f.requireCorrectDigest()
}

// Each of these calls is equal to the recorded one, so each would prolong the record without renewing the object's date.
func TestPeriodicCallsWithASharedIDTakeEffectAgainAfterARetry(t *testing.T) {
	f := newFixture(t)
	f.version = cluster.Version4
	require.Nil(t, f.applySharedAttempt(object.OtherAttemptWithSharedID).Error)
	for range 30 {
		f.advanceMinutes(1, 0)
		require.True(t, f.applySharedAttempt(object.FirstAttemptWithSharedID).IsEquivalent)
	}
	answeredTime := f.now
	f.advanceMinutes(1, 0)
	require.True(t, f.applySharedAttemptAt(object.FirstAttemptWithSharedID, answeredTime).IsEquivalent, "a copy of an answered request")
	require.False(t, f.applySharedAttempt(object.FirstAttemptWithSharedID).IsRepeated)
	require.Equal(t, f.now.UnixMilli(), f.get("key", 0).Version.ModifiedUnixMilli)
}

func TestNewCallWithASharedIDRenewsTheDateAfterARetry(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.applySharedAttempt(object.OtherAttemptWithSharedID).Error)
	for range 40 {
		answeredTime := f.now
		f.advanceMinutes(1, 0)
		require.True(t, f.applySharedAttemptAt(object.FirstAttemptWithSharedID, answeredTime).IsEquivalent, "a copy of an answered request")
		require.Equal(t, answeredTime.UnixMilli(), f.get("key", 0).Version.ModifiedUnixMilli)
		require.Equal(t, &object.Result{ModifiedUnixMilli: f.now.UnixMilli()}, f.applySharedAttempt(object.FirstAttemptWithSharedID))
		require.Equal(t, f.now.UnixMilli(), f.get("key", 0).Version.ModifiedUnixMilli)
	}
	f.requireConsistentRows()
}

func TestEqualPutWithASharedIDPostponesTheExpiry(t *testing.T) {
	f := newFixture(t)
	f.setRule(cluster.LifecycleRule{ExpirationDays: 1})
	midnight := time.UnixMilli(object.AddLifecycleDays(f.now.Add(time.Hour).UnixMilli(), 0))
	f.now = midnight.Add(-10 * time.Minute)
	first := f.applySharedAttempt(object.FirstAttemptWithSharedID)
	f.advanceMinutes(20, 0)
	// This is a retry, or a new call whose first attempt was lost.
	for range 2 {
		require.Equal(t, first.ModifiedUnixMilli, f.applySharedAttempt(object.OtherAttemptWithSharedID).ModifiedUnixMilli)
	}
	f.now = midnight.Add(day + time.Minute)
	f.runMaintenance()
	require.Nil(t, f.get("key", 0).Error)
	require.Equal(t, first.ModifiedUnixMilli, f.get("key", 0).Version.ModifiedUnixMilli)
	f.now = f.now.Add(day)
	f.runMaintenance()
	require.ErrorIs(t, f.get("key", 0).Error.AsError(), object.ErrNoSuchKey)
	f.requireConsistentRows()
}

func TestRefusedRetryWithASharedIDDoesNotRefuseTheNextCall(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.applySharedAttempt(object.FirstAttemptWithSharedID).Error)
	f.put("key")
	require.Equal(t, object.ErrAmbiguousCall, f.applySharedAttempt(object.OtherAttemptWithSharedID).Error)
	f.now = f.now.Add(time.Second)
	require.Nil(t, f.applySharedAttempt(object.FirstAttemptWithSharedID).Error)
	require.Equal(t, "A", f.get("key", 0).Version.ETag)
}

func TestGatewayOfVersion3StillRecognizesANewCallAfterOneOfThisRelease(t *testing.T) {
	f := newFixture(t)
	f.version = cluster.Version3
	require.Nil(t, f.applySharedAttempt(object.FirstAttemptWithSharedID).Error)
	require.Equal(t, object.ErrAmbiguousCall, f.applySharedAttempt(object.FirstAttemptWithSharedID).Error)
	require.False(t, f.applyAttempt(1, 1, f.now).IsRepeated)
}

func TestVersion1KeepsNoCallState(t *testing.T) {
	f := newFixture(t)
	f.version = cluster.Version1
	f.applyAttempt(1, 1, f.now)
	f.advanceMinutes(callGenerationEpochs, 0)
	require.Empty(t, f.dumpRows(tableCall.makeKey(testShard)))
	require.Zero(t, f.machine.state.Calls)
}

func TestSelfCopyOfAReplacedVersionIsRefused(t *testing.T) {
	f := newFixture(t)
	f.put("key")
	selfCopy := f.newPut("key")
	selfCopy.Put.SourceSequence = f.get("key", 0).Version.Sequence
	f.put("key")
	f.requireFailure(selfCopy, object.ErrVersionChanged)
}
