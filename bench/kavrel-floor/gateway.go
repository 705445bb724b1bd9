package main

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/md5"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// ServeHTTP answers 200 to every request that is neither a PUT with a body nor a GET.
func (n *node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	objectID := xxh3.HashString(request.URL.Path)
	if request.Method == http.MethodGet {
		n.getObject(writer, request, objectID)
	} else if request.Method == http.MethodPut && request.ContentLength > 0 {
		n.putObject(writer, request, objectID)
	}
}

func applyCipher(m *message, output, input []byte) {
	blockCipher, err := aes.NewCipher(m.Key[:])
	requireNoError(err)
	counter := binary.BigEndian.AppendUint64(make([]byte, 8, aes.BlockSize), uint64(m.Offset/aes.BlockSize))
	cipher.NewCTR(blockCipher, counter).XORKeyStream(output, input)
}

// putObject finishes all passes over a piece while that is in the processor's cache.
func (n *node) putObject(writer http.ResponseWriter, request *http.Request, objectID uint64) {
	replicas := n.listReplicas(objectID)
	var peers []*peer
	var local *objectWriter
	for _, nodeIndex := range replicas {
		if nodeIndex == n.Index {
			local = &objectWriter{node: n}
		} else {
			peers = append(peers, n.takePeer(nodeIndex))
		}
	}
	m, digest := message{Kind: kindStore, ObjectID: objectID, ObjectLength: request.ContentLength}, md5.New()
	rand.Read(m.Key[:])
	var waitForCopies func()
	for ; m.Offset < m.ObjectLength; m.Offset += m.Size {
		m.Size = min(m.ObjectLength-m.Offset, chunk.MaxPieceSize)
		content, piece := buffer.Get(int(m.Size)), buffer.Get(int(m.Size))
		_, err := io.ReadFull(request.Body, content.Bytes())
		requireNoError(err)
		applyCipher(&m, piece.Bytes(), content.Bytes())
		m.Hash = chunk.ComputeHash(piece.Bytes())
		for _, p := range peers {
			p.sendMessage(m, piece.Bytes())
		}
		var writeLocal func()
		if header := m; local != nil {
			writeLocal = func() { local.writePiece(header, piece) }
		} else {
			piece.Release()
		}
		if m.isLast() {
			waitForCopies = n.startQuorum(peers, writeLocal)
		} else if writeLocal != nil {
			writeLocal()
		}
		digest.Write(content.Bytes())
		content.Release()
	}
	switch waitForCopies(); {
	case n.BodiesOnly:
	case replicas[0] == n.Index:
		n.commitEntry(objectID)
	default:
		n.finishCall(n.startCall(replicas[0], message{Kind: kindCommit, ObjectID: objectID}))
	}
	writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, digest.Sum(nil)))
}

// getObject has no cache. A linearizable read needs the leader and one more voter, of which this node may be one.
func (n *node) getObject(writer http.ResponseWriter, request *http.Request, objectID uint64) {
	replicas := n.listReplicas(objectID)
	replicaIndex := slices.Index(replicas[:], n.Index)
	var witness *peer
	if !n.BodiesOnly {
		witnessIndex := replicas[1]
		if replicaIndex > 0 {
			witnessIndex = replicas[0]
		}
		witness = n.startCall(witnessIndex, message{Kind: kindGetTerm})
	}
	sendPiece := func(m message, piece []byte) {
		requireHash(&m, piece)
		if applyCipher(&m, piece, piece); m.Offset == 0 {
			writer.Header().Set("Content-Length", strconv.FormatInt(m.ObjectLength, 10))
			writer.Header().Set("Content-Type", "binary/octet-stream")
			if witness != nil {
				n.finishCall(witness)
			}
		}
		request.Context().Value(connectionKey{}).(announcer).AnnounceBytes(len(piece))
		_, _ = writer.Write(piece) // The client counts an incomplete body as an error.
	}
	if replicaIndex >= 0 {
		n.readObject(objectID, sendPiece)
		return
	}
	leader := n.startCall(replicas[0], message{Kind: kindRead, ObjectID: objectID})
	defer n.releasePeer(leader)
	for isFinished := false; !isFinished; {
		m := leader.receiveMessage()
		piece := buffer.Get(int(m.Size))
		leader.readBytes(piece.Bytes())
		sendPiece(m, piece.Bytes())
		piece.Release()
		isFinished = m.isLast()
	}
}
