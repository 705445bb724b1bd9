package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/kavrel/kavrel/internal/admin"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

const (
	minMemoryBytes       = 128 << 20
	maxNameLength        = 253
	minMetadataKeyLength = 32
	// gcPercent lets the heap grow to five times its live size between collections. The memory limit caps that.
	gcPercent = 400
)

type serverCommand struct {
	DataDir             string      `required:"" placeholder:"DIR" help:"Directory for the metadata. Put it on an SSD."`
	BodyDir             []string    `placeholder:"DIR" help:"Directory for bodies, once per disk. An unmounted disk stays out of service. Default: DIR/bodies under --data-dir."`
	RuntimeDir          string      `placeholder:"DIR" help:"Directory for the marker that reveals a restored disk. It must be outside --data-dir. Default: under /dev/shm."`
	Name                string      `help:"Unique name of the node, which it keeps after a wipe. Default: the host name."`
	Zone                string      `help:"Failure domain, such as a rack. A shard's replicas go to different zones. Default: the host name."`
	GatewayOnly         bool        `help:"Serve S3 and store nothing."`
	Memory              byteSize    `default:"2GiB" help:"Memory budget for caches, buffers and the heap; at least 128MiB."`
	RepairRate          byteSize    `default:"2GiB" help:"Cap on this node's repair upload per second, unless the cluster's repair-rate is set."`
	Reserve             reserveFlag `placeholder:"SIZE" help:"Free space that repair leaves on each volume, as a size or a percentage such as 5%. Uploads leave twice that. Default: 1/32 of the volume, at most 4GiB."`
	StopDelay           duration    `default:"0s" help:"Time for which a stopping node still accepts requests while /readyz fails, so that a load balancer can notice."`
	StopTransferTimeout duration    `default:"10m" help:"Time for which a stopping node then waits for running uploads and downloads. The service manager must allow a minute more."`
	LogLevel            string      `default:"info" enum:"debug,info,warn,error" help:"Least severe level to log: ${enum}."`
	AuditLog            string      `placeholder:"FILE" help:"File to which a JSON line is appended for each request, deleted key and admin command. SIGHUP reopens it."`
	PeerAddr            string      `default:":11000" group:"Network" help:"Address to listen on for other nodes."`
	AdvertiseAddr       string      `placeholder:"HOST:PORT" group:"Network" help:"Address at which other nodes reach this one. Default: --peer-addr. If that names no host: the local IP that reaches the first --join address, if that is an IP, or else the host name."`
	S3Addr              string      `name:"s3-addr" env:"KAVREL_S3_ADDR" default:":9000" group:"Network" help:"Address to serve S3 on."`
	AdminAddr           string      `default:"127.0.0.1:13000" group:"Network" help:"Address to serve the admin API, console, metrics and probes on. Beyond loopback it needs --tls-cert or --admin-insecure."`
	AdminInsecure       bool        `group:"Network" help:"Let other hosts use --admin-addr without TLS. An observer of the network can then read answers and copy a console login."`
	MetricsAddr         string      `placeholder:"HOST:PORT" group:"Network" help:"Further address that serves only /metrics, /healthz and /readyz, over plain HTTP."`
	MetricsBucketNames  bool        `group:"Network" help:"Name buckets in the usage metrics even if other hosts can read them."`
	Join                nameList    `placeholder:"HOST:PORT" group:"Network" help:"Peer addresses of a few nodes. Use the same list on every node."`
	S3Domain            nameList    `name:"s3-domain" env:"KAVREL_S3_DOMAIN" placeholder:"DOMAIN" group:"Network" help:"Domain under which BUCKET.DOMAIN names a bucket."`
	TrustedProxy        nameList    `placeholder:"NETWORK" group:"Network" help:"Addresses or networks of the proxies whose X-Forwarded-For and X-Forwarded-Proto count in policies and the audit log."`
	TLSCert             string      `name:"tls-cert" placeholder:"FILE" and:"tls" group:"Network" help:"PEM certificate chain for HTTPS on the S3 and admin addresses. It is reread when it changes."`
	TLSKey              string      `name:"tls-key" placeholder:"FILE" and:"tls" group:"Network" help:"PEM private key of --tls-cert."`

	ClusterSecretFile string `placeholder:"FILE" group:"Secrets" help:"File with the secret that all nodes share, at least 32 characters. Overrides KAVREL_CLUSTER_SECRET."`
	rootKeyFlags
	PreviousClusterSecretFile string `placeholder:"FILE" group:"Secrets" help:"File with a second cluster secret to accept during a rotation. Overrides KAVREL_PREVIOUS_CLUSTER_SECRET."`
	PreviousAccessKeyFile     string `placeholder:"FILE" group:"Secrets" help:"File with the access key of a second root key, if it differs. Overrides KAVREL_PREVIOUS_ACCESS_KEY."`
	PreviousSecretKeyFile     string `placeholder:"FILE" group:"Secrets" help:"File with a second root secret key to accept during a rotation. Overrides KAVREL_PREVIOUS_SECRET_KEY."`
	MetadataKeyFile           string `placeholder:"FILE" group:"Secrets" help:"File with a key of at least 32 characters that encrypts this node's metadata. Keep it off the node's disks. Overrides KAVREL_METADATA_KEY."`
	PreviousMetadataKeyFile   string `placeholder:"FILE" group:"Secrets" help:"File with the metadata key that a rotation replaces. Overrides KAVREL_PREVIOUS_METADATA_KEY."`
}

