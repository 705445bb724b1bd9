package chunkstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// errAwaitingMap keeps the disk of an earlier incarnation unmodified until the node knows its cluster.
var errAwaitingMap = errors.New("it was written by an earlier incarnation, and stays unmodified until this node has joined that cluster")

// getMap returns nil until the node has joined a cluster.
func (e *environment) getMap() *cluster.Map {
	if e.config.Maps == nil {
		return nil
	}
	return e.config.Maps.GetMap()
}

// checkOwnership refuses a disk of another node name or of another cluster.
func (v *volume) checkOwnership(found *label) error {
	directory := v.device.directory
	switch clusterMap := v.getMap(); {
	case found.Version > formatVersion:
		return fmt.Errorf("%s has format %d, expected at most %d: %w", directory, found.Version, formatVersion, metastore.ErrNewerFormat)
	case found.Cluster != 0 && clusterMap != nil && found.Cluster != clusterMap.ClusterID:
		return fmt.Errorf("%w: %s was written in cluster %x, and this node is in cluster %x; correct --data-dir or --body-dir",
			ErrForeignDisk, directory, uint64(found.Cluster), uint64(clusterMap.ClusterID))
	case found.Node != v.config.Node && found.NodeName != v.config.NodeName:
		return fmt.Errorf("%w: %s was written by node %q, and this is node %q; correct --name or --body-dir",
			ErrForeignDisk, directory, found.NodeName, v.config.NodeName)
	}
	return nil
}

// inferLabel returns what the segment files say about the owner of a directory without an intact label. The result has
// no disk ID, and has this node's ID only if the node may modify the directory. It refuses a disk as checkOwnership does.
func (v *volume) inferLabel() (*label, error) {
	files, err := v.listSegmentFiles()
	if err != nil {
		return nil, err
	}
	clusterMap := v.getMap()
	inferred := &label{NodeName: v.config.NodeName, Cluster: v.findOwnCluster(files, clusterMap)}
	if index := slices.IndexFunc(files, segmentName.hasOwner); index >= 0 && inferred.Cluster == 0 {
		return nil, fmt.Errorf("%w: %s has no intact label, and its segment %s was written under another node name or in another cluster; "+
			"correct --name, --data-dir or --body-dir", ErrForeignDisk, v.device.directory, files[index])
	}
	isOwned, err := v.hasOwnedSegment(files)
	// Below cluster.Version4 no file names an owner, and a wipe of a running node leaves segments without a label.
	if isOwned || len(files) == 0 || clusterMap != nil && clusterMap.ClusterVersion < cluster.Version4 {
		inferred.Node = v.config.Node
	}
	return inferred, err
}

// findOwnCluster returns the cluster of the first of files that has this node's name, and the cluster of clusterMap
// unless that is nil. It returns zero if there is no such file.
func (v *volume) findOwnCluster(files []segmentName, clusterMap *cluster.Map) cluster.ID {
	nameHash := makeOwner(0, v.config.NodeName).nameHash
	for _, file := range files {
		if file.owner.nameHash == nameHash && (clusterMap == nil || file.owner.cluster == clusterMap.ClusterID) {
			return file.owner.cluster
		}
	}
	return 0
}

// hasOwnedSegment reports whether the catalog has one of files from a disk that the node was allowed to modify.
func (v *volume) hasOwnedSegment(files []segmentName) (bool, error) {
	for _, file := range files {
		if segment := v.catalog.getSegment(file.id); segment != nil {
			if isUnowned, err := metastore.GetRow(v.config.Metadata, tableUnowned.makeNumericKey(uint64(segment.disk)), nil); err != nil || !isUnowned {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// recordOwnership keeps tableUnowned. It precedes the indexing of the disk in Pebble's log.
func (v *volume) recordOwnership(isOwned bool) error {
	key := tableUnowned.makeNumericKey(uint64(v.getDiskID()))
	switch isListed, err := metastore.GetRow(v.config.Metadata, key, nil); {
	case err != nil:
		return err
	case isListed && isOwned:
		return v.config.Metadata.Delete(key, pebble.NoSync)
	case !isListed && !isOwned && v.catalog.getTotals(v.getDiskID()).segmentCount == 0:
		return v.config.Metadata.Set(key, nil, pebble.NoSync)
	}
	return nil
}

// checkAdoption returns nil if the node may modify a disk that checkOwnership accepts. That takes evidence that the
// disk's bodies are of this cluster, because repair deletes those that the cluster does not reference.
func (v *volume) checkAdoption(found *label) error {
	clusterMap := v.getMap()
	if found.Node == v.config.Node || clusterMap != nil && (found.Cluster == clusterMap.ClusterID || found.Cluster == 0 && clusterMap.Nodes[found.Node] != nil) {
		return nil
	}
	if found.Cluster == 0 {
		if files, err := v.listSegmentFiles(); err != nil || len(files) == 0 {
			return err
		}
	}
	if clusterMap == nil {
		return deviceError{errAwaitingMap}
	}
	if found.isInferred() {
		return deviceError{errors.New("it only serves reads, because it has no intact label and its segments name no owner; " +
			"restore its label, or empty it once the cluster is healed if no other cluster needs it")}
	}
	return deviceError{fmt.Errorf("it only serves reads, because it was written by node %s, which this cluster does not know; "+
		"correct --data-dir, or remove it from --body-dir once the cluster is healed", found.Node)}
}

// makeLabel returns the label of disk id of this node. previous, which may be nil, supplies the cluster if no map does.
func (v *volume) makeLabel(id DiskID, previous *label) label {
	made := label{Version: formatVersion, Disk: id, Node: v.config.Node, NodeName: v.config.NodeName}
	if clusterMap := v.getMap(); clusterMap != nil {
		made.Cluster = clusterMap.ClusterID
	} else if previous != nil {
		made.Cluster = previous.Cluster
	}
	return made
}

// updateLabel returns nil if the disk, whose label is found, is writable and this node may modify it.
// It makes the label name this node and its cluster.
func (v *volume) updateLabel(found *label) error {
	// A map may arrive between the checks, and the node's cluster never changes afterwards.
	expected := v.makeLabel(found.Disk, found)
	if err := errors.Join(v.checkAdoption(found), v.checkOwnership(found)); err != nil {
		return deviceError{err}
	}
	if *found != expected {
		// A full disk serves under its old label, which names the same disk ID, until a later check replaces it.
		if err := v.writeLabel(expected); !errors.Is(err, disk.ErrNoSpace) {
			return err
		}
	}
	return v.checkWritable()
}

func (v *volume) isAwaitingMap() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return errors.Is(v.failure, errAwaitingMap)
}

// FindDirectoryAwaitingMap returns a directory that an earlier incarnation used in some cluster, while this node has
// joined none. It returns "" if there is no such directory.
func (s *Store) FindDirectoryAwaitingMap() string {
	if index := slices.IndexFunc(s.volumes, (*volume).isAwaitingMap); index >= 0 {
		return s.config.Directories[index]
	}
	return ""
}

// wakeVolumesAfterJoin lets the disks that await a map enter service without the delay of a check.
func (s *Store) wakeVolumesAfterJoin() {
	for clusterMap, changed := s.config.Maps.WatchMap(); clusterMap == nil; clusterMap, changed = s.config.Maps.WatchMap() {
		select {
		case <-s.lifetime.Done():
			return
		case <-changed:
		}
	}
	for _, v := range s.volumes {
		if v.isAwaitingMap() {
			v.wakeMaintenance()
		}
	}
}
