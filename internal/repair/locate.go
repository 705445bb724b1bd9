package repair

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/schedule"
)

const (
	// maxBatchBytes and maxBatchBodyCount bound one fetch, unless it has a single body.
	maxBatchBytes     = 4 << 20
	maxBatchBodyCount = 128
	// minBatchCount is the number of batches that fit in the service's memory.
	minBatchCount = 8
	// fullCopyCount is the number of copies from which a fetch is a move.
	fullCopyCount = 3
	// maxLocatedPeerCount is the width of chunkLocation.holders.
	maxLocatedPeerCount = 64
)

// peerList holds the nodes that may have bodies of a shard.
type peerList struct {
	// peers are the other members and hosts. lastResorts are former holders, later incarnations of gone nodes, and then
	// this node, which may have a copy in quarantine or on a disk that is out of service.
	peers, lastResorts []cluster.NodeID
}

func (w *worker) listPeers() (list peerList) {
	s := w.service
	self, clusterMap := s.config.Endpoint.Node(), s.config.Maps.GetMap()
	nodes := s.host.ListPeers(w.group.ID(), w.group.GetStatus().Membership)
	for _, node := range nodes {
		if clusterMap == nil || !clusterMap.IsGone(node) {
			list.peers = append(list.peers, node)
		} else if record := clusterMap.Nodes[node]; record != nil {
			// A node that lost only its metadata still has the bodies, even if it has no replica of their shard.
			later := clusterMap.FindNode(record.Name)
			if later != nil && later.ID != self && !slices.Contains(nodes, later.ID) && !slices.Contains(list.lastResorts, later.ID) {
				list.lastResorts = append(list.lastResorts, later.ID)
			}
		}
	}
	list.lastResorts = append(list.lastResorts, self)
	return list
}

// chunkLocation is equal for the chunks that can share a batch. It is a hint: a batch asks every node if it has to.
type chunkLocation struct {
	priority schedule.Priority
	// holders has a bit for each of peerList.peers that has the body.
	holders uint64
}

// planBatches asks the peers which of chunks they have, and groups the chunks by their risk and their holders.
func (w *worker) planBatches(ctx context.Context, chunks []inventory.Body) (batches []*batch) {
	s, list := w.service, w.listPeers()
	request := &holders.Request{Shard: w.group.ID(), IDs: inventory.ListIDs(chunks)}
	responses, hasAnswer := w.locatePage(ctx, list.peers[:min(len(list.peers), maxLocatedPeerCount)], request)
	// A node whose peers are all silent is probably cut off, and would only dial the whole cluster.
	if hasAnswer || len(list.peers) == 0 {
		list.lastResorts = append(s.findFormerHolders(ctx, list, request, responses), list.lastResorts...)
	}
	maxBytes := min(maxBatchBytes, s.config.MemoryBytes/minBatchCount)
	openBatches := map[chunkLocation]*batch{}
	for index, row := range chunks {
		location := list.locateChunk(s.config.Endpoint.Node(), row.ID, index, responses)
		b := openBatches[location]
		if b == nil || len(b.chunks) == maxBatchBodyCount || b.job.MemoryBytes+getMemoryBytes(row) > maxBytes {
			b = w.newBatch(list, location)
			openBatches[location], batches = b, append(batches, b)
		}
		b.addChunk(row)
	}
	return batches
}

// locatePage does not let a slow peer limit a long walk to one page for each of its round trips.
func (w *worker) locatePage(ctx context.Context, peers []cluster.NodeID, request *holders.Request) ([]*holders.Response, bool) {
	if len(request.IDs) < maxBatchBodyCount {
		return holders.Locate(ctx, w.service.config.Endpoint, peers, request)
	}
	return w.predictor.Locate(ctx, w.service.config.Endpoint, peers, request)
}

// findFormerHolders returns the storage nodes outside list that have a body of request which none of peerResponses has.
func (s *Service) findFormerHolders(ctx context.Context, list peerList, request *holders.Request, peerResponses []*holders.Response) []cluster.NodeID {
	unlocated := &holders.Request{Shard: request.Shard}
	for index, id := range request.IDs {
		if !slices.ContainsFunc(peerResponses, func(response *holders.Response) bool { return response.HasBody[index] }) {
			unlocated.IDs = append(unlocated.IDs, id)
		}
	}
	clusterMap := s.config.Maps.GetMap()
	if clusterMap == nil {
		return nil
	}
	nodes := slices.Concat(holders.FindFormer(ctx, s.config.Endpoint, clusterMap, slices.Concat(list.peers, list.lastResorts), unlocated)...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// locateChunk evaluates the element at index of each peer's response.
//
// A chunk with one copy needs a second soon, but not a third. So the replicas that lack such chunks divide them,
// in runs of about a second of uploads, and each gives PriorityOneCopy to its own part.
func (l peerList) locateChunk(self cluster.NodeID, id chunk.ID, index int, responses []*holders.Response) (location chunkLocation) {
	fetcherCount, ownRank := uint64(1), uint64(0)
	for peerIndex, response := range responses {
		if response.HasBody[index] {
			location.holders |= 1 << peerIndex
		} else if response.CanFetch {
			if fetcherCount++; l.peers[peerIndex] < self {
				ownRank++
			}
		}
	}
	switch copyCount := bits.OnesCount64(location.holders); {
	case copyCount >= fullCopyCount:
		location.priority = schedule.PriorityMove
	case copyCount == 1 && id.Sequence()/uint64(time.Second)%fetcherCount == ownRank:
		location.priority = schedule.PriorityOneCopy
	default:
		location.priority = schedule.PriorityTwoCopies
	}
	return location
}

// drawPeer returns a random peer of a random replica, other than excluded.
func (s *Service) drawPeer(excluded cluster.NodeID) (node cluster.NodeID, isFound bool) {
	if workers := s.listWorkers(); len(workers) > 0 {
		peers := slices.Clone(workers[rand.N(len(workers))].listPeers().peers)
		if peers = slices.DeleteFunc(peers, func(peer cluster.NodeID) bool { return peer == excluded }); len(peers) > 0 {
			return peers[rand.N(len(peers))], true
		}
	}
	return 0, false
}