func (*serverCommand) Help() string {
	return formatHelp("Serves until SIGTERM or Ctrl-C. A new cluster needs one `kavrel cluster init`; a later or wiped node joins by itself. "+
		"KAVREL_CLUSTER_SECRET, KAVREL_ACCESS_KEY and KAVREL_SECRET_KEY, or their files, are required. With --json, the log is JSON.",
		"kavrel server --data-dir /var/lib/kavrel --peer-addr 10.0.0.1:11000 \\",
		"  --join 10.0.0.1:11000,10.0.0.2:11000,10.0.0.3:11000")
}

func (c *serverCommand) Run(ctx context.Context, t *terminal) error {
	config, err := c.buildConfig()
	if err != nil {
		return err
	}
	if config.RuntimeDirectory == "" {
		if config.RuntimeDirectory, err = createDefaultRuntimeDirectory(config.DataDirectory); err != nil {
			return fmt.Errorf("%w; pass --runtime-dir", err)
		}
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(c.LogLevel)); err != nil {
		return err
	}
	options := &slog.HandlerOptions{Level: level}
	newLogger := func(output io.Writer) *slog.Logger {
		if t.isJSON {
			return slog.New(slog.NewJSONHandler(output, options))
		}
		return slog.New(slog.NewTextHandler(output, options))
	}
	// By default, a write to standard error ends the process once the reader of that pipe has exited.
	// SIGHUP would end it too, and systemd does not restart a service after that signal.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	queue := &logQueue{output: t.stderr, directLogger: newLogger(t.stderr)}
	defer queue.flushRecords()
	config.Logger = newLogger(queue)
	if c.AuditLog != "" {
		if config.AuditLog, err = openAuditLog(c.AuditLog, config.Logger); err != nil {
			return err
		}
		defer func() {
			if err := node.CloseAuditLog(config.AuditLog); err != nil {
				config.Logger.Error("the audit log may lack its last records", "error", err)
			}
		}()
	}
	if config.MaxS3Connections, err = node.ReadS3ConnectionLimit(); err != nil {
		return err
	}
	adviseHugePages(int(node.GetRuntimeMemoryLimit(config.MemoryBytes) / 2))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(node.GetRuntimeMemoryLimit(config.MemoryBytes))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		config.OnMoveStart = startProcessorGovernor(ctx)
	}
	return node.Run(ctx, config, func(status int) {
		queue.flushRecords()
		os.Exit(status)
	})
}

