package chunkstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

const segmentSuffix = ".segment"

// owner identifies the node name and the cluster that a segment belongs to.
// The zero value is that of a file from before cluster.Version4, whose name has no owner.
type owner struct {
	cluster  cluster.ID
	nameHash uint64
}

func makeOwner(id cluster.ID, nodeName string) owner {
	hash := sha256.Sum256([]byte(nodeName))
	return owner{id, binary.BigEndian.Uint64(hash[:])}
}

// segmentName is the parsed name of a segment's file.
type segmentName struct {
	owner owner
	id    segmentID
}

func (n segmentName) hasOwner() bool { return n.owner != owner{} }

func (n segmentName) String() string {
	if !n.hasOwner() {
		return fmt.Sprintf("%016x%s", uint64(n.id), segmentSuffix)
	}
	return fmt.Sprintf("%016x-%016x-%016x%s", uint64(n.owner.cluster), n.owner.nameHash, uint64(n.id), segmentSuffix)
}

// parseSegmentName accepts only the results of segmentName.String.
func parseSegmentName(text string) (name segmentName, isSegment bool) {
	var numbers []uint64
	for field := range strings.SplitSeq(strings.TrimSuffix(text, segmentSuffix), "-") {
		number, _ := strconv.ParseUint(field, 16, 64)
		numbers = append(numbers, number)
	}
	if name.id = segmentID(numbers[len(numbers)-1]); len(numbers) == 3 {
		name.owner = owner{cluster.ID(numbers[0]), numbers[1]}
	}
	return name, name.String() == text
}

// IsSegmentName reports whether a file with this name in a body directory holds bodies.
func IsSegmentName(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment
}

// listSegmentFiles includes the files of other owners.
func (v *volume) listSegmentFiles() (files []segmentName, err error) {
	names, err := v.device.listFiles(classMaintenance)
	for _, name := range names {
		if file, isSegment := parseSegmentName(name); isSegment {
			files = append(files, file)
		}
	}
	return files, err
}

// listOwnFiles returns one file for each segment that the label found covers. No other is ever opened.
func (v *volume) listOwnFiles(found *label) ([]segmentName, error) {
	own := makeOwner(v.makeLabel(0, found).Cluster, v.config.NodeName)
	files, err := v.listSegmentFiles()
	byID := map[segmentID]segmentName{}
	for _, file := range files {
		if file.owner == own || !file.hasOwner() && !byID[file.id].hasOwner() {
			byID[file.id] = file
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b segmentName) int { return cmp.Compare(a.id, b.id) }), err
}

// makeSegmentName returns the name that this node gives a segment now. A node of an earlier release could not open one with an owner.
func (e *environment) makeSegmentName(id segmentID) segmentName {
	if clusterMap := e.getMap(); clusterMap != nil && clusterMap.ClusterVersion >= cluster.Version4 {
		return segmentName{makeOwner(clusterMap.ClusterID, e.config.NodeName), id}
	}
	return segmentName{id: id}
}

// useSegmentFile calls use with the name of a segment's file. If that is absent it tries the segment's other possible name,
// because a rename may have overtaken the caller, or the disk may have returned to an image from before the rename.
func useSegmentFile[Value any](v *volume, id segmentID, use func(name string) (Value, error)) (Value, error) {
	name, otherName := segmentName{id: id}, segmentName{id: id}
	if segment := v.catalog.getSegment(id); segment != nil {
		name = segment.getName()
	}
	value, err := use(name.String())
	if !errors.Is(err, fs.ErrNotExist) {
		return value, err
	}
	if !name.hasOwner() {
		otherName = v.makeSegmentName(id)
	}
	if otherName != name {
		if value, otherErr := use(otherName.String()); !errors.Is(otherErr, fs.ErrNotExist) {
			return value, otherErr
		}
	}
	return value, err
}

func (v *volume) openSegment(ctx context.Context, class Class, id segmentID) (*deviceFile, error) {
	return useSegmentFile(v, id, func(name string) (*deviceFile, error) { return v.device.openReadOnly(ctx, class, name) })
}

func (v *volume) openWritableSegment(id segmentID) (*deviceFile, error) {
	return useSegmentFile(v, id, func(name string) (*deviceFile, error) { return v.device.openWritable(classMaintenance, name) })
}

func (v *volume) getSegmentSize(id segmentID) (int64, error) {
	return useSegmentFile(v, id, func(name string) (int64, error) { return v.device.getFileSize(v.lifetime, classMaintenance, name) })
}

// lacksOwner reports whether segment is due to be renamed.
func (v *volume) lacksOwner(segment *segment) bool {
	return !segment.getName().hasOwner() && v.makeSegmentName(segment.id).hasOwner()
}

// addOwners renames those of segments that lack an owner and have no writer. The volume is in service, so its label vouches for them.
func (v *volume) addOwners(segments []*segment) error {
	isRenamed := false
	for _, segment := range segments {
		if !v.lacksOwner(segment) || segment.isActive.Load() || !v.isModifiable(segment) {
			continue
		}
		name := v.makeSegmentName(segment.id)
		// If the old name is absent, the next check of the size tells a lost file from one that has the new name.
		err := v.device.renameFile(classMaintenance, segment.getName().String(), name.String())
		if errors.Is(err, disk.ErrNoSpace) {
			// A later check repeats the rename.
			break
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			v.handleSegmentError(segment, err)
			return err
		}
		segment.setName(name)
		isRenamed = true
	}
	if !isRenamed {
		return nil
	}
	return v.device.syncDirectory(classMaintenance)
}
