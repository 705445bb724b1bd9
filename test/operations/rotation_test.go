package operations

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/testutil/testcert"
)

// runUnderLoad calls action while each client writes and reads back objects. Any failed request fails the test.
func runUnderLoad(t *testing.T, clients []*s3.Client, action func()) {
	stop, stopLoad := context.WithCancel(t.Context())
	loadErrors := make([]error, len(clients))
	var workers sync.WaitGroup
	for index, client := range clients {
		workers.Go(func() {
			for count := 0; loadErrors[index] == nil && (count == 0 || stop.Err() == nil); count++ {
				loadErrors[index] = writeAndReadBack(t.Context(), client, fmt.Sprint("key", index, "-", count%20))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	defer func() {
		stopLoad()
		workers.Wait()
		require.NoError(t, errors.Join(loadErrors...))
	}()
	action()
}

func writeAndReadBack(ctx context.Context, client *s3.Client, key string) error {
	expected := rand.Text()
	if _, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, Body: strings.NewReader(expected)}); err != nil {
		return err
	}
	body, err := readObject(ctx, client, key, nil)
	if err == nil && string(body) != expected {
		err = fmt.Errorf("key %q has body %q, expected %q", key, body, expected)
	}
	return err
}

func TestClusterSecretAndRootKeyRotateUnderLoad(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), newCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 6})
	require.NoError(t, cluster.Start(ctx))
	requireResult(cluster.RunAdminCommand(ctx, "bucket", "create", bucketName))(t)
	old := cluster.GetConfig().Credentials
	next := localcluster.Credentials{AccessKey: "next", SecretKey: rand.Text(), ClusterSecret: rand.Text() + rand.Text()}
	formatEnvironment := func(prefix string, c localcluster.Credentials) []string {
		return []string{prefix + "ACCESS_KEY=" + c.AccessKey, prefix + "SECRET_KEY=" + c.SecretKey, prefix + "CLUSTER_SECRET=" + c.ClusterSecret}
	}

	// Clients keep the old root key until every node accepts both.
	for _, round := range []struct{ current, previous localcluster.Credentials }{{old, next}, {next, old}, {current: next}} {
		for _, node := range cluster.ListNodes() {
			var clients []*s3.Client
			for _, endpoint := range slices.Delete(cluster.ListEndpoints(), node.Index, node.Index+1) {
				clients = append(clients, newS3Client(endpoint, round.current.AccessKey, round.current.SecretKey, nil))
			}
			runUnderLoad(t, clients, func() {
				require.NoError(t, runSignedCommand(t, node, round.current, "node", "ok-to-stop", node.Name, "--wait", waitTimeout.String()))
				node.ExtraEnvironment = append(formatEnvironment("KAVREL_", round.current), formatEnvironment("KAVREL_PREVIOUS_", round.previous)...)
				require.NoError(t, errors.Join(node.Stop(), node.Start(ctx)))
				require.NoError(t, runSignedCommand(t, node, round.current, "wait-healed", "--timeout", waitTimeout.String()))
			})
		}
	}

	node := cluster.GetNode(0)
	require.NoError(t, runSignedCommand(t, node, next, "verify"))
	require.ErrorContains(t, runSignedCommand(t, node, old, "status"), "access denied")
	require.ErrorContains(t, writeAndReadBack(ctx, newS3Client(node.GetEndpoint(), old.AccessKey, old.SecretKey, nil), "key"), "InvalidAccessKeyId")
	outsider := requireResult(cluster.AddNode(ctx))(t)
	waitUntil(t, func() error {
		if log := outsider.ReadLogTail(); !strings.Contains(log, "cluster secret") {
			return fmt.Errorf("a node with the old secret does not name the cause: %s", log)
		}
		return nil
	})
}

func runSignedCommand(t *testing.T, node *localcluster.Node, signer localcluster.Credentials, arguments ...string) error {
	_, err := node.RunAdminCommand(t.Context(), append(arguments,
		"--access-key-file", writeTemporaryFile(t, signer.AccessKey), "--secret-key-file", writeTemporaryFile(t, signer.SecretKey))...)
	return err
}

func TestCertificateRotatesUnderLoadWithoutARestart(t *testing.T) {
	t.Parallel()
	ctx, certificatePath, keyPath := t.Context(), writeTemporaryFile(t, ""), writeTemporaryFile(t, "")
	cluster := newCluster(t, localcluster.Config{NodeCount: 1, ServerFlags: []string{"--tls-cert", certificatePath, "--tls-key", keyPath}})
	node, config := cluster.GetNode(0), cluster.GetConfig()
	oldPair := requireResult(testcert.Issue(config.Host, 1))(t)
	newPair := requireResult(testcert.Issue(config.Host, 2))(t)
	require.NoError(t, errors.Join(os.WriteFile(certificatePath, oldPair.Certificate, 0o600), os.WriteFile(keyPath, oldPair.Key, 0o600), cluster.Start(ctx)))
	requireResult(cluster.RunAdminCommand(ctx, "bucket", "create", bucketName))(t)

	trusted := &tls.Config{RootCAs: x509.NewCertPool()}
	require.True(t, trusted.RootCAs.AppendCertsFromPEM(bytes.Join([][]byte{oldPair.Certificate, newPair.Certificate}, nil)))
	// Every request makes a new handshake.
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: trusted, DisableKeepAlives: true}}
	getSerialNumber := func(address string) int64 {
		connection := requireResult(tls.Dial("tcp", address, trusted))(t)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].SerialNumber.Int64()
	}
	client := newS3Client("https://"+node.S3Address, config.Credentials.AccessKey, config.Credentials.SecretKey, httpClient)
	runUnderLoad(t, []*s3.Client{client}, func() {
		require.NoError(t, os.WriteFile(certificatePath, newPair.Certificate, 0o600))
		require.EqualValues(t, 1, getSerialNumber(node.AdminAddress), "the key does not match yet")
		require.NoError(t, os.WriteFile(keyPath, newPair.Key, 0o600))
		waitUntil(t, func() error {
			if serialNumber := getSerialNumber(node.S3Address); serialNumber != 2 {
				return fmt.Errorf("serial number is %d, expected 2", serialNumber)
			}
			return nil
		})
	})
	require.EqualValues(t, 2, getSerialNumber(node.AdminAddress))
	node.AdminAddress = "https://" + node.AdminAddress
	requireResult(node.RunAdminCommand(ctx, "status", "--admin-ca", certificatePath))(t)
}
