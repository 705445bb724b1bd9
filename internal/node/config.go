// Package node wires the components of one server together and shuts them down in order.
package node

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

// Config configures Run and Start.
type Config struct {
	Name, Zone string
	// DataDirectory holds the metadata. BodyDirectories defaults to its subdirectory "bodies".
	DataDirectory   string
	BodyDirectories []string
	// Reserve applies to the volumes of DataDirectory and BodyDirectories.
	Reserve disk.Reserve
	// RuntimeDirectory holds the sync marker. It must not be restored together with DataDirectory.
	RuntimeDirectory string
	// AdvertiseAddress defaults to PeerAddress.
	PeerAddress, AdvertiseAddress, S3Address, AdminAddress string
	JoinAddresses                                          []string
	// MetricsAddress, unless empty, serves the probes and the metrics without the rest of AdminAddress.
	MetricsAddress string
	// IsAdminInsecure lets other hosts use AdminAddress without TLS although the node has a certificate.
	IsAdminInsecure bool
	// PublishesBucketNames labels metrics with bucket names even if other hosts can read them.
	PublishesBucketNames bool
	// TrustedProxies may forward the address and the scheme of a client.
	TrustedProxies []netip.Prefix
	// AuditLog may be nil.
	AuditLog *audit.Log
	// S3Domains are the base domains of virtual-host addressing.
	S3Domains                      []string
	TLSCertificateFile, TLSKeyFile string
	IsGatewayOnly                  bool
	MemoryBytes                    int64
	RepairBytesPerSecond           int64
	// MaxS3Connections, unless zero, lowers the limit that MemoryBytes gives. It also limits the inbound peer
	// handshakes, which have an equal share of the descriptors.
	MaxS3Connections int
	// StopDelay is how long a stopping node still accepts S3 requests while /readyz fails.
	StopDelay time.Duration
	// StopTransferTimeout bounds the wait for running S3 requests after StopDelay. Zero selects the default.
	StopTransferTimeout time.Duration
	// RetainedEntryCount is the length of each Raft log after truncation. Zero selects the default.
	RetainedEntryCount uint64
	// ErasePassInterval, unless zero, replaces that of eraser.Config in a simulated cluster.
	ErasePassInterval time.Duration
	// MaxClusterVersion, unless zero, keeps a simulated cluster at that version.
	MaxClusterVersion uint32
	// Destinations gives a simulated cluster models in place of the remotes with those names.
	Destinations map[string]destination.Destination
	// OnMoveStart, unless nil, is called when a rebuild or move of one of the node's shards starts, and before each background operation on a fragment.
	OnMoveStart func()
	// Clock is the node's wall clock.
	Clock cluster.Clock
	// ClusterSecrets and RootKeys list the current value first and then the others that are accepted.
	ClusterSecrets [][]byte
	RootKeys       []cluster.AccessKey
	// MetadataKeys, unless empty, encrypt the metadata. The current one is first.
	MetadataKeys []cryptfs.Key
	Logger       *slog.Logger
}

// Environment is everything that a node uses outside its own memory. Run uses the operating system's.
type Environment struct {
	// Network carries peer traffic, and ServerNetwork provides the S3 and admin listeners.
	Network, ServerNetwork transport.Network
	// Dial, unless nil, replaces TCP for the connections to webhooks and remotes.
	Dial                                  func(ctx context.Context, network, address string) (net.Conn, error)
	MetadataFileSystem, RuntimeFileSystem vfs.FS
	BodyFileSystem                        disk.FileSystem
	// ReadBirthTime returns the creation time of a file of MetadataFileSystem, or errors.ErrUnsupported.
	ReadBirthTime func(path string) (time.Time, error)
	// ReadProcessorTimes returns those of the machine. After an error, the node reports no steal time.
	ReadProcessorTimes func() (ProcessorTimes, error)
	// BootID changes whenever the machine restarts.
	BootID string
	// OnFatalError is called when the metadata disk fails. It must not return.
	OnFatalError func(error)
	// ExitProcess is OnFatalError for a goroutine of Pebble. In a simulation it returns, once the process can no
	// longer affect a disk or a peer.
	ExitProcess func(error)
	// DelayRetry separates the attempts of an operation on MetadataFileSystem. Nil sleeps.
	DelayRetry async.Delayer
	// DrawRandom returns the random number of a new node ID, which decides placements and the order of campaigns.
	DrawRandom func() uint64
	// stopProgress, unless nil, is signalled while a graceful stop waits for transfers.
	stopProgress chan<- struct{}
}
