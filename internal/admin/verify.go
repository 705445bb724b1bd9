package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inspection"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/replica"
)

const (
	// verifyStepDuration is how long ContinueVerify starts new pages.
	verifyStepDuration   = 2 * time.Second
	pageTimeout          = 2 * time.Minute
	pageAttemptCount     = 3
	pageRetryDelay       = 200 * time.Millisecond
	verifyWorkersPerNode = 4
)

var (
	errUnconfirmedReplica = errors.New("the replica has not caught up with a leader, so it may not know every chunk")
	errNonVoter           = errors.New("the node's replica lacks bodies and is no longer a voter")
)

// Verify runs a verification from its start to its end.
func (s *Server) Verify(ctx context.Context, request *adminapi.VerifyRequest) (*adminapi.Verification, error) {
	verification, err := s.StartVerify(ctx, request)
	for err == nil && len(verification.Pending) > 0 {
		verification, err = s.ContinueVerify(ctx, verification)
	}
	return verification, err
}

// StartVerify lists the replicas to verify: the voters, and the targets that should already be voters.
// Learners of planned moves and retiring members are excluded, because they are not expected to be complete.
// The outgoing voter of a joint configuration is retiring too, and may be removed at any time.
func (s *Server) StartVerify(ctx context.Context, request *adminapi.VerifyRequest) (*adminapi.Verification, error) {
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	if _, err := findBucketFilter(o.Map, request.Bucket); err != nil {
		return nil, err
	}
	if request.Node != "" {
		if _, err := findNode(o.Map, request.Node); err != nil {
			return nil, err
		}
	}
	v := &adminapi.Verification{
		VerifyRequest: *request, ClusterID: health.FormatClusterID(o.Map.ClusterID), FormatVersion: cluster.SupportedVersion,
		BadCopies: []adminapi.BadCopy{}, Pending: []adminapi.VerifyCursor{}, Failed: []adminapi.VerifyCursor{},
	}
	v.BadMetadata, v.HasMetadata = []adminapi.BadMetadata{}, request.Bucket == ""
	if v.HasMetadata {
		v.Pending = append(v.Pending, listMetadataCursors(o, request.Node)...)
	}
	for _, shard := range o.ListGroups()[1:] {
		addShardCursors(v, o.Map, shard)
	}
	return v, nil
}

// addShardCursors adds the bodies and the fragments of shard to v.
func addShardCursors(v *adminapi.Verification, m *cluster.Map, shard *health.Group) {
	if shard.Placement.Split != nil {
		v.ChildShards = append(v.ChildShards, uint32(shard.ID))
	}
	addFragmentCursors(v, m, shard)
	for _, cursor := range listCursors(m, shard) {
		if v.Node == "" || v.Node == cursor.Node {
			v.Pending = append(v.Pending, cursor)
			v.ExpectedCopyCount += shard.GetNewestReport().ChunkCount
		}
	}
}

// followSplits follows the last page. It adds the shards that were split off meanwhile, whose chunks their parents may have removed unread.
func (s *Server) followSplits(ctx context.Context, v *adminapi.Verification) error {
	m, _, err := s.observer.GetNewestMap(ctx)
	isNew := func(id cluster.GroupID) bool {
		return m.GetPlacement(id).GetSplitPhase() != 0 && !slices.Contains(v.ChildShards, uint32(id))
	}
	if err != nil || !slices.ContainsFunc(m.ListShards(), isNew) {
		return err
	}
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return err
	}
	for _, cursor := range listMetadataCursors(o, v.Node) {
		if v.HasMetadata && cursor.Kind == adminapi.VerifyState && isNew(cluster.GroupID(cursor.Shard)) {
			v.Pending = append(v.Pending, cursor)
		}
	}
	for _, shard := range o.ListGroups()[1:] {
		if isNew(shard.ID) {
			addShardCursors(v, o.Map, shard)
		}
	}
	return nil
}

