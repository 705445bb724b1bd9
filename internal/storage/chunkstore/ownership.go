package chunkstore

import (
	"errors"
	"fmt"
	"slices"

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

// checkAdoption returns nil if the node may modify a disk that checkOwnership accepts. That takes evidence that the
// disk's bodies are of this cluster, because repair deletes those that the cluster does not reference.
func (v *volume) checkAdoption(found *label) error {
	clusterMap := v.getMap()
	if found.Node == v.config.Node || clusterMap != nil && (found.Cluster == clusterMap.ClusterID || found.Cluster == 0 && clusterMap.Nodes[found.Node] != nil) {
		return nil
	}
	if found.Cluster == 0 {
		if ids, err := v.listSegmentFiles(); err != nil || len(ids) == 0 {
			return err
		}
	}
	if clusterMap == nil {
		return deviceError{errAwaitingMap}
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
