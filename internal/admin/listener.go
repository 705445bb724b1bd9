package admin

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

// tlsHandshakeRecordType is the first byte of a TLS connection. No HTTP method starts with it.
const tlsHandshakeRecordType = 0x16

// AcceptTLS returns a listener that serves both HTTPS and plain HTTP on the port of listener. Operators can then
// encrypt commands and console logins, while probes, scrapers and scripts that name only HOST:PORT keep working.
// If getCertificate is nil, AcceptTLS returns listener.
func AcceptTLS(listener net.Listener, getCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)) net.Listener {
	if getCertificate == nil {
		return listener
	}
	return &dualListener{Listener: listener, config: &tls.Config{GetCertificate: getCertificate}}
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
