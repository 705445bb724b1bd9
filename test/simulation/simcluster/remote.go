package simcluster

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

const selfRemoteAddress = "localhost:1"

// SelfRemote is the cluster itself, so that its faults reach both ends of a replication or an import.
var SelfRemote = adminapi.Remote{Name: "self", Endpoint: "http://" + selfRemoteAddress, AccessKey: AccessKey, SecretKey: SecretKey}

// dialOutside connects the node of m to a webhook or a remote. SelfRemote is any machine, as behind a round-robin DNS name.
func (m *Machine) dialOutside(ctx context.Context, _, address string) (net.Conn, error) {
	if address != selfRemoteAddress {
		return m.host.Dial(ctx, address)
	}
	machines := m.cluster.ListMachines()
	address = m.GetS3Address()
	if other := machines[rand.IntN(len(machines))]; other.GetNode() != nil {
		address = other.GetS3Address()
	}
	connection, err := m.host.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &remoteConnection{Conn: connection, link: &m.cluster.RemoteLink}, nil
}

// RemoteLink counts and limits what the nodes send to SelfRemote. A zero limit is none.
type RemoteLink struct {
	SentBytes atomic.Int64
	// BytesPerSecond applies to each connection, which is closed once it would exceed MaxConnectionBytes.
	BytesPerSecond, MaxConnectionBytes atomic.Int64
}

type remoteConnection struct {
	net.Conn
	link      *RemoteLink
	sentBytes int64
}

func (c *remoteConnection) Write(data []byte) (int, error) {
	if rate := c.link.BytesPerSecond.Load(); rate > 0 {
		time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(rate))
	}
	c.sentBytes += int64(len(data))
	if limit := c.link.MaxConnectionBytes.Load(); limit > 0 && c.sentBytes > limit {
		_ = c.Close()
	}
	count, err := c.Conn.Write(data)
	c.link.SentBytes.Add(int64(count))
	return count, err
}
