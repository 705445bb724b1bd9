package simulation

import (
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// quarantineReplicas does to running replicas what the scrub does after a mismatch. It calls a peer method,
// because a node that closes waits for its handlers.
func (f *fault) quarantineReplicas() {
	type request struct {
		Group cluster.GroupID `cbor:"1,keyasint,omitempty"`
	}
	method := peer.Method[request, peer.Empty]{Name: "admin.quarantine", Class: transport.ClassMetadata}
	if !f.beginDamage() {
		return
	}
	target := f.target.GetNode()
	for _, h := range f.listHosts() {
		// A local call would need the handler's own request type.
		if caller := h.GetNode(); caller != nil && target != nil && h != f.target {
			group := choose(f.random, cluster.ControlGroup, 0, f.drawShard(f.random))
			_, err := method.Call(f.ctx, caller.Endpoint, target.Endpoint.Node(), &request{group})
			f.cluster.Logf("quarantine the replica of group %s on %s: error %v", group, f.target, err)
			if err != nil && strings.Contains(err.Error(), "no handler") {
				f.fail("quarantine a replica: %v", err)
			}
		}
	}
}
