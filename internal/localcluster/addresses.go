package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	// Random base ports keep all three ranges below the ephemeral ports, which outgoing connections may take between
	// the probe and a node's start. Linux starts those at 32768 by default, and some systems at 16384.
	// Browsers refuse some ports, of which 10080 is the highest.
	minRandomBasePort        = 10081
	maxRandomBasePort        = 16384 - 3*PortRangeSize
	maxAddressAttempts       = 20
	portRangeCount           = 3
	additionalNodeProbeCount = 4
)

// ChooseFreeAddresses sets Host and BasePort so that clusters started in parallel do not collide: a random
// base port whose ranges are free for NodeCount nodes and, on Linux, a random loopback address.
func (c *Config) ChooseFreeAddresses() error {
	var err error
	for range maxAddressAttempts {
		c.Host, c.BasePort = chooseLoopbackHost(), minRandomBasePort+rand.IntN(maxRandomBasePort-minRandomBasePort)
		if err = c.probePorts(); err == nil {
			return nil
		}
	}
	return fmt.Errorf("no free ports for %d nodes in %d attempts: %w", c.NodeCount, maxAddressAttempts, err)
}

func (c *Config) probePorts() error {
	for rangeIndex := range portRangeCount {
		for nodeIndex := range c.NodeCount + additionalNodeProbeCount {
			port := c.BasePort + rangeIndex*PortRangeSize + nodeIndex
			listener, err := net.Listen("tcp", net.JoinHostPort(c.Host, strconv.Itoa(port)))
			if err != nil {
				return err
			}
			listener.Close()
		}
	}
	return nil
}
