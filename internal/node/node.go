package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/admin"
	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/coding/encoder"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/feed"
	"github.com/kavrel/kavrel/internal/gateway"
	"github.com/kavrel/kavrel/internal/gateway/spool"
	"github.com/kavrel/kavrel/internal/intents"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/clustertime"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/s3/s3api"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/internal/split"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Node is one running server. The storage components are nil on a gateway-only node.
type Node struct {
	Registry  *prometheus.Registry
	Space     *freespace.Guard
	Metadata  *metastore.Store
	Endpoint  *peer.Endpoint
	Control   *control.Agent
	Shards    *shardclient.Client
	Fragments *fragments.Client
	Gateway   *gateway.Gateway
	Feed      *feed.Service
	Admin     *admin.Server

	// activity is the part of Registry that the history samples.
	activity *prometheus.Registry
	Bodies   *chunkstore.Store
	Host     *multiraft.Host
	Repair   *repair.Service
	Replicas *replica.Service
	Holder   *holder.Service
	Encoder  *encoder.Service

	config        Config
	environment   Environment
	repairLimiter *rate.Limiter
	clock         *clustertime.Clock
	s3            *s3api.Server
	isStopping    atomic.Bool
	// encryptedFileSystem and encryption are nil without Config.MetadataKeys.
	encryptedFileSystem *cryptfs.FileSystem
	encryption          *adminapi.MetadataEncryption
	// serveErrors receives the result of each HTTP server.
	serveErrors chan error
	// closers run in reverse order.
	closers []func() error
	// formerSaves counts the reads of quarantined metadata in the background, which formerSaveLock serializes.
	formerSaves    sync.WaitGroup
	formerSaveLock chan struct{}
	// formerMap is set once, under formerSaveLock.
	formerMap *control.Branch

	// latestReceiveRate is the repair rate of the latest usage report that had one, in bytes per second.
	latestReceiveRate atomic.Int64
	steal             stealMeter
}

// Start opens the node's disks and starts to serve. It first salvages metadata that is corrupt, and quarantines
// metadata that belongs to a replaced incarnation.
func Start(config Config, environment Environment) (*Node, error) {
	// Salvaged metadata may turn out to be that of a replaced incarnation.
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		n := newNode(config, environment)
		err := n.start()
		if err == nil {
			return n, nil
		}
		if !IsRestartRequired(err) || attemptCount == maxAttemptCount {
			return nil, err
		}
		if err := n.replaceMetadata(err); err != nil {
			return nil, err
		}
	}
}

// IsRestartRequired reports whether Start resolves err, a result of Serve.
func IsRestartRequired(err error) bool {
	return errors.Is(err, metastore.ErrCorrupt) || errors.Is(err, control.ErrNodeReplaced) || errors.Is(err, errEpochTooLow)
}

