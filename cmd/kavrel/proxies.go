package main

import (
	"fmt"
	"net/netip"
)

// parseTrustedProxies accepts addresses and networks.
func parseTrustedProxies(texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil || network.Addr().Is4In6() {
			return nil, fmt.Errorf("--trusted-proxy is %q, expected an IP address or a network such as 10.0.0.0/24", text)
		}
		if network.Bits() == 0 {
			return nil, fmt.Errorf("--trusted-proxy is %q, so every client could choose its address; name only the proxies", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}
