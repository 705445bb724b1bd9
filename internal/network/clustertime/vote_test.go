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
		selected, peers := &selection{ownDomain: drawDomain()}, map[cluster.NodeID]*peerState{}
		ownOffset := drawOffset(selected.ownDomain)
		for id := range cluster.NodeID(rapid.IntRange(1, 6).Draw(t, "peerCount")) {
			state := &peerState{hasFailed: rapid.IntRange(0, 3).Draw(t, "failure") == 0}
			selected.nodes, selected.domains = append(selected.nodes, id), append(selected.domains, drawDomain())
			if peers[id] = state; state.hasFailed {
				continue
			}
			age, offset := drawDuration("age", 0, time.Second, time.Hour), drawOffset(selected.domains[id])
			if age == time.Hour {
				// That clock has been corrected since.
				offset = year
			}
			readTime := now.Add(-age - drawDuration("responseDelay", 0, time.Second))
			sendTime := readTime.Add(-drawDuration("requestDelay", 0, time.Second))
			state.sample = sample{reading: readTime.Add(offset), sendTime: sendTime, receiveTime: now.Add(-age), localReading: sendTime.Add(ownOffset)}
		}
		if result := countDomains(selected, peers, time.Time{}, now.Add(ownOffset), now); result.hasQuorum {
			require.WithinRange(t, now, result.interval.Earliest, result.interval.Latest)
		}
	})
}

func TestGroupTimeContainsTheTrueTimeDespiteOneWrongVoter(t *testing.T) {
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
		offset := drawDuration("offset", -year, -time.Minute, time.Millisecond, year)
		offsets := map[cluster.NodeID]time.Duration{cluster.NodeID(rapid.IntRange(1, 4).Draw(t, "wrongNode")): offset, 5: offset}
		peers, recent := map[cluster.NodeID]*peerState{}, membership.Voters[:1:1]
		for _, member := range membership.ListMembers()[1:] {
			if rapid.IntRange(0, 3).Draw(t, "isSampled") == 0 {
				continue
			}
			age := drawDuration("age", 0, time.Second, time.Hour)
			readTime := now.Add(-age - drawDuration("responseDelay", 0, time.Second))
			sendTime := readTime.Add(-drawDuration("requestDelay", 0, time.Second))
			peers[member.Node()] = &peerState{sample: sample{
				reading: readTime.Add(offsets[member.Node()]), sendTime: sendTime, receiveTime: now.Add(-age), localReading: sendTime.Add(offsets[1]),
			}}
			if age < time.Hour {
				recent = append(recent, member)
			}
		}
		result := countVoters(membership, 1, peers, time.Time{}, now.Add(offsets[1]), now)
		require.Equal(t, membership.HasQuorum(recent), result.hasQuorum)
		if result.hasQuorum {
			require.WithinRange(t, now, result.interval.Earliest, result.interval.Latest)
		}
	})
}

func BenchmarkCountVotes(b *testing.B) {
	now, peers, selected := time.Now(), map[cluster.NodeID]*peerState{}, &selection{}
	for id := cluster.NodeID(2); id < 2+peerCount; id++ {
		peers[id] = &peerState{sample: sample{reading: now.Round(0), localReading: now.Round(0), sendTime: now, receiveTime: now}}
		selected.nodes, selected.domains = append(selected.nodes, id), append(selected.domains, domain{node: id})
	}
	membership := cluster.NewMembership([]cluster.NodeID{1, 2, 3})
	b.Run("domains", func(b *testing.B) {
		for b.Loop() {
			countDomains(selected, peers, time.Time{}, now.Round(0), now)
		}
	})
	b.Run("voters", func(b *testing.B) {
		for b.Loop() {
			countVoters(membership, 1, peers, time.Time{}, now.Round(0), now)
		}
	})
}
