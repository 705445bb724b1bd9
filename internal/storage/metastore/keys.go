package metastore

import (
	"encoding/binary"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Space is the first byte of every key. Each space has one owner, which defines the rest of its keys.
type Space byte

// Key spaces. Only SpaceState is replicated; the others are local to the node.
const (
	// SpaceBodyIndex maps (group, chunk ID) to the location of a stored body. Owner: chunkstore.
	SpaceBodyIndex Space = 'b'
	// SpaceControl holds the node's copy of the cluster map. Owner: control.
	SpaceControl Space = 'c'
	// SpaceDisk holds disk and segment records. Owner: chunkstore.
	SpaceDisk Space = 'd'
	// SpaceGroup holds (group) Raft hard state and applied state. Owner: multiraft.
	SpaceGroup Space = 'g'
	// SpaceLog maps (group, index) to a Raft log entry. Owner: multiraft.
	SpaceLog Space = 'l'
	// SpaceMissing is the set of (group, chunk ID) whose body may be missing. Owner: repair.
	SpaceMissing Space = 'm'
	// SpaceNode holds named rows that describe the node, such as its identity.
	SpaceNode Space = 'n'
	// SpaceRepair holds (group) scan and scrub progress. Owner: repair.
	SpaceRepair Space = 'p'
	// SpaceMismatch records that the state of (group) differs from another voter's. Owner: scrub.
	SpaceMismatch Space = 'r'
	// SpaceState holds (group) state machine rows, which a snapshot replaces. Owner: shard or control.
	SpaceState Space = 's'
	// SpaceUnverified holds the bodies of (group) that a replica has adopted and not yet hashed. Owner: repair.
	SpaceUnverified Space = 'u'
)

// GroupPrefixSize is the length of a space byte followed by a group ID.
const GroupPrefixSize = 5

// MakeGroupKey returns the key (space, group, suffix...), with spare capacity for appending.
func (s Space) MakeGroupKey(group cluster.GroupID, suffix ...byte) []byte {
	key := append(make([]byte, 0, GroupPrefixSize+len(suffix)+27), byte(s))
	return append(binary.BigEndian.AppendUint32(key, uint32(group)), suffix...)
}

// MakeChunkKey returns the key (space, group, id).
func (s Space) MakeChunkKey(group cluster.GroupID, id chunk.ID) []byte {
	return append(s.MakeGroupKey(group), id[:]...)
}

// MakeNamedKey returns the key (space, name).
func (s Space) MakeNamedKey(name string) []byte { return append([]byte{byte(s)}, name...) }

// ParseGroup returns the group of a key made by MakeGroupKey or MakeChunkKey.
func ParseGroup(key []byte) cluster.GroupID { return cluster.GroupID(binary.BigEndian.Uint32(key[1:])) }

// ParseChunkID returns the chunk ID with which key ends.
func ParseChunkID(key []byte) chunk.ID { return chunk.ID(key[len(key)-len(chunk.ID{}):]) }

// GetPrefixEnd returns the smallest key above every key that starts with prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return append(prefix[:index:index], prefix[index]+1)
		}
	}
	return nil
}
