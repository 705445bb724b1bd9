package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// wireVersion never changes, because peers refuse any other value. Releases differ in hello.SupportedVersion.
	wireVersion     = 1
	helloPrefixSize = 4
)

// hello is the first message of each side inside TLS, the dialer's first. It follows a little-endian uint16
// wire format version and a uint16 size.
type hello struct {
	ClusterID cluster.ID     `cbor:"1,keyasint,omitempty"`
	Node      cluster.NodeID `cbor:"2,keyasint,omitempty"`
	Name      string         `cbor:"3,keyasint,omitempty"`
	Address   string         `cbor:"4,keyasint,omitempty"`
	// Class is meaningful in the dialer's hello only.
	Class Class `cbor:"5,keyasint,omitempty"`
	// SupportedVersion is the highest cluster version of the sender's release. Zero means cluster.Version1.
	SupportedVersion uint32 `cbor:"6,keyasint,omitempty"`
	// Holder is the sender's process. Refusal, unless nil, names a process of the receiver's node ID.
	Holder  Holder   `cbor:"7,keyasint"`
	Refusal *Refusal `cbor:"8,keyasint,omitempty"`
	// RecoveryID is that of the sender's map.
	RecoveryID cluster.RecoveryID `cbor:"150,keyasint,omitempty"`
}

func (h *hello) encode() []byte {
	encoded := codec.Marshal(h)
	output := binary.LittleEndian.AppendUint16(nil, wireVersion)
	return append(binary.LittleEndian.AppendUint16(output, uint16(len(encoded))), encoded...)
}

// readHello reads the peer's hello and checks it against this node's clusterMap.
func readHello(source io.Reader, clusterMap *cluster.Map) (*hello, error) {
	prefix, err := readGrowing(source, nil, helloPrefixSize)
	if err != nil {
		return nil, fmt.Errorf("read hello: %w", err)
	}
	if version := binary.LittleEndian.Uint16(prefix); version != wireVersion {
		return nil, fmt.Errorf("%w: wire format version %d, expected %d", ErrIncompatible, version, wireVersion)
	}
	encoded, err := readGrowing(source, nil, int(binary.LittleEndian.Uint16(prefix[2:])))
	if err != nil {
		return nil, fmt.Errorf("read hello: %w", err)
	}
	h := &hello{}
	if err := codec.Unmarshal(encoded, h); err != nil {
		return nil, err
	}
	if h.Node == 0 || h.Class >= classCount {
		return nil, fmt.Errorf("invalid hello with node %s and class %d", h.Node, uint8(h.Class))
	}
	if clusterID := clusterMap.ClusterID; h.ClusterID != 0 && clusterID != 0 && h.ClusterID != clusterID {
		return nil, fmt.Errorf("%w: node %q belongs to cluster %016x, expected cluster %016x",
			ErrIncompatible, h.Name, uint64(h.ClusterID), uint64(clusterID))
	}
	supported := max(h.SupportedVersion, cluster.Version1)
	if supported < cluster.MinServingVersion {
		return nil, fmt.Errorf("%w: that of node %q supports cluster version %d, expected at least %d", ErrObsoleteRelease, h.Name, supported, cluster.MinServingVersion)
	}
	// A node without a cluster may connect, so that the refusal of its offer tells it the reason. A foreign node may, so that it
	// learns of a recovery that has raised the version.
	if h.ClusterID != 0 && supported < clusterMap.ClusterVersion && !h.isForeign(clusterMap) {
		return nil, fmt.Errorf("%w: the release of node %q supports cluster version %d, expected at least %d",
			ErrIncompatible, h.Name, supported, clusterMap.ClusterVersion)
	}
	return h, nil
}

// writeHello addresses receiver, which is zero if it is unknown.
func (c *connection) writeHello(class Class, receiver cluster.NodeID) error {
	config, clusterMap := &c.transport.config, c.transport.getMap()
	h := hello{
		ClusterID: clusterMap.ClusterID, RecoveryID: clusterMap.RecoveryID, Node: config.Node, Name: config.Name, Address: config.AdvertiseAddress,
		Class: class, SupportedVersion: cluster.SupportedVersion, Holder: c.transport.getOwnHolder(), Refusal: c.transport.makeRefusal(receiver),
	}
	_, err := c.stream.Write(h.encode())
	return err
}

