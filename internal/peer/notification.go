package peer

import (
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/transport"
)

// Notification declares a one-way message, which may be lost. Message is encoded with package codec.
type Notification[Message any] struct{ Name string }

// Send passes a copy of message to the receiver on node, which may be the endpoint's own. It never blocks.
func (n Notification[Message]) Send(endpoint *Endpoint, node cluster.NodeID, message *Message) {
	if node != endpoint.Node() {
		endpoint.Send(node, n.Name, codec.Marshal(message))
	} else if receiver, isRegistered := endpoint.handlers.Load(n.Name); isRegistered {
		receiver.(transport.Receiver)(node, codec.Marshal(message))
	}
}

// Receive sets the function that owns each well-formed message. It must not block.
func (n Notification[Message]) Receive(endpoint *Endpoint, receive func(from cluster.NodeID, message *Message)) {
	receiver := transport.Receiver(func(from cluster.NodeID, payload []byte) {
		if message := new(Message); codec.Unmarshal(payload, message) == nil {
			receive(from, message)
		}
	})
	endpoint.handlers.Store(n.Name, receiver)
	endpoint.Receive(n.Name, receiver)
}
