package simulation

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"testing/synctest"
	"time"
	"weak"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	leaderSampleInterval = 200 * time.Millisecond
	// stateCheckCount is the number of times that rows and copies are checked during a schedule's faults.
	stateCheckCount = 16
	// collectionTimeout covers the retention of replaced versions, the expiry of abandoned uploads and a scan.
	collectionTimeout = 90 * time.Minute
	requiredCopyCount = 2
)

// groupPosition is a term or a log index of a group.
type groupPosition struct {
	group    cluster.GroupID
	position uint64
}

type stateDigest struct {
	replica cluster.ReplicaID
	hash    uint64
}

// invariantChecker inspects the nodes while every other goroutine is blocked.
type invariantChecker struct {
	*run
	hashSeed maphash.Seed
	// leaderMutex guards leaders and leaderProcesses.
	leaderMutex     sync.Mutex
	leaders         map[groupPosition]cluster.ReplicaID
	leaderProcesses map[groupPosition]weak.Pointer[node.Node]
	digests         map[groupPosition]stateDigest
	// mapHashes has the hash of each map version that a node has had.
	mapHashes map[uint64]uint64
}

// replicaSample is an initialized replica on a running node.
type replicaSample struct {
	name   string
	node   *node.Node
	group  cluster.GroupID
	status *multiraft.Status
}

func newInvariantChecker(r *run) *invariantChecker {
	return &invariantChecker{
		run: r, hashSeed: maphash.MakeSeed(), leaders: map[groupPosition]cluster.ReplicaID{}, digests: map[groupPosition]stateDigest{},
		leaderProcesses: map[groupPosition]weak.Pointer[node.Node]{}, mapHashes: map[uint64]uint64{},
	}
}

func (c *invariantChecker) watch(ctx context.Context) {
	var stateCheckTime time.Time
	for async.Sleep(ctx, leaderSampleInterval) {
		err := errors.Join(c.checkLeaders(c.sampleReplicas()), c.checkMaps())
		if time.Since(stateCheckTime) >= c.schedule.duration/stateCheckCount {
			stateCheckTime = time.Now()
			synctest.Wait()
			replicas := c.sampleReplicas()
			err = errors.Join(err, c.checkRows(replicas), c.checkCopies(replicas))
		}
		if err != nil {
			c.fail("invariant: %v", err)
		}
	}
}

func (r *run) sampleReplicas() (replicas []replicaSample) {
	for _, h := range r.listHosts() {
		if n := h.getInspectableNode(); n != nil && n.Host != nil {
			for _, group := range n.Host.ListGroups() {
				if status := group.GetStatus(); status.Membership.Generation > 0 && group.Context().Err() == nil {
					replicas = append(replicas, replicaSample{h.Name, n, group.ID(), status})
				}
			}
		}
	}
	return replicas
}

// checkLeaders checks that no term has two leaders, not even two processes of one replica.
func (c *invariantChecker) checkLeaders(replicas []replicaSample) error {
	c.leaderMutex.Lock()
	defer c.leaderMutex.Unlock()
	for _, replica := range replicas {
		if status := replica.status; status.Leader != 0 {
			term := groupPosition{replica.group, status.Term}
			if leader, isKnown := c.leaders[term]; isKnown && leader != status.Leader {
				return fmt.Errorf("group %s has leaders %s and %s in term %d", replica.group, leader, status.Leader, status.Term)
			}
			c.leaders[term] = status.Leader
			if status.IsLeader {
				if process, isKnown := c.leaderProcesses[term]; isKnown && process.Value() != replica.node {
					return fmt.Errorf("two processes of replica %s have led group %s in term %d", status.ID, replica.group, status.Term)
				}
				c.leaderProcesses[term] = weak.Make(replica.node)
			}
		}
	}
	return nil
}

// checkMaps checks that each map version has one hash, and that no node reports a fork, which no schedule causes.
func (c *invariantChecker) checkMaps() error {
	for _, h := range c.listHosts() {
		n := h.getInspectableNode()
		if n == nil || n.Control.GetMap() == nil {
			continue
		}
		m := n.Control.GetMap()
		if hash, isKnown := c.mapHashes[m.Version]; isKnown && hash != m.Hash {
			return fmt.Errorf("map version %d has the hash %x on %s, expected %x", m.Version, m.Hash, h.Name, hash)
		}
		c.mapHashes[m.Version] = m.Hash
		if err := n.Control.CheckMap(); err != nil {
			return fmt.Errorf("%s: %w", h.Name, err)
		}
	}
	return nil
}

