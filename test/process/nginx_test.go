package process

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/test/prerequisite"
)

// nginxMainConfig runs one process, which keeps all its files in its prefix directory. As in Debian, another site is the default.
const nginxMainConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path temporary; proxy_temp_path temporary;
	fastcgi_temp_path temporary; uwsgi_temp_path temporary; scgi_temp_path temporary;
	server { listen %s default_server; return 404; }
	%s
}`

// startNginx serves deploy/nginx.conf in front of three upstream addresses until the test ends, and returns its URL.
// edits alternates texts of that file and their replacements.
func startNginx(t *testing.T, bed *testbed.Testbed, upstreams []string, edits ...string) (string, error) {
	_, err := exec.LookPath("nginx")
	prerequisite.Require(t, "nginx", err)
	site, err := os.ReadFile("../../deploy/nginx.conf")
	if err != nil {
		return "", err
	}
	// This is the S3 port of a further node, so it is free.
	address := net.JoinHostPort(bed.GetConfig().Host, strconv.Itoa(bed.GetConfig().BasePort+len(bed.ListNodes())))
	replacements := []string{"listen 80", "listen " + address, "server_name s3.example.com;", "server_name " + bed.GetConfig().Host + ";"}
	for index, upstream := range upstreams {
		replacements = append(replacements, fmt.Sprintf("192.0.2.%d:9000", index+1), upstream)
	}
	config := fmt.Sprintf(nginxMainConfig, address, strings.NewReplacer(replacements...).Replace(strings.NewReplacer(edits...).Replace(string(site))))
	if strings.Contains(config, "192.0.2.") || strings.Count(config, address) != 2 {
		return "", fmt.Errorf("the example addresses were not all replaced:\n%s", config)
	}
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600); err != nil {
		return "", err
	}
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf")
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		return "", err
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	return "http://" + address, waitUntil("nginx listens", func() (bool, error) {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil, nil
	})
}

// newSDKClient returns a client with the root key that makes one attempt per request.
func newSDKClient(cluster *localcluster.Cluster, endpoint string) *s3.Client {
	root := cluster.GetConfig().Credentials
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(root.AccessKey, root.SecretKey, ""),
	})
}

// runMultipartRound covers what a proxy's defaults break: POST requests, a large body, a key that is not a
// normalized path, and an underscore in a header name.
func runMultipartRound(ctx context.Context, client *s3.Client, bucket *string) error {
	key, metadata := new("a//fotó 1+%2F.jpg"), map[string]string{"camera_model": "x"}
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, Metadata: metadata})
	if err != nil {
		return err
	}
	part, err := client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(strings.Repeat("x", 2<<20)),
	})
	if err != nil {
		return err
	}
	_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	})
	_, headErr := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key})
	_, deleteErr := client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}}}})
	return errors.Join(err, headErr, deleteErr)
}

// restartNodesInTurn follows docs/operations.md.
func restartNodesInTurn(ctx context.Context, bed *testbed.Testbed) error {
	for _, node := range bed.ListNodes() {
		_, err := bed.RunAdminCommand(ctx, "node", "ok-to-stop", node.Name, "--wait", healTimeout.String())
		if err = errors.Join(err, node.Stop(), node.Start(ctx), bed.WaitHealed(ctx, healTimeout)); err != nil {
			return fmt.Errorf("restart %s: %w", node.Name, err)
		}
		bed.Logf("restarted %s", node.Name)
	}
	return nil
}

func runClusterBehindNginx(t *testing.T, test func(ctx context.Context, bed *testbed.Testbed, endpoint string) error) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		var upstreams []string
		for _, node := range bed.ListNodes() {
			upstreams = append(upstreams, node.S3Address)
		}
		endpoint, err := startNginx(t, bed, upstreams)
		if err != nil {
			return err
		}
		return test(ctx, bed, endpoint)
	})
}

// No client repeats a request.
func TestRollingRestartBehindNginxFailsNoRequest(t *testing.T) {
	runClusterBehindNginx(t, func(ctx context.Context, bed *testbed.Testbed, endpoint string) error {
		generator, err := newGenerator(ctx, bed, []string{endpoint}, 1)
		if err != nil {
			return err
		}
		client, bucket := newSDKClient(bed.Cluster, endpoint), new("multipart")
		if _, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}); err != nil {
			return err
		}
		return runUnderLoad(ctx, generator, func() error {
			uploadContext, stopUploads := context.WithCancel(ctx)
			var uploads errgroup.Group
			uploads.Go(func() (err error) {
				for isRunning := true; isRunning && err == nil; isRunning = async.Sleep(uploadContext, loadInterval/10) {
					err = runMultipartRound(ctx, client, bucket)
				}
				return err
			})
			err := errors.Join(restartNodesInTurn(ctx, bed), restartNodesInTurn(ctx, bed))
			stopUploads()
			return errors.Join(err, uploads.Wait())
		})
	})
}
