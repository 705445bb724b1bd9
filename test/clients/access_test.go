package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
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