// buildConfig reports all invalid flags and secrets in one error.
func (c *serverCommand) buildConfig() (node.Config, error) {
	hostName, err := os.Hostname()
	if err != nil {
		return node.Config{}, fmt.Errorf("read the host name: %w", err)
	}
	config := node.Config{
		Name: cmp.Or(c.Name, hostName), Zone: cmp.Or(c.Zone, hostName), IsGatewayOnly: c.GatewayOnly,
		PeerAddress: c.PeerAddr, S3Address: c.S3Addr, AdminAddress: c.AdminAddr, JoinAddresses: c.Join,
		IsAdminInsecure: c.AdminInsecure, MetricsAddress: c.MetricsAddr, PublishesBucketNames: c.MetricsBucketNames,
		S3Domains: c.S3Domain, TLSCertificateFile: c.TLSCert, TLSKeyFile: c.TLSKey,
		MemoryBytes: int64(c.Memory), RepairBytesPerSecond: int64(c.RepairRate),
		Reserve: disk.Reserve(c.Reserve), StopDelay: time.Duration(c.StopDelay),
		// Zero would select the default.
		StopTransferTimeout: max(time.Duration(c.StopTransferTimeout), time.Nanosecond),
	}
	problems := []error{
		checkName("--name", config.Name), checkName("--zone", config.Zone), checkMemory(c.Memory), checkRate("--repair-rate", c.RepairRate),
		checkAddress("--peer-addr", c.PeerAddr), checkAddress("--s3-addr", c.S3Addr), c.checkAdminAddress(),
		c.resolveDirectories(&config), c.readSecrets(&config), c.readMetadataKeys(&config),
	}
	if c.MetricsAddr != "" {
		problems = append(problems, checkAddress("--metrics-addr", c.MetricsAddr))
	}
	for _, address := range c.Join {
		problems = append(problems, checkAddress("--join", address))
	}
	for _, domain := range c.S3Domain {
		problems = append(problems, checkDomain(domain))
	}
	config.TrustedProxies, err = parseTrustedProxies(c.TrustedProxy)
	problems = append(problems, err)
	config.AdvertiseAddress, err = c.resolveAdvertiseAddress(hostName, config.JoinAddresses)
	problems = append(problems, err)
	if c.RepairRate == 0 {
		problems = append(problems, errors.New("--repair-rate is 0, so no peer could heal from this node; expected a rate such as 400MiB"))
	}
	if c.GatewayOnly && len(config.JoinAddresses) == 0 {
		problems = append(problems, errors.New("--gateway-only needs --join"))
	}
	return config, errors.Join(problems...)
}

func (c *serverCommand) checkAdminAddress() error {
	if err := checkAddress("--admin-addr", c.AdminAddr); err != nil || admin.IsLoopback(c.AdminAddr) || c.TLSCert != "" || c.AdminInsecure {
		return err
	}
	return fmt.Errorf("--admin-addr is %q, which other hosts can reach, and the node has no TLS; pass --tls-cert and --tls-key, "+
		"or keep it on 127.0.0.1 and give probes and scrapers --metrics-addr, or pass --admin-insecure on a trusted network", c.AdminAddr)
}

// resolveAdvertiseAddress addresses this node the way that --join addresses the others. Where they are
// given by IP, host names often do not resolve.
func (c *serverCommand) resolveAdvertiseAddress(hostName string, joinAddresses []string) (string, error) {
	host, port, err := net.SplitHostPort(cmp.Or(c.AdvertiseAddr, c.PeerAddr))
	isUnspecified := err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
	switch {
	case c.AdvertiseAddr != "" && isUnspecified:
		return "", fmt.Errorf("--advertise-addr is %q, expected a host name or IP that other nodes can reach", c.AdvertiseAddr)
	case c.AdvertiseAddr != "":
		return c.AdvertiseAddr, checkAddress("--advertise-addr", c.AdvertiseAddr)
	case !isUnspecified:
		return c.PeerAddr, nil
	}
	if len(joinAddresses) > 0 {
		if seed, err := netip.ParseAddrPort(joinAddresses[0]); err == nil {
			// Connecting a UDP socket selects a route and sends nothing.
			socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(seed))
			if err != nil {
				return "", fmt.Errorf("--peer-addr %q names no host, and no route leads to --join %s; pass --advertise-addr: %w", c.PeerAddr, seed, err)
			}
			defer socket.Close()
			hostName = socket.LocalAddr().(*net.UDPAddr).IP.String()
		}
	}
	return net.JoinHostPort(hostName, port), nil
}

func checkMemory(size byteSize) error {
	if size < minMemoryBytes {
		return fmt.Errorf("--memory is %s, expected at least %s", formatBytes(size), formatBytes(minMemoryBytes))
	}
	return nil
}

func checkName(flag, name string) error {
	if len(name) > maxNameLength || name != escapeText(name) || strings.ContainsFunc(name, unicode.IsSpace) {
		return fmt.Errorf("%s is %q, expected at most %d printable characters without spaces", flag, name, maxNameLength)
	}
	return nil
}

func checkAddress(flag, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err == nil && host != "" && !domainPattern.MatchString(host) {
		_, err = netip.ParseAddr(host)
	}
	if err != nil || port == "" {
		return fmt.Errorf("%s is %q, expected HOST:PORT", flag, address)
	}
	return nil
}

