package peer

import (
	"context"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

type relayRequest struct {
	Target cluster.NodeID `cbor:"1,keyasint,omitempty"`
	Method string         `cbor:"2,keyasint,omitempty"`
	Header []byte         `cbor:"3,keyasint,omitempty"`
}

type relayResponse struct {
	Header []byte `cbor:"1,keyasint,omitempty"`
	// IsUnreachable means that the relay did not send the request.
	IsUnreachable bool `cbor:"2,keyasint,omitempty"`
}

// relayKey is the context key of the relay for calls to target.
type relayKey struct{ target cluster.NodeID }

// WithRelay returns a context in which calls to target pass through relay, which their handler sees as the caller.
// It does not support transport.ClassRepair.
func WithRelay(ctx context.Context, target, relay cluster.NodeID) context.Context {
	return context.WithValue(ctx, relayKey{target}, relay)
}

func getRelayMethod(class transport.Class) Method[relayRequest, relayResponse] {
	return Method[relayRequest, relayResponse]{Name: "peer.relay-" + class.String(), Class: class}
}

func (e *Endpoint) handleRelayedCalls(class transport.Class) {
	getRelayMethod(class).HandleWithBodies(e, func(ctx context.Context, _ cluster.NodeID, request *relayRequest, bodies []*buffer.Buffer) (*relayResponse, []*buffer.Buffer, error) {
		response, err := e.Call(ctx, request.Target, class, request.Method, transport.Message{Header: request.Header, Bodies: bodies})
		if errors.Is(err, transport.ErrUnreachable) {
			return &relayResponse{IsUnreachable: true}, nil, nil
		}
		return &relayResponse{Header: response.Header}, response.Bodies, err
	})
}

// callRemote is Call, through the relay that ctx names for node, if any.
func (e *Endpoint) callRemote(ctx context.Context, node cluster.NodeID, class transport.Class, method string, request transport.Message) (transport.Message, error) {
	relay, isRelayed := ctx.Value(relayKey{node}).(cluster.NodeID)
	if !isRelayed {
		return e.Call(ctx, node, class, method, request)
	}
	response, bodies, err := getRelayMethod(class).CallWithBodies(ctx, e, relay, &relayRequest{Target: node, Method: method, Header: request.Header}, request.Bodies...)
	if err != nil {
		return transport.Message{}, err
	}
	if response.IsUnreachable {
		return transport.Message{}, fmt.Errorf("call %s on node %s through node %s: %w", method, node, relay, transport.ErrUnreachable)
	}
	return transport.Message{Header: response.Header, Bodies: bodies}, nil
}
