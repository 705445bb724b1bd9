package multiraft

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestTicketIsValidOnlyInItsOriginalFileAndBoot(t *testing.T) {
	directory := t.TempDir()
	startWitness := func(bootID string) *Host {
		return &Host{
			node: 1, ctx: t.Context(), ticketLock: make(chan struct{}, 1), writer: &logWriter{marker: &marker{}},
			config: Config{RuntimeFileSystem: vfs.Default, RuntimeDirectory: directory, BootID: bootID},
		}
	}
	issued, err := startWitness("boot").issueTicket(2)
	require.NoError(t, err)
	ticket := &issued.Ticket
	redeemTicket := func(bootID string, request redemption) bool {
		answer, err := startWitness(bootID).handleRedeemTicket(t.Context(), 2, &request)
		require.NoError(t, err)
		return answer.IsAccepted
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*.ticket"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	unredeemedContent, err := os.ReadFile(paths[0])
	require.NoError(t, err)

	require.False(t, redeemTicket("later boot", redemption{*ticket, 5}))
	require.False(t, redeemTicket("boot", redemption{*ticket + 1, 5}))
	require.True(t, redeemTicket("boot", redemption{*ticket, 5}))
	require.True(t, redeemTicket("boot", redemption{*ticket, 5}), "a repetition after a lost answer")
	require.False(t, redeemTicket("boot", redemption{*ticket, 6}))

	require.NoError(t, os.WriteFile(paths[0]+".copy", unredeemedContent, 0o600))
	require.NoError(t, os.Rename(paths[0]+".copy", paths[0]))
	require.False(t, redeemTicket("boot", redemption{*ticket, 6}))
}

func TestSavedTicketIsRedeemedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 3)
		coVoter, other := c.Endpoints[1].Node(), c.Endpoints[3].Node()
		tickets := ticketSet{}
		for _, node := range []cluster.NodeID{coVoter, other} {
			issued, err := c.nodes[0].host.issueTicket(node)
			require.NoError(t, err)
			tickets[node] = issued.Ticket
		}
		redeemTicket := func(node cluster.NodeID, redeemer uint64) redemptionAnswer {
			answer, err := c.nodes[0].host.handleRedeemTicket(t.Context(), node, &redemption{tickets[node], redeemer})
			require.NoError(t, err)
			return *answer
		}
		witness := c.nodes[0]
		time.Sleep(time.Second)
		c.crashNode(1)
		require.NoError(t, c.stopNode(0))
		image := c.captureImage(0)

		witness.runtime = vfs.NewMem()
		c.startNode(0)
		require.False(t, redeemTicket(other, 5).IsAccepted, "a node that shares no group")
		require.Equal(t, redemptionAnswer{IsAccepted: true, IsSaved: true}, redeemTicket(coVoter, 5))
		require.False(t, redeemTicket(coVoter, 6).IsAccepted)

		c.crashNode(0)
		witness.runtime = vfs.NewMem()
		c.startNode(0)
		require.False(t, redeemTicket(coVoter, 6).IsAccepted, "after a power loss")

		c.crashNode(0)
		witness.disk = image
		c.startNode(0)
		require.False(t, redeemTicket(coVoter, 6).IsAccepted, "after a restore that the marker shows")
	})
}