// listCursors returns a cursor at the start of each replica of shard that is expected to be complete.
func listCursors(m *cluster.Map, shard *health.Group) (cursors []adminapi.VerifyCursor) {
	var nodeIDs []uint64
	for _, node := range shard.ListNodes() {
		isRebuilding := shard.Placement.Reason == cluster.MoveRebuild && slices.Contains(shard.Placement.Nodes, node)
		if isRebuilding || slices.Contains(shard.Membership.Voters, shard.Membership.FindMember(node)) {
			nodeIDs = append(nodeIDs, uint64(node))
		}
	}
	for _, id := range nodeIDs {
		name := health.GetNodeName(m, cluster.NodeID(id))
		cursors = append(cursors, adminapi.VerifyCursor{
			Node: name, NodeID: id, Shard: uint32(shard.ID), ShardNodeIDs: nodeIDs,
			Generation: shard.Membership.Generation, IsVoter: shard.Membership.IsVoter(shard.Membership.FindMember(cluster.NodeID(id))),
		})
	}
	return cursors
}

// followMoves replaces each failed cursor whose replica has moved with cursors on the shard's new nodes.
// If its node is still listed in a later membership, the replica may have left and returned, so it is read again from the start.
func (s *Server) followMoves(ctx context.Context, v *adminapi.Verification) {
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return // The cursors stay failed.
	}
	cursorsByShard := map[uint32][]adminapi.VerifyCursor{}
	for _, shard := range o.ListGroups()[1:] {
		cursorsByShard[uint32(shard.ID)] = listCursors(o.Map, shard)
	}
	v.Failed = slices.DeleteFunc(v.Failed, func(failed adminapi.VerifyCursor) (hasMoved bool) {
		if failed.Kind == adminapi.VerifyFragments && int(failed.Shard) < len(o.Map.Shards) {
			return followHolderMove(v, failed, listFragmentCursors(o.Map, o.GetGroup(cluster.GroupID(failed.Shard))))
		}
		if failed.Kind != adminapi.VerifyBodies {
			return failed.Kind == adminapi.VerifyFiles && o.Map.IsGone(cluster.NodeID(failed.NodeID))
		}
		current := cursorsByShard[failed.Shard]
		isListed := slices.ContainsFunc(current, failed.IsSameReplica)
		for _, cursor := range current {
			hasReturned := cursor.IsSameReplica(failed) && cursor.Generation > failed.Generation
			if hasReturned || !isListed && !slices.Contains(failed.ShardNodeIDs, cursor.NodeID) {
				hasMoved = true
				if (v.Node == "" || v.Node == cursor.Node) && !slices.ContainsFunc(v.Pending, cursor.IsSameReplica) {
					v.Pending = append(v.Pending, cursor)
				}
			}
		}
		return hasMoved
	})
}

// ContinueVerify advances the pending replicas for a few seconds, on all their nodes concurrently. It modifies v.
func (s *Server) ContinueVerify(ctx context.Context, v *adminapi.Verification) (*adminapi.Verification, error) {
	m, _, err := s.observer.GetNewestMap(ctx)
	if err != nil {
		return nil, err
	}
	if clusterID := health.FormatClusterID(m.ClusterID); v.ClusterID != clusterID {
		return nil, newBadRequest("the verification belongs to cluster %q, and this is cluster %s", v.ClusterID, clusterID)
	}
	needsVersion5 := func(shard *cluster.Placement) bool { return shard.Split != nil || len(shard.HolderSets) > 0 }
	if v.FormatVersion < cluster.Version5 && slices.ContainsFunc(m.Shards, needsVersion5) {
		return nil, newBadRequest("a release before 0.5.0 has started or resumed this verification, and cannot follow splits or fragments; start it again with `kavrel verify` of release %s", releaseNumber)
	}
	step := &verifyStep{
		server: s, clusterMap: m, namer: newChunkNamer(m), deadline: time.Now().Add(verifyStepDuration),
		verification: v, queues: map[uint64][]adminapi.VerifyCursor{},
	}
	if step.bucket, err = findBucketFilter(m, v.Bucket); err != nil {
		return nil, err
	}
	for _, cursor := range v.Pending {
		if len(cursor.After) != 0 && len(cursor.After) != len(chunk.ID{}) {
			return nil, newBadRequest("the cursor of shard %d on %q has %d bytes, expected %d", cursor.Shard, cursor.Node, len(cursor.After), len(chunk.ID{}))
		}
		step.queues[cursor.NodeID] = append(step.queues[cursor.NodeID], cursor)
	}
	failedCount := len(v.Failed)
	step.run(ctx)
	if len(v.Failed) > failedCount {
		s.followMoves(ctx, v)
	}
	if len(v.Pending) == 0 {
		err = s.followSplits(ctx, v)
	}
	return v, cmp.Or(err, ctx.Err())
}

