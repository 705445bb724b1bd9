package admin

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// tlsHandshakeRecordType is the first byte of a TLS connection. No HTTP method starts with it.
const tlsHandshakeRecordType = 0x16

// AcceptTLS returns a listener that serves both HTTPS and plain HTTP on the port of listener. Probes, scrapers
// and local commands then need not trust the certificate.
// If getCertificate is nil, AcceptTLS returns listener.
func AcceptTLS(listener net.Listener, getCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)) net.Listener {
	if getCertificate == nil {
		return listener
	}
	return &dualListener{Listener: listener, config: &tls.Config{GetCertificate: getCertificate}}
}

// SkipsTLS reports whether connection, from a listener of AcceptTLS, is plain HTTP from another host although the
// node has a certificate. It must be called after the first Read.
func SkipsTLS(connection net.Conn) bool {
	if _, hasCertificate := connection.(*dualConn); !hasCertificate {
		return false
	}
	isEncrypted := GetTLSState(connection) != nil
	return !isEncrypted && !IsLoopback(connection.RemoteAddr().String())
}

// GetTLSState returns the http.Request.TLS of connection, which net/http cannot see behind AcceptTLS.
// It must be called after the first Read.
func GetTLSState(connection net.Conn) *tls.ConnectionState {
	if dual, hasCertificate := connection.(*dualConn); hasCertificate {
		if encrypted, isEncrypted := dual.getStream().(*tls.Conn); isEncrypted {
			return new(encrypted.ConnectionState())
		}
	}
	return nil
}

// IsLoopback reports whether only this host can reach address, which is HOST:PORT.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// RestrictToOpenPaths returns a handler that passes only the probes and the metrics to handler, and refuses the rest with advice.
func RestrictToOpenPaths(handler http.HandlerFunc, advice string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/healthz", "/readyz", "/metrics":
			handler(w, r)
		default:
			writeError(w, newError(http.StatusForbidden, "this connection serves only /healthz, /readyz and /metrics; %s", advice))
		}
	}
}

type dualListener struct {
	net.Listener
	config *tls.Config
}

func (l *dualListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// The first Read selects the protocol, so a silent client cannot block Accept, and the server's timeouts apply.
	return &dualConn{Conn: conn, getStream: sync.OnceValue(func() net.Conn {
		peeked := &peekedConn{Conn: conn, reader: bufio.NewReaderSize(conn, 16)}
		if first, err := peeked.reader.Peek(1); err == nil && first[0] == tlsHandshakeRecordType {
			return tls.Server(peeked, l.config)
		}
		return peeked
	})}, nil
}

type dualConn struct {
	net.Conn
	getStream func() net.Conn
}

func (c *dualConn) Read(data []byte) (int, error)  { return c.getStream().Read(data) }
func (c *dualConn) Write(data []byte) (int, error) { return c.getStream().Write(data) }

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c *peekedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }
