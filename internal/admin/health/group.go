package health

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// Group is what an Observation shows of one Raft group.
type Group struct {
	ID        cluster.GroupID
	Placement *cluster.Placement
	// Membership is the newest that any replica reports, or a guess from Placement if none does.
	// Its retiring members include the diverged replicas of another membership.
	Membership cluster.Membership

	observation *Observation
	reports     []*replica.Report
}

func (o *Observation) newGroup(id cluster.GroupID, reports []*replica.Report) *Group {
	g := &Group{ID: id, Placement: o.Map.GetPlacement(id), observation: o, reports: reports}
	for _, report := range reports {
		if report.Membership.Generation > g.Membership.Generation {
			g.Membership = report.Membership
		}
	}
	if g.Membership.Generation == 0 {
		g.Membership = cluster.NewMembership(g.Placement.GetSettledNodes())
	}
	g.addDivergedReplicas()
	return g
}

// GetReport returns the report of member, or nil.
func (g *Group) GetReport(member cluster.ReplicaID) *replica.Report {
	for _, report := range g.reports {
		if report.ID == member {
			return report
		}
	}
	return nil
}

// listMembers returns the members whose report satisfies predicate, voters first.
func (g *Group) listMembers(predicate func(*replica.Report) bool) []cluster.ReplicaID {
	return slices.DeleteFunc(g.Membership.ListMembers(), func(member cluster.ReplicaID) bool {
		report := g.GetReport(member)
		return report == nil || !predicate(report)
	})
}

func isComplete(report *replica.Report) bool    { return report.IsComplete }
func isInitialized(report *replica.Report) bool { return report.Membership.Generation > 0 }

// hasAnsweringMajority does not count a rolled-back voter, which grants no vote.
func (g *Group) hasAnsweringMajority() bool {
	return g.Membership.HasQuorum(g.listMembers(canVote))
}

func canVote(report *replica.Report) bool { return isInitialized(report) && !report.IsRolledBack }

// canRegainMajority reports whether a majority would answer if every silent node returned.
func (g *Group) canRegainMajority() bool {
	silent := slices.DeleteFunc(g.Membership.ListMembers(), func(member cluster.ReplicaID) bool { return !g.isSilent(member) })
	return g.Membership.HasQuorum(append(g.listMembers(canVote), silent...))
}

// isSilent reports whether the node of member does not answer and may return.
func (g *Group) isSilent(member cluster.ReplicaID) bool {
	return g.observation.Reports[member.Node()] == nil && g.isPresent(member)
}

// GetLeader returns the leader that a replica with a quorum reports, or zero.
func (g *Group) GetLeader() cluster.ReplicaID {
	if report := g.GetNewestReport(); report.IsCurrent {
		return report.Leader
	}
	return 0
}

// GetNewestReport returns the most advanced report, preferring current ones. It is zero if there is none.
func (g *Group) GetNewestReport() *replica.Report {
	newest := &replica.Report{}
	for _, report := range g.reports {
		if report.IsCurrent && !newest.IsCurrent || report.IsCurrent == newest.IsCurrent && report.AppliedIndex >= newest.AppliedIndex {
			newest = report
		}
	}
	return newest
}

// GetBacklog sums the missing bodies of the voters.
func (g *Group) GetBacklog() (bodyCount, byteCount int64) {
	for _, report := range g.reports {
		if g.Membership.IsVoter(report.ID) {
			bodyCount += report.Backlog.BodyCount
			byteCount += report.Backlog.ByteCount
		}
	}
	return bodyCount, byteCount
}

// countUnavailableChunks returns the number of chunks that no answering member has, not even as an unreadable copy.
func (g *Group) countUnavailableChunks() (count int64) {
	for _, report := range g.reports {
		if g.Membership.IsVoter(report.ID) {
			if report.IsComplete {
				return 0
			}
			if g.isBacklogConclusive(report) {
				count = max(count, report.Backlog.UnavailableCount-report.Backlog.UnreadableCount)
			}
		}
	}
	return count
}

