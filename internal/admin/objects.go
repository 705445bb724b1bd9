package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/intents"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// keyShard is the shard of one object key.
type keyShard struct {
	*health.Group
	server     *Server
	clusterMap *cluster.Map
	bucket     *cluster.Bucket
	// isMapConfirmed means that the control leader had no newer map.
	isMapConfirmed bool
}

func (s *Server) observeKeyShard(ctx context.Context, bucketName, key string) (*keyShard, error) {
	m, isConfirmed, err := s.observer.GetNewestMap(ctx)
	if err != nil {
		return nil, err
	}
	bucket, err := findBucket(m, bucketName)
	if err != nil {
		return nil, err
	}
	return &keyShard{s.observer.ObserveGroup(ctx, m, m.LocateKey(bucket, key), nil), s, m, bucket, isConfirmed}, nil
}

func (k *keyShard) newNoLeaderError() error {
	return newError(http.StatusServiceUnavailable, "shard %s has no leader; see `kavrel status`", k.ID)
}

func (k *keyShard) runQuery(ctx context.Context, query *object.Query) (*object.QueryResult, error) {
	if k.GetLeader() == 0 {
		return nil, k.newNoLeaderError()
	}
	result, err := k.server.config.Shards.Query(ctx, shardclient.SelectRange(k.clusterMap, k.ID), query)
	if err != nil {
		return nil, fmt.Errorf("query shard %s: %w", k.ID, err)
	}
	return result, result.Error.AsError()
}

// checkCopies rehashes the chunks on each of nodes, and returns the states by chunk and then by node.
func (k *keyShard) checkCopies(ctx context.Context, nodes []cluster.NodeID, ids []chunk.ID) [][]adminapi.CopyState {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	answers, _ := observer.CallNodes(ctx, k.server.observer, k.clusterMap, slices.DeleteFunc(slices.Clone(nodes), k.clusterMap.IsGone),
		func(node cluster.NodeID) (*[]adminapi.CopyState, error) {
			return checkCopiesMethod.Call(ctx, k.server.config.Endpoint, node, &checkRequest{Shard: k.ID, Chunks: ids, AcceptsUnreadable: true})
		})
	states := make([][]adminapi.CopyState, len(ids))
	for index := range ids {
		for _, node := range nodes {
			state := adminapi.CopyUnknown
			if answer := answers[node]; answer != nil {
				state = (*answer)[index]
			} else if k.clusterMap.IsGone(node) {
				state = adminapi.CopyMissing
			}
			states[index] = append(states[index], state)
		}
	}
	return states
}

// LocateObject names the shard and nodes of an object, and rehashes every copy of up to
// object.MaxExtentsPerResult of its chunks. It names the shard even if that has no leader.
func (s *Server) LocateObject(ctx context.Context, request *adminapi.LocateRequest) (*adminapi.Location, error) {
	versionID, err := object.ParseVersionID(request.VersionID)
	if err != nil {
		return nil, err
	}
	shard, err := s.observeKeyShard(ctx, request.Bucket, request.Key)
	if err != nil {
		return nil, err
	}
	get := &object.GetQuery{VersionID: versionID}
	if request.Offset > 0 {
		get.Range = &object.Range{First: request.Offset, Last: -1}
	}
	location := &adminapi.Location{Shard: shard.BuildStatus(), Chunks: []adminapi.ChunkLocation{}}
	result, err := shard.runQuery(ctx, &object.Query{Bucket: shard.bucket.ID, Key: request.Key, Get: get})
	if err != nil {
		location.Error = err.Error()
		return location, nil
	}
	location.VersionID, location.Size = result.Version.GetVersionID().String(), result.Version.Size
	stripes, err := shard.locateStripes(ctx, result.Extents)
	if err != nil {
		return nil, err
	}
	var ids []chunk.ID
	for _, extent := range result.Extents {
		if stripes[extent.Reference.ID] == nil {
			ids = append(ids, extent.Reference.ID)
		}
	}
	statesByChunk := shard.checkCopies(ctx, shard.ListNodes(), ids)
	formerReplicas := shard.addFormerCopies(ctx, ids, statesByChunk)
	location.Shard = shard.BuildCheckedStatus(statesByChunk)
	location.Shard.Replicas = append(location.Shard.Replicas, formerReplicas...)
	for index, extent := range result.Extents {
		row := adminapi.ChunkLocation{
			ChunkID: extent.Reference.ID.String(), Offset: extent.Offset, Size: int64(extent.Reference.GetContentSize()),
			Copies: []adminapi.CopyState{}, Stripe: stripes[extent.Reference.ID],
		}
		if row.Stripe == nil {
			row.Copies, statesByChunk = statesByChunk[0], statesByChunk[1:]
		} else if !row.Stripe.IsReadable && location.Shard.Health.Compare(adminapi.HealthUnavailable) < 0 {
			location.Shard.Health, location.Shard.Reason = adminapi.HealthUnavailable, "too few fragments of a chunk can be read"
		}
		if location.Chunks = append(location.Chunks, row); index == len(result.Extents)-1 && extent.GetEnd() < location.Size {
			location.NextOffset = extent.GetEnd()
		}
	}
	return location, nil
}

