package simulation

import (
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"testing/synctest"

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
		copies, err := h.listSilentlyDamagedCopies()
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
func (h *host) listSilentlyDamagedCopies() (copies []bodyCopy, err error) {
	n := h.GetNode()
	if n == nil {
		return nil, nil
	}
	bodies, replicas := h.GetDisks().Bodies.Clone(), listReplicaIDs(n)
	err = metastore.ScanPrefix(n.Metadata, []byte{byte(metastore.SpaceBodyIndex)}, func(key, value []byte) error {
		entry, err := chunkstore.ParseIndexValue(value)
		group, id := metastore.ParseGroup(key), metastore.ParseChunkID(key)
		if err == nil && h.isSilentlyDamaged(bodies, group, replicas[group], id, entry) {
			copies = append(copies, bodyCopy{h.Name, uint32(group), id.String()})
		}
		return err
	})
	return copies, err
}

// isSilentlyDamaged reports whether a body's bytes are wrong for a reason that the schedule accounts for:
// a fault changed them or replaced the volume that had them, or the node deleted the body and a fault then restored its index row.
func (h *host) isSilentlyDamaged(bodies *disktest.FileSystem, group cluster.GroupID, replica cluster.ReplicaID, id chunk.ID, entry chunkstore.IndexEntry) bool {
	nameSuffix, start, end := entry.GetLocation()
	hasOldIndex := h.hasOldIndex.Load()
	h.mutex.Lock()
	isInDamagedRange := slices.ContainsFunc(h.damagedRanges, func(damaged damagedRange) bool {
		return strings.HasSuffix(damaged.fileName, nameSuffix) && damaged.start < end && start < damaged.end &&
			(damaged.replicas == nil || damaged.replicas[group] == replica || hasOldIndex)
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