// checkRows checks that replicas at one applied index have the same rows and membership, now or at an earlier check.
// Each digest must cover exactly those rows, and no wrong row may have left its machine.
func (c *invariantChecker) checkRows(replicas []replicaSample) error {
	for _, replica := range replicas {
		var hash maphash.Hash
		hash.SetSeed(c.hashSeed)
		fmt.Fprint(&hash, replica.status.Membership)
		var digest rowdigest.Digest
		err := metastore.ScanPrefix(replica.node.Metadata, metastore.SpaceState.MakeGroupKey(replica.group), func(key, value []byte) error {
			if origin, isWrong := strings.CutPrefix(string(key[metastore.GroupPrefixSize:]), wrongRowPrefix); !isWrong {
				hash.Write(key)
				hash.Write(value)
				digest.AddRow(nil, key, value)
			} else if origin != replica.name {
				return fmt.Errorf("replica %s of group %s has a wrong row of %s", replica.status.ID, replica.group, origin)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if sum, err := multiraft.ReadSum(replica.node.Metadata, replica.group); err == nil && !c.isExpectedSum(replica, sum, digest.GetSum()) {
			return fmt.Errorf("replica %s of group %s has the sum %x, expected %x", replica.status.ID, replica.group, sum, digest.GetSum())
		}
		index := groupPosition{replica.group, replica.status.AppliedIndex}
		if known, isKnown := c.digests[index]; isKnown && known.hash != hash.Sum64() {
			return fmt.Errorf("replicas %s and %s of group %s differ at index %d", known.replica, replica.status.ID, replica.group, index.position)
		}
		c.digests[index] = stateDigest{replica.status.ID, hash.Sum64()}
	}
	return nil
}

// checkCopies checks that each reference of a shard's most advanced replica has two indexed bodies.
// A machine that is damaged or cannot be inspected counts as having one.
func (c *invariantChecker) checkCopies(replicas []replicaSample) error {
	var nodes []*node.Node
	assumedCount, damagedHost := 0, c.getDamage().host
	if damagedHost != nil {
		assumedCount++
	}
	for _, h := range c.listHosts() {
		switch n := h.getInspectableNode(); {
		case h == damagedHost:
		case n == nil || h.bodyFaultCount.Load() > 0 || h.fullCount.Load() > 0:
			assumedCount++
		default:
			nodes = append(nodes, n)
		}
	}
	slices.SortFunc(replicas, func(first, second replicaSample) int {
		return int(second.status.AppliedIndex - first.status.AppliedIndex)
	})
	m := c.cluster.GetMap()
	if m == nil {
		return nil
	}
	for group := range m.IterateShards {
		index := slices.IndexFunc(replicas, func(replica replicaSample) bool { return replica.group == group })
		if index < 0 || assumedCount >= requiredCopyCount {
			continue
		}
		err := metastore.ScanPrefix(replicas[index].node.Metadata, shard.MakeChunkTablePrefix(group), func(key, _ []byte) error {
			id, copyCount := metastore.ParseChunkID(key), assumedCount
			for _, n := range nodes {
				hasBody, err := hasInheritableBody(n, m, group, chunkstore.GetShardSpace, id)
				if hasBody {
					copyCount++
				}
				if err != nil || copyCount == requiredCopyCount {
					return err
				}
			}
			return fmt.Errorf("chunk %s of shard %s has %d copies, of which %d are assumed", id, group, copyCount, assumedCount)
		})
		if err = errors.Join(err, checkFragments(m, replicas[index], nodes, assumedCount)); err != nil {
			return err
		}
	}
	return nil
}

// waitForCollection waits until the shards reference only their objects' chunks, and the disks hold only those.
func (c *invariantChecker) waitForCollection() (err error) {
	ctx, cancel := context.WithTimeout(c.ctx, collectionTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, 15*time.Second, func() bool {
		err = nil
		for _, h := range c.listHosts() {
			if n := h.GetNode(); n != nil {
				err = errors.Join(err, findGarbage(c.cluster, h, n))
			}
		}
		return err == nil
	})
	return err
}

func findGarbage(c *simcluster.Cluster, h *host, n *node.Node) error {
	var storedBytes int64
	referencedBytes, err := sumHeldBytes(c, n)
	if err != nil {
		return err
	}
	for _, group := range n.Host.ListGroups() {
		if group.ID() == cluster.ControlGroup {
			continue
		}
		state, err := shard.ReadState(n.Metadata, group.ID())
		if err != nil {
			return err
		}
		codedBytes, err := sumCodedBytes(n, group.ID())
		if err != nil {
			return err
		}
		if state.ChunkBytes+codedBytes != state.ObjectBytes {
			return fmt.Errorf("shard %s on %s has %d bytes of chunks and %d bytes of objects", group.ID(), h, state.ChunkBytes+codedBytes, state.ObjectBytes)
		}
		referencedBytes += state.ChunkBytes
		// ChunkBytes counts content, without the block tables.
		if err := metastore.ScanPrefix(n.Metadata, shard.MakeChunkTablePrefix(group.ID()), func(key, value []byte) error {
			row, err := shard.ParseChunkRow(metastore.ParseChunkID(key), value)
			referencedBytes += int64(row.Size) - int64(row.GetContentSize())
			return err
		}); err != nil {
			return err
		}
	}
	for _, disk := range n.Bodies.ListDisks() {
		storedBytes += disk.LiveBytes
	}
	if storedBytes != referencedBytes {
		return fmt.Errorf("%s stores %d bytes of bodies and references %d", h, storedBytes, referencedBytes)
	}
	return nil
}
