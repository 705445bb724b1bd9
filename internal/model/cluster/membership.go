package cluster

import "slices"

// RecoveryTermGap is the least by which a recovery raises the term of a group. Elections never come near it.
const RecoveryTermGap = 1 << 16

// Membership is the Raft configuration of one group. Values are immutable once shared.
// Invariant: a node hosts at most one member.
type Membership struct {
	// Generation is 1 for a new group and increases by one with each change.
	Generation uint32 `cbor:"1,keyasint,omitempty" json:"generation"`
	// PlacementVersion is the Placement.Version that the latest change worked towards.
	PlacementVersion uint64      `cbor:"2,keyasint,omitempty" json:"placement_version"`
	Voters           []ReplicaID `cbor:"3,keyasint,omitempty" json:"voters"`
	// OutgoingVoters is the previous voter set while the configuration is joint.
	OutgoingVoters []ReplicaID `cbor:"4,keyasint,omitempty" json:"outgoing_voters,omitempty"`
	// Learners are future voters. They receive the log and new bodies.
	Learners []ReplicaID `cbor:"5,keyasint,omitempty" json:"learners,omitempty"`
	// Retiring members are former voters. They serve their bodies until every voter is complete.
	Retiring []ReplicaID `cbor:"6,keyasint,omitempty" json:"retiring,omitempty"`
}

// NewMembership returns the first configuration of a group that has one voter on each of nodes.
func NewMembership(nodes []NodeID) Membership {
	membership := Membership{Generation: 1}
	for _, node := range nodes {
		membership.Voters = append(membership.Voters, NewReplicaID(node, 1))
	}
	return membership
}

// IsJoint reports whether the configuration has two voter sets.
func (m Membership) IsJoint() bool { return len(m.OutgoingVoters) > 0 }

// IsVoter reports whether replica is in either voter set.
func (m Membership) IsVoter(replica ReplicaID) bool {
	return slices.Contains(m.Voters, replica) || slices.Contains(m.OutgoingVoters, replica)
}

// HasQuorum reports whether replicas contains a majority of each voter set.
func (m Membership) HasQuorum(replicas []ReplicaID) bool {
	return hasMajority(m.Voters, replicas) && (!m.IsJoint() || hasMajority(m.OutgoingVoters, replicas))
}

func hasMajority(voters, replicas []ReplicaID) bool {
	count := 0
	for _, voter := range voters {
		if slices.Contains(replicas, voter) {
			count++
		}
	}
	return count > len(voters)/2
}

// ListMembers returns every member once, voters first.
func (m Membership) ListMembers() []ReplicaID {
	return mergeReplicas(m.Voters, m.OutgoingVoters, m.Learners, m.Retiring)
}

// ListBodyTargets returns the members that receive new bodies, voters first.
func (m Membership) ListBodyTargets() []ReplicaID {
	return mergeReplicas(m.Voters, m.OutgoingVoters, m.Learners)
}

// FindMember returns the member on node, or zero.
func (m Membership) FindMember(node NodeID) ReplicaID {
	for _, set := range [...][]ReplicaID{m.Voters, m.OutgoingVoters, m.Learners, m.Retiring} {
		for _, replica := range set {
			if replica.Node() == node {
				return replica
			}
		}
	}
	return 0
}

func mergeReplicas(sets ...[]ReplicaID) []ReplicaID {
	merged := make([]ReplicaID, 0, len(sets[0])+1)
	for _, set := range sets {
		for _, replica := range set {
			if !slices.Contains(merged, replica) {
				merged = append(merged, replica)
			}
		}
	}
	return merged
}
