package admin

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleRequestIsConfidentialOnlyOverTLSOrLoopback(t *testing.T) {
	const local, remote = "127.0.0.1:1", "192.0.2.1:1"
	for _, test := range []struct {
		client, origin string
		state          *tls.ConnectionState
		expected       bool
	}{
		{local, "http://localhost:13000", nil, true},
		{local, "http://[::1]:13000", nil, true},
		{local, "https://proxy.example.com", nil, true},
		{local, "", nil, true},
		{local, "http://proxy.example.com", nil, false},
		{remote, "https://node.example.com", &tls.ConnectionState{}, true},
		{remote, "https://node.example.com", nil, false},
		{remote, "http://localhost:13000", nil, false},
	} {
		request := &http.Request{RemoteAddr: test.client, TLS: test.state, Header: http.Header{"Origin": {test.origin}}}
		require.Equal(t, test.expected, isConfidential(request), "%+v", test)
	}
}