// listUnavailableObjects returns the quoted bucket and key of the sampled chunks that no peer supplied,
// either those with an unreadable copy or the others.
func (g *Group) listUnavailableObjects(isUnreadable bool) (names []string) {
	for _, report := range g.reports {
		for _, damage := range report.Backlog.Unavailable {
			for _, bucket := range g.observation.Map.Buckets {
				if bucket.ID == damage.Bucket && damage.IsUnreadable == isUnreadable {
					names = append(names, strconv.Quote(bucket.Name+"/"+damage.Key))
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// FindDefect returns the first reason why the replicas of the group are not healed, or "" if they are.
// Learners and retiring members are ignored, so a planned move is no defect except while it is joint.
func (g *Group) FindDefect() string {
	// A silent voter comes first, because it may be why the others have no leader.
	if names := g.listSilentVoters(); len(names) > 0 {
		return describeSilentNodes(names)
	}
	voters := g.Membership.Voters
	for _, voter := range slices.Concat(slices.DeleteFunc(slices.Clone(voters), g.isPresent), voters) {
		if defect := g.findVoterDefect(voter); defect != "" {
			return g.observation.getName(voter.Node()) + " " + defect
		}
	}
	isOffTarget := func(voter cluster.ReplicaID) bool { return !slices.Contains(g.Placement.Nodes, voter.Node()) }
	switch expectedCount := g.getExpectedVoterCount(); {
	case g.Membership.IsJoint():
		return "its voters are changing"
	case len(voters) < expectedCount:
		return fmt.Sprintf("it has %d of %d voters", len(voters), expectedCount)
	case !isPlannedMove(g.Placement) && slices.ContainsFunc(voters, isOffTarget):
		return "a voter is being replaced"
	}
	return ""
}

func (g *Group) isPresent(member cluster.ReplicaID) bool { return !g.observation.IsGone(member.Node()) }

// listSilentVoters returns the names of the voters' nodes that do not answer and may return.
func (g *Group) listSilentVoters() (names []string) {
	for _, voter := range g.Membership.Voters {
		if g.isSilent(voter) {
			names = append(names, g.observation.getName(voter.Node()))
		}
	}
	return names
}

// describeSilentNodes accepts names in any order and with repetitions.
func describeSilentNodes(names []string) string {
	names = slices.Compact(slices.SortedFunc(slices.Values(names), CompareNodeNames))
	return summarizeNames(names) + " " + english.PluralWord(len(names), "does", "do") + " not answer"
}

// getExpectedVoterCount does not trust the placement alone, because recovery resets it to a single voter.
func (g *Group) getExpectedVoterCount() int {
	if len(g.Placement.Nodes) >= placement.ShardVoterCount {
		return len(g.Placement.Nodes)
	}
	storageNodeCount := 0
	for _, node := range g.observation.Map.Nodes {
		if !node.IsGatewayOnly && node.State != cluster.NodeGone {
			storageNodeCount++
		}
	}
	if storageNodeCount >= placement.ShardVoterCount {
		return placement.ShardVoterCount
	}
	return max(len(g.Placement.Nodes), g.observation.Map.FormerVoterCount)
}

func (g *Group) findVoterDefect(voter cluster.ReplicaID) string {
	switch report := g.GetReport(voter); {
	case g.observation.IsGone(voter.Node()):
		return "was wiped or removed"
	case g.observation.Reports[voter.Node()].MapVersion == 0:
		return "has not received the cluster map"
	case report == nil:
		return "has no replica yet"
	case findServiceDefect(report) != "":
		return findServiceDefect(report)
	case report.LacksRange && report.IsCurrent:
		return "waits for the rows of the shard from which this one was split"
	case !report.IsComplete && report.Backlog.IsScanRequired:
		return "is scanning for missing bodies"
	case !report.IsComplete && report.Backlog.BodyCount == 0 && report.Backlog.HasUnverifiedBodies:
		return "is hashing the bodies that its node already had"
	case !report.IsComplete && report.Backlog.BodyCount == 0:
		return "cannot confirm that it has every body"
	case !report.IsComplete:
		return "lacks " + english.Plural(int(report.Backlog.BodyCount), "body", "")
	case report.Membership.IsJoint() || !slices.Equal(report.Membership.Voters, g.Membership.Voters):
		return "is changing its voters"
	}
	return ""
}

// hasAbsentMember reports whether a member does not answer but may return.
func (g *Group) hasAbsentMember() bool {
	return slices.ContainsFunc(g.Membership.ListMembers(), func(member cluster.ReplicaID) bool {
		return g.GetReport(member) == nil && !g.observation.IsGone(member.Node())
	})
}

// mayHaveAbsentCopies reports whether a silent node may have a chunk that no member supplies.
// A former voter keeps its bodies while it is down, and the map does not name it.
func (g *Group) mayHaveAbsentCopies() bool {
	return g.hasAbsentMember() || len(g.observation.listSilentStorageNodes()) > 0
}

func (g *Group) isStoppedByMismatch() bool {
	leader := g.GetReport(g.GetLeader())
	return g.ID != cluster.ControlGroup && leader != nil && leader.HasMismatch
}

func (g *Group) getHealth(defect string) adminapi.Health {
	switch unavailableCount := g.countUnavailableChunks(); {
	case defect == "":
		return adminapi.HealthHealed
	case unavailableCount > 0 && !g.mayHaveAbsentCopies():
		return adminapi.HealthLost
	case unavailableCount > 0 || g.countUnreadableChunks() > 0 || !g.GetNewestReport().IsCurrent || g.GetNewestReport().LacksRange || g.isStoppedByMismatch():
		return adminapi.HealthUnavailable
	case !g.Membership.HasQuorum(g.listMembers(isComplete)):
		return adminapi.HealthAtRisk
	}
	return adminapi.HealthHealing
}

// ListNodes returns the nodes of the members, followed by the targets that are not members yet.
func (g *Group) ListNodes() []cluster.NodeID {
	var nodes []cluster.NodeID
	for _, member := range g.Membership.ListMembers() {
		nodes = append(nodes, member.Node())
	}
	for _, node := range g.Placement.Nodes {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// BuildStatus describes the group. Its replicas are in the order of ListNodes.
func (g *Group) BuildStatus() adminapi.GroupStatus {
	status := adminapi.GroupStatus{Group: g.ID.String(), Reason: g.FindDefect(), IsMoving: !g.Placement.IsSettled()}
	status.Health = g.getHealth(status.Reason)
	if leader := g.GetLeader(); leader != 0 {
		status.Leader = g.observation.getName(leader.Node())
	}
	for _, node := range g.ListNodes() {
		member := g.Membership.FindMember(node)
		row := adminapi.ReplicaStatus{Node: g.observation.getName(node), NodeID: node.String(), Role: g.getRole(member)}
		if report := g.GetReport(member); report != nil {
			row.IsAnswering, row.IsComplete, row.AppliedIndex = true, report.IsComplete, report.AppliedIndex
			row.MissingBodies, row.MissingBytes = report.Backlog.BodyCount, report.Backlog.ByteCount
		}
		status.Replicas = append(status.Replicas, row)
	}
	g.addFragmentStatus(&status)
	status.IsWaiting = status.Health == adminapi.HealthHealing && g.isWaitingForVoter()
	return status
}

// isWaitingForVoter reports whether the placement still has a node that does not answer, and each other one has a complete replica.
func (g *Group) isWaitingForVoter() bool {
	isAbsent := func(node cluster.NodeID) bool { return g.observation.Reports[node] == nil }
	return slices.ContainsFunc(g.Placement.Nodes, isAbsent) && !slices.ContainsFunc(g.Placement.Nodes, func(node cluster.NodeID) bool {
		report := g.GetReport(g.Membership.FindMember(node))
		return !isAbsent(node) && (report == nil || !report.IsComplete)
	})
}

func (g *Group) getRole(member cluster.ReplicaID) adminapi.Role {
	switch {
	case member == 0:
		return adminapi.RolePlanned
	case slices.Contains(g.Membership.Voters, member):
		return adminapi.RoleVoter
	case slices.Contains(g.Membership.OutgoingVoters, member):
		return adminapi.RoleOutgoing
	case slices.Contains(g.Membership.Learners, member):
		return adminapi.RoleLearner
	}
	return adminapi.RoleRetiring
}
