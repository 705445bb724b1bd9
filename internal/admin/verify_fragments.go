package admin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// maxRestartCount ends the cursor of a node whose map never agrees with this node's.
const maxRestartCount = 8

var (
	errNoHolders = errors.New("the shard has stripes without holders")
	errSlotMoved = errors.New("the node's map does not give it the slots that it had")
)

// listFragmentCursors returns a cursor at the start of the slots of each holder of shard that is expected to be
// complete. A set without holders gets one without a node, which fails.
func listFragmentCursors(m *cluster.Map, shard *health.Group) (cursors []adminapi.VerifyCursor) {
	slotCounts := map[uint64]int{}
	for _, set := range shard.ListHolderSets() {
		if len(set.Slots) == 0 {
			slotCounts[0]++
		}
		for _, slot := range set.Slots {
			slotCounts[uint64(slot.GetResponsibleNode())]++
		}
	}
	nodeIDs := slices.Sorted(maps.Keys(slotCounts))
	for _, id := range nodeIDs {
		cursors = append(cursors, adminapi.VerifyCursor{
			Kind: adminapi.VerifyFragments, Node: health.GetNodeName(m, cluster.NodeID(id)), NodeID: id, Shard: uint32(shard.ID),
			ShardNodeIDs: nodeIDs, SlotCount: slotCounts[id],
		})
	}
	return cursors
}

// addFragmentCursors is the part of StartVerify for the holders of shard.
func addFragmentCursors(v *adminapi.Verification, m *cluster.Map, shard *health.Group) {
	var fragmentCount int64
	for _, usage := range shard.GetCodingReport().Usage {
		fragmentCount += usage.FragmentCount
	}
	cursors := listFragmentCursors(m, shard)
	for index, cursor := range cursors {
		if v.Node == "" || v.Node == cursor.Node {
			v.Pending = append(v.Pending, cursor)
			v.ExpectedCopyCount += (fragmentCount + int64(index)) / int64(len(cursors))
		}
	}
}

// followHolderMove reports whether failed is for slots that have moved, and then adds the cursors that replace it.
func followHolderMove(v *adminapi.Verification, failed adminapi.VerifyCursor, current []adminapi.VerifyCursor) (hasMoved bool) {
	if index := slices.IndexFunc(current, failed.IsSameReplica); index >= 0 && current[index].SlotCount == failed.SlotCount {
		// The slot may have left and returned, or one of the two maps is behind.
		if hasMoved = failed.Error == errSlotMoved.Error() && failed.RestartCount < maxRestartCount; hasMoved {
			current[index].RestartCount = failed.RestartCount + 1
			v.Pending = append(slices.DeleteFunc(v.Pending, failed.IsSameReplica), current[index])
		}
		return hasMoved
	}
	for _, cursor := range current {
		// With several codes, the slot may have moved to a node that has been read for another.
		isNew := cursor.IsSameReplica(failed) || !slices.Contains(failed.ShardNodeIDs, cursor.NodeID) || cursor.SlotCount > 1
		if isNew && (v.Node == "" || v.Node == cursor.Node) {
			v.Pending = append(slices.DeleteFunc(v.Pending, cursor.IsSameReplica), cursor)
		}
	}
	return true
}

func (step *verifyStep) verifyFragments(ctx context.Context, cursor *adminapi.VerifyCursor) (isDone bool, err error) {
	if cursor.NodeID == 0 {
		return false, errNoHolders
	}
	request := &holder.InspectRequest{Shard: cluster.GroupID(cursor.Shard), Bucket: step.bucket}
	copy(request.After[:], cursor.After)
	page, err := retryPage(ctx, func(ctx context.Context) (*holder.InspectResponse, error) {
		page, err := holder.InspectMethod.Call(ctx, step.server.config.Endpoint, cluster.NodeID(cursor.NodeID), request)
		if err == nil && len(page.Slots) < cursor.SlotCount {
			err = errSlotMoved
		}
		return page, err
	})
	if err != nil {
		return false, err
	}
	step.mutex.Lock()
	defer step.mutex.Unlock()
	step.verification.CopyCount += page.FragmentCount
	step.verification.ByteCount += page.ByteCount
	for _, bad := range page.Bad {
		state := convertFragmentState(bad.State)
		step.addDamage(cursor, inventory.Damage{
			ID: bad.ID, Bucket: bad.Owner.Bucket, Key: bad.Owner.Key,
			IsCorrupt: state == adminapi.CopyCorrupt, IsUnreadable: state == adminapi.CopyUnreadable || state == adminapi.CopyUnknown,
		})
	}
	cursor.After = page.Last[:]
	return page.IsDone, nil
}