type verifyStep struct {
	server     *Server
	clusterMap *cluster.Map
	namer      chunkNamer
	bucket     cluster.BucketID
	deadline   time.Time

	mutex        sync.Mutex
	verification *adminapi.Verification
	// queues has the unfinished replicas of each node that no worker holds.
	queues map[uint64][]adminapi.VerifyCursor
}

func (step *verifyStep) run(ctx context.Context) {
	var workers sync.WaitGroup
	step.mutex.Lock()
	for node := range step.queues {
		for range verifyWorkersPerNode {
			workers.Go(func() {
				for cursor, isFound := step.takeCursor(node); isFound; cursor, isFound = step.takeCursor(node) {
					isDone, err := step.advanceCursor(ctx, &cursor)
					step.returnCursor(cursor, isDone, err)
				}
			})
		}
	}
	step.mutex.Unlock()
	workers.Wait()
	step.verification.Pending = []adminapi.VerifyCursor{}
	for _, queue := range step.queues {
		step.verification.Pending = append(step.verification.Pending, queue...)
	}
}

func (step *verifyStep) takeCursor(node uint64) (cursor adminapi.VerifyCursor, isFound bool) {
	step.mutex.Lock()
	defer step.mutex.Unlock()
	queue := step.queues[node]
	if len(queue) == 0 || !time.Now().Before(step.deadline) {
		return cursor, false
	}
	step.queues[node] = queue[:len(queue)-1]
	return queue[len(queue)-1], true
}

// returnCursor queues an unfinished cursor again, or records its failure.
func (step *verifyStep) returnCursor(cursor adminapi.VerifyCursor, isDone bool, err error) {
	step.mutex.Lock()
	defer step.mutex.Unlock()
	if cursor.Error = ""; err != nil {
		cursor.Error = err.Error()
		step.verification.Failed = append(step.verification.Failed, cursor)
	} else if !isDone {
		step.queues[cursor.NodeID] = append(step.queues[cursor.NodeID], cursor)
	}
}

// advanceCursor verifies one page and moves cursor behind it.
func (step *verifyStep) advanceCursor(ctx context.Context, cursor *adminapi.VerifyCursor) (isDone bool, err error) {
	switch cursor.Kind {
	case adminapi.VerifyBodies:
		return step.verifyBodies(ctx, cursor)
	case adminapi.VerifyFragments:
		return step.verifyFragments(ctx, cursor)
	case adminapi.VerifyFiles:
		return step.verifyFile(ctx, cursor)
	case adminapi.VerifyState:
		return step.compareState(ctx, cursor)
	}
	return false, fmt.Errorf("the cursor has the unknown kind %q", cursor.Kind)
}