// addFormerCopies asks the nodes outside ListNodes if a chunk has no good copy in statesByChunk.
// It returns those that have a good copy of any of ids, and appends their states.
func (k *keyShard) addFormerCopies(ctx context.Context, ids []chunk.ID, statesByChunk [][]adminapi.CopyState) (replicas []adminapi.ReplicaStatus) {
	if !slices.ContainsFunc(statesByChunk, func(states []adminapi.CopyState) bool { return !slices.Contains(states, adminapi.CopyGood) }) {
		return nil
	}
	nodes := holders.ListCandidates(k.clusterMap, k.ListNodes())
	formerStates := k.checkCopies(ctx, nodes, ids)
	for nodeIndex, node := range nodes {
		if slices.ContainsFunc(formerStates, func(states []adminapi.CopyState) bool { return states[nodeIndex] == adminapi.CopyGood }) {
			replicas = append(replicas, adminapi.ReplicaStatus{Node: health.GetNodeName(k.clusterMap, node), NodeID: node.String(), Role: adminapi.RoleFormer, IsAnswering: true})
			for index := range ids {
				statesByChunk[index] = append(statesByChunk[index], formerStates[index][nodeIndex])
			}
		}
	}
	return replicas
}

// WriteOff deletes each version and upload of a key that has a chunk without any copy. It first makes every storage node
// confirm that, so it refuses while one cannot read its copy, or is silent and not among request.IgnoredNodes.
// It also refuses while an excluded node runs that is not among them. If the key has a lost intent, it aborts only that.
func (s *Server) WriteOff(ctx context.Context, request *adminapi.WriteOffRequest) (*adminapi.WriteOffResult, error) {
	shard, err := s.observeKeyShard(ctx, request.Bucket, request.Key)
	if err != nil {
		return nil, err
	}
	if err := s.checkExcludedNodes(ctx, shard.clusterMap, request.IgnoredNodes); err != nil {
		return nil, err
	}
	result := &adminapi.WriteOffResult{VersionIDs: []string{}, UploadIDs: []string{}, SparesDownloads: true}
	if result.HasInterruptedWrite, err = shard.writeOffIntent(ctx, request); err != nil {
		return nil, err
	} else if result.HasInterruptedWrite {
		return result, nil
	}
	owners, err := shard.findLostOwners(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(owners) == 0 {
		return nil, newError(http.StatusConflict, "no version or upload of %q has a chunk that is known to be lost; `kavrel object locate` checks its copies", request.Key)
	}
	for _, owner := range owners {
		if owner.Sequence != 0 {
			result.VersionIDs = append(result.VersionIDs, owner.VersionID.String())
		} else {
			result.UploadIDs = append(result.UploadIDs, owner.UploadID.String())
		}
		if !request.IsDryRun {
			if err := shard.proposeWriteOff(ctx, owner); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

// checkExcludedNodes returns an error unless ignoredNames has every running node that a recovery has excluded, because those
// cannot be asked for their copies. Each other element of ignoredNames must be a node of m.
func (s *Server) checkExcludedNodes(ctx context.Context, m *cluster.Map, ignoredNames []string) error {
	var names []string
	if m.RecoveryID != 0 {
		o, err := s.observer.Observe(ctx, observer.ReportTimeout)
		if err != nil {
			return err
		}
		names = o.ListExcludedStorageNodes()
	}
	for _, name := range ignoredNames {
		if _, err := findNode(m, name); err != nil && !slices.Contains(names, name) {
			return err
		}
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(ignoredNames, name) }); len(names) == 0 {
		return nil
	}
	return newError(http.StatusConflict, "a recovery has excluded %s, which may have a copy; add each again with its body disks, "+
		"as docs/operations.md says under A node is excluded, or give up its copies with --ignore-node %s",
		strings.Join(names, ", "), strings.Join(slices.Concat(ignoredNames, names), ","))
}

// writeOffIntent reports whether request.Key has an intent without any copy, and aborts it unless request.IsDryRun is set.
func (k *keyShard) writeOffIntent(ctx context.Context, request *adminapi.WriteOffRequest) (bool, error) {
	if k.GetLeader() == 0 {
		return false, k.newNoLeaderError()
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	response, err := intents.WriteOff.Call(ctx, k.server.config.Endpoint, k.GetLeader().Node(),
		&intents.WriteOffRequest{Shard: k.ID, Bucket: k.bucket.ID, Key: request.Key, IsDryRun: request.IsDryRun})
	switch {
	case err != nil:
		return false, fmt.Errorf("write off the interrupted write of %q in shard %s: %w", request.Key, k.ID, err)
	case len(response.AwaitedNodes) > 0:
		return false, newError(http.StatusConflict, "an interrupted write of %q may still have a copy, and waits for %s; see `kavrel status`",
			request.Key, health.GetNodeName(k.clusterMap, response.AwaitedNodes[0]))
	case response.IsLost && !request.IsDryRun:
		k.server.config.Logger.Warn("wrote off an interrupted write", "bucket", k.bucket.Name, "key", request.Key)
	}
	return response.IsLost, nil
}

// checkSilentNodes returns an error unless the operator has given up each of nodes whose state is unknown.
// A member of the shard must answer or be removed.
func (k *keyShard) checkSilentNodes(nodes []cluster.NodeID, states []adminapi.CopyState, ignoredNames []string) error {
	var names []string
	for index, node := range nodes {
		switch name := health.GetNodeName(k.clusterMap, node); {
		case states[index] != adminapi.CopyUnknown:
		case slices.Contains(k.ListNodes(), node):
			return newError(http.StatusConflict, "%[1]s does not answer and may have a copy; start it, or run `kavrel node remove --force %[1]s`", name)
		case !slices.Contains(ignoredNames, name):
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return newError(http.StatusConflict, "no answer from %s, which may have a copy from a former replica; start or reconnect each, or give up its copies with --ignore-node %s",
		strings.Join(names, ", "), strings.Join(slices.Concat(ignoredNames, names), ","))
}

// findLostOwners starts from the leader's missing set, which must contain every lost chunk.
// The other missing sets add the chunks whose only copy the leader cannot read, so that the error names that cause.
func (k *keyShard) findLostOwners(ctx context.Context, request *adminapi.WriteOffRequest) (owners []object.ChunkOwner, err error) {
	if k.GetLeader() == 0 {
		return nil, k.newNoLeaderError()
	}
	if !k.isMapConfirmed {
		return nil, newError(http.StatusServiceUnavailable, "the control group has not confirmed the list of nodes that may have a copy; restore its majority first")
	}
	if err := k.rescueCopies(ctx); err != nil {
		return nil, err
	}
	lostIDs, err := k.listLostMembers(ctx, request)
	if err != nil {
		return nil, err
	}
	members := k.ListNodes()
	otherNodes := holders.ListCandidates(k.clusterMap, members)
	nodes := slices.Concat(otherNodes, members)
	_, incompleteNodes := listHolders(k.Group)
	if leader := k.GetLeader().Node(); !slices.Contains(incompleteNodes, leader) {
		incompleteNodes = append(incompleteNodes, leader)
	}
	for missing, err := range k.server.joinMissingSets(ctx, k.ID, k.bucket.ID, incompleteNodes) {
		if err != nil {
			return nil, err
		}
		if missing.Key != request.Key {
			continue
		}
		// A former voter deletes its copy once a member has fetched it, so the members are asked last.
		ids := []chunk.ID{missing.ID}
		states := slices.Concat(k.checkCopies(ctx, otherNodes, ids)[0], k.checkCopies(ctx, members, ids)[0])
		if slices.Contains(states, adminapi.CopyGood) {
			continue
		}
		if err := k.checkSilentNodes(nodes, states, request.IgnoredNodes); err != nil {
			return nil, err
		}
		if index := slices.Index(states, adminapi.CopyUnreadable); index >= 0 {
			return nil, newError(http.StatusConflict, "%[1]s may have a copy that it cannot read; make its disk readable (see `kavrel status`), "+
				"or give that disk up by mounting an empty one or dropping its --body-dir", health.GetNodeName(k.clusterMap, nodes[index]))
		}
		if k.clusterMap.ClusterVersion >= cluster.Version5 {
			// Its copies may have been released since the missing set was read.
			result, err := k.runQuery(ctx, &object.Query{ChunkStripe: &missing.ID})
			if err != nil {
				return nil, err
			} else if result.Stripe != nil {
				continue
			}
		}
		lostIDs = append(lostIDs, missing.ID)
	}
	for _, id := range lostIDs {
		result, err := k.runQuery(ctx, &object.Query{ChunkOwner: &id})
		if err != nil {
			return nil, err
		}
		if owner := *result.ChunkOwner; (owner.Sequence != 0 || owner.UploadID != object.UploadID{}) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners, nil
}

func (k *keyShard) proposeWriteOff(ctx context.Context, owner object.ChunkOwner) error {
	result, err := k.server.config.Shards.ProposeCommand(ctx, shardclient.SelectRange(k.clusterMap, k.ID), &object.Command{WriteOff: &owner})
	if err != nil {
		return fmt.Errorf("write off %q in shard %s: %w", owner.Key, k.ID, err)
	}
	if result.Error != nil {
		return result.Error
	}
	k.server.config.Logger.Warn("wrote off an object", "bucket", k.bucket.Name, "key", owner.Key, "version", owner.VersionID.String())
	return nil
}
