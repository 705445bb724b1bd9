package simulation

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// endOfFile is the end of a damagedRange that a truncation or a deletion caused.
const endOfFile = math.MaxInt64

// damagedRange is a part of a segment file that a fault changed without an error that the node could see.
type damagedRange struct {
	fileName   string
	start, end int64
	// replicas, unless nil, has all of the node's replicas at that time. A later one must hash the bodies that it adopts.
	replicas map[cluster.GroupID]cluster.ReplicaID
}

// bodyCopy names one node's copy of a chunk, as a verification reports it.
type bodyCopy struct {
	node    string
	shard   uint32
	chunkID string
}

// groupReplica identifies a replica among those of all groups.
type groupReplica struct {
	group cluster.GroupID
	id    cluster.ReplicaID
}

func (h *host) recordDamagedRange(filePath string, start, end int64) {
	damaged := damagedRange{fileName: path.Base(filePath), start: start, end: end}
	// A later replica can still write new bodies to a deleted file.
	if n := h.GetNode(); n != nil && end != endOfFile {
		damaged.replicas = listReplicaIDs(n)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.damagedRanges = append(h.damagedRanges, damaged)
}

func listReplicaIDs(n *node.Node) map[cluster.GroupID]cluster.ReplicaID {
	replicas := map[cluster.GroupID]cluster.ReplicaID{}
	for _, group := range n.Host.ListGroups() {
		replicas[group.ID()] = group.GetStatus().ID
	}
	return replicas
}

// recordReplacedBodies ends the process, so that the record has every body that it has stored.
func (h *host) recordReplacedBodies() {
	h.Kill()
	bodies := h.GetDisks().Bodies.Clone()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.replacedBodies = append(h.replacedBodies, bodies)
}

// verifyCopies requires a clean verification of a converged cluster. It repeats only if a planned move overlapped it.
// A short schedule ends before the scrub, so its first verification may report the silently damaged copies.
func (r *run) verifyCopies() (err error) {
	for {
		version := r.cluster.GetMap().Version
		if !r.schedule.isLong {
			if err = r.checkAllRows(); err == nil {
				err = r.verifyExceptSilentDamage()
			}
		}
		if err == nil {
			if err := r.cluster.WaitForStatus(healTimeout, r.isConverged); err != nil {
				return err
			}
			err = r.cluster.Verify(r.ctx)
		}
		if err == nil || r.cluster.GetMap().Version == version {
			return err
		}
	}
}

// verifyExceptSilentDamage does nothing without silent damage. It lists that damage before it waits for the status,
// which must therefore account for every copy that a node had already found bad.
func (r *run) verifyExceptSilentDamage() error {
	synctest.Wait()
	var damagedCopies []bodyCopy
	for _, h := range r.listHosts() {
		copies, err := h.listSilentlyDamagedCopies(r.cluster.GetMap())
		if err != nil {
			return err
		}
		damagedCopies = append(damagedCopies, copies...)
	}
	if len(damagedCopies) == 0 {
		return nil
	}
	r.cluster.Logf("silently damaged copies: %v", damagedCopies)
	if err := r.cluster.WaitForStatus(healTimeout, r.isConverged); err != nil {
		return err
	}
	verification, err := r.cluster.RunVerification(r.ctx)
	if err != nil {
		return err
	}
	var expectedCount int64
	for _, bad := range verification.BadCopies {
		if slices.Contains(damagedCopies, bodyCopy{bad.Node, bad.Shard, bad.ChunkID}) {
			expectedCount++
		}
	}
	badCount := verification.MissingCount + verification.CorruptCount + verification.UnreadableCount
	if expectedCount == adminapi.MaxListedBadCopies {
		// The copies beyond the end of the list can only be counted.
		expectedCount = min(badCount, int64(len(damagedCopies)))
	}
	if len(verification.Failed) > 0 || badCount != expectedCount {
		return fmt.Errorf("verification reports more than the silently damaged copies %v: %+v", damagedCopies, verification)
	}
	return nil
}

// listSilentlyDamagedCopies returns the copies that the node's index lists and that a fault has made unreadable.
// It reads a clone of the disks, so the node learns nothing.
func (h *host) listSilentlyDamagedCopies(m *cluster.Map) (copies []bodyCopy, err error) {
	n := h.GetNode()
	if n == nil {
		return nil, nil
	}
	bodies, replicas := h.GetDisks().Bodies.Clone(), listReplicaIDs(n)
	type location struct {
		group      cluster.GroupID
		nameSuffix string
		start      int64
	}
	damagedLocations := map[location]bool{}
	// The scan reaches a shard before its descendants.
	err = metastore.ScanPrefix(n.Metadata, []byte{byte(metastore.SpaceBodyIndex)}, func(key, value []byte) error {
		entry, err := chunkstore.ParseIndexValue(value)
		if err != nil {
			return err
		}
		group, id := metastore.ParseGroup(key), metastore.ParseChunkID(key)
		nameSuffix, start, _ := entry.GetLocation()
		isDamaged := h.isSilentlyDamaged(m, bodies, group, replicas[group], id, entry)
		if owner, isFragment := chunkstore.SpaceID(group).GetFragmentShard(); isFragment {
			group = owner
		}
		// Any replica of an unfinished child links its ancestors' copies without hashing them.
		if isDamaged || slices.ContainsFunc(m.ListAncestors(group), func(ancestor cluster.GroupID) bool {
			return damagedLocations[location{ancestor, nameSuffix, start}]
		}) {
			damagedLocations[location{group, nameSuffix, start}] = true
			copies = append(copies, bodyCopy{h.Name, uint32(group), id.String()})
		}
		return nil
	})
	return copies, err
}

// recordReplicas adds the node's new replicas to firstShardCounts.
func (h *host) recordReplicas(m *cluster.Map) {
	n := h.GetNode()
	if n == nil || n.Host == nil || m == nil {
		return
	}
	replicas := listReplicaIDs(n)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for group, id := range replicas {
		h.firstShardCounts[groupReplica{group, id}] = cmp.Or(h.firstShardCounts[groupReplica{group, id}], len(m.Shards))
	}
}

// mayTrustBodiesLocked reports whether a replica may count the bodies that earlierReplicas had, without hashing them.
// It is one of those, or a first voter of a child that was split from such a replica. That keeps its links when the parent deletes its own.
func (h *host) mayTrustBodiesLocked(m *cluster.Map, earlierReplicas map[cluster.GroupID]cluster.ReplicaID, replica groupReplica) bool {
	if earlier, isEarlier := earlierReplicas[replica.group]; isEarlier || replica.id == 0 {
		return earlier == replica.id
	}
	split := m.GetPlacement(replica.group).Split
	if split == nil || replica.id.Generation() != 1 {
		return false
	}
	parent := groupReplica{split.Parent, cmp.Or(earlierReplicas[split.Parent], replica.id)}
	for other, shardCount := range h.firstShardCounts {
		isSuccessor := other.group == parent.group && other.id.Node() == parent.id.Node() && other.id.Generation() > parent.id.Generation()
		if isSuccessor && shardCount <= int(replica.group) {
			// The child was split from a later replica, which had to hash the bodies.
			return false
		}
	}
	return parent.id.Node() == replica.id.Node() && h.mayTrustBodiesLocked(m, earlierReplicas, parent)
}

// isSilentlyDamaged reports whether a body's bytes are wrong for a reason that the schedule accounts for:
// a fault changed them or replaced the volume that had them, or the node deleted the body and a fault then restored its index row.
func (h *host) isSilentlyDamaged(m *cluster.Map, bodies *disktest.FileSystem, group cluster.GroupID, replica cluster.ReplicaID, id chunk.ID, entry chunkstore.IndexEntry) bool {
	nameSuffix, start, end := entry.GetLocation()
	hasOldIndex := h.hasOldIndex.Load()
	h.mutex.Lock()
	isInDamagedRange := slices.ContainsFunc(h.damagedRanges, func(damaged damagedRange) bool {
		return strings.HasSuffix(damaged.fileName, nameSuffix) && damaged.start < end && start < damaged.end &&
			(damaged.replicas == nil || hasOldIndex || h.mayTrustBodiesLocked(m, damaged.replicas, groupReplica{group, replica}))
	})
	replacedBodies := h.replacedBodies
	h.mutex.Unlock()
	if !isInDamagedRange && !hasOldIndex {
		return false
	}
	isIntact, isAbsent := inspectBody(bodies, id, entry)
	return !isIntact && (isInDamagedRange || isAbsent || slices.ContainsFunc(replacedBodies, func(replaced *disktest.FileSystem) bool {
		wasIntact, _ := inspectBody(replaced, id, entry)
		return wasIntact
	}))
}

// inspectBody sets isAbsent if the body's file is missing or has a hole in the body.
func inspectBody(bodies *disktest.FileSystem, id chunk.ID, entry chunkstore.IndexEntry) (isIntact, isAbsent bool) {
	nameSuffix, start, end := entry.GetLocation()
	filePaths := bodies.ListFiles(nameSuffix)
	if len(filePaths) == 0 {
		return false, true
	}
	file, err := bodies.Open(filePaths[0])
	if err != nil {
		return false, false
	}
	defer file.Close()
	body := buffer.Get(int(entry.Size))
	defer body.Release()
	holeOffset, err := file.FindHole(start)
	return file.ReadAt(start, body.AlignedBytes()) == nil && chunk.NewReference(id, body.Bytes()).Hash == entry.Hash, err == nil && holeOffset < end
}

func TestChildTrustsOnlyTheBodiesOfTheReplicaThatItWasSplitFrom(t *testing.T) {
	m := &cluster.Map{Shards: []*cluster.Placement{{}, {Split: &cluster.Split{Parent: 0}}, {Split: &cluster.Split{Parent: 1}}, {Split: &cluster.Split{Parent: 0}}}}
	const nodeID, otherNodeID = 7, 8
	earlierReplicas := map[cluster.GroupID]cluster.ReplicaID{0: cluster.NewReplicaID(nodeID, 2)}
	// Shard 0 got a new replica after the split of shard 1, and before those of shards 2 and 3.
	h := &host{firstShardCounts: map[groupReplica]int{{0, cluster.NewReplicaID(nodeID, 3)}: 2}}
	for replica, expected := range map[groupReplica]bool{
		{0, cluster.NewReplicaID(nodeID, 2)}:      true,
		{0, cluster.NewReplicaID(nodeID, 3)}:      false,
		{1, cluster.NewReplicaID(nodeID, 1)}:      true,
		{1, cluster.NewReplicaID(nodeID, 2)}:      false,
		{1, cluster.NewReplicaID(otherNodeID, 1)}: false,
		{2, cluster.NewReplicaID(nodeID, 1)}:      true,
		{3, cluster.NewReplicaID(nodeID, 1)}:      false,
	} {
		assert.Equal(t, expected, h.mayTrustBodiesLocked(m, earlierReplicas, replica), "%v", replica)
	}
}
