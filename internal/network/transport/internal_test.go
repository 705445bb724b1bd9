package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func encodeFrame(f *frame) []byte {
	encoded := f.appendTo(nil)
	for _, body := range f.Bodies {
		if body != nil {
			encoded = append(encoded, body.Bytes()...)
		}
	}
	return encoded
}

func FuzzFrameReader(f *testing.F) {
	f.Add(encodeFrame(&frame{kind: framePing, id: 7}))
	f.Add(encodeFrame(&frame{kind: frameRequest, id: 1, method: "echo", Message: Message{
		Header: []byte("header"), Bodies: []*buffer.Buffer{buffer.Copy([]byte("body")), nil, buffer.Get(0)},
	}}))
	f.Add(bytes.Repeat([]byte{0xff}, 40))
	f.Fuzz(func(t *testing.T, data []byte) {
		source := bytes.NewReader(data)
		reader := frameReader{source: source, rawSource: source}
		if reader.readPrefix() != nil {
			return
		}
		message, err := reader.readMessage(nil)
		if err != nil {
			return
		}
		defer buffer.ReleaseAll(message.Bodies)
		parsed := &frame{kind: reader.kind, id: reader.id, method: string(reader.method), Message: message}
		require.NoError(t, parsed.validate())
		require.Equal(t, data[:len(data)-source.Len()], encodeFrame(parsed))
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add((&hello{ClusterID: 1, Node: 2, Name: "name", Address: "host:1", Class: ClassRepair}).encode())
	f.Add((&hello{Node: 2, Class: classCount}).encode())
	f.Add((&hello{ClusterID: 2, Node: 2}).encode())
	f.Add((&hello{}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := readHello(bytes.NewReader(data), &cluster.Map{ClusterID: 1}); err == nil {
			require.NotZero(t, h.Node)
			require.Less(t, h.Class, Class(classCount))
			require.LessOrEqual(t, uint64(h.ClusterID), uint64(1))
		}
	})
}

func TestMemberOfAnEarlierReleaseIsIncompatibleOnceTheVersionRises(t *testing.T) {
	encoded := (&hello{ClusterID: 1, Node: 1, SupportedVersion: cluster.Version3}).encode()
	_, err := readHello(bytes.NewReader(encoded), &cluster.Map{ClusterID: 1, ClusterVersion: cluster.Version3})
	require.NoError(t, err)
	_, err = readHello(bytes.NewReader(encoded), &cluster.Map{ClusterID: 1, ClusterVersion: cluster.Version4})
	require.ErrorIs(t, err, ErrIncompatible)
}

func TestObsoleteReleaseIsIncompatibleAtItsOwnVersion(t *testing.T) {
	for _, version := range []uint32{0, cluster.Version2} {
		encoded := (&hello{ClusterID: 1, Node: 1, SupportedVersion: version}).encode()
		_, err := readHello(bytes.NewReader(encoded), &cluster.Map{ClusterID: 1, ClusterVersion: version})
		require.ErrorIs(t, err, ErrObsoleteRelease)
	}
}

func TestOtherWireVersionIsIncompatible(t *testing.T) {
	encoded := (&hello{Node: 1}).encode()
	binary.LittleEndian.PutUint16(encoded, wireVersion+1)
	_, err := readHello(bytes.NewReader(encoded), &cluster.Map{})
	require.ErrorIs(t, err, ErrIncompatible)
}

func TestHeaderIsAllocatedAsItArrives(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readGrowing(bytes.NewReader([]byte("truncated")), nil, maxHeaderSize)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxHeaderSize/8))
}

func TestLateTicksAreNotSilence(t *testing.T) {
	node := &Transport{metrics: newMetrics(nil)}
	c := node.newConnection(ClassMetadata, nil)
	node.connections = map[*connection]struct{}{c: {}}
	c.scheduleCheck()
	for range 2 * silenceTicks {
		node.checkConnections(false)
	}
	require.NoError(t, c.closeReason)
	for range silenceTicks {
		node.checkConnections(true)
	}
	require.ErrorIs(t, c.closeReason, errSilent)
}

func TestQueueAllowanceExtendsTheSilenceOfAConnection(t *testing.T) {
	const allowanceTicks = 12
	node := &Transport{metrics: newMetrics(nil), examiner: &examiner{}}
	node.SetLogHooks(LogHooks{GetQueueAllowance: func(cluster.NodeID) time.Duration { return allowanceTicks * tickInterval }})
	c := node.newConnection(ClassMetadata, nil)
	c.monitorState.silentTicks = silenceTicks + allowanceTicks - 1
	require.False(t, c.isSilent(silenceTicks))
	c.monitorState.silentTicks++
	require.True(t, c.isSilent(silenceTicks))
}

// WriteRawFrames authenticates to the acceptor of raw as node 9 and writes data.
func WriteRawFrames(t testing.TB, raw net.Conn, secret, data []byte) {
	tlsConfig, err := newTLSConfig([][]byte{secret})
	require.NoError(t, err)
	stream := tls.Client(raw, tlsConfig)
	require.NoError(t, stream.Handshake())
	// The acceptor may close the connection before it has read all of data.
	_, _ = stream.Write(append((&hello{Node: 9}).encode(), data...))
}

// BlockHandshakes holds all handshake permits of node until the result is called.
func BlockHandshakes(node *Transport) (unblock func()) {
	for range cap(node.handshakeSemaphore) {
		node.handshakeSemaphore <- struct{}{}
	}
	return func() {
		for range cap(node.handshakeSemaphore) {
			<-node.handshakeSemaphore
		}
	}
}

// CountResumedConnections returns the number of established connections of node that resumed a session.
func CountResumedConnections(node *Transport) (count int) {
	for _, c := range node.listConnections() {
		if c.isEstablished.Load() && c.stream.ConnectionState().DidResume {
			count++
		}
	}
	return count
}

// ListSeedFrames returns a valid frame of each kind and of two invalid kinds.
func ListSeedFrames() (frames [][]byte) {
	for kind := range frameCredit + 2 {
		frames = append(frames, encodeFrame(&frame{kind: kind, id: 1, method: "block", Message: Message{
			Header: []byte("header"), Bodies: []*buffer.Buffer{buffer.Copy([]byte("body")), nil},
		}}))
	}
	return frames
}

// CallAndKeepConnection is like CallAddress, but leaves its connection open.
func CallAndKeepConnection(ctx context.Context, node *Transport, address, method string) error {
	c := node.newConnection(ClassMetadata, nil)
	node.startConnection(c, func() error { return c.dial(address) })
	call := PendingCall{method: method, connection: c}
	call.submit(ctx, Message{})
	_, err := call.waitForResult(ctx)
	return err
}
