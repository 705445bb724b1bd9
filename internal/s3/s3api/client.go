package s3api

import (
	"net/netip"
	"slices"
	"strings"
)

// parseClientAddress accepts an address with or without a port. Any other text gives the invalid address.
func parseClientAddress(text string) netip.Addr {
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone("")
}

func (s *Server) isTrustedProxy(address netip.Addr) bool {
	return slices.ContainsFunc(s.trustedProxies, func(network netip.Prefix) bool { return network.Contains(address) })
}

// getClientAddress returns the address from which the request reached the node or the first of the trusted proxies.
// It is invalid if a proxy has forwarded something else.
func (r *request) getClientAddress() netip.Addr {
	address := parseClientAddress(r.http.RemoteAddr)
	if !r.server.isTrustedProxy(address) {
		return address
	}
	// Each proxy appends its peer, so the client controls all elements before its own address.
	for _, element := range slices.Backward(splitList(r.http.Header["X-Forwarded-For"]...)) {
		if address = parseClientAddress(element); !r.server.isTrustedProxy(address) {
			break
		}
	}
	return address
}

// isClientOverTLS reports whether the client has used HTTPS, with the node or by the word of a trusted proxy.
func (r *request) isClientOverTLS() bool {
	if values := r.http.Header["X-Forwarded-Proto"]; values != nil && r.server.isTrustedProxy(parseClientAddress(r.http.RemoteAddr)) {
		schemes := splitList(values...)
		return len(schemes) > 0 && !slices.ContainsFunc(schemes, func(scheme string) bool { return !strings.EqualFold(scheme, "https") })
	}
	return r.server.usesTLS
}