// Node 0 has loaded a ticket of node 1 from a disk that may be restored.
func TestLoadedTicketAdmitsOnlyTheFirstStartThatTheWitnessHears(t *testing.T) {
	const laterSeries = 5
	reboot := func(c *testCluster) {
		require.NoError(c.t, c.stopNode(0))
		c.nodes[0].runtime = vfs.NewMem()
		c.startNode(0)
	}
	restart := func(c *testCluster) { c.crashNode(0); c.startNode(0) }
	exchangeProbes := func(c *testCluster) { c.startNode(1); time.Sleep(5 * time.Second); c.crashNode(1) }
	sendProbe := func(c *testCluster) {
		c.RestartNode(c.t, 1)
		probeMethod.Handle(c.Endpoints[1], func(context.Context, cluster.NodeID, *probeRequest) (*probeAnswer, error) {
			return &probeAnswer{Series: laterSeries + 1}, nil
		})
		time.Sleep(5 * time.Second)
	}
	receiveProbe := func(c *testCluster) {
		_, err := c.nodes[0].host.handleProbe(c.t.Context(), c.Endpoints[1].Node(), &probeRequest{Group: testGroup, Series: laterSeries + 1})
		require.NoError(c.t, err)
	}
	removeCoVoter := func(c *testCluster) {
		require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) {
			next.OutgoingVoters, next.Voters = next.Voters, []cluster.ReplicaID{c.getGroup(0).replica, c.getGroup(2).replica}
		}))
		require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
		time.Sleep(time.Second)
	}
	for name, test := range map[string]struct {
		steps      []func(*testCluster)
		isAccepted bool
	}{
		"no probe":                   {[]func(*testCluster){restart, reboot}, true},
		"sent probe":                 {[]func(*testCluster){sendProbe}, false},
		"received probe":             {[]func(*testCluster){receiveProbe}, false},
		"probes after a restart":     {[]func(*testCluster){restart, exchangeProbes}, false},
		"probes after a second save": {[]func(*testCluster){reboot, exchangeProbes}, false},
		"second save after probes":   {[]func(*testCluster){exchangeProbes, reboot}, false},
		"former co-voter":            {[]func(*testCluster){removeCoVoter}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3, 3)
				time.Sleep(time.Second)
				c.crashNode(1)
				issued, err := c.nodes[0].host.issueTicket(c.Endpoints[1].Node())
				require.NoError(t, err)
				reboot(c)
				for _, step := range test.steps {
					step(c)
				}
				answer, err := c.nodes[0].host.handleRedeemTicket(t.Context(), c.Endpoints[1].Node(), &redemption{issued.Ticket, laterSeries})
				require.NoError(t, err)
				require.Equal(t, test.isAccepted, answer.IsAccepted)
			})
		})
	}
}

func TestTwoStartsShareAWitness(t *testing.T) {
	tickets := ticketSet{}
	for count := 1; count <= maxWitnessCount; count++ {
		tickets[cluster.NodeID(count)] = uint64(count)
		plain, marked := token{Tickets: tickets}, token{Tickets: tickets, HasMarker: true}
		require.Greater(t, 2*plain.getRequiredTicketCount(), count)
		require.Equal(t, count+1, plain.getRequiredTicketCount()+marked.getRequiredTicketCount())
	}
}

func TestPredecessorNeedsTheSavedTicketsOfItsOwnStart(t *testing.T) {
	const predecessor, lineage = 11, 13
	r := &ticketRedeemer{
		startRows: map[cluster.GroupID]lineageRow{testGroup: {ID: lineage, Token: token{Lineage: predecessor, Tickets: ticketSet{1: 1, 2: 2, 3: 3}}}},
		answers:   map[uint64]redemptionAnswer{1: {IsAccepted: true, IsSaved: true}, 2: {IsAccepted: true}, 3: {IsSaved: true}},
	}
	require.Zero(t, r.getPredecessor(testGroup, lineage))
	r.answers[2] = r.answers[1]
	require.EqualValues(t, predecessor, r.getPredecessor(testGroup, lineage))
	require.Zero(t, r.getPredecessor(testGroup, lineage+2))
}

func TestWitnessesAlternateBetweenZonesAndPreferRunningNodes(t *testing.T) {
	records, isCoVoter := map[cluster.NodeID]*cluster.Node{}, map[cluster.NodeID]bool{}
	for node := cluster.NodeID(1); node <= 30; node++ {
		records[node], isCoVoter[node] = &cluster.Node{Zone: string(rune('a' + node%3))}, node > 21
	}
	candidates := (&Host{node: 1}).listWitnessCandidates(records, isCoVoter)
	for runningCount, expectedCount := range []int{7, 7, 3, 3, 4, 5, 6, 7, 7} {
		issued := map[cluster.NodeID]*issuedTicket{}
		for index, node := range candidates {
			issued[node] = &issuedTicket{Ticket: 1, IsStopping: index >= runningCount}
		}
		tickets, zoneCounts := selectTickets(candidates, issued, isCoVoter), map[string]int{}
		require.Len(t, tickets, expectedCount, "%d running nodes", runningCount)
		for node := range tickets {
			require.True(t, isCoVoter[node])
			zoneCounts[records[node].Zone]++
			require.LessOrEqual(t, zoneCounts[records[node].Zone], (expectedCount+2)/3)
		}
	}
}
