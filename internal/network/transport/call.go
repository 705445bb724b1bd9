package transport

import (
	"context"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

type callResult struct {
	response Message
	err      error
}

// Call sends request to node and waits for the response, whose bodies the caller owns. It borrows the request's
// bodies, and retains them itself if they are still queued when it returns.
func (t *Transport) Call(ctx context.Context, node cluster.NodeID, class Class, method string, request Message) (Message, error) {
	call := t.StartCall(ctx, node, class, method, request)
	return call.Wait(ctx)
}

// PendingCall is a call that has been queued or has failed. Its owner calls either Wait or Abandon, once.
type PendingCall struct {
	node   cluster.NodeID
	method string
	// err is why the request was not queued. The remaining fields are valid without it.
	err        error
	connection *connection
	id         uint64
	results    chan callResult
}

// StartCall is the part of Call that does not block, so that concurrent calls need no goroutines.
func (t *Transport) StartCall(ctx context.Context, node cluster.NodeID, class Class, method string, request Message) PendingCall {
	remote, call := t.getRemoteNode(node), PendingCall{node: node, method: method}
	for {
		if call.connection, call.err = remote.selectConnection(class); call.err == nil {
			call.submit(ctx, request)
		}
		// A connection that closed after it was selected is not selected again.
		if !errors.Is(call.err, errRetired) || !call.connection.isEstablished.Load() {
			return call
		}
	}
}

// CallAddress is like Call for whichever node serves address. It uses a connection of its own.
func (t *Transport) CallAddress(ctx context.Context, address string, class Class, method string, request Message) (Message, error) {
	c := t.newConnection(class, nil)
	t.startConnection(c, func() error { return c.dial(address) })
	defer func() { _ = c.close(errIdle) }()
	call := PendingCall{method: method, connection: c}
	call.submit(ctx, request)
	response, err := call.waitForResult(ctx)
	if err != nil {
		return Message{}, fmt.Errorf("call %s at address %s: %w", method, address, err)
	}
	return response, nil
}

func (p *PendingCall) submit(ctx context.Context, request Message) {
	if p.err = ctx.Err(); p.err == nil {
		f := frame{kind: frameRequest, method: p.method, Message: request}
		p.results = make(chan callResult, 1)
		p.err = p.connection.submit(&f, p.results)
		p.id = f.id
	}
}

// Node returns the node that is called.
func (p *PendingCall) Node() cluster.NodeID { return p.node }

// IsDone reports whether Wait would return at once.
func (p *PendingCall) IsDone() bool { return p.err != nil || len(p.results) > 0 }

// Wait returns the result of Call. It abandons the call if ctx ends.
func (p *PendingCall) Wait(ctx context.Context) (Message, error) {
	response, err := p.waitForResult(ctx)
	if err != nil {
		return Message{}, fmt.Errorf("call %s on node %s: %w", p.method, p.node, err)
	}
	return response, nil
}

func (p *PendingCall) waitForResult(ctx context.Context) (Message, error) {
	if p.err != nil {
		return Message{}, p.err
	}
	select {
	case result := <-p.results:
		p.connection.callCount.Add(-1)
		return result.response, result.err
	case <-ctx.Done():
		p.Abandon()
		return Message{}, ctx.Err()
	}
}

// Abandon cancels the handler, or releases the response if that has arrived.
func (p *PendingCall) Abandon() {
	if p.err != nil {
		return
	}
	if p.connection.takeCall(p.id) != nil {
		p.connection.sendControl(frameCancel, p.id)
	} else {
		buffer.ReleaseAll((<-p.results).response.Bodies)
	}
	p.connection.callCount.Add(-1)
}
