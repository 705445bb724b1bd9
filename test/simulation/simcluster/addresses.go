package simcluster

import (
	"net"
	"strconv"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// firstChangedPort is above the ports of the S3 and admin servers.
const firstChangedPort = 10000

// ChangePeerAddress gives the machine an address that it never had, from its next start on.
func (m *Machine) ChangePeerAddress() {
	m.addressChangeCount.Add(1)
	m.cluster.Logf("the next peer address of %s is %s", m, m.GetPeerAddress())
}

// GetPeerAddress returns the HOST:PORT on which the machine's next process listens for peers.
func (m *Machine) GetPeerAddress() string {
	if count := m.addressChangeCount.Load(); count > 0 {
		return net.JoinHostPort(m.Name, strconv.Itoa(firstChangedPort+int(count)))
	}
	return transporttest.GetAddress(m.Index)
}
