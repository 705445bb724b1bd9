package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/kavrel/kavrel/internal/localcluster"
)

const devStartTimeout = 5 * time.Minute

type devCommand struct {
	Nodes    int      `default:"6" help:"Number of nodes."`
	Shards   int      `help:"Number of shards of a new cluster. Default: that of cluster init."`
	DataDir  string   `default:"./kavrel-data" help:"Directory for the data, logs and generated credentials of all nodes."`
	BasePort int      `default:"9000" help:"S3 port of the first node. Peer ports start 2000 above it and admin ports 4000 above it."`
	Memory   byteSize `default:"512MiB" help:"Memory budget of each node."`
	rootKeyFlags
}

func (*devCommand) Help() string {
	return formatHelp("Starts one process per node on 127.0.0.1 and stops them all on Ctrl-C. "+
		"The next run with the same --data-dir resumes the same cluster. Credentials that are not set are generated once. "+
		"It reads the commands stop NODE, start NODE and wipe NODE from standard input.",
		"kavrel dev --nodes 3 --data-dir /tmp/kavrel")
}

type devConnection struct {
	Endpoints    []string `json:"endpoints"`
	AdminAddress string   `json:"admin_address"`
	AccessKey    string   `json:"access_key"`
	SecretKey    string   `json:"secret_key"`
	Directory    string   `json:"directory"`
}

func (c *devCommand) Run(ctx context.Context, t *terminal) (err error) {
	binary, binaryErr := os.Executable()
	accessKey, accessKeyErr := c.getAccessKey().readOptional()
	secretKey, secretKeyErr := c.getSecretKey().readOptional()
	clusterSecret, clusterSecretErr := secret{variable: "KAVREL_CLUSTER_SECRET", minLength: minClusterSecretLength}.readOptional()
	directory, directoryErr := parseDirectory("--data-dir", c.DataDir)
	if err := errors.Join(binaryErr, accessKeyErr, secretKeyErr, clusterSecretErr, checkMemory(c.Memory), directoryErr); err != nil {
		return err
	}
	if err := localcluster.CheckNodeDirectories(directory); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	local, err := localcluster.New(localcluster.Config{
		Binary: binary, Directory: directory, NodeCount: c.Nodes, ShardCount: c.Shards, AllowsSplits: true, BasePort: c.BasePort, SkipsRemovedNodes: true,
		Credentials: localcluster.Credentials{AccessKey: accessKey, SecretKey: secretKey, ClusterSecret: clusterSecret},
		ServerFlags: []string{"--memory", strconv.FormatInt(int64(c.Memory), 10)},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	defer reportRemovedDevNodes(t, local)

	t.printNotice("Starting %d nodes in %s", len(local.ListNodes()), local.GetConfig().Directory)
	startCtx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := local.Start(startCtx); err != nil {
		return fmt.Errorf("start the cluster (if a port is in use, choose another --base-port): %w", err)
	}
	if err := printDevConnection(t, local); err != nil {
		return err
	}
	superviseDevNodes(ctx, t, local)
	t.printNotice("Stopping all nodes")
	return nil
}

func printDevConnection(t *terminal, local *localcluster.Cluster) error {
	config := local.GetConfig()
	nodes := slices.DeleteFunc(local.ListNodes(), func(node *localcluster.Node) bool { return !node.IsRunning() })
	if len(nodes) == 0 {
		return fmt.Errorf("every node has exited; the logs are in %s", filepath.Join(config.Directory, "logs"))
	}
	connection := devConnection{
		AdminAddress: nodes[0].AdminAddress,
		AccessKey:    config.Credentials.AccessKey, SecretKey: config.Credentials.SecretKey, Directory: config.Directory,
	}
	for _, node := range nodes {
		connection.Endpoints = append(connection.Endpoints, node.GetEndpoint())
	}
	return t.printMessage(connection, `Kavrel is ready. Press Ctrl-C to stop it.

  S3       %[1]s
  Console  http://%[2]s (log in with the two keys below)
  Logs     %[5]s

In another shell:

  export AWS_ACCESS_KEY_ID=%[3]s AWS_SECRET_ACCESS_KEY=%[4]s
  export AWS_ENDPOINT_URL=%[1]s AWS_REGION=us-east-1
  export KAVREL_ACCESS_KEY=$AWS_ACCESS_KEY_ID KAVREL_SECRET_KEY=$AWS_SECRET_ACCESS_KEY KAVREL_ADMIN_ADDR=%[2]s
  aws s3 mb s3://photos
  kavrel status

To watch it heal in the console, type one of these here: stop %[6]s, start %[6]s, wipe %[6]s
`, connection.Endpoints[0], connection.AdminAddress, connection.AccessKey, connection.SecretKey, filepath.Join(config.Directory, "logs"),
		nodes[len(nodes)-1].Name)
}
