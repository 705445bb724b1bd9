package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

const (
	replicaCount = 3
	growthSize   = 16 << 20
)

type node struct {
	options
	network      *transport.OSNetwork
	idlePeers    []freeList[*peer]
	idleSegments freeList[*segment]
	idleLogs     freeList[*segment]
	// objects maps an object ID to its []storedPiece.
	objects sync.Map
}

// segment is a file that one request writes at a time.
type segment struct {
	disk.File
	isInMemory bool
	end, size  int64
}

type storedPiece struct {
	message
	segment       *segment
	segmentOffset int64
}

// listReplicas returns the node indexes of an object. The first is its leader.
func (n *node) listReplicas(objectID uint64) (indexes [replicaCount]int) {
	for index := range indexes {
		indexes[index] = (int(objectID>>32) + index) % n.Nodes
	}
	return indexes
}

func (n *node) createSegment() *segment {
	file, err := disk.OS{}.Create(filepath.Join(n.Dir, fmt.Sprintf("%016x", rand.Uint64())))
	requireNoError(err)
	usage, err := disk.OS{}.GetUsage(n.Dir)
	requireNoError(err)
	return &segment{File: file, isInMemory: usage.IsInMemory}
}

// appendPiece extends the file as the chunk store does.
func (s *segment) appendPiece(m message, piece *buffer.Buffer) storedPiece {
	data, offset := piece.AlignedBytes(), s.end
	if s.end += int64(len(data)); s.end > s.size {
		if s.isInMemory {
			requireNoError(s.Truncate(s.size + growthSize))
		} else {
			requireNoError(s.Allocate(s.size, growthSize))
		}
		s.size += growthSize
	}
	requireNoError(s.WriteAt(offset, data))
	return storedPiece{m, s, offset}
}

// objectWriter stores the pieces of one object.
type objectWriter struct {
	node    *node
	segment *segment
	pieces  []storedPiece
}

func (w *objectWriter) writePiece(m message, piece *buffer.Buffer) {
	defer piece.Release()
	if w.segment == nil {
		w.segment = w.node.idleSegments.take(w.node.createSegment)
	}
	if w.pieces = append(w.pieces, w.segment.appendPiece(m, piece)); m.isLast() {
		requireNoError(w.segment.Sync())
		w.node.objects.Store(m.ObjectID, w.pieces)
		w.node.idleSegments.add(w.segment)
		w.segment, w.pieces = nil, nil
	}
}

// readObject passes each piece to consume, which borrows it.
func (n *node) readObject(objectID uint64, consume func(message, []byte)) {
	pieces, isFound := n.objects.Load(objectID)
	if !isFound {
		requireNoError(fmt.Errorf("object %016x is absent", objectID))
	}
	for _, stored := range pieces.([]storedPiece) {
		piece := buffer.Get(int(stored.Size))
		requireNoError(stored.segment.ReadAt(stored.segmentOffset, piece.AlignedBytes()))
		consume(stored.message, piece.Bytes())
		piece.Release()
	}
}

// syncLog overwrites one block, which is the cheapest durable write.
func (n *node) syncLog() {
	file, entry := n.idleLogs.take(n.createSegment), buffer.Get(buffer.Alignment)
	requireNoError(file.WriteAt(0, entry.Bytes()))
	requireNoError(file.Sync())
	entry.Release()
	n.idleLogs.add(file)
}

// commitEntry has the messages and syncs of one Raft entry.
func (n *node) commitEntry(objectID uint64) {
	replicas, entry := n.listReplicas(objectID), message{Kind: kindAppend}
	n.startQuorum([]*peer{n.startCall(replicas[1], entry), n.startCall(replicas[2], entry)}, n.syncLog)()
}

func requireHash(m *message, piece []byte) {
	if chunk.ComputeHash(piece) != m.Hash {
		requireNoError(fmt.Errorf("object %016x at offset %d: %w", m.ObjectID, m.Offset, chunk.ErrCorrupt))
	}
}

func (n *node) acceptPeers(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		requireNoError(err)
		go n.servePeer(newPeer(connection, 0))
	}
}

func (n *node) servePeer(p *peer) {
	for writer := (objectWriter{node: n}); ; {
		switch m := p.receiveMessage(); m.Kind {
		case kindStore:
			piece := buffer.Get(int(m.Size))
			p.readBytes(piece.Bytes())
			requireHash(&m, piece.Bytes())
			if writer.writePiece(m, piece); !m.isLast() {
				continue
			}
		case kindRead:
			n.readObject(m.ObjectID, p.sendMessage)
			continue
		case kindCommit:
			n.commitEntry(m.ObjectID)
		case kindAppend:
			n.syncLog()
		default:
		}
		p.sendMessage(message{Kind: kindAnswer}, nil)
	}
}