// startTLS makes the TLS handshake on the stream that newStream returns.
func (c *connection) startTLS(newStream func(net.Conn, *tls.Config) *tls.Conn) error {
	c.stream = newStream(&c.socket, c.transport.tlsConfig)
	permit := &c.socket.permit
	permit.semaphore, permit.closed = c.transport.handshakeSemaphore, c.ctx.Done()
	defer permit.finish()
	// An acceptor has nothing to compute before its first read.
	if !c.isInbound {
		if err := permit.acquire(); err != nil {
			return err
		}
	}
	return c.stream.Handshake()
}

// dial connects to address and checks that the expected node, if there is one, answers.
func (c *connection) dial(address string) error {
	raw, err := c.transport.config.Network.Dial(c.ctx, address)
	if err != nil {
		return err
	}
	c.attach(raw)
	c.transport.metrics.handshakes.Inc()
	if err := c.startTLS(tls.Client); err != nil {
		return fmt.Errorf("handshake with %s: %w", address, err)
	}
	var expected cluster.NodeID
	if c.remote != nil {
		expected = c.remote.id
	}
	if err := c.writeHello(c.class, expected); err != nil {
		return fmt.Errorf("handshake with %s: %w", address, err)
	}
	clusterMap := c.transport.getMap()
	h, err := readHello(c.stream, clusterMap)
	if err == nil {
		err = c.recordHello(h, clusterMap)
	}
	if err != nil {
		return fmt.Errorf("handshake with %s: %w", address, err)
	}
	if c.remote != nil && c.isForeign {
		return fmt.Errorf("%w: node %q at %s has %s, expected %s", ErrOtherRecovery, h.Name, address, h.RecoveryID, clusterMap.RecoveryID)
	}
	if c.remote == nil || c.remote.id == h.Node {
		return nil
	}
	mismatch := ErrUnreachable
	if record := clusterMap.Nodes[c.remote.id]; record != nil && record.Name == h.Name {
		mismatch = &ReplacedError{Address: address}
	}
	return fmt.Errorf("%w: %s is served by node %s named %q", mismatch, address, h.Node, h.Name)
}

// accept makes the acceptor's handshake. It also answers an incompatible or refused dialer, which can then report the reason.
func (c *connection) accept() error {
	if err := c.startTLS(tls.Server); err != nil {
		return err
	}
	clusterMap := c.transport.getMap()
	h, err := readHello(c.stream, clusterMap)
	if err == nil {
		c.class = h.Class
		err = c.recordHello(h, clusterMap)
	}
	if err == nil || errors.Is(err, ErrIncompatible) || errors.Is(err, errSuperseded) {
		err = errors.Join(err, c.writeHello(c.class, c.node))
	}
	return err
}

// recordHello notes that the sender of h is reachable at its advertised address. An unspecified host in that address
// stands for the host at the other end of this connection. It fails unless both sides admit each other's process.
// It notes nothing of the kind for a foreign node.
func (c *connection) recordHello(h *hello, clusterMap *cluster.Map) error {
	c.node, c.socket.hasPeerSent = h.Node, &c.transport.getRemoteNode(h.Node).hasSent
	address := h.Address
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		host, _, _ = net.SplitHostPort(c.socket.RemoteAddr().String())
		address = net.JoinHostPort(host, port)
	}
	if c.compareRecoveries(h, address, clusterMap); c.isForeign {
		return nil
	}
	if h.Refusal != nil && h.Refusal.Process == c.transport.config.Holder.Process {
		// The holder may have become unreachable since the refusal, so that the next handshake succeeds.
		own := c.transport.getOwnHolder()
		own.Address = c.transport.config.AdvertiseAddress
		isObsolete := own.canReplace(h.Refusal.Holder, !h.Refusal.IsHolderAnswering)
		if !isObsolete {
			h.Refusal.Sender = h.Node
			async.TrySend(c.transport.refusals, *h.Refusal)
		}
		// A dialer repeats an obsolete Refusal until it admits this process. If it had to be admitted without one,
		// two nodes that have refused each other would never connect.
		if !isObsolete || !c.isInbound {
			return fmt.Errorf("%w: node %q has recorded the one at %s", errSuperseded, h.Name, h.Refusal.Holder.Address)
		}
	}
	h.Holder.Address = address
	if err := c.admitHolder(h.Node, h.Holder); err != nil {
		return err
	}
	c.transport.getRemoteNode(h.Node).recordHandshake(address, c)
	return nil
}
