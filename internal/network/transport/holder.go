package transport

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Copies of a data directory share a node ID. Each node admits only one process of an ID, its holder, and replaces
// that only with a process of a higher epoch. So a process that a majority has replaced is never part of one again.

// duplicateRetention is how long ListDuplicates reports a refused process.
const duplicateRetention = 5 * time.Minute

var errSuperseded = errors.New("another process holds the node ID")

// Holder identifies one process of a node.
type Holder struct {
	// Process is random.
	Process uint64 `cbor:"1,keyasint,omitempty"`
	// Epoch exceeds PreviousEpoch, which is that of the previous process on the same data directory, or one passed to SucceedHolder.
	Epoch         uint64 `cbor:"2,keyasint,omitempty"`
	PreviousEpoch uint64 `cbor:"3,keyasint,omitempty"`
	// Address is set by the node that records the holder.
	Address string `cbor:"4,keyasint,omitempty"`
}

// canReplace admits a process at another address only if recorded is unreachable and had no newer data directory.
func (h Holder) canReplace(recorded Holder, isUnreachable bool) bool {
	return h.Epoch > recorded.Epoch && (recorded.Process == 0 || isUnreachable && h.PreviousEpoch >= recorded.Epoch || h.Address == recorded.Address)
}

// Refusal tells a process that a peer has recorded another holder of its node ID.
type Refusal struct {
	Process uint64 `cbor:"1,keyasint,omitempty"`
	Holder  Holder `cbor:"2,keyasint"`
	// IsHolderAnswering means that Holder has answered the peer since it first refused Process. Otherwise it is unreachable.
	IsHolderAnswering bool `cbor:"3,keyasint,omitempty"`
	// Sender is set by the receiver.
	Sender cluster.NodeID `cbor:"-"`
}

// Duplicate describes two processes that have claimed one node ID.
type Duplicate struct {
	HolderAddress  string `cbor:"1,keyasint,omitempty"`
	RefusedAddress string `cbor:"2,keyasint,omitempty"`
}

type refusedProcess struct {
	Holder
	refusalTime       time.Time
	isHolderAnswering bool
}

// isStopRequired reports whether r gets a Refusal. A holder that is not pinned stops only a process that started after it,
// and never the pinned one.
func (r *refusedProcess) isStopRequired(holder, pinned Holder) bool {
	if r.Process == pinned.Process {
		return false
	}
	return holder == pinned || !r.canReplace(pinned, true) || r.isHolderAnswering && r.Epoch > holder.Epoch
}

// holderTable has the holder of each node. No other lock is taken while its mutex is held.
type holderTable struct {
	mutex   sync.Mutex
	holders map[cluster.NodeID]Holder
	// pinned has the latest results of PinHolder. It is nil before the first.
	pinned map[cluster.NodeID]Holder
	// refused has the latest refused process of each node.
	refused map[cluster.NodeID]*refusedProcess
}

// PinHolder returns the holder of node, which is zero if there is none. From then on, only its successors are admitted.
func (t *Transport) PinHolder(node cluster.NodeID) Holder {
	t.holders.mutex.Lock()
	defer t.holders.mutex.Unlock()
	if t.holders.pinned == nil {
		t.holders.pinned = map[cluster.NodeID]Holder{}
	}
	t.holders.pinned[node] = t.holders.holders[node]
	return t.holders.holders[node]
}

// RestoreHolder sets the record of node to an earlier result of PinHolder. It precedes Start and every call.
func (t *Transport) RestoreHolder(node cluster.NodeID, holder Holder) {
	t.SuggestAddress(NodeAddress{node, holder.Address})
	t.holders.mutex.Lock()
	t.holders.holders[node] = holder
	t.holders.mutex.Unlock()
	t.PinHolder(node)
}

// WatchRefusal returns a channel that receives the refusals of this process. It drops those that arrive while it holds one.
func (t *Transport) WatchRefusal() <-chan Refusal { return t.refusals }

// SucceedHolder makes this process claim to be the successor of ended, an unreachable process of its node ID.
// It returns false if that takes a higher epoch, and thus a restart. Calls must not overlap.
func (t *Transport) SucceedHolder(ended Holder) bool {
	if ended.Epoch >= t.config.Holder.Epoch {
		return false
	}
	t.succeededEpoch.Store(max(t.succeededEpoch.Load(), ended.Epoch))
	return true
}

