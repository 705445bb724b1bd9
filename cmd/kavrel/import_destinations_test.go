package main

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// sendBucketRequest returns the body of a successful request of the root key.
func (c testCluster) sendBucketRequest(method, path, body string) string {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.askedNode.GetEndpoint()+path, strings.NewReader(body))
	require.NoError(c.t, err)
	key := c.getRootKey()
	require.NoError(c.t, (&sigv4.Signer{AccessKeyID: key.AccessKey, Secret: key.SecretKey}).Sign(request, sigv4.HashPayload([]byte(body)), time.Now()))
	code, response := c.readResponse(http.DefaultClient.Do(request))
	require.Less(c.t, code, http.StatusMultipleChoices, "%s %s: %s", method, path, response)
	return string(response)
}

func TestImportRestoresWebhooksAndRemotesOnlyOnRequest(t *testing.T) {
	source, exportPath := startTestCluster(t, 1), filepath.Join(t.TempDir(), "export.json")
	source.replicateToOwnBucket()
	source.runCommand("webhook add vendor --url http://" + source.GetNode(0).AdminAddress + "/secret-path")
	source.sendBucketRequest(http.MethodPut, "/replicated?notification", "<NotificationConfiguration><QueueConfiguration>"+
		"<Queue>arn:kavrel:sqs::vendor:webhook</Queue><Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>")
	source.runCommand("cluster export " + exportPath)

	for _, selection := range []string{"", " --restore-destinations vendor", " --restore-destinations all"} {
		t.Run(selection, func(t *testing.T) {
			c, command := startTestCluster(t, 1), "cluster import "+exportPath+selection
			hasWebhook, hasRemote := selection != "", strings.HasSuffix(selection, "all")
			plan, actions := c.runCommand(command+" --dry-run"), map[bool]string{false: "skip", true: "restore"}
			require.Regexp(t, `webhook +vendor http://\S+ +`+actions[hasWebhook]+`.* replicated`, plan)
			require.Regexp(t, `remote +own http://\S+ +`+actions[hasRemote]+`.* replicated`, plan)
			require.NotContains(t, plan, "secret-path")
			c.requireFailure("cluster import --yes --restore-destinations other "+exportPath, "has no webhook or remote")

			c.runCommand(command + " --yes")
			require.Equal(t, hasWebhook, strings.Contains(c.runCommand("webhook list"), "vendor"))
			require.Equal(t, hasWebhook, strings.Contains(c.sendBucketRequest(http.MethodGet, "/replicated?notification", ""), "vendor"))
			require.Equal(t, hasRemote, strings.Contains(c.runCommand("remote list --json"), `"own"`))
			plan = c.runCommand(command + " --dry-run")
			require.Equal(t, !hasWebhook, strings.Contains(plan, "notifications"), plan)
			require.Equal(t, !hasRemote, strings.Contains(plan, "replication"), plan)
		})
	}
}
