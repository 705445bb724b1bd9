package admin

import (
	"context"
	"fmt"
	"iter"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/repair/inspection"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/replica"
)

const (
	maxDamageLimit = 100_000
	// damagePageSize is the number of chunks for which ListDamage asks the other storage nodes at a time.
	damagePageSize = inventory.PageSize
)

// ListDamage joins the missing sets of each shard's replicas to find the chunks with few copies. An unreadable copy counts.
// Retiring members and former voters count only for a chunk without another copy, so a chunk may have more copies than it says,
// but never fewer known ones.
func (s *Server) ListDamage(ctx context.Context, request *adminapi.DamageRequest) (*adminapi.DamageList, error) {
	if request.Limit < 1 || request.Limit > maxDamageLimit {
		return nil, newBadRequest("limit is %d, expected 1 to %d", request.Limit, maxDamageLimit)
	}
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	bucket, err := findBucketFilter(o.Map, request.Bucket)
	if err != nil {
		return nil, err
	}
	namer := newChunkNamer(o.Map)
	list := &adminapi.DamageList{Chunks: []adminapi.DamagedChunk{}, Shards: []adminapi.GroupStatus{}}
	for _, shard := range o.ListGroups()[1:] {
		exactNodes, incompleteNodes := listHolders(shard)
		if len(exactNodes) <= request.MaxCopyCount {
			list.Shards = append(list.Shards, shard.BuildStatus())
		}
		if err := s.addDamagedMembers(ctx, list, request, o.Map, shard, bucket); err != nil {
			return nil, err
		}
		if list.IsTruncated || len(exactNodes)-len(incompleteNodes) > request.MaxCopyCount {
			continue
		}
		var page []missingChunk
		flushPage := func() {
			for index, copyCount := range s.countCopies(ctx, o.Map, shard, len(exactNodes), page) {
				if copyCount <= request.MaxCopyCount {
					list.Chunks = append(list.Chunks, adminapi.DamagedChunk{ChunkName: namer.nameChunk(shard.ID, page[index].Damage), CopyCount: copyCount})
				}
			}
			page, list.IsTruncated = nil, len(list.Chunks) > request.Limit
		}
		for missing, err := range s.joinMissingSets(ctx, shard.ID, bucket, incompleteNodes) {
			if err != nil {
				return nil, err
			}
			if len(exactNodes)-missing.nodeCount <= request.MaxCopyCount {
				page = append(page, missing)
			}
			if len(page) == damagePageSize {
				if flushPage(); list.IsTruncated {
					break
				}
			}
		}
		flushPage()
	}
	list.Chunks = list.Chunks[:min(len(list.Chunks), request.Limit)]
	return list, nil
}

// countCopies returns the number of copies of each of chunks on the holderCount nodes of listHolders.
// Where that is zero, it counts the copies on the running nodes that are no body targets of shard.
func (s *Server) countCopies(ctx context.Context, m *cluster.Map, shard *health.Group, holderCount int, chunks []missingChunk) (counts []int) {
	var lostIDs []chunk.ID
	for _, missing := range chunks {
		if missing.nodeCount == holderCount {
			lostIDs = append(lostIDs, missing.ID)
		}
	}
	var targets []cluster.NodeID
	for _, member := range shard.Membership.ListBodyTargets() {
		targets = append(targets, member.Node())
	}
	others := holders.FindFormer(ctx, s.config.Endpoint, m, targets, &holders.Request{Shard: shard.ID, IDs: lostIDs})
	for _, missing := range chunks {
		count := holderCount - missing.nodeCount
		if count == 0 {
			count, others = len(others[0]), others[1:]
		}
		counts = append(counts, count)
	}
	return counts
}

// listHolders returns the nodes whose missing set is exact, and those of them whose missing set may not be empty.
func listHolders(shard *health.Group) (exactNodes, incompleteNodes []cluster.NodeID) {
	for _, member := range shard.Membership.ListBodyTargets() {
		if report := shard.GetReport(member); hasExactMissingSet(report) {
			exactNodes = append(exactNodes, member.Node())
			if !report.IsComplete {
				incompleteNodes = append(incompleteNodes, member.Node())
			}
		}
	}
	return exactNodes, incompleteNodes
}

func hasExactMissingSet(report *replica.Report) bool {
	return report != nil && report.Membership.Generation > 0 && !report.Backlog.IsScanRequired
}

// missingChunk is a chunk and the number of nodes that are known to have no intact copy of it.
type missingChunk struct {
	inventory.Damage
	nodeCount int
}

// missingSetReader pages through the missing set of one replica.
type missingSetReader struct {
	node     cluster.NodeID
	request  inspection.Request
	buffered []inventory.Damage
	isDone   bool
}

// fillBuffer leaves buffered empty only at the end of the set.
func (r *missingSetReader) fillBuffer(ctx context.Context, s *Server) error {
	for len(r.buffered) == 0 && !r.isDone {
		page, err := s.inspectPage(ctx, r.node, new(r.request))
		if err != nil {
			return fmt.Errorf("list the missing bodies of shard %s on node %s: %w", r.request.Shard, r.node, err)
		}
		r.buffered, r.request.After, r.isDone = page.Damaged, page.Last, page.IsDone
	}
	return nil
}

// joinMissingSets yields, in ID order, each chunk that any of nodes lacks. It holds one page of each node at a time.
func (s *Server) joinMissingSets(ctx context.Context, shard cluster.GroupID, bucket cluster.BucketID, nodes []cluster.NodeID) iter.Seq2[missingChunk, error] {
	readers := make([]*missingSetReader, len(nodes))
	for index, node := range nodes {
		readers[index] = &missingSetReader{node: node, request: inspection.Request{Shard: shard, Bucket: bucket}}
	}
	return func(yield func(missingChunk, error) bool) {
		for {
			var lowest *inventory.Damage
			for _, reader := range readers {
				if err := reader.fillBuffer(ctx, s); err != nil {
					yield(missingChunk{}, err)
					return
				}
				if len(reader.buffered) > 0 && (lowest == nil || reader.buffered[0].ID.Compare(lowest.ID) < 0) {
					lowest = &reader.buffered[0]
				}
			}
			if lowest == nil || !yield(missingChunk{*lowest, consumeChunk(readers, lowest.ID)}, nil) {
				return
			}
		}
	}
}

// consumeChunk advances the readers that are at id, and returns the number of them whose copy is absent or corrupt.
func consumeChunk(readers []*missingSetReader, id chunk.ID) (count int) {
	for _, reader := range readers {
		if len(reader.buffered) > 0 && reader.buffered[0].ID == id {
			if !reader.buffered[0].IsUnreadable {
				count++
			}
			reader.buffered = reader.buffered[1:]
		}
	}
	return count
}
