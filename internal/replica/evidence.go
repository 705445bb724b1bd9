package replica

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
)

// intentEvidence decides an inherited intent from the answers to fenceIntent. It performs no I/O.
type intentEvidence struct {
	intent *shard.OpenIntent
	// membership is the current one.
	membership cluster.Membership
	clusterMap *cluster.Map
	// answers has nil for a node whose call has failed.
	answers map[cluster.NodeID]*fenceResponse
}

// findHost returns the node that has the body disks of replica, or zero. They outlast a wipe of the metadata.
func (e *intentEvidence) findHost(replica cluster.ReplicaID) cluster.NodeID {
	if !e.clusterMap.IsGone(replica.Node()) {
		return replica.Node()
	}
	if successor := e.clusterMap.FindNode(e.clusterMap.Nodes[replica.Node()].Name); successor != nil {
		return successor.ID
	}
	return 0
}

// listNodes returns the hosts of the members, and of the voters at the intent's index.
func (e *intentEvidence) listNodes() (nodes []cluster.NodeID) {
	for _, member := range append(e.membership.ListMembers(), e.intent.Membership.ListBodyTargets()...) {
		if node := e.findHost(member); node != 0 && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// findDecision returns the decision that the answers allow, or nil.
func (e *intentEvidence) findDecision() *object.Decision {
	var receipts []cluster.ReplicaID
	for _, answer := range e.answers {
		if answer != nil && (answer.Body == bodyStored || answer.HasWitnessed) {
			receipts = append(receipts, answer.Witness.Replica)
		}
	}
	if e.membership.HasQuorum(receipts) {
		return &object.Decision{Intent: e.intent.GetID(), Receipts: receipts}
	}
	unfenced := e.listUnfenced()
	if !e.intent.Membership.HasQuorum(unfenced) || e.isAbsentEverywhere(unfenced) && !e.mayQuorumHaveLostBody(unfenced) {
		return &object.Decision{Intent: e.intent.GetID()}
	}
	return nil
}

// listUnfenced returns the witnesses that may have given a receipt. An acknowledgement needs a quorum of them.
func (e *intentEvidence) listUnfenced() []cluster.ReplicaID {
	return listReplicas(slices.DeleteFunc(slices.Clone(e.intent.Command.Intent.Witnesses), func(witness object.Witness) bool {
		answer := e.answers[witness.Replica.Node()]
		return answer != nil && answer.Witness.LedgerID == witness.LedgerID && !answer.HasWitnessed
	}))
}

// listAwaitedNodes returns the nodes that may have the body or, if it is found, that have not stored it.
func (e *intentEvidence) listAwaitedNodes() []cluster.NodeID {
	return slices.DeleteFunc(e.listNodes(), func(node cluster.NodeID) bool {
		answer := e.answers[node]
		return answer != nil && (answer.Body == bodyStored || answer.Body == bodyAbsent && len(e.listHolders()) == 0)
	})
}

// mayQuorumHaveLostBody requires isAbsentEverywhere. A witness that still has the disks which the intent names has never
// synced the body. Any other element of unfenced may have given a receipt and then lost its copy.
func (e *intentEvidence) mayQuorumHaveLostBody(unfenced []cluster.ReplicaID) bool {
	var possibleReceipts []cluster.ReplicaID
	for _, witness := range e.intent.Command.Intent.Witnesses {
		answer := e.answers[witness.Replica.Node()]
		if slices.Contains(unfenced, witness.Replica) && (answer == nil || answer.HasWitnessed || answer.Witness.DiskSetID != witness.DiskSetID) {
			possibleReceipts = append(possibleReceipts, witness.Replica)
		}
	}
	return e.intent.Membership.HasQuorum(possibleReceipts)
}

// isLost reports whether the intent may have been acknowledged although every node confirms that it has no copy.
func (e *intentEvidence) isLost() bool {
	return e.findDecision() == nil && len(e.listHolders()) == 0 && len(e.listAwaitedNodes()) == 0
}

// isAbsentEverywhere reports whether no copy is left. An abort after restarts requires it even if the disk sets rule out
// a quorum, because one disk can lose a file, or return to an old image, under the same ID.
func (e *intentEvidence) isAbsentEverywhere(unfenced []cluster.ReplicaID) bool {
	if len(e.answers) < len(e.listNodes()) || len(e.listHolders()) > 0 {
		return false
	}
	return !slices.ContainsFunc(unfenced, func(replica cluster.ReplicaID) bool {
		host := e.findHost(replica)
		return host != 0 && (e.answers[host] == nil || e.answers[host].Body != bodyAbsent)
	})
}

func (e *intentEvidence) listHolders() (holders []cluster.NodeID) {
	for node, answer := range e.answers {
		if answer != nil && answer.Body == bodyStored {
			holders = append(holders, node)
		}
	}
	return holders
}

// planCopies returns the nodes that may serve the body, holders first, and the voters that lack it. targets is empty
// unless their copies would complete a quorum.
func (e *intentEvidence) planCopies() (sources, targets []cluster.NodeID) {
	sources = e.listHolders()
	var voters []cluster.ReplicaID
	for node, answer := range e.answers {
		if answer == nil {
			continue
		}
		if answer.Body == bodyUnknown {
			sources = append(sources, node)
		}
		if e.membership.IsVoter(answer.Witness.Replica) {
			if voters = append(voters, answer.Witness.Replica); answer.Body != bodyStored {
				targets = append(targets, node)
			}
		}
	}
	if len(sources) == 0 || !e.membership.HasQuorum(voters) {
		return nil, nil
	}
	return sources, targets
}
