package scenarios

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestIdleAdminConnectionsBlockNoProbeAndEndNoCommand(t *testing.T) {
	const connectionCount, maxOpenCount = 600, 512
	for name, text := range map[string]string{
		"silent":              "",
		"after a request":     "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n",
		"partial header":      "GET /healthz HTTP/1.1\r\n",
		"partial body":        "POST " + adminapi.GetStatus.Path + " HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{",
		"partial unused body": "GET /healthz HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{",
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				m, host, commandResult := f.GetMachine(0), f.Network.StartHost("idle"), make(chan error, 1)
				f.GetMachine(1).Stop()
				go func() {
					_, err := simcluster.CallAdmin(t.Context(), m, adminapi.WaitHealed, &adminapi.WaitRequest{MaxWaitMillis: 10_000})
					commandResult <- err
				}()
				var openCount atomic.Int64
				for range connectionCount {
					connection, err := host.Dial(t.Context(), m.GetAdminAddress())
					require.NoError(t, err)
					defer connection.Close()
					_, err = io.WriteString(connection, text)
					require.NoError(t, err)
					openCount.Add(1)
					go func() {
						_, _ = io.Copy(io.Discard, connection)
						openCount.Add(-1)
					}()
				}
				client := f.NewHTTPClient()
				client.Timeout = time.Second
				for _, path := range []string{"/healthz", "/readyz"} {
					response, err := client.Get("http://" + m.GetAdminAddress() + path)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
					require.Equal(t, http.StatusOK, response.StatusCode)
				}
				require.LessOrEqual(t, openCount.Load(), int64(maxOpenCount))
				require.Empty(t, commandResult, "the command must outlast the evictions")
				require.NoError(t, <-commandResult)
			})
		})
	}
}
