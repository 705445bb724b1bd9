package node

import (
	"fmt"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/replication/remote"
)

func (n *Node) openDestination(m *cluster.Map, source *cluster.Bucket) (destination.Destination, error) {
	if opened := n.config.Destinations[source.Replication.Remote]; opened != nil {
		return opened, nil
	}
	if record := m.Remotes[source.Replication.Remote]; record != nil {
		return remote.Open(record, source.Replication.RemoteBucket, m.ClusterID, source, n.environment.Dial)
	}
	return nil, fmt.Errorf("remote %.200q does not exist", source.Replication.Remote)
}
