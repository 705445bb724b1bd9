package shardrpc

import (
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// ProposeMany is Propose of one idempotent command in several shards of one node. It needs cluster.Version5.
var ProposeMany = peer.Method[ProposeManyRequest, ProposeManyResponse]{Name: "shard.propose-many", Class: transport.ClassMetadata}

// ProposeManyRequest is the argument of ProposeMany. Each leader sets Command.Epoch.
type ProposeManyRequest struct {
	Shards  []cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Command *object.Command   `cbor:"2,keyasint,omitempty"`
	// Positions has the Command.Position of each shard for which that is not zero.
	Positions map[cluster.GroupID]uint64 `cbor:"3,keyasint,omitempty"`
}

// ProposeManyResponse is the result of ProposeMany.
type ProposeManyResponse struct {
	// FailedShards have refused the command, or have an unknown outcome.
	FailedShards []cluster.GroupID `cbor:"1,keyasint,omitempty"`
}
