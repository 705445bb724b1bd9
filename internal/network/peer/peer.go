// Package peer provides typed remote procedure calls on top of package transport.
package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// Empty is the request or response of a method that has no fields.
type Empty struct{}

// Endpoint is a node's transport together with its typed handlers.
type Endpoint struct {
	*transport.Transport
	// handlers maps a method name to its handler, for calls to the endpoint's own node.
	handlers sync.Map
}

// NewEndpoint returns the endpoint of t. A transport has one endpoint.
func NewEndpoint(t *transport.Transport) *Endpoint {
	endpoint := &Endpoint{Transport: t}
	endpoint.handleRelayedCalls(transport.ClassMetadata)
	endpoint.handleRelayedCalls(transport.ClassBody)
	return endpoint
}

// RemoteError is the error of a handler. Only its text and whether it is transport.ErrOverloaded are preserved.
type RemoteError struct {
	Message      string `cbor:"1,keyasint,omitempty"`
	IsOverloaded bool   `cbor:"2,keyasint,omitempty"`
}

func (e *RemoteError) Error() string { return e.Message }

// Is reports whether the handler's error was transport.ErrOverloaded.
func (e *RemoteError) Is(target error) bool {
	return e.IsOverloaded && target == transport.ErrOverloaded
}

func newRemoteError(err error) *RemoteError {
	return &RemoteError{Message: err.Error(), IsOverloaded: errors.Is(err, transport.ErrOverloaded)}
}

// Method declares a remote procedure. Request and Response are encoded with package codec.
type Method[Request, Response any] struct {
	Name  string
	Class transport.Class
}

// BodyHandler serves a request. It borrows bodies until it returns and passes on ownership of the bodies that it
// returns, also with an error.
type BodyHandler[Request, Response any] = func(ctx context.Context, from cluster.NodeID, request *Request, bodies []*buffer.Buffer) (*Response, []*buffer.Buffer, error)

// outcome is the header of a response.
type outcome[Response any] struct {
	Response *Response    `cbor:"1,keyasint,omitempty"`
	Error    *RemoteError `cbor:"2,keyasint,omitempty"`
}

// Call calls the method on node. The response is not nil unless there is an error.
func (m Method[Request, Response]) Call(ctx context.Context, endpoint *Endpoint, node cluster.NodeID, request *Request) (*Response, error) {
	return dropBodies(m.CallWithBodies(ctx, endpoint, node, request))
}

// CallWithBodies is like Call. It borrows bodies, and the caller owns the returned bodies.
//
// A call to the endpoint's own node runs the handler on the calling goroutine without encoding, so both sides
// treat requests and responses as immutable.
func (m Method[Request, Response]) CallWithBodies(ctx context.Context, endpoint *Endpoint, node cluster.NodeID, request *Request, bodies ...*buffer.Buffer) (*Response, []*buffer.Buffer, error) {
	if node == endpoint.Node() {
		return m.callLocal(ctx, endpoint, request, bodies)
	}
	return m.decodeResponse(endpoint.callRemote(ctx, node, m.Class, m.Name, transport.Message{Header: endpoint.encodeMessage(request), Bodies: bodies}))
}

// StartCall begins a call to another node, without a relay. The caller passes it to WaitForCall or abandons it.
func (m Method[Request, Response]) StartCall(ctx context.Context, endpoint *Endpoint, node cluster.NodeID, request *Request) transport.PendingCall {
	return endpoint.StartCall(ctx, node, m.Class, m.Name, transport.Message{Header: endpoint.encodeMessage(request)})
}

// WaitForCall returns the result of Call.
func (m Method[Request, Response]) WaitForCall(ctx context.Context, call *transport.PendingCall) (*Response, error) {
	return dropBodies(m.decodeResponse(call.Wait(ctx)))
}

// CallAddress calls the method on whichever node serves address.
func (m Method[Request, Response]) CallAddress(ctx context.Context, endpoint *Endpoint, address string, request *Request) (*Response, error) {
	return dropBodies(m.decodeResponse(endpoint.CallAddress(ctx, address, m.Class, m.Name, transport.Message{Header: endpoint.encodeMessage(request)})))
}

// Handle serves the method on endpoint.
func (m Method[Request, Response]) Handle(endpoint *Endpoint, handler func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error)) {
	m.HandleWithBodies(endpoint, ignoreBodies(handler))
}

// HandleInline is Handle with the restrictions of transport.Transport.HandleInline.
func (m Method[Request, Response]) HandleInline(endpoint *Endpoint, handler func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error)) {
	m.register(endpoint, ignoreBodies(handler), endpoint.HandleInline)
}

func ignoreBodies[Request, Response any](handler func(context.Context, cluster.NodeID, *Request) (*Response, error)) BodyHandler[Request, Response] {
	return func(ctx context.Context, from cluster.NodeID, request *Request, _ []*buffer.Buffer) (*Response, []*buffer.Buffer, error) {
		response, err := handler(ctx, from, request)
		return response, nil, err
	}
}

// HandleWithBodies serves the method on endpoint.
func (m Method[Request, Response]) HandleWithBodies(endpoint *Endpoint, handler BodyHandler[Request, Response]) {
	m.register(endpoint, handler, endpoint.Handle)
}

func (m Method[Request, Response]) register(endpoint *Endpoint, handler BodyHandler[Request, Response], handle func(string, transport.Handler)) {
	endpoint.handlers.Store(m.Name, handler)
	handle(m.Name, func(ctx context.Context, from cluster.NodeID, message transport.Message) transport.Message {
		var result outcome[Response]
		var bodies []*buffer.Buffer
		request := new(Request)
		err := codec.Unmarshal(message.Header, request)
		if err == nil {
			result.Response, bodies, err = handler(ctx, from, request, message.Bodies)
		}
		if err != nil {
			result = outcome[Response]{Error: newRemoteError(err)}
			buffer.ReleaseAll(bodies)
			bodies = nil
		}
		return transport.Message{Header: endpoint.encodeMessage(&result), Bodies: bodies}
	})
}

func (m Method[Request, Response]) callLocal(ctx context.Context, endpoint *Endpoint, request *Request, bodies []*buffer.Buffer) (*Response, []*buffer.Buffer, error) {
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	registered, _ := endpoint.handlers.Load(m.Name)
	handler, isRegistered := registered.(BodyHandler[Request, Response])
	if !isRegistered {
		return nil, nil, fmt.Errorf("no handler for method %q", m.Name)
	}
	response, responseBodies, err := handler(ctx, endpoint.Node(), replaceNil(request), bodies)
	if err == nil {
		return replaceNil(response), responseBodies, nil
	}
	buffer.ReleaseAll(responseBodies)
	if ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	return nil, nil, newRemoteError(err)
}

func (m Method[Request, Response]) decodeResponse(message transport.Message, err error) (*Response, []*buffer.Buffer, error) {
	if err != nil {
		return nil, nil, err
	}
	var result outcome[Response]
	if err = codec.Unmarshal(message.Header, &result); err != nil {
		err = fmt.Errorf("response of %s: %w", m.Name, err)
	} else if result.Error != nil {
		err = result.Error
	}
	if err != nil {
		buffer.ReleaseAll(message.Bodies)
		return nil, nil, err
	}
	return replaceNil(result.Response), message.Bodies, nil
}

func dropBodies[Response any](response *Response, bodies []*buffer.Buffer, err error) (*Response, error) {
	buffer.ReleaseAll(bodies)
	return response, err
}

// replaceNil returns value, or a pointer to a zero value if it is nil, as decoding does.
func replaceNil[T any](value *T) *T {
	if value == nil {
		return new(T)
	}
	return value
}