func (c *serverCommand) resolveDirectories(config *node.Config) error {
	var problems []error
	resolvePath := func(flag, path string) string {
		absolute, err := parseDirectory(flag, path)
		problems = append(problems, err)
		return absolute
	}
	config.DataDirectory = resolvePath("--data-dir", c.DataDir)
	for _, directory := range c.BodyDir {
		config.BodyDirectories = append(config.BodyDirectories, resolvePath("--body-dir", directory))
	}
	if c.RuntimeDir != "" {
		config.RuntimeDirectory = resolvePath("--runtime-dir", c.RuntimeDir)
	}
	return errors.Join(problems...)
}

func (c *serverCommand) readSecrets(config *node.Config) error {
	var problems []error
	collect := func(text string, err error) string {
		problems = append(problems, err)
		return text
	}
	config.ClusterSecrets = [][]byte{[]byte(collect(secret{"KAVREL_CLUSTER_SECRET", c.ClusterSecretFile, minClusterSecretLength}.readRequired()))}
	if previous := collect(secret{"KAVREL_PREVIOUS_CLUSTER_SECRET", c.PreviousClusterSecretFile, minClusterSecretLength}.readOptional()); previous != "" {
		config.ClusterSecrets = append(config.ClusterSecrets, []byte(previous))
	}
	root := cluster.AccessKey{Name: "root", ID: collect(c.getAccessKey().readRequired()), Secret: collect(c.getSecretKey().readRequired())}
	config.RootKeys = []cluster.AccessKey{root}
	previousID := collect(secret{"KAVREL_PREVIOUS_ACCESS_KEY", c.PreviousAccessKeyFile, 1}.readOptional())
	previousSecret := collect(secret{"KAVREL_PREVIOUS_SECRET_KEY", c.PreviousSecretKeyFile, minSecretKeyLength}.readOptional())
	if previousSecret != "" {
		config.RootKeys = append(config.RootKeys, cluster.AccessKey{Name: root.Name, ID: cmp.Or(previousID, root.ID), Secret: previousSecret})
	} else if previousID != "" {
		problems = append(problems, errors.New("KAVREL_PREVIOUS_ACCESS_KEY needs KAVREL_PREVIOUS_SECRET_KEY"))
	}
	return errors.Join(problems...)
}

// readMetadataKeys follows resolveDirectories.
func (c *serverCommand) readMetadataKeys(config *node.Config) error {
	current, err := secret{"KAVREL_METADATA_KEY", c.MetadataKeyFile, minMetadataKeyLength}.readOptional()
	previous, previousErr := secret{"KAVREL_PREVIOUS_METADATA_KEY", c.PreviousMetadataKeyFile, minMetadataKeyLength}.readOptional()
	if err = errors.Join(err, previousErr); err != nil {
		return err
	}
	if current == "" && previous != "" {
		return errors.New("--previous-metadata-key-file needs --metadata-key-file; encrypted metadata cannot become plain again")
	}
	if c.MetadataKeyFile != "" && disk.IsInsideDirectory(c.MetadataKeyFile, config.DataDirectory) {
		return fmt.Errorf("--metadata-key-file %s is inside --data-dir, so every copy of the metadata would include its key", c.MetadataKeyFile)
	}
	for _, key := range []string{current, previous} {
		if key != "" {
			config.MetadataKeys = append(config.MetadataKeys, cryptfs.Key(key))
		}
	}
	return nil
}

// createDefaultRuntimeDirectory returns a directory in memory that depends on nothing but the user and
// dataDirectory. If it varied with the environment, a node could miss its newest marker and trust an older one.
func createDefaultRuntimeDirectory(dataDirectory string) (string, error) {
	base := "/dev/shm"
	if _, err := os.Stat(base); err != nil {
		base = "/tmp"
	}
	parent := filepath.Join(base, fmt.Sprintf("kavrel-%d", os.Getuid()))
	digest := sha256.Sum256([]byte(dataDirectory))
	directory := filepath.Join(parent, fmt.Sprintf("%x", digest[:8]))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", fmt.Errorf("create the runtime directory: %w", err)
	}
	if info, err := os.Lstat(parent); err != nil || !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return "", fmt.Errorf("%s is not a directory of this user", parent)
	}
	return directory, nil
}
