package clients

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

// site is a cluster of one node with the bucket "photos", and the operator's working directory.
type site struct {
	target
	node      *localcluster.Node
	directory string
}

func startSite(t *testing.T, directory string, serverFlags ...string) site {
	config := localcluster.Config{Binary: sharedCluster.GetConfig().Binary, Directory: t.TempDir(), NodeCount: 1, ShardCount: 2, ServerFlags: serverFlags}
	config.Environment = []string{localcluster.SmallReserveVariable}
	require.NoError(t, config.ChooseFreeAddresses())
	cluster, err := localcluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(t.Context()))
	node := cluster.GetNode(0)
	return site{target{t, cluster.GetConfig().Credentials, node.GetEndpoint(), "photos"}, node, directory}
}

// tryCommand runs a shell command and confirms its question. The rclone remote "offsite" is the shared cluster.
func (s site) tryCommand(line string) (string, error) {
	command, offsite := s.newCommand("sh", "-ec", line), sharedCluster.GetConfig()
	command.Dir, command.Stdin = s.directory, strings.NewReader("y\n")
	command.Env = append(command.Env, "PATH="+filepath.Dir(offsite.Binary)+":"+os.Getenv("PATH"),
		"KAVREL_ACCESS_KEY="+s.AccessKey, "KAVREL_SECRET_KEY="+s.SecretKey, "KAVREL_ADMIN_ADDR="+s.node.AdminAddress, "KAVREL_ENDPOINT="+s.endpoint,
		"RCLONE_CONFIG_KAVREL_TYPE=s3", "RCLONE_CONFIG_OFFSITE_TYPE=alias",
		fmt.Sprintf("RCLONE_CONFIG_OFFSITE_REMOTE=:s3,endpoint=%q,access_key_id=%q,secret_access_key=%q:",
			sharedCluster.GetNode(0).GetEndpoint(), offsite.Credentials.AccessKey, offsite.Credentials.SecretKey))
	output, err := command.CombinedOutput()
	return string(output), err
}

func (s site) runCommands(lines ...string) (output string) {
	s.Helper()
	for _, line := range lines {
		var err error
		output, err = s.tryCommand(line)
		require.NoError(s, err, "%s: %s", line, output)
	}
	return output
}

func (s site) requireFailure(line, expected string) {
	s.Helper()
	output, err := s.tryCommand(line)
	require.Error(s, err, "%s: %s", line, output)
	require.Contains(s, output, expected)
}

// requireStatus sends a signed request and returns the response's header and body.
func (t target) requireStatus(expected int, method, path, body string) (http.Header, string) {
	t.Helper()
	request := t.newSignedRequest(method, path, http.Header{})
	if body != "" {
		request.Body, request.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expected, response.StatusCode, "%s %s: %s", method, path, data)
	return response.Header, string(data)
}

// selectPublicKeys returns the keys that can be read without a signature.
func (t target) selectPublicKeys(keys []string) (publicKeys []string) {
	for _, key := range keys {
		response, err := t.newHTTPClient().Head(t.endpoint + "/" + t.bucket + "/" + url.PathEscape(key))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusForbidden {
			require.Equal(t, http.StatusOK, response.StatusCode, key)
			publicKeys = append(publicKeys, key)
		}
	}
	return publicKeys
}
