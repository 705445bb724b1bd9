package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Class selects a set of connections, so that small messages never wait behind bodies.
type Class uint8

// Traffic classes.
const (
	// ClassMetadata carries Raft messages and other small requests.
	ClassMetadata Class = iota
	// ClassBody carries client bodies and large responses.
	ClassBody
	// ClassRepair carries backfill and snapshots.
	ClassRepair

	classCount = 3
)

func (c Class) String() string { return [classCount]string{"metadata", "body", "repair"}[c] }

var (
	// ErrUnreachable means that the request was not sent.
	ErrUnreachable = errors.New("node is unreachable")
	// ErrConnectionLost means that the request may or may not have been handled.
	ErrConnectionLost = errors.New("connection lost")
	// ErrOverloaded means that a bounded queue refused the request before it was handled.
	ErrOverloaded = errors.New("node is overloaded")
	// ErrReplaced means that the node's address is served by a later incarnation of it. It wraps ErrUnreachable.
	ErrReplaced = fmt.Errorf("%w: node was replaced", ErrUnreachable)
	// ErrIncompatible means that the node has another cluster ID or wire format version. It wraps ErrUnreachable.
	ErrIncompatible = fmt.Errorf("%w: node is incompatible", ErrUnreachable)
	// ErrObsoleteRelease means that the node's release does not support cluster.MinServingVersion. It wraps ErrIncompatible.
	ErrObsoleteRelease = fmt.Errorf("%w: its release is obsolete", ErrIncompatible)
)

// Network creates sockets.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Message is an encoded header and any number of bodies, which are sent without passing through a serializer.
// A nil body arrives as nil.
type Message struct {
	Header []byte
	Bodies []*buffer.Buffer
}

// Handler serves a request in its own goroutine. It borrows the request's bodies until it returns and passes
// ownership of the response's bodies to the transport. ctx ends when the caller abandons the call,
// when its connection closes and when the handler returns.
type Handler func(ctx context.Context, from cluster.NodeID, request Message) Message

// Receiver consumes a one-way message on the connection's read goroutine. It must not block or retain payload.
type Receiver func(from cluster.NodeID, payload []byte)

// Config configures New.
type Config struct {
	Network                         Network
	ListenAddress, AdvertiseAddress string
	Node                            cluster.NodeID
	Name                            string
	// Holder identifies this process. With the zero value, peers admit any number of processes of the node.
	Holder Holder
	// Secrets are the accepted cluster secrets. The first one identifies this node.
	Secrets [][]byte
	// Maps resolves node addresses and supplies the cluster ID.
	Maps cluster.MapSource
	// MemoryBytes bounds the requests that are being handled and, separately, the queued responses.
	// Zero selects 256 MiB.
	MemoryBytes int64
	// MaxHandshakeCount bounds the accepted connections that have not authenticated yet. A further one closes the oldest
	// idle one, or is closed itself.
	// Zero, or a value above 2,048, selects 2,048.
	MaxHandshakeCount int
	// RepairLimiter paces every byte that this node writes to ClassRepair connections. Nil is unlimited.
	RepairLimiter *rate.Limiter
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// ReplacedError is ErrReplaced with the Address that the later incarnation serves.
type ReplacedError struct{ Address string }

func (*ReplacedError) Error() string { return ErrReplaced.Error() }

func (*ReplacedError) Unwrap() error { return ErrReplaced }
