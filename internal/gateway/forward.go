package gateway

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// forwarder stages a sealed body at the other nodes of its shard while the client still sends it, so that StoreBody
// carries only its end. Its owner calls its methods sequentially.
type forwarder struct {
	gateway *Gateway
	// position has the offset of the next fragment.
	position shardrpc.StagingPosition
	streams  map[cluster.NodeID]*fragmentStream
}

// fragmentStream is the part of a forwarder for one node.
type fragmentStream struct {
	// ctx ends when a fragment has failed or none is needed any longer.
	ctx           context.Context
	cancel        context.CancelFunc
	confirmedMask atomic.Uint64
	// end is set by takeStream.
	end shardrpc.StagingPosition
}

// startForwarder returns nil if too many bodies are being forwarded. That keeps the staging memory of the replicas
// from overflowing.
func (g *Gateway) startForwarder(target shardclient.Target, maxSize int) *forwarder {
	if !g.forwardedBytes.TryAcquire(int64(maxSize)) {
		return nil
	}
	f := &forwarder{g, shardrpc.StagingPosition{StreamID: rand.Uint64(), MaxSize: uint32(maxSize)}, map[cluster.NodeID]*fragmentStream{}}
	for _, member := range g.shards.Resolve(target).GetLikelyMembership().ListBodyTargets() {
		if node := member.Node(); node != g.endpoint.Node() && g.isResponsive(node) && !g.shards.IsAvoided(node) {
			stream := &fragmentStream{}
			stream.ctx, stream.cancel = context.WithCancel(g.tasks.Context())
			f.streams[node] = stream
		}
	}
	return f
}

func copyCiphertext(ciphertext []byte) *buffer.Buffer {
	copied := buffer.Copy(ciphertext)
	copied.MarkCiphertext()
	return copied
}

// sendFragments sends the whole fragments of prefix that it has not sent before. It does not wait.
func (f *forwarder) sendFragments(prefix []byte) {
	g := f.gateway
	for ; int(f.position.Offset)+shardrpc.FragmentSize <= len(prefix); f.position.Offset += shardrpc.FragmentSize {
		position, fragment := f.position, copyCiphertext(prefix[f.position.Offset:][:shardrpc.FragmentSize])
		for node, stream := range f.streams {
			fragment.Retain()
			g.tasks.Go(func() {
				defer fragment.Release()
				if _, _, err := shardrpc.StageFragment.CallWithBodies(stream.ctx, g.endpoint, node, &position, fragment); err != nil {
					stream.cancel()
				} else {
					stream.confirmedMask.Or(1 << (position.Offset / shardrpc.FragmentSize))
				}
			})
		}
		fragment.Release()
	}
}

// takeStream passes the stream to node, if there is one, to a call of sendBody. f may be nil.
func (f *forwarder) takeStream(node cluster.NodeID) *fragmentStream {
	if f == nil || f.position.Offset == 0 || f.streams[node] == nil {
		return nil
	}
	stream := f.streams[node]
	delete(f.streams, node)
	stream.end = f.position
	return stream
}

// close cancels the streams that were not taken. Their fragments expire. f may be nil.
func (f *forwarder) close() {
	if f == nil {
		return
	}
	for _, stream := range f.streams {
		stream.cancel()
	}
	f.gateway.forwardedBytes.Release(int64(f.position.MaxSize))
}

// sendBody calls StoreBody with the bytes that stream, which may be nil, has not staged.
func (g *Gateway) sendBody(ctx context.Context, node cluster.NodeID, request *shardrpc.StoreRequest, body *buffer.Buffer, stream *fragmentStream) (*shardrpc.StoreResponse, error) {
	if stream != nil {
		defer context.AfterFunc(ctx, stream.cancel)()
		staged, remainder := *request, copyCiphertext(body.Bytes()[stream.end.Offset:])
		staged.Staged, stream.end.ConfirmedMask = &stream.end, stream.confirmedMask.Load()
		response, _, err := shardrpc.StoreBody.CallWithBodies(stream.ctx, g.endpoint, node, &staged, remainder)
		remainder.Release()
		stream.cancel()
		if ctx.Err() != nil || err == nil && response.Refusal != shardrpc.RefusalNotStaged {
			return response, err
		}
	}
	response, _, err := shardrpc.StoreBody.CallWithBodies(ctx, g.endpoint, node, request, body)
	if stream != nil && err == nil {
		g.metrics.resentBodies.Inc()
	}
	return response, err
}