func (t *Transport) getOwnHolder() Holder {
	own := t.config.Holder
	own.PreviousEpoch = max(own.PreviousEpoch, t.succeededEpoch.Load())
	return own
}

// ListDuplicates returns the nodes of which a second process was refused recently while the holder answered.
func (t *Transport) ListDuplicates() map[cluster.NodeID]Duplicate {
	t.holders.mutex.Lock()
	defer t.holders.mutex.Unlock()
	duplicates := map[cluster.NodeID]Duplicate{}
	for node, refused := range t.holders.refused {
		// The delayed hello of a process that has ended comes from the holder's own address.
		if address := t.holders.holders[node].Address; address != refused.Address && refused.isHolderAnswering && time.Since(refused.refusalTime) < duplicateRetention {
			duplicates[node] = Duplicate{HolderAddress: address, RefusedAddress: refused.Address}
		}
	}
	return duplicates
}

// admitHolder returns an error unless the process claim may speak for node on c. It closes the connections of the
// process that claim replaces.
func (c *connection) admitHolder(node cluster.NodeID, claim Holder) error {
	t := c.transport
	if claim.Process == 0 {
		return nil
	}
	if node == t.Node() {
		if claim.Process != t.config.Holder.Process {
			return fmt.Errorf("%s serves this node's ID too", claim.Address)
		}
		return nil
	}
	// The records are complete only in a map that is not obsolete.
	previous, isAdmitted := t.holders.admit(c, node, claim, !t.getMap().IsObsolete(), t.getRemoteNode(node).isSuspected.Load())
	if !isAdmitted {
		t.getRemoteNode(node).probe()
		return fmt.Errorf("%w: node %s is at %s, not at %s", errSuperseded, node, previous.Address, claim.Address)
	}
	if previous.Process != 0 && previous.Process != claim.Process {
		for _, other := range t.listConnections() {
			if other.process.Load() == previous.Process {
				_ = other.close(errSuperseded)
			}
		}
	}
	return nil
}

func (h *holderTable) admit(c *connection, node cluster.NodeID, claim Holder, isEnforced, isUnreachable bool) (previous Holder, isAdmitted bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous = h.holders[node]; previous.Process != claim.Process {
		// A holder that is not pinned may itself be an outdated copy, so it excludes a process only while it answers.
		hasHolderEnded := previous.Process == 0 || isUnreachable || claim.Address == previous.Address
		// No start-up check has counted on a holder that was never pinned.
		isPinnedAgain := isUnreachable && claim.Process == h.pinned[node].Process
		if isEnforced && !isPinnedAgain && (!hasHolderEnded || !claim.canReplace(h.pinned[node], true)) {
			if refused := h.refused[node]; refused == nil || refused.Process != claim.Process {
				h.refused[node] = &refusedProcess{Holder: claim, refusalTime: time.Now()}
			}
			return previous, false
		}
		h.holders[node] = claim
		delete(h.refused, node)
	}
	c.process.Store(claim.Process)
	return previous, true
}

func (h *holderTable) recordAnswer(node cluster.NodeID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if refused := h.refused[node]; refused != nil {
		refused.isHolderAnswering = true
	}
}

// makeRefusal returns nil unless a process of node was refused, and the probe of the holder has ended.
func (t *Transport) makeRefusal(node cluster.NodeID) *Refusal {
	t.holders.mutex.Lock()
	var refusal *Refusal
	if refused := t.holders.refused[node]; refused != nil {
		holder, pinned := t.holders.holders[node], t.holders.pinned[node]
		if refused.isStopRequired(holder, pinned) {
			refusal = &Refusal{Process: refused.Process, Holder: holder, IsHolderAnswering: refused.isHolderAnswering}
			// A process ignores a Refusal that names its predecessor at the same address.
			if refused.Address == holder.Address && !refused.isHolderAnswering && pinned.Process != 0 {
				refusal.Holder = pinned
			}
		}
	}
	t.holders.mutex.Unlock()
	if refusal == nil || !refusal.IsHolderAnswering && !t.getRemoteNode(node).isSuspected.Load() {
		return nil
	}
	return refusal
}
