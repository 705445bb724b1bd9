package intents

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
)

// evidence decides an intent from the answers to inspectBody. It performs no I/O.
type evidence struct {
	intent *shard.OpenIntent
	// membership is the current one.
	membership cluster.Membership
	clusterMap *cluster.Map
	// answers has nil for a node whose call has failed.
	answers map[cluster.NodeID]*inspection
}

// findHost returns the node that has the body disks of replica, or zero. They outlast a wipe of the metadata.
func (e *evidence) findHost(replica cluster.ReplicaID) cluster.NodeID {
	if !e.clusterMap.IsGone(replica.Node()) {
		return replica.Node()
	}
	if successor := e.clusterMap.FindNode(e.clusterMap.Nodes[replica.Node()].Name); successor != nil {
		return successor.ID
	}
	return 0
}

// listNodes returns the hosts of the members, and of the voters at the intent's index.
func (e *evidence) listNodes() (nodes []cluster.NodeID) {
	for _, member := range append(e.membership.ListMembers(), e.intent.Membership.ListBodyTargets()...) {
		if node := e.findHost(member); node != 0 && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// findDecision returns the execution of the intent if a quorum has its body, its abort if no quorum can have had it,
// and otherwise nil.
func (e *evidence) findDecision() *object.Decision {
	var receipts []cluster.ReplicaID
	for _, answer := range e.answers {
		if answer != nil && answer.Body == bodyStored {
			receipts = append(receipts, answer.Witness.Replica)
		}
	}
	if e.membership.HasQuorum(receipts) {
		return &object.Decision{Intent: e.intent.GetID(), Receipts: receipts}
	}
	if e.isAbsentEverywhere() && !e.mayQuorumHaveLostBody() {
		return &object.Decision{Intent: e.intent.GetID()}
	}
	return nil
}

// mayQuorumHaveLostBody requires isAbsentEverywhere. An acknowledgement needed the receipts of a quorum of the witnesses.
// One that still has the disks which the intent names, and has found no loss on them, has never synced the body.
func (e *evidence) mayQuorumHaveLostBody() bool {
	var possibleReceipts []cluster.ReplicaID
	for _, witness := range e.intent.Command.Intent.Witnesses {
		if answer := e.answers[witness.Replica.Node()]; answer == nil || answer.Witness.DiskSetID == 0 || answer.Witness.DiskSetID != witness.DiskSetID {
			possibleReceipts = append(possibleReceipts, witness.Replica)
		}
	}
	return e.intent.Membership.HasQuorum(possibleReceipts)
}

// listAwaitedNodes returns the nodes that may have the body or, if it is found, that have not stored it.
func (e *evidence) listAwaitedNodes() []cluster.NodeID {
	return slices.DeleteFunc(e.listNodes(), func(node cluster.NodeID) bool {
		answer := e.answers[node]
		return answer != nil && (answer.Body == bodyStored || answer.Body == bodyAbsent && len(e.listHolders()) == 0)
	})
}

// isAbsentEverywhere reports whether every node confirms that it has no copy.
func (e *evidence) isAbsentEverywhere() bool {
	return len(e.listHolders()) == 0 && len(e.listAwaitedNodes()) == 0
}

func (e *evidence) listHolders() (holders []cluster.NodeID) {
	for node, answer := range e.answers {
		if answer != nil && answer.Body == bodyStored {
			holders = append(holders, node)
		}
	}
	return holders
}

// planCopies returns the nodes that may serve the body, holders first, and the voters that lack it. targets is empty
// unless their copies would complete a quorum.
func (e *evidence) planCopies() (sources, targets []cluster.NodeID) {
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
