package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func TestShardTimeContainsTheTrueTimeDespiteOneWrongClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
		drawDuration := func(label string, values ...time.Duration) time.Duration {
			return rapid.SampledFrom(values).Draw(t, label)
		}
		membership := cluster.NewMembership([]cluster.NodeID{1, 2, 3})
		if rapid.Bool().Draw(t, "isJoint") {
			membership.OutgoingVoters = cluster.NewMembership([]cluster.NodeID{1, 2, 4}).Voters
		}
		membership.Learners = []cluster.ReplicaID{cluster.NewReplicaID(5, 1)}
		offset := drawDuration("offset", -9000*time.Hour, -time.Minute, time.Millisecond, 9000*time.Hour)
		offsets := map[cluster.NodeID]time.Duration{cluster.NodeID(rapid.IntRange(1, 4).Draw(t, "wrongNode")): offset, 5: offset}
		self := membership.Voters[0]
		samples, recent := map[cluster.NodeID]clockSample{}, []cluster.ReplicaID{self}
		for _, member := range membership.ListMembers()[1:] {
			if rapid.IntRange(0, 3).Draw(t, "isSampled") == 0 {
				continue
			}
			age := drawDuration("age", 0, time.Second, time.Hour)
			readTime := now.Add(-age - drawDuration("responseDelay", 0, time.Second))
			sendTime := readTime.Add(-drawDuration("requestDelay", 0, time.Second))
			samples[member.Node()] = clockSample{
				reading: readTime.Add(offsets[member.Node()]), receiveTime: now.Add(-age),
				sendTime: sendTime, localReading: sendTime.Add(offsets[1]),
			}
			if age < time.Hour {
				recent = append(recent, member)
			}
		}
		result, isKnown := computeShardTime(membership, self, now.Add(offsets[1]), samples, time.Time{}, now)
		require.Equal(t, membership.HasQuorum(recent), isKnown)
		if isKnown {
			require.WithinRange(t, now, result.earliest, result.latest)
			require.True(t, result.isAmbiguous || result.latest.Sub(now) <= maxClockDisagreement)
		}
	})
}

// The monotonic clock has advanced by a second since the samples, and the true time by a day more.
func TestSuspendedLeaderBackdatesNothing(t *testing.T) {
	membership, sampleTime := cluster.NewMembership([]cluster.NodeID{1, 2, 3}), time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	now := sampleTime.Add(time.Second)
	trueTime := now.Add(24 * time.Hour)
	for name, resumed := range map[string]struct{ localTime, leaderChangeTime time.Time }{
		"the wall clock continued": {localTime: trueTime},
		"both clocks stopped":      {localTime: now, leaderChangeTime: now},
	} {
		sample := clockSample{reading: sampleTime, localReading: sampleTime, sendTime: sampleTime, receiveTime: sampleTime}
		samples := map[cluster.NodeID]clockSample{2: sample, 3: sample}
		_, isKnown := computeShardTime(membership, membership.Voters[0], resumed.localTime, samples, resumed.leaderChangeTime, now)
		require.False(t, isKnown, name)
		samples[2] = clockSample{reading: trueTime, localReading: resumed.localTime, sendTime: now, receiveTime: now}
		result, _ := computeShardTime(membership, membership.Voters[0], resumed.localTime, samples, resumed.leaderChangeTime, now)
		require.Equal(t, trueTime, result.latest, name)
	}
}

func BenchmarkComputeShardTime(b *testing.B) {
	membership, now := cluster.NewMembership([]cluster.NodeID{1, 2, 3}), time.Now()
	sample := clockSample{reading: now.Round(0), localReading: now.Round(0), sendTime: now, receiveTime: now}
	samples := map[cluster.NodeID]clockSample{2: sample, 3: sample}
	for b.Loop() {
		computeShardTime(membership, membership.Voters[0], time.Now(), samples, now, time.Now())
	}
}
