package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func TestIntervalContainsTheTrueTimeDespiteOneWrongDomain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
		drawDuration := func(label string, values ...time.Duration) time.Duration {
			return rapid.SampledFrom(values).Draw(t, label)
		}
		drawDomain := func() domain {
			return domain{zone: rapid.SampledFrom([]string{"wrong", "a", "b", "c"}).Draw(t, "zone")}
		}
		drawOffset := func(d domain) time.Duration {
			if d.zone != "wrong" {
				return 0
			}
			return drawDuration("offset", -year, -time.Minute, 0, time.Millisecond, year)
		}
		ownDomain, peers := drawDomain(), map[cluster.NodeID]*peerState{}
		ownOffset := drawOffset(ownDomain)
		for id := range cluster.NodeID(rapid.IntRange(1, 6).Draw(t, "peerCount")) {
			state := &peerState{domain: drawDomain(), hasFailed: rapid.IntRange(0, 3).Draw(t, "failure") == 0}
			if peers[id] = state; state.hasFailed {
				continue
			}
			age, offset := drawDuration("age", 0, time.Second, time.Hour), drawOffset(state.domain)
			if age == time.Hour {
				// That clock has been corrected since.
				offset = year
			}
			readTime := now.Add(-age - drawDuration("responseDelay", 0, time.Second))
			sendTime := readTime.Add(-drawDuration("requestDelay", 0, time.Second))
			state.sample = sample{reading: readTime.Add(offset), sendTime: sendTime, receiveTime: now.Add(-age), localReading: sendTime.Add(ownOffset)}
		}
		if result := countVotes(ownDomain, peers, time.Time{}, now.Add(ownOffset), now); result.domainCount > 1 {
			require.WithinRange(t, now, result.interval.Earliest, result.interval.Latest)
			require.True(t, result.domainCount < 3 || result.requiredCount == result.domainCount || result.isDecided())
		}
	})
}

func BenchmarkCountVotes(b *testing.B) {
	now, peers := time.Now(), map[cluster.NodeID]*peerState{}
	for id := range cluster.NodeID(peerCount) {
		peers[id] = &peerState{domain: domain{node: id + 1}, sample: sample{reading: now.Round(0), localReading: now.Round(0), sendTime: now, receiveTime: now}}
	}
	for b.Loop() {
		countVotes(domain{}, peers, time.Time{}, now.Round(0), now)
	}
}
