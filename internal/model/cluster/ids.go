// Package cluster defines identifiers, group membership, the cluster map and key routing.
package cluster

import (
	"fmt"
	"math"
)

const (
	nodeIDBits     = 39
	generationBits = 24

	// MaxGeneration is the highest membership generation that a ReplicaID can hold.
	MaxGeneration = 1<<generationBits - 1
)

// ID identifies a cluster. It is drawn at random by cluster init; zero means "not yet a member".
type ID uint64

// NodeID identifies one incarnation of a node. It is drawn at random when a data directory is created,
// so a wiped node keeps its name and address but never its ID. Zero means "no node".
type NodeID uint64

// NewNodeID derives a valid NodeID from 64 random bits.
func NewNodeID(randomBits uint64) NodeID { return NodeID(randomBits%(1<<nodeIDBits-1) + 1) }

func (id NodeID) String() string { return fmt.Sprintf("%010x", uint64(id)) }

// GroupID identifies a Raft group: a shard's index in Map.Shards, or ControlGroup.
type GroupID uint32

// ControlGroup is the group that holds the cluster map.
const ControlGroup GroupID = math.MaxUint32

func (id GroupID) String() string {
	if id == ControlGroup {
		return "control"
	}
	return fmt.Sprint(uint32(id))
}

// ReplicaID is the Raft ID of a group member. It combines the member's node with the membership generation
// that added it, so an ID is never reused within a group. Zero means "no replica".
type ReplicaID uint64

// NewReplicaID returns the ID of the replica that the given membership generation adds on node.
func NewReplicaID(node NodeID, generation uint32) ReplicaID {
	if generation > MaxGeneration {
		panic(fmt.Sprintf("membership generation %d exceeds %d bits", generation, generationBits))
	}
	return ReplicaID(uint64(node)<<generationBits | uint64(generation))
}

// Node returns the node that hosts the replica.
func (id ReplicaID) Node() NodeID { return NodeID(id >> generationBits) }

// Generation returns the membership generation that added the replica.
func (id ReplicaID) Generation() uint32 { return uint32(id & MaxGeneration) }

func (id ReplicaID) String() string { return fmt.Sprintf("%s.%d", id.Node(), id.Generation()) }
