package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

// readFrames dispatches frames until the connection fails.
func (c *connection) readFrames() error {
	reader := &frameReader{source: c.stream, rawSource: rawReader{&c.socket}}
	dispatch := c.dispatchAcceptorFrame
	if c.isInbound {
		dispatch = c.dispatchDialerFrame
	}
	for {
		if err := reader.readPrefix(); err != nil {
			return err
		}
		if err := dispatch(reader); err != nil {
			return err
		}
	}
}

func (c *connection) dispatchDialerFrame(reader *frameReader) error {
	if queuedBytes := c.queuedBytes.Load(); queuedBytes > maxControlQueuedBytes {
		return fmt.Errorf("peer has not read %d queued bytes", queuedBytes)
	}
	if reader.kind == frameRequest || reader.kind == frameOneWay {
		if err := c.checkSender(reader.method); err != nil {
			return err
		}
	}
	switch reader.kind {
	case frameRequest:
		return c.readRequest(reader)
	case frameOneWay:
		return c.readOneWay(reader)
	case frameCancel:
		c.mutex.Lock()
		cancel := c.handlerCancels[reader.id]
		c.mutex.Unlock()
		if cancel != nil {
			cancel()
		}
	case framePing:
		c.sendControl(framePong, reader.id)
	case frameCredit:
		c.socket.credit.setWriteLimit(reader.id)
	case frameGoodbye:
		return errIdle
	default:
		return fmt.Errorf("%w: kind %d from a dialer", errMalformedFrame, reader.kind)
	}
	return reader.discardMessage()
}

func (c *connection) dispatchAcceptorFrame(reader *frameReader) error {
	switch reader.kind {
	case frameResponse, frameOverloaded, frameFailure:
		return c.readResult(reader)
	case framePong:
		c.isProbing.Store(false)
		if c.remote != nil && c.class == ClassMetadata {
			c.remote.recordPong(time.Since(c.startTime) - time.Duration(reader.id))
		}
	case frameKeepAlive:
	default:
		return fmt.Errorf("%w: kind %d from an acceptor", errMalformedFrame, reader.kind)
	}
	return reader.discardMessage()
}

func (c *connection) readResult(reader *frameReader) error {
	message, err := reader.readMessage(nil)
	if err != nil {
		return err
	}
	results := c.takeCall(reader.id)
	if results != nil && reader.kind == frameResponse {
		results <- callResult{response: message}
		return nil
	}
	buffer.ReleaseAll(message.Bodies)
	switch {
	case results == nil:
	case reader.kind == frameOverloaded:
		results <- callResult{err: ErrOverloaded}
	default:
		results <- callResult{err: errors.New(string(message.Header))}
	}
	return nil
}

func (c *connection) readOneWay(reader *frameReader) error {
	c.hasCarriedOneWay = true
	receiver := c.transport.receivers.get(reader.method)
	if receiver == nil {
		return reader.discardMessage()
	}
	memory := buffer.Get(min(reader.headerSize, flushSize))
	defer memory.Release()
	message, err := reader.readMessage(memory.Bytes())
	if err != nil {
		return err
	}
	buffer.ReleaseAll(message.Bodies)
	receiver(c.node, message.Header)
	return nil
}

// readRequest starts a handler, or refuses the request before it allocates or reads its message.
func (c *connection) readRequest(reader *frameReader) error {
	id, memoryBytes, classBudget := reader.id, reader.memoryBytes, &c.transport.budgets[c.class]
	handler := c.transport.handlers.get(reader.method)
	if handler.serve == nil {
		c.sendFrame(makeFailure(id, fmt.Errorf("no handler for method %q", reader.method)))
		return reader.discardMessage()
	}
	countedBytes, isAdmitted := classBudget.admitRequest(memoryBytes, c.queuedBytes.Load())
	if !isAdmitted {
		c.transport.metrics.classes[c.class].overloads.Inc()
		c.sendControl(frameOverloaded, id)
		return reader.discardMessage()
	}
	c.callCount.Add(1)
	request, err := reader.readMessage(nil)
	finishRequest := func() {
		buffer.ReleaseAll(request.Bodies)
		classBudget.releaseRequest(countedBytes)
		c.callCount.Add(-1)
	}
	if err == nil && handler.isInline {
		response := handler.serve(context.Background(), c.node, request)
		finishRequest()
		if c.queueResponse(id, response) {
			c.transport.workers.Go(c.writeFunction)
		}
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	if err == nil {
		err = c.registerHandler(id, cancel)
	}
	if err != nil {
		cancel()
		finishRequest()
		return err
	}
	c.transport.workers.Go(func() {
		response := handler.serve(ctx, c.node, request)
		cancel()
		finishRequest()
		if c.queueResponse(id, response) {
			c.writeQueue()
		}
	})
	return nil
}

func (c *connection) registerHandler(id uint64, cancel context.CancelFunc) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeReason != nil {
		return c.closeReason
	}
	if c.handlerCancels[id] != nil {
		return fmt.Errorf("%w: request ID %d is in use", errMalformedFrame, id)
	}
	c.handlerCancels[id] = cancel
	return nil
}

// queueResponse releases the bodies of response, and reports whether the caller has to run writeQueue.
func (c *connection) queueResponse(id uint64, response Message) bool {
	f := &frame{kind: frameResponse, id: id, Message: response}
	if err := f.validate(); err != nil {
		f = makeFailure(id, fmt.Errorf("response: %w", err))
	}
	c.mutex.Lock()
	delete(c.handlerCancels, id)
	if c.closeReason == nil {
		c.enqueueLocked(f)
	}
	isWriter := c.claimWriterLocked()
	c.mutex.Unlock()
	buffer.ReleaseAll(response.Bodies)
	return isWriter
}

func makeFailure(id uint64, err error) *frame {
	return &frame{kind: frameFailure, id: id, Message: Message{Header: []byte(err.Error())}}
}
