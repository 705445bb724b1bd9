package shardrpc

import (
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// MeasureSpace makes a storage node measure its body disks. It needs cluster.Version5.
var MeasureSpace = peer.Method[peer.Empty, SpaceResponse]{Name: "shard.measure-space", Class: transport.ClassMetadata}

// SpaceResponse is the result of MeasureSpace.
type SpaceResponse struct {
	// WritableBytes is an upper bound of the bodies that clients can store until space is freed.
	WritableBytes int64 `cbor:"1,keyasint,omitempty" since:"5"`
}
