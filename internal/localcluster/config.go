// Package localcluster runs a Kavrel cluster on one machine, with one `kavrel server` process per node.
// It uses only the public command line and the admin address. The processes end when their parent does.
//
// Layout of Config.Directory:
//
//	nodeN/            data directory of node N
//	run/nodeN/        runtime directory, which Wipe and RestoreSnapshot preserve
//	logs/nodeN.log    standard output and standard error, appended across restarts
//	snapshots/NAME/   copies made by SaveSnapshot
//	.kavrel-trash/    directories replaced by Wipe and RestoreSnapshot
//	credentials.json  generated secrets
//	initialized       exists once `cluster init` has succeeded
package localcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	// PortRangeSize is the distance between the S3, peer and admin port ranges, and so the node count limit.
	PortRangeSize = 2000
	// SmallReserveVariable is for the Environment of a temporary cluster. The default reserve refuses uploads while up to 8 GiB are free.
	SmallReserveVariable = "KAVREL_RESERVE=256MiB"

	defaultHost          = "127.0.0.1"
	defaultBasePort      = 9000
	defaultShardsPerNode = 8
	maxPort              = 65535
)

// Config describes a local cluster.
type Config struct {
	// SkipsRemovedNodes lets Cluster.Start succeed without the nodes that exit with RemovedExitStatus.
	SkipsRemovedNodes bool
	// Binary is the path of the kavrel executable.
	Binary string
	// Directory holds all files of the cluster. Reusing it restarts the same cluster.
	Directory string
	// NodeCount is the minimum node count. Further nodes found in Directory are started too.
	NodeCount int
	// ShardCount defaults to eight per node.
	ShardCount int
	// AllowsSplits leaves auto-split, and a zero ShardCount, to the defaults of `cluster init`. Otherwise auto-split is off.
	AllowsSplits bool
	// Host is the IP address of every listener. It defaults to 127.0.0.1.
	Host string
	// BasePort defaults to 9000. Node i serves S3 on BasePort+i, peers on BasePort+PortRangeSize+i
	// and the admin API on BasePort+2*PortRangeSize+i.
	BasePort int
	// Credentials that are empty are generated once and stored in Directory.
	Credentials Credentials
	// ServerFlags are appended to every `kavrel server` command.
	ServerFlags []string
	// ServerLauncher, unless empty, is a program with its arguments that executes each `kavrel server` command.
	ServerLauncher []string
	// InitFlags are appended to `kavrel cluster init`.
	InitFlags []string
	// Environment holds NAME=VALUE pairs that are added to the inherited environment of every process.
	Environment []string
}

// Credentials are the root key and the cluster secret. Processes receive them through the environment.
type Credentials struct {
	AccessKey     string `json:"access_key"`
	SecretKey     string `json:"secret_key"`
	ClusterSecret string `json:"cluster_secret"`
}

// resolveDefaults validates the configuration, creates Directory and fills in the optional fields.
func (c *Config) resolveDefaults() error {
	if c.Binary == "" || c.Directory == "" {
		return fmt.Errorf("binary %q and directory %q must not be empty", c.Binary, c.Directory)
	}
	if c.NodeCount < 1 {
		return fmt.Errorf("node count is %d, expected at least 1", c.NodeCount)
	}
	c.Host = cmp.Or(c.Host, defaultHost)
	c.BasePort = cmp.Or(c.BasePort, defaultBasePort)
	if !c.AllowsSplits {
		c.ShardCount = cmp.Or(c.ShardCount, defaultShardsPerNode*c.NodeCount)
	}
	if err := c.checkNodeCount(c.NodeCount); err != nil {
		return err
	}
	var err error
	if c.Directory, err = filepath.Abs(c.Directory); err != nil {
		return fmt.Errorf("resolve cluster directory: %w", err)
	}
	if err := os.MkdirAll(filepath.Join(c.Directory, "logs"), 0o700); err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	return c.Credentials.fillEmptyFields(filepath.Join(c.Directory, "credentials.json"))
}

func (c *Config) checkNodeCount(nodeCount int) error {
	if nodeCount > PortRangeSize {
		return fmt.Errorf("node count is %d, expected at most %d", nodeCount, PortRangeSize)
	}
	if maxBasePort := maxPort - 2*PortRangeSize - nodeCount + 1; c.BasePort < 1 || c.BasePort > maxBasePort {
		return fmt.Errorf("base port is %d, expected 1 to %d for %d nodes", c.BasePort, maxBasePort, nodeCount)
	}
	return nil
}

// fillEmptyFields takes missing values from the file at path, which it generates if necessary.
func (c *Credentials) fillEmptyFields(path string) error {
	if c.AccessKey != "" && c.SecretKey != "" && c.ClusterSecret != "" {
		return nil
	}
	stored := Credentials{AccessKey: rand.Text()[:20], SecretKey: rand.Text(), ClusterSecret: rand.Text() + rand.Text()}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = writeCredentials(path, stored)
	} else if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil {
		return fmt.Errorf("load credentials from %s: %w", path, err)
	}
	c.AccessKey = cmp.Or(c.AccessKey, stored.AccessKey)
	c.SecretKey = cmp.Or(c.SecretKey, stored.SecretKey)
	c.ClusterSecret = cmp.Or(c.ClusterSecret, stored.ClusterSecret)
	return nil
}

func writeCredentials(path string, credentials Credentials) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(credentials), file.Sync(), file.Close())
}