func (step *verifyStep) verifyBodies(ctx context.Context, cursor *adminapi.VerifyCursor) (isDone bool, err error) {
	request := &inspection.Request{Shard: cluster.GroupID(cursor.Shard), Bucket: step.bucket, IsRehash: true}
	copy(request.After[:], cursor.After)
	if len(cursor.After) == 0 {
		cursor.IsUnconfirmed = !step.server.waitUntilCurrent(ctx, cluster.NodeID(cursor.NodeID), request.Shard)
	}
	page, err := step.server.inspectPage(ctx, cluster.NodeID(cursor.NodeID), request)
	if err != nil {
		return false, err
	}
	hasBadBody := slices.ContainsFunc(page.Damaged, func(damage inventory.Damage) bool { return damage.IsCorrupt || damage.IsUnreadable })
	if cursor.IsVoter && page.IsNonVoter && len(page.Damaged) > 0 && !hasBadBody {
		// A learner or a retiring member may lack bodies. The cursor stays failed unless followMoves replaces it.
		return false, errNonVoter
	}
	step.mutex.Lock()
	defer step.mutex.Unlock()
	v := step.verification
	v.CopyCount += page.ChunkCount
	v.ByteCount += page.ByteCount
	for _, damage := range page.Damaged {
		step.addDamage(cursor, damage)
	}
	if cursor.After = page.Last[:]; page.IsDone && cursor.IsUnconfirmed {
		// A resumed verification reads the replica again.
		cursor.After = nil
		return false, errUnconfirmedReplica
	}
	return page.IsDone, nil
}

// addDamage records a bad copy or fragment. The caller holds step.mutex.
func (step *verifyStep) addDamage(cursor *adminapi.VerifyCursor, damage inventory.Damage) {
	v := step.verification
	bad := adminapi.BadCopy{ChunkName: step.namer.nameChunk(cluster.GroupID(cursor.Shard), damage), Node: cursor.Node, State: adminapi.CopyMissing}
	if damage.IsCorrupt {
		bad.State = adminapi.CopyCorrupt
		v.CorruptCount++
	} else if damage.IsUnreadable {
		bad.State = adminapi.CopyUnreadable
		v.UnreadableCount++
	} else {
		v.MissingCount++
	}
	if len(v.BadCopies) < adminapi.MaxListedBadCopies {
		v.BadCopies = append(v.BadCopies, bad)
	}
}

// waitUntilCurrent reports whether the node's replica of shard has applied every entry that was committed before the call.
func (s *Server) waitUntilCurrent(ctx context.Context, node cluster.NodeID, shard cluster.GroupID) bool {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	for {
		report, err := retryPage(ctx, func(ctx context.Context) (*replica.Report, error) {
			return replica.GetReport.Call(ctx, s.config.Endpoint, node, &replica.ReportRequest{Shard: shard})
		})
		if err != nil || report.IsCurrent || !async.Sleep(ctx, pageRetryDelay) {
			return err == nil && report.IsCurrent
		}
	}
}

func (s *Server) inspectPage(ctx context.Context, node cluster.NodeID, request *inspection.Request) (*inspection.Result, error) {
	return retryPage(ctx, func(ctx context.Context) (*inspection.Result, error) {
		return replica.VerifyChunks.Call(ctx, s.config.Endpoint, node, request)
	})
}

func retryPage[Page any](ctx context.Context, fetchPage func(context.Context) (Page, error)) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		page, err := fetchPage(ctx)
		if err == nil || attempt == pageAttemptCount || !async.Sleep(ctx, pageRetryDelay) {
			return page, err
		}
	}
}

// chunkNamer maps bucket IDs to names.
type chunkNamer map[cluster.BucketID]string

func newChunkNamer(m *cluster.Map) chunkNamer {
	namer := chunkNamer{}
	for name, bucket := range m.Buckets {
		namer[bucket.ID] = name
	}
	return namer
}

func (n chunkNamer) nameChunk(shard cluster.GroupID, damage inventory.Damage) adminapi.ChunkName {
	bucket, isKnown := n[damage.Bucket]
	if !isKnown {
		bucket = fmt.Sprintf("(deleted bucket %x)", uint64(damage.Bucket))
	}
	return adminapi.ChunkName{Shard: uint32(shard), ChunkID: damage.ID.String(), Bucket: bucket, Key: damage.Key}
}
