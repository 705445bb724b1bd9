// Package transporttest provides an in-memory network with faults, and connected endpoints for tests.
// Both work inside and outside a testing/synctest bubble.
package transporttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

// Conditions slow down what a host sends, except for ReceiveBytesPerSecond.
type Conditions struct {
	// Each write is delayed by Delay plus a random duration of up to Jitter. Bytes keep their order.
	Delay, Jitter time.Duration
	// BytesPerSecond is shared by all connections of the host. Zero is unlimited.
	BytesPerSecond int64
	// ReceiveBytesPerSecond, unless zero, makes all that the host receives wait in one queue, as at a switch's port.
	ReceiveBytesPerSecond int64
	// MaxWriteBytes, unless zero, models a path that drops large packets: a longer write stalls its direction of the connection.
	MaxWriteBytes int
}

// link is a direction between two host names.
type link struct{ from, to string }

// Network connects hosts. An address has the form "host:port". Faults apply to host names, and so outlast a restart.
type Network struct {
	// mutex protects the network and all its hosts, listeners and sockets.
	mutex sync.Mutex
	// changed is signalled when a blocked Dial or Accept may be able to continue.
	changed           sync.Cond
	random            *rand.Rand
	hosts             map[string]*Host
	defaultConditions Conditions
	conditions        map[string]Conditions
	blockedLinks      map[link]int
	blockedDials      map[link]bool
	linkDelays        map[link]time.Duration
	isolatedHosts     map[string]bool
}

// NewNetwork returns a network without faults. The seed determines its jitter.
func NewNetwork(seed uint64) *Network {
	n := &Network{
		random: rand.New(rand.NewPCG(seed, 0)), hosts: map[string]*Host{}, conditions: map[string]Conditions{},
		blockedDials: map[link]bool{},
		blockedLinks: map[link]int{}, linkDelays: map[link]time.Duration{}, isolatedHosts: map[string]bool{},
	}
	n.changed.L = &n.mutex
	return n
}

// update runs change with the mutex held and wakes everything that is blocked.
func (n *Network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// change may remove listeners. Their waiters run only after it.
	for _, host := range n.hosts {
		for _, l := range host.listeners {
			l.changed.Broadcast()
		}
	}
	change()
	n.changed.Broadcast()
	for _, host := range n.hosts {
		for s := range host.sockets {
			s.changed.Broadcast()
		}
	}
}

// SetConditions sets the conditions of the named hosts or, if there is none, of all hosts.
func (n *Network) SetConditions(conditions Conditions, hostNames ...string) {
	n.update(func() {
		if len(hostNames) == 0 {
			n.defaultConditions = conditions
			clear(n.conditions)
		}
		for _, name := range hostNames {
			n.conditions[name] = conditions
		}
	})
}

// SetDelayBetween adds delay to both directions between each host of side and each host of otherSide.
func (n *Network) SetDelayBetween(side, otherSide []string, delay time.Duration) {
	n.update(func() {
		for _, name := range side {
			for _, otherName := range otherSide {
				n.linkDelays[link{name, otherName}], n.linkDelays[link{otherName, name}] = delay, delay
			}
		}
	})
}

// Block stalls the bytes that one host sends to another, and dials between them, until Unblock or Heal.
func (n *Network) Block(from, to string) { n.update(func() { n.blockedLinks[link{from, to}]++ }) }

// Unblock ends one Block. The link stays blocked while another one applies to it.
func (n *Network) Unblock(from, to string) {
	n.update(func() { n.blockedLinks[link{from, to}] = max(n.blockedLinks[link{from, to}]-1, 0) })
}

// Partition blocks both directions between each host of side and each host of otherSide.
func (n *Network) Partition(side, otherSide []string) {
	n.update(func() {
		for _, name := range side {
			for _, otherName := range otherSide {
				n.blockedLinks[link{name, otherName}]++
				n.blockedLinks[link{otherName, name}]++
			}
		}
	})
}

// Isolate blocks both directions between the named host and every other host.
func (n *Network) Isolate(hostName string) { n.update(func() { n.isolatedHosts[hostName] = true }) }

// Reconnect ends the isolation of the named host.
func (n *Network) Reconnect(hostName string) { n.update(func() { delete(n.isolatedHosts, hostName) }) }

// Heal ends all blocks. Stalled bytes arrive if their connection is still open. Conditions stay.
func (n *Network) Heal() {
	n.update(func() {
		clear(n.blockedLinks)
		clear(n.blockedDials)
		clear(n.isolatedHosts)
	})
}

// ResetConnections breaks all connections of the named host at both ends and drops the bytes in flight.
func (n *Network) ResetConnections(hostName string) {
	n.update(func() {
		if host := n.hosts[hostName]; host != nil {
			host.resetLocked(true)
		}
	})
}

func (n *Network) isBlockedLocked(from, to string) bool {
	return from != to && (n.blockedLinks[link{from, to}] > 0 || n.isolatedHosts[from] || n.isolatedHosts[to])
}

