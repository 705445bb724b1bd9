package scenarios

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/testutil/testcert"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// getAdminPath sends a request without a key from another host.
func (f *fixture) getAdminPath(url string) (status int, body string) {
	f.t.Helper()
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return f.Network.StartHost("visitor"+rand.Text()).Dial(ctx, address)
		},
		TLSClientConfig:   &tls.Config{InsecureSkipVerify: true},
		DisableKeepAlives: true,
	}
	response, err := (&http.Client{Transport: transport}).Get(url)
	require.NoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(data)
}

// requireOnlyOpenPaths checks that origin serves probes and metrics, and nothing else.
func (f *fixture) requireOnlyOpenPaths(origin, expectedAdvice string) {
	f.t.Helper()
	for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
		status, _ := f.getAdminPath(origin + path)
		require.Equal(f.t, http.StatusOK, status, path)
	}
	for _, path := range []string{"/", "/console/overview", "/metrics/../console/overview", adminapi.GetStatus.Path, adminapi.ProfilePathPrefix} {
		status, body := f.getAdminPath(origin + path)
		require.Equal(f.t, http.StatusForbidden, status, path)
		require.Contains(f.t, body, expectedAdvice, path)
	}
}

func TestOtherHostsNeedTLSOnTheAdminAddressOfANodeWithACertificate(t *testing.T) {
	pair, err := testcert.Issue("127.0.0.1", 1)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "server.pem")
	require.NoError(t, os.WriteFile(path, slices.Concat(pair.Certificate, pair.Key), 0o600))
	configure := func(m *machine, config *node.Config) {
		if m.Index > 0 {
			config.TLSCertificateFile, config.TLSKeyFile, config.IsAdminInsecure = path, path, m.Index == 2
		}
	}
	// The S3 client of runScenario does not speak TLS.
	simcluster.Run(t, simcluster.Config{ConfigureNode: configure}, func(t *testing.T, c *simcluster.Cluster) {
		f := &fixture{Cluster: c, t: t}
		require.NoError(t, f.WaitHealed(time.Minute))
		f.requireOnlyOpenPaths("http://"+f.GetMachine(1).GetAdminAddress(), "https://")
		for _, origin := range []string{"https://" + f.GetMachine(1).GetAdminAddress(), "http://" + f.GetMachine(2).GetAdminAddress()} {
			status, _ := f.getAdminPath(origin + "/")
			require.Equal(t, http.StatusOK, status, origin)
		}
	})
}

func TestMetricsThatOtherHostsCanReadNameBucketsOnlyOnRequest(t *testing.T) {
	configure := func(m *machine, config *node.Config) {
		config.MetricsAddress, config.PublishesBucketNames = m.Name+":9002", m.Index == 1
	}
	runScenario(t, simcluster.Config{ConfigureNode: configure}, func(t *testing.T, f *fixture) {
		f.requireOnlyOpenPaths("http://"+f.GetMachine(0).Name+":9002", "--admin-addr")
		for index, expectedLabel := range []string{"(other)", bucketName} {
			for _, address := range []string{f.GetMachine(index).Name + ":9002", f.GetMachine(index).GetAdminAddress()} {
				_, body := f.getAdminPath("http://" + address + "/metrics")
				require.Contains(t, body, `kavrel_usage_bytes{bucket="`+expectedLabel+`"}`)
				require.Equal(t, index == 1, strings.Contains(body, `"`+bucketName+`"`))
			}
		}
	})
}