func newNode(config Config, environment Environment) *Node {
	n := &Node{
		Registry: prometheus.NewRegistry(), activity: prometheus.NewRegistry(), config: config, environment: environment,
		repairLimiter: rate.NewLimiter(rate.Inf, 0), serveErrors: make(chan error, 3), formerSaveLock: make(chan struct{}, 1),
	}
	n.Registry.MustRegister(n.activity, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.Space = freespace.NewGuard(freespace.Config{
		FileSystem: environment.MetadataFileSystem, DataDirectory: config.DataDirectory, Reserve: config.Reserve,
		Logger: config.Logger, ExitProcess: environment.ExitProcess, DelayRetry: environment.DelayRetry,
	})
	n.Space.RegisterMetrics(n.Registry)
	n.environment.MetadataFileSystem = n.Space
	return n
}

func (n *Node) start() error {
	for _, step := range []func() error{
		n.checkMetadataKeys, n.installSalvagedMetadata, n.encryptMetadata, n.openMetadata,
		n.openTransport, n.checkPeers, n.openFragmentClient, n.openStorage, n.startServices, n.startServers,
	} {
		if err := step(); err != nil {
			if n.Metadata != nil && n.Metadata.IsCorrupt() {
				err = errors.Join(metastore.ErrCorrupt, err)
			}
			return errors.Join(err, n.Close())
		}
	}
	return nil
}

// Close stops the node immediately, without transferring its leaderships.
func (n *Node) Close() (err error) {
	if n.Endpoint != nil {
		// Closing the transport first ends the peers' requests, which use every other component.
		n.closers = append(n.closers, n.Endpoint.Close)
	}
	for _, closeComponent := range slices.Backward(n.closers) {
		err = errors.Join(err, closeComponent())
	}
	n.closers = nil
	return err
}

func (n *Node) deferClose(closeComponent func()) {
	n.closers = append(n.closers, func() error {
		closeComponent()
		return nil
	})
}

func (n *Node) makeMetadataConfig(directoryName string) metastore.Config {
	return metastore.Config{
		FileSystem: n.getRowFileSystem(),
		Directory:  n.getDataPath(directoryName), MemoryBytes: n.getMemoryShare(metadataMemoryPercent),
		MaxMemtableBytes: n.Space.GetMaxMemtableBytes(), Logger: n.config.Logger, OnFatalError: n.environment.OnFatalError,
		ExitProcess: n.environment.ExitProcess,
		DelayRetry:  n.environment.DelayRetry,
	}
}

func (n *Node) openMetadata() (err error) {
	n.Metadata, err = metastore.Open(n.makeMetadataConfig(metadataDirectoryName))
	if err == nil {
		n.closers = append(n.closers, n.Metadata.Close)
		n.deferClose(n.Space.Start(n.Metadata))
	}
	return err
}

func (n *Node) openTransport() error {
	config := n.config
	id, err := loadIdentity(n.Metadata, config, n.environment.DrawRandom)
	if err != nil {
		return err
	}
	n.writeIdentityFile(id)
	n.Control, err = control.NewAgent(control.Config{
		Metadata: n.Metadata, Clock: config.Clock, Node: id, Name: config.Name, Zone: config.Zone, IsGatewayOnly: config.IsGatewayOnly,
		JoinAddresses: config.JoinAddresses, MaxClusterVersion: config.MaxClusterVersion, Logger: config.Logger,
		MaxSettingsBytes: n.getMemoryShare(settingsMemoryPercent),
	})
	if err != nil {
		return err
	}
	// Elsewhere the start-up check takes an entry that the log has lost from the other voters.
	n.Metadata.SyncRecordsWhile(newSoleVoterCheck(n.Control, id))
	identityHolder, err := n.createHolder()
	if err != nil {
		return err
	}
	peers, err := transport.New(transport.Config{
		Network: n.environment.Network, ListenAddress: config.PeerAddress,
		AdvertiseAddress: cmp.Or(config.AdvertiseAddress, config.PeerAddress),
		Node:             id, Name: config.Name, Holder: identityHolder, Secrets: config.ClusterSecrets, Maps: n.Control,
		MemoryBytes: n.getMemoryShare(transportMemoryPercent), RepairLimiter: n.repairLimiter,
		MaxHandshakeCount: config.MaxS3Connections, Logger: config.Logger, Registerer: n.Registry,
	})
	if err != nil {
		return err
	}
	n.Endpoint = peer.NewEndpoint(peers)
	n.clock = clustertime.Start(n.Endpoint, n.Control, config.Clock)
	n.deferClose(n.clock.Close)
	return nil
}

// checkPeers precedes every write to the replicas and the body disks, so that a refused node can return to its release.
func (n *Node) checkPeers() error { return n.Control.CheckObsoletePeers(n.Endpoint) }

func (n *Node) openStorage() (err error) {
	config := n.config
	if config.IsGatewayOnly {
		return nil
	}
	n.Repair = repair.New(repair.Config{
		Endpoint: n.Endpoint, Metadata: n.Metadata, Maps: n.Control,
		UploadLimiter: n.repairLimiter, UploadBytesPerSecond: config.RepairBytesPerSecond,
		MemoryBytes: n.getRepairMemoryBytes(), Logger: config.Logger, Registerer: n.activity,
		IsCompleteVoter: func(ctx context.Context, node cluster.NodeID, shard cluster.GroupID) bool {
			return replica.IsCompleteVoter(ctx, n.Endpoint, node, shard)
		},
		InspectMethod: replica.VerifyChunks,
	})
	n.createFragmentHolder()
	directories := config.BodyDirectories
	if len(directories) == 0 {
		directories = []string{n.environment.MetadataFileSystem.PathJoin(config.DataDirectory, defaultBodyDirectoryName)}
	}
	// Only the size of background transfers depends on the result.
	dataVolume, _ := n.environment.BodyFileSystem.GetUsage(config.DataDirectory)
	n.Bodies, err = chunkstore.Open(chunkstore.Config{
		FileSystem: n.environment.BodyFileSystem, Directories: directories, Node: n.Endpoint.Node(), NodeName: config.Name, Maps: n.Control,
		Reserve: config.Reserve, Metadata: n.Metadata, Logger: config.Logger, Registerer: n.Registry,
		OnBodyLost: n.recordLostBody, OnBodiesLost: n.recordLostBodies, OnBodyAdopted: n.recordAdoptedBody,
		CheckReference:       n.checkReference,
		MetadataDeviceNumber: dataVolume.DeviceNumber, LacksMetadataSpace: n.Space.LacksSpace,
		PaceMove: func(ctx context.Context, class chunkstore.Class, byteCount, bodyCount int64, move func() error) error {
			return n.Repair.Pacer.Run(ctx, pace.Work{Class: class, ByteCount: byteCount, BodyCount: bodyCount, MaxDelay: pace.MaxDelay}, move)
		},
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.Bodies.Close)
	n.Repair.SetBodies(n.Bodies)
	n.Host, err = multiraft.Open(multiraft.Config{
		Endpoint: n.Endpoint, Metadata: n.Metadata, Maps: n.Control, NewStateMachine: n.newStateMachine,
		AcceptsEntry:           replica.NewEntryFilter(n.Space),
		AcceptsBlockingEntries: n.Space.HasSpaceForBlockingEntries,
		OnEntriesAccepted:      n.Space.RecordEntries,
		LacksSpace:             n.Space.LacksSpace,
		HasSpace:               n.Space.HasSpace,
		DelaysSnapshots:        func() bool { return n.Space.GetStatus().Level == freespace.LevelCritical },
		RuntimeFileSystem:      n.environment.RuntimeFileSystem, RuntimeDirectory: config.RuntimeDirectory, IsCopy: n.isMetadataCopied(),
		BootID: n.environment.BootID, RetainedEntryCount: config.RetainedEntryCount, RetainedLogBytes: uint64(config.MemoryBytes),
		IsTruncationSuspended: n.isTruncationSuspended, IsOriginal: n.getOriginFile(metadataDirectoryName).isOriginal(),
		Logger: config.Logger, OnFatalError: n.environment.OnFatalError,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.Host.Close)
	n.startOriginRenewals()
	n.startMoveNotifications()
	n.Repair.Start(n.Host)
	n.deferClose(n.Repair.Close)
	n.Replicas = replica.Start(replica.Config{
		Endpoint: n.Endpoint, Metadata: n.Metadata, Host: n.Host, Bodies: n.Bodies, Repair: n.Repair, Space: n.Space,
		Control: n.Control, Clock: n.clock, Logger: config.Logger, StagingBytes: n.getMemoryShare(stagingMemoryPercent),
		RowCacheBytes: n.getMemoryShare(rowCacheMemoryPercent), AuditLog: config.AuditLog,
	})
	n.deferClose(n.Replicas.Close)
	n.deferClose(intents.Start(intents.Config{Endpoint: n.Endpoint, Host: n.Host, Metadata: n.Metadata, Bodies: n.Bodies, Maps: n.Control, Logger: config.Logger}).Close)
	n.deferClose(scrub.Start(scrub.Config{Endpoint: n.Endpoint, Metadata: n.Metadata, Host: n.Host, Maps: n.Control, Logger: config.Logger}).Close)
	n.startEraser()
	return nil
}

// isTruncationSuspended keeps the log during a mismatch, because a snapshot would replace the state of a voter that was absent.
func (n *Node) isTruncationSuspended(group *multiraft.Group) bool {
	hasMismatch, err := scrub.HasMismatch(n.Metadata, group)
	return hasMismatch || err != nil
}

func (n *Node) newStateMachine(group cluster.GroupID) multiraft.StateMachine {
	if group == cluster.ControlGroup {
		return n.Control.NewStateMachine()
	}
	return replica.NewStateMachine(group, n.Repair)
}

func (n *Node) startServices() error {
	uploadSpool := spool.Open(spool.Config{
		FileSystem: n.environment.BodyFileSystem, Directory: n.getDataPath(spool.DirectoryName), Reserve: n.config.Reserve, Logger: n.config.Logger,
	})
	n.deferClose(uploadSpool.Close)
	n.Shards = shardclient.New(shardclient.Config{Endpoint: n.Endpoint, Maps: n.Control, Clock: n.config.Clock, Registerer: n.Registry})
	n.deferClose(n.Shards.Close)
	gatewayConfig := gateway.Config{
		Endpoint: n.Endpoint, Control: n.Control, MemoryBytes: n.getMemoryShare(gatewayMemoryPercent), Shards: n.Shards,
		Fragments: n.Fragments, Spool: uploadSpool, Logger: n.config.Logger, Registerer: n.activity,
	}
	n.Gateway = gateway.New(gatewayConfig)
	n.deferClose(n.Gateway.Close)
	services := control.Services{
		Endpoint: n.Endpoint, Host: n.Host, WaitForTime: n.clock.WaitForGroupTime,
		ListQuarantinedDirectories: n.listQuarantinedPaths, ReadFormerMap: n.waitForFormerMap,
	}
	if n.Bodies != nil {
		services.HasUsableDisk = func() bool { return n.Bodies.IsUsable() && !n.Host.IsDiskHung() }
		services.HasSpace, services.GetUsage = n.Space.HasSpace, n.getUsage
		// The first report of a wiped node decides whether it rebuilds a shard, and needs an earlier reading.
		n.steal.measureRatio(n.environment.ReadProcessorTimes)
		services.FindUsedDirectory = n.Bodies.FindDirectoryAwaitingMap
	}
	n.Control.Start(services)
	n.deferClose(n.Control.Close)
	n.startCoding()
	n.startSplits()
	n.Gateway.StartResumer(n.Control)
	n.Feed = feed.Start(feed.Config{
		Objects: n.Gateway, OpenDestination: n.openDestination, MemoryBytes: n.getMemoryShare(gatewayMemoryPercent) / 8,
		Control: n.Control, Shards: n.Shards, Host: n.Host, Replicas: n.Replicas, WaitForTime: n.clock.WaitForTime,
		Dial: n.environment.Dial, LabelsBuckets: n.config.canLabelBuckets(), Logger: n.config.Logger, Registerer: n.Registry,
	})
	n.deferClose(n.Feed.Close)
	n.deferClose(n.formerSaves.Wait)
	n.Admin = admin.New(admin.Config{
		Name: n.config.Name, Endpoint: n.Endpoint, Control: n.Control, Host: n.Host, Replicas: n.Replicas, Repair: n.Repair,
		Metadata: n.Metadata, Space: n.Space, Bodies: n.Bodies, RootKeys: n.config.RootKeys, WaitForFormerReplicas: n.waitForFormerReplicas,
		BootID: n.environment.BootID, Clock: n.config.Clock, Registry: n.Registry, Activity: n.activity, Logger: n.config.Logger,
		Shards: n.Shards, ResumeBucketOperation: n.Gateway.ResumeBucketOperation, LabelsBuckets: n.config.canLabelBuckets(),
		MetadataEncryption: n.encryption, AuditLog: n.config.AuditLog, Fragments: n.Fragments, Holder: n.Holder, Encoder: n.Encoder, Feed: n.Feed, UpdateBucket: n.Gateway.UpdateBucket,
		Gateway: n.Gateway, Dial: n.environment.Dial,
	})
	n.deferClose(n.Admin.Close)
	n.Endpoint.Start()
	return nil
}

// startSplits follows the start of the control agent and of the holder, which a split asks.
func (n *Node) startSplits() {
	if n.Host != nil {
		n.deferClose(split.Start(split.Config{
			Endpoint: n.Endpoint, Host: n.Host, Metadata: n.Metadata, Replicas: n.Replicas, Control: n.Control, Pacer: n.Repair.Pacer, Logger: n.config.Logger,
		}).Close)
	}
}
