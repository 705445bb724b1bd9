package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	// maxUncheckedChunkCount spares a small upload the round trip of checkSpace.
	maxUncheckedChunkCount = 4
	spaceCheckTimeout      = time.Second
)

// checkSpace refuses an upload of size bytes that no quorum of its shard can store. Its chunks would otherwise fill
// the disks until their epochs close. Only a measurement that started after the call counts against the upload.
func (u *upload) checkSpace(ctx context.Context, size int64) error {
	g, m := u.gateway, u.gateway.GetMap()
	if size <= maxUncheckedChunkCount*int64(m.ChunkSize) || m.ClusterVersion < cluster.Version5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, spaceCheckTimeout)
	defer cancel()
	shard := g.shards.Resolve(u.target)
	fullNodes := g.listNodesWithoutSpace(ctx, shard.GetLikelyMembership(), size)
	if len(fullNodes) == 0 {
		return nil
	}
	// The shard may have moved, or be moving, to nodes with space.
	refreshTime := g.shards.GetUptime()
	shard.RefreshRoute(ctx)
	if !shard.HasRouteSince(refreshTime) || shard != g.shards.Resolve(u.target) || !g.GetMap().GetPlacement(shard.GetShard()).IsSettled() ||
		hasQuorumWithout(shard.GetRoute().Membership, fullNodes) {
		return nil
	}
	return object.ErrInsufficientStorage.WithMessage("The upload has %d bytes, and %d of its replicas have less free space. Delete objects or add capacity.", size, len(fullNodes))
}

// listNodesWithoutSpace returns nodes that have reported less than size bytes and that no quorum of membership can omit.
// It returns nil as soon as a quorum has the space, or if the answers decide nothing.
func (g *Gateway) listNodesWithoutSpace(ctx context.Context, membership cluster.Membership, size int64) (fullNodes []cluster.NodeID) {
	type answer struct {
		target cluster.ReplicaID
		isFull bool
	}
	targets := membership.ListBodyTargets()
	answers := make(chan answer, len(targets))
	for _, target := range targets {
		go func() {
			response, err := shardrpc.MeasureSpace.Call(ctx, g.endpoint, target.Node(), &peer.Empty{})
			answers <- answer{target, err == nil && response.WritableBytes < size}
		}()
	}
	var otherTargets []cluster.ReplicaID
	for range targets {
		if received := <-answers; received.isFull {
			fullNodes = append(fullNodes, received.target.Node())
		} else {
			otherTargets = append(otherTargets, received.target)
		}
		if membership.HasQuorum(otherTargets) {
			return nil
		} else if !hasQuorumWithout(membership, fullNodes) {
			return fullNodes
		}
	}
	return nil
}

func hasQuorumWithout(membership cluster.Membership, nodes []cluster.NodeID) bool {
	return membership.HasQuorum(slices.DeleteFunc(membership.ListBodyTargets(), func(target cluster.ReplicaID) bool { return slices.Contains(nodes, target.Node()) }))
}
