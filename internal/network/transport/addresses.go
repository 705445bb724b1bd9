package transport

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// NodeAddress is the peer address that a node has advertised.
type NodeAddress struct {
	Node    cluster.NodeID `cbor:"1,keyasint,omitempty"`
	Address string         `cbor:"2,keyasint,omitempty"`
}

// ListUnrecordedAddresses returns the addresses that this node knows from handshakes and that its map lacks.
func (t *Transport) ListUnrecordedAddresses() []NodeAddress {
	records := t.getMap().Nodes
	return t.listAdvertisedAddresses(func(known NodeAddress) bool {
		return len(records) == 0 || records[known.Node] != nil && records[known.Node].PeerAddress != known.Address
	})
}

// ListUnknownNodes returns the nodes that this node knows from handshakes and that its map lacks.
func (t *Transport) ListUnknownNodes() []NodeAddress {
	records := t.getMap().Nodes
	return t.listAdvertisedAddresses(func(known NodeAddress) bool { return records[known.Node] == nil })
}

func (t *Transport) listAdvertisedAddresses(isIncluded func(NodeAddress) bool) (addresses []NodeAddress) {
	for _, value := range t.remoteNodes.Range {
		remote := value.(*remoteNode)
		remote.mutex.Lock()
		known := NodeAddress{remote.id, remote.advertisedAddress}
		remote.mutex.Unlock()
		if known.Address != "" && isIncluded(known) {
			addresses = append(addresses, known)
		}
	}
	return addresses
}

// SuggestAddress sets a further address to try while the node is unreachable. A wrong one is harmless, because the
// handshake checks the node's ID.
func (t *Transport) SuggestAddress(suggestion NodeAddress) {
	remote := t.getRemoteNode(suggestion.Node)
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	remote.suggestedAddress = suggestion.Address
}

// selectAddressLocked returns the address for the next dial, or "". Any of those known may be out of date, so
// failed dials take them in turn.
func (r *remoteNode) selectAddressLocked() string {
	addresses := []string{r.advertisedAddress, r.suggestedAddress}
	if record := r.transport.getMap().Nodes[r.id]; record != nil {
		addresses = slices.Insert(addresses, 1, record.PeerAddress)
	}
	if addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == "" }); len(addresses) == 0 {
		return ""
	}
	return addresses[r.failureCount%len(addresses)]
}