func (n *Network) getConditionsLocked(hostName string) Conditions {
	if conditions, exists := n.conditions[hostName]; exists {
		return conditions
	}
	return n.defaultConditions
}

func (n *Network) drawDelayLocked(from, to string) time.Duration {
	conditions := n.getConditionsLocked(from)
	return conditions.Delay + n.linkDelays[link{from, to}] + time.Duration(n.random.Int64N(int64(conditions.Jitter)+1))
}

// Host is one run of a machine, from StartHost to its crash. It implements transport.Network.
type Host struct {
	network   *Network
	name      string
	listeners map[string]*listener
	sockets   map[*socket]struct{}
	// transmitEndTime is when the bytes written so far have left the host, and receiveEndTime when those for it have arrived.
	transmitEndTime, receiveEndTime time.Time
	isCrashed, isSilent             bool
}

// StartHost starts the named host. An earlier run of that name ends as by CrashSilently: its Host stays unusable,
// and each of its peers gets a reset when it next writes.
func (n *Network) StartHost(name string) *Host {
	host := &Host{network: n, name: name, listeners: map[string]*listener{}, sockets: map[*socket]struct{}{}}
	n.update(func() {
		if previous := n.hosts[name]; previous != nil {
			previous.crashLocked(false)
			previous.isSilent = false
		}
		n.hosts[name] = host
	})
	return host
}

// Crash acts like a killed process: connections are reset and dials are refused.
func (h *Host) Crash() { h.network.update(func() { h.crashLocked(true) }) }

// CrashSilently acts like a power loss: peers receive no reset, and dials stall until the next StartHost.
func (h *Host) CrashSilently() { h.network.update(func() { h.crashLocked(false) }) }

func (h *Host) crashLocked(isAnnounced bool) {
	h.isCrashed, h.isSilent = true, !isAnnounced && h.network.hosts[h.name] == h
	h.resetLocked(isAnnounced)
}

func (h *Host) resetLocked(isAnnounced bool) {
	for s := range h.sockets {
		s.failLocked(syscall.ECONNRESET)
		if isAnnounced {
			s.peer.failLocked(syscall.ECONNRESET)
		}
	}
}

// Listen binds the port of address on this host.
func (h *Host) Listen(address string) (net.Listener, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.listeners[port] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	h.listeners[port] = &listener{changed: sync.Cond{L: &h.network.mutex}, host: h, port: port}
	return h.listeners[port], nil
}

// Dial connects to address after one round trip.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	n := h.network
	defer context.AfterFunc(ctx, func() { broadcast(&n.changed) })()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if delay := n.drawDelayLocked(h.name, name) + n.drawDelayLocked(name, h.name); delay > 0 {
		n.mutex.Unlock()
		async.Sleep(ctx, delay)
		n.mutex.Lock()
	}
	for {
		target := n.hosts[name]
		switch {
		case ctx.Err() != nil:
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		case h.isCrashed:
			return nil, fmt.Errorf("dial %s: %w", address, syscall.ENETDOWN)
		case n.blockedDials[link{h.name, name}] || n.isBlockedLocked(h.name, name) || n.isBlockedLocked(name, h.name) || target != nil && target.isSilent:
			n.changed.Wait()
		case target == nil || target.isCrashed || target.listeners[port] == nil:
			return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
		default:
			dialer, acceptor := newSocketLocked(h, "0"), newSocketLocked(target, port)
			dialer.peer, acceptor.peer = acceptor, dialer
			target.listeners[port].backlog = append(target.listeners[port].backlog, acceptor)
			target.listeners[port].changed.Broadcast()
			return dialer, nil
		}
	}
}

type listener struct {
	host    *Host
	port    string
	backlog []*socket
	changed sync.Cond
}

func (l *listener) Accept() (net.Conn, error) {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for l.host.listeners[l.port] == l && !l.host.isCrashed {
		if len(l.backlog) > 0 {
			s := l.backlog[0]
			l.backlog = l.backlog[1:]
			return s, nil
		}
		l.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.network.update(func() {
		if l.host.listeners[l.port] == l {
			delete(l.host.listeners, l.port)
		}
		for _, s := range l.backlog {
			s.closeLocked()
		}
		l.backlog = nil
	})
	return nil
}

func (l *listener) Addr() net.Addr { return address(net.JoinHostPort(l.host.name, l.port)) }

type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }

func broadcast(condition *sync.Cond) {
	condition.L.Lock()
	defer condition.L.Unlock()
	condition.Broadcast()
}

// waitUntil waits for a signal on condition or for the earliest of wakeTimes that is not zero.
func waitUntil(condition *sync.Cond, wakeTimes ...time.Time) {
	for _, wakeTime := range wakeTimes {
		if !wakeTime.IsZero() {
			defer time.AfterFunc(time.Until(wakeTime), func() { broadcast(condition) }).Stop()
		}
	}
	condition.Wait()
}

// BlockDials makes new connections from one host to another time out until Heal, as a firewall with connection tracking does.
func (n *Network) BlockDials(from, to string) {
	n.update(func() { n.blockedDials[link{from, to}] = true })
}
