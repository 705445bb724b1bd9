package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	joinAddressCount = 3
	startParallelism = 64
	httpTimeout      = 10 * time.Second
	// initializedMarkerName is the file that exists once `cluster init` has succeeded.
	initializedMarkerName = "initialized"
	// repeatedInitMessage is in the error of a `cluster init` whose seeds have a cluster.
	repeatedInitMessage = "cluster is already initialized: node "
)

// Cluster is a set of local nodes. Its methods are safe for concurrent use.
type Cluster struct {
	config     Config
	httpClient *http.Client

	mutex sync.Mutex
	nodes []*Node
}

// New prepares config.Directory and the nodes, but starts no process.
func New(config Config) (*Cluster, error) {
	if err := config.resolveDefaults(); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, httpClient: &http.Client{Timeout: httpTimeout, Transport: &http.Transport{DisableKeepAlives: true}}}
	for {
		node := c.newNode(len(c.nodes))
		if _, err := os.Stat(node.DataDirectory); err != nil && node.Index >= config.NodeCount {
			return c, nil
		}
		c.nodes = append(c.nodes, node)
	}
}

// Start starts every stopped node, runs `cluster init` unless it has succeeded in this directory before,
// and returns when every node is ready. The caller must call Close even if Start fails.
func (c *Cluster) Start(ctx context.Context) error {
	if err := c.runOnNodes(ctx, (*Node).Start); err != nil {
		return err
	}
	markerPath := filepath.Join(c.config.Directory, initializedMarkerName)
	if _, err := os.Stat(markerPath); err != nil {
		arguments := []string{"cluster", "init", "--nodes", strconv.Itoa(c.config.NodeCount), "--shards", strconv.Itoa(c.config.ShardCount)}
		// An earlier start may have been interrupted between the init and its marker.
		if _, err := c.RunAdminCommand(ctx, append(arguments, c.config.InitFlags...)...); err != nil && !strings.Contains(err.Error(), repeatedInitMessage) {
			return err
		}
		if err := os.WriteFile(markerPath, nil, 0o600); err != nil {
			return fmt.Errorf("record cluster init: %w", err)
		}
	}
	return c.runOnNodes(ctx, (*Node).WaitReady)
}

func (c *Cluster) runOnNodes(ctx context.Context, operation func(*Node, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(startParallelism)
	for _, node := range c.ListNodes() {
		group.Go(func() error {
			if err := operation(node, ctx); err != nil && (!c.config.SkipsRemovedNodes || !node.IsRemoved()) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// Close stops every node gracefully and deletes the trash. Data directories and logs remain.
func (c *Cluster) Close() error {
	stopErrors := async.Map(c.ListNodes(), (*Node).Stop)
	return errors.Join(append(stopErrors, c.DeleteTrash())...)
}

// Destroy kills every node and deletes the cluster's directory.
func (c *Cluster) Destroy() error {
	for _, node := range c.ListNodes() {
		node.Kill()
	}
	return os.RemoveAll(c.config.Directory)
}

// AddNode starts a node with the next index. It joins the cluster without a further command.
func (c *Cluster) AddNode(ctx context.Context, extraFlags ...string) (*Node, error) {
	c.mutex.Lock()
	node := c.newNode(len(c.nodes))
	node.ExtraFlags = extraFlags
	err := c.config.checkNodeCount(len(c.nodes) + 1)
	if err == nil {
		c.nodes = append(c.nodes, node)
	}
	c.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return node, node.Start(ctx)
}

// GetConfig returns the configuration with its defaults and generated credentials filled in.
func (c *Cluster) GetConfig() Config { return c.config }

// ListNodes returns the nodes in index order.
func (c *Cluster) ListNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// GetNode returns the node with the given index, which must exist.
func (c *Cluster) GetNode(index int) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[index]
}

// ListEndpoints returns the S3 URL of every node.
func (c *Cluster) ListEndpoints() []string {
	var endpoints []string
	for _, node := range c.ListNodes() {
		endpoints = append(endpoints, node.GetEndpoint())
	}
	return endpoints
}

func (c *Cluster) newNode(index int) *Node {
	name := "node" + strconv.Itoa(index)
	return &Node{
		Index:            index,
		Binary:           c.config.Binary,
		Name:             name,
		Zone:             "zone" + strconv.Itoa(index),
		S3Address:        c.formatAddress(index),
		PeerAddress:      c.formatAddress(PortRangeSize + index),
		AdminAddress:     c.formatAddress(2*PortRangeSize + index),
		DataDirectory:    filepath.Join(c.config.Directory, name),
		RuntimeDirectory: filepath.Join(c.config.Directory, "run", name),
		LogPath:          filepath.Join(c.config.Directory, "logs", name+".log"),
		cluster:          c,
	}
}

func (c *Cluster) formatAddress(portOffset int) string {
	return net.JoinHostPort(c.config.Host, strconv.Itoa(c.config.BasePort+portOffset))
}

func (c *Cluster) formatJoinAddresses() string {
	var addresses []string
	for index := range min(joinAddressCount, c.config.NodeCount) {
		addresses = append(addresses, c.formatAddress(PortRangeSize+index))
	}
	return strings.Join(addresses, ",")
}

// buildEnvironment inherits no KAVREL_ variable but the log level. The others may name the secret files or the
// body directories of another cluster.
func (c *Cluster) buildEnvironment() []string {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "KAVREL_") && !strings.HasPrefix(variable, "KAVREL_LOG_LEVEL=")
	})
	if !c.config.AllowsSplits {
		// An earlier release would refuse the flag.
		inherited = append(inherited, "KAVREL_AUTO_SPLIT=off")
	}
	credentials := c.config.Credentials
	return slices.Concat(inherited, c.config.Environment, []string{
		"KAVREL_ACCESS_KEY=" + credentials.AccessKey,
		"KAVREL_SECRET_KEY=" + credentials.SecretKey,
		"KAVREL_CLUSTER_SECRET=" + credentials.ClusterSecret,
	})
}
