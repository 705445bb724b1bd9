package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestScopedKeyWorksUntilItIsRevoked(test *testing.T) {
	t := newTarget(test, sharedCluster.GetNode(2).GetEndpoint())
	root, adminNode := t.createBucket(), sharedCluster.GetNode(0)
	output, err := adminNode.RunAdminCommand(t.Context(), "key", "create", "--json", "--bucket", t.bucket, "--prefix", "alice/")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &t.Credentials))
	putObject := func(key string) error {
		_, err := root.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &t.bucket, Key: &key}, func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(t.AccessKey, t.SecretKey, "")
		})
		return err
	}
	require.NoError(t, putObject("alice/photo"))
	require.ErrorContains(t, putObject("bob/photo"), "AccessDenied")

	_, err = adminNode.RunAdminCommand(t.Context(), "key", "revoke", "--yes", t.AccessKey)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return putObject("alice/photo") != nil }, startTimeout, 10*time.Millisecond)
	require.ErrorContains(t, putObject("alice/photo"), "InvalidAccessKeyId")

	for _, node := range sharedCluster.ListNodes() {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.False(t, bytes.Contains(log, []byte(t.SecretKey)), "%s contains the secret key", node.LogPath)
	}
}

func TestVirtualHostAddressing(test *testing.T) {
	node := sharedCluster.GetNode(0)
	t := newTarget(test, node.GetEndpoint())
	pathStyleClient, contents := t.createBucket(), generateData(100)
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		if expected := t.bucket + "." + virtualHostDomain + ":80"; address != expected {
			t.Errorf("the client dials %s, expected %s", address, expected)
		}
		return net.Dial(network, node.S3Address)
	}}
	_, err := pathStyleClient.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &t.bucket, Key: new("a/b"), Body: bytes.NewReader(contents)},
		func(options *s3.Options) {
			options.BaseEndpoint, options.UsePathStyle, options.HTTPClient = new("http://"+virtualHostDomain), false, &http.Client{Transport: transport}
		})
	require.NoError(t, err)
	t.requireObject(pathStyleClient, "a/b", contents)
}

// createKey returns the site's bucket as a new key with the given flags sees it.
func (s site) createKey(flags string) target {
	require.NoError(s, json.Unmarshal([]byte(s.runCommands("kavrel key create --json --bucket photos "+flags)), &s.Credentials))
	return s.target
}

func TestOnlyAskedForKeysChangeSettingsAndEveryChangeIsVisible(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	s.runCommands("kavrel bucket create photos")
	application, camera, administrator := s.createKey(""), s.createKey("--no-delete --publish"), s.createKey("--configure")
	application.requireStatus(403, "PUT", "?acl&x-amz-acl=public-read", "")
	application.requireStatus(403, "PUT", "/a?x-amz-acl=public-read", "data")
	require.NotContains(t, s.runCommands("kavrel status"), "Public")

	camera.requireStatus(200, "PUT", "/a?x-amz-acl=public-read", "data")
	camera.requireStatus(403, "DELETE", "/a", "")
	require.Contains(t, s.runCommands("kavrel status"), "Public   photos")
	administrator.requireStatus(200, "PUT", "?acl&x-amz-acl=public-read", "")
	require.Contains(t, s.runCommands("kavrel bucket list"), "  list *, read public-read objects")
	require.Contains(t, s.runCommands("kavrel key list"), "no-delete,publish")
	s.requireStatus(200, "PUT", "2", "")
	s.runCommands("kavrel cluster export map", "kavrel config set pause-rebalance true",
		"kavrel key revoke "+camera.AccessKey, "kavrel cluster import map --restore-keys "+camera.AccessKey)

	log, err := os.ReadFile(s.node.LogPath)
	require.NoError(t, err)
	for _, fields := range [][]string{
		{"bucket changed", "PutBucketAcl", "photos", administrator.AccessKey, `list \*`},
		{"bucket changed", "PutObject", "photos", camera.AccessKey, "public-read objects"},
		{"bucket changed", "CreateBucket", "photos2", s.AccessKey},
		{"admin request", "create", s.AccessKey, camera.AccessKey, "no_delete..:true"},
		{"admin request", "revoke", s.AccessKey, camera.AccessKey},
		{"admin request", "import", s.AccessKey, camera.AccessKey},
		{"admin request", s.AccessKey, "pause_rebalance..:true"},
	} {
		require.Regexp(t, strings.Join(fields, ".*"), string(log))
	}
	require.NotRegexp(t, "bucket changed.*"+application.AccessKey+"|"+camera.SecretKey+`|map\\":`, string(log))
}

func TestKeyCreationNamesLikelyMistakes(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	output := s.runCommands("kavrel key create --bucket phtos --prefix user1 --prefix user2/ --prefix 'user3/*' 2>&1 >credentials")
	require.Regexp(t, `^Bucket "phtos" does not exist.*\nPrefix "user1" also matches "user10/".*\nPrefix "user3/\*" is matched literally.*\n$`, output)
	s.requireFailure("kavrel key create --configure --no-delete", "excludes")
	s.requireFailure("kavrel key create --configure --prefix a/", "excludes")
	s.requireFailure("kavrel key create --publish --read-only", "excludes")
}
