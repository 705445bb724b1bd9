package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

type messageKind uint8

const (
	kindStore messageKind = iota
	kindRead
	kindCommit
	kindAppend
	kindGetTerm
	kindAnswer
)

// message precedes Size bytes of a piece, which is at most chunk.MaxPieceSize bytes of an object.
type message struct {
	Kind                       messageKind
	ObjectID                   uint64
	Offset, Size, ObjectLength int64
	Key                        chunk.Key
	Hash                       chunk.Hash
}

func (m *message) isLast() bool { return m.Offset+m.Size == m.ObjectLength }

// announcer is implemented by the connections of transport.OSNetwork.
type announcer interface{ AnnounceBytes(size int) }

// freeList is a stack, so that the element most likely in a processor's cache is used next.
type freeList[T any] struct {
	mutex    sync.Mutex
	elements []T
}

func (l *freeList[T]) take(create func() T) T {
	l.mutex.Lock()
	if last := len(l.elements) - 1; last >= 0 {
		defer l.mutex.Unlock()
		element := l.elements[last]
		l.elements = l.elements[:last]
		return element
	}
	l.mutex.Unlock()
	return create()
}

func (l *freeList[T]) add(element T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.elements = append(l.elements, element)
}

// peer is a connection that carries one request at a time, so that no goroutine passes a message to another.
type peer struct {
	net.Conn
	nodeIndex int
	encoded   []byte
}

func newPeer(connection net.Conn, nodeIndex int) *peer {
	return &peer{connection, nodeIndex, make([]byte, binary.Size(message{}))}
}

func (p *peer) sendMessage(m message, piece []byte) {
	_, err := binary.Encode(p.encoded, binary.LittleEndian, &m)
	requireNoError(err)
	p.Conn.(announcer).AnnounceBytes(len(p.encoded) + len(piece))
	for _, data := range [][]byte{p.encoded, piece} {
		_, err = p.Write(data)
		requireNoError(err)
	}
}

func (p *peer) readBytes(output []byte) {
	_, err := io.ReadFull(p, output)
	requireNoError(err)
}

func (p *peer) receiveMessage() (m message) {
	p.readBytes(p.encoded)
	_, err := binary.Decode(p.encoded, binary.LittleEndian, &m)
	requireNoError(err)
	return m
}

func (n *node) takePeer(nodeIndex int) *peer {
	return n.idlePeers[nodeIndex].take(func() *peer {
		connection, err := n.network.Dial(context.Background(), formatAddress(n.PeerPort+nodeIndex))
		requireNoError(err)
		return newPeer(connection, nodeIndex)
	})
}

func (n *node) releasePeer(p *peer) { n.idlePeers[p.nodeIndex].add(p) }

func (n *node) startCall(nodeIndex int, m message) *peer {
	p := n.takePeer(nodeIndex)
	p.sendMessage(m, nil)
	return p
}

func (n *node) finishCall(p *peer) {
	p.receiveMessage()
	n.releasePeer(p)
}

// startQuorum finishes calls and, unless it is nil, runs local. The returned function waits for a majority of them.
func (n *node) startQuorum(calls []*peer, local func()) (wait func()) {
	finished := make(chan struct{}, replicaCount)
	run := func(task func()) {
		task()
		finished <- struct{}{}
	}
	for _, p := range calls {
		go run(func() { n.finishCall(p) })
	}
	if local != nil {
		go run(local)
	}
	return func() {
		for range replicaCount/2 + 1 {
			<-finished
		}
	}
}
