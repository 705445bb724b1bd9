package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/control/splitplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// defaultChunkSize is the chunk size of a cluster whose InitCluster was given zero.
	defaultChunkSize = 4 << 20

	minChunkSize  = 4 << 10
	maxChunkSize  = 16 << 20
	maxShardCount = 1 << 15

	initRetryDelay = 100 * time.Millisecond
	// A ballot is a round number followed by ballotNonceBits random bits.
	ballotNonceBits = 40
)

// InitOptions describes a new cluster. Each zero field but NodeCount selects a default.
type InitOptions struct {
	NodeCount, ShardCount, ChunkSize int
	// AutoSplit is a text for splitplan.ParseSetting. By default, a chosen ShardCount stays until the nodes have doubled.
	AutoSplit string
}

// isAutoSplitApplied reports whether m has the setting that o asks for, if any.
func (o InitOptions) isAutoSplitApplied(m *cluster.Map) bool {
	nodeCount, _ := splitplan.ParseSetting(o.AutoSplit)
	return o.AutoSplit == "" || nodeCount == m.Settings.AutoSplitNodeCount
}

// InitCluster waits until options.NodeCount storage nodes have offered themselves to the seeds, creates the cluster from
// all that have, and returns its map once the control group serves. It returns ErrAlreadyInitialized if a seed
// or its body disk belongs to a cluster, or if an interrupted or concurrent call with other parameters came first.
//
// The seeds choose the first map by single-decree Paxos, so calls can be repeated and can race.
func (b *Bootstrap) InitCluster(ctx context.Context, options InitOptions) (*cluster.Map, error) {
	options.ChunkSize = cmp.Or(options.ChunkSize, defaultChunkSize)
	nodeCount, shardCount, chunkSize := options.NodeCount, options.ShardCount, options.ChunkSize
	if _, err := splitplan.ParseSetting(cmp.Or(options.AutoSplit, "on")); err != nil {
		return nil, newRefusal(ErrInvalidArgument, "%v", err)
	}
	if nodeCount < 1 || shardCount < 0 || shardCount > maxShardCount || chunkSize < minChunkSize || chunkSize > maxChunkSize {
		return nil, newRefusal(ErrInvalidArgument, "got %d nodes, %d shards and chunk size %d, expected at least 1, 1 to %d, and %d to %d",
			nodeCount, shardCount, chunkSize, maxShardCount, minChunkSize, maxChunkSize)
	}
	initializer := &initializer{localNode: b.localNode, options: options}
	var first *cluster.Map
	err := retryUnlessRefused(ctx, func() (err error) {
		first, err = initializer.createCluster(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	if shardCount != 0 && len(first.Shards) != shardCount || first.ChunkSize != chunkSize || !options.isAutoSplitApplied(first) {
		return nil, newRefusal(ErrAlreadyInitialized, "completed an earlier init with %d shards, chunk size %d and auto-split %s",
			len(first.Shards), first.ChunkSize, splitplan.FormatSetting(first.Settings.AutoSplitNodeCount))
	}
	err = retryUnlessRefused(ctx, func() (err error) {
		first, err = b.client.SyncMembership(ctx)
		return err
	})
	return first, err
}

// ListWaitingNodes returns the names of the storage nodes that have offered themselves to the seeds that answer.
// With them it may return an error that would delay or fail InitCluster.
func (b *Bootstrap) ListWaitingNodes(ctx context.Context) (names []string, err error) {
	initializer := &initializer{localNode: b.localNode}
	seeds, seedErr := initializer.inspectSeeds(ctx)
	nodes, err := initializer.collectNodes(seeds)
	for _, node := range nodes {
		if !node.IsGatewayOnly {
			names = append(names, node.Name)
		}
	}
	return names, errors.Join(seedErr, err)
}

// retryUnlessRefused repeats attempt until it succeeds or returns a refusal. When ctx ends, it returns the last
// error that the end of ctx did not cause.
func retryUnlessRefused(ctx context.Context, attempt func() error) error {
	var cause error
	for {
		var refused *refusal
		err := attempt()
		if err == nil || errors.As(err, &refused) {
			return err
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if !async.Sleep(ctx, initRetryDelay+rand.N(initRetryDelay)) {
			return fmt.Errorf("initialize the cluster: %w: %w", cause, ctx.Err())
		}
	}
}

// initializer is the Paxos proposer of one InitCluster call.
type initializer struct {
	*localNode
	options       InitOptions
	highestBallot uint64
}

// createCluster runs one round. Every reachable seed must vote for it, and those include a majority of this
// node's --join list, so any two rounds with the same list share an acceptor.
func (i *initializer) createCluster(ctx context.Context) (*cluster.Map, error) {
	seeds, err := i.inspectSeeds(ctx)
	if err != nil {
		return nil, err
	}
	for _, seed := range seeds {
		if seed.UsedDirectory != "" {
			return nil, newRefusal(ErrAlreadyInitialized, "%s on node %q is a body disk of an existing cluster; correct --data-dir, or give a new cluster another --body-dir",
				seed.UsedDirectory, seed.Node.Name)
		}
	}
	nodes, err := i.collectNodes(seeds)
	if err != nil {
		return nil, err
	}
	acceptors := slices.Collect(maps.Keys(seeds))
	request := voteRequest{Ballot: (i.highestBallot>>ballotNonceBits+1)<<ballotNonceBits | rand.Uint64N(1<<ballotNonceBits)}
	chosen, err := i.requestVotes(ctx, acceptors, request)
	if err != nil {
		return nil, err
	}
	if chosen == nil {
		chosen = i.buildFirstMap(nodes)
		if !i.options.isAutoSplitApplied(chosen) {
			return nil, newRefusal(ErrInvalidArgument, "auto-split %s requires cluster version %d, and a node supports only version %d; upgrade it, or omit --auto-split",
				i.options.AutoSplit, cluster.Version5, chosen.ClusterVersion)
		}
	}
	request.Proposal = chosen
	if _, err := i.requestVotes(ctx, acceptors, request); err != nil {
		return nil, err
	}
	// One seed with the map is enough: the others receive it in answer to their offers.
	if responses, err := callAddresses(ctx, i.localNode, installMethod, acceptors, newFullDelta(chosen)); len(responses) == 0 {
		return nil, fmt.Errorf("install the first map: %w", err)
	}
	return chosen, nil
}

// inspectSeeds returns, by address, this node and each seed that it can reach through --join lists.
// It also returns them with the error that too few answer.
func (i *initializer) inspectSeeds(ctx context.Context) (map[string]*inspection, error) {
	seeds, isVisited := map[string]*inspection{}, map[string]bool{i.self.PeerAddress: true}
	var callErrors error
	for addresses := []string{i.self.PeerAddress}; len(addresses) > 0; {
		responses, err := callAddresses(ctx, i.localNode, inspectMethod, addresses, &peer.Empty{})
		callErrors, addresses = errors.Join(callErrors, err), nil
		for address, seed := range responses {
			if seed.ClusterID != 0 {
				return nil, newRefusal(ErrAlreadyInitialized, "node %q belongs to cluster %x", seed.Node.Name, uint64(seed.ClusterID))
			}
			seeds[address] = seed
			for _, next := range seed.JoinAddresses {
				if !isVisited[next] {
					isVisited[next], addresses = true, append(addresses, next)
				}
			}
		}
	}
	joinAddresses := slices.Compact(slices.Sorted(slices.Values(i.config.JoinAddresses)))
	silentCount := len(slices.DeleteFunc(slices.Clone(joinAddresses), func(address string) bool { return seeds[address] != nil }))
	if silentCount > 0 && 2*silentCount >= len(joinAddresses) {
		return seeds, fmt.Errorf("%d of %d --join addresses do not answer, expected a minority: %w", silentCount, len(joinAddresses), callErrors)
	}
	return seeds, nil
}

// collectNodes returns the seeds and their candidates, or an error while too few of them store data.
func (i *initializer) collectNodes(seeds map[string]*inspection) (map[cluster.NodeID]*cluster.Node, error) {
	nodes, nodesByName, storageCount := map[cluster.NodeID]*cluster.Node{}, map[string]*cluster.Node{}, 0
	for _, seed := range seeds {
		for _, node := range append([]cluster.Node{seed.Node}, seed.Candidates...) {
			switch other := nodesByName[node.Name]; {
			case other == nil:
				nodes[node.ID], nodesByName[node.Name] = &node, &node
				if !node.IsGatewayOnly {
					storageCount++
				}
			case other.PeerAddress != node.PeerAddress:
				return nil, newRefusal(ErrDuplicateName, "the nodes at %s and %s are both named %q", other.PeerAddress, node.PeerAddress, node.Name)
			case other.ID != node.ID:
				return nil, fmt.Errorf("node %q is restarting with a new data directory", node.Name)
			}
		}
	}
	if storageCount < i.options.NodeCount {
		return nil, fmt.Errorf("%d storage nodes are waiting, expected %d", storageCount, i.options.NodeCount)
	}
	return nodes, nil
}

func (i *initializer) buildFirstMap(nodes map[cluster.NodeID]*cluster.Node) *cluster.Map {
	first := &cluster.Map{
		Version: 1, ClusterID: cluster.ID(rand.Uint64N(math.MaxUint64) + 1), ChunkSize: i.options.ChunkSize,
		Settings: getDefaultSettings(), Nodes: nodes, ClusterVersion: getCommonVersion(nodes),
	}
	nodeCount := splitplan.CountStorageNodes(nodes)
	first.Control, first.Shards = placement.BuildInitial(nodes, cmp.Or(i.options.ShardCount, splitplan.ComputeInitialCount(nodeCount)))
	switch {
	case first.ClusterVersion < cluster.Version5:
	case i.options.AutoSplit == "" && i.options.ShardCount != 0:
		first.Settings.AutoSplitNodeCount = 2 * nodeCount
	default:
		first.Settings.AutoSplitNodeCount, _ = splitplan.ParseSetting(cmp.Or(i.options.AutoSplit, "on"))
	}
	return first
}

// requestVotes succeeds if all acceptors grant request. It returns the accepted map with the highest ballot, or nil.
func (i *initializer) requestVotes(ctx context.Context, acceptors []string, request voteRequest) (*cluster.Map, error) {
	responses, err := callAddresses(ctx, i.localNode, voteMethod, acceptors, &request)
	var latest initVote
	for address, response := range responses {
		if response.IsMember {
			return nil, newRefusal(ErrAlreadyInitialized, "the node at %s joined a cluster meanwhile", address)
		}
		i.highestBallot = max(i.highestBallot, response.Vote.PromisedBallot)
		if response.Vote.AcceptedBallot > latest.AcceptedBallot {
			latest = response.Vote
		}
	}
	if i.highestBallot > request.Ballot {
		return nil, errors.New("another init is in progress")
	}
	return latest.Accepted, err
}

func (b *Bootstrap) handleVote(ctx context.Context, _ cluster.NodeID, request *voteRequest) (*voteResponse, error) {
	response := &voteResponse{}
	return response, b.runWithStore(ctx, func() error {
		if response.IsMember = b.GetMap() != nil; response.IsMember {
			return nil
		}
		key, vote := metastore.SpaceControl.MakeNamedKey("init"), &response.Vote
		if _, err := metastore.GetRow(b.config.Metadata, key, vote); err != nil || request.Ballot < vote.PromisedBallot {
			return err
		}
		vote.PromisedBallot = request.Ballot
		if request.Proposal != nil {
			vote.AcceptedBallot, vote.Accepted = request.Ballot, request.Proposal
		}
		return b.config.Metadata.Set(key, codec.Marshal(vote), pebble.Sync)
	})
}

// callAddresses calls all addresses concurrently. It returns the responses by address, and the errors of the others.
func callAddresses[Request, Response any](
	ctx context.Context, caller *localNode, method peer.Method[Request, Response], addresses []string, request *Request,
) (map[string]*Response, error) {
	responses, callErrors := make([]*Response, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			responses[index], callErrors[index] = callAddress(ctx, caller, method, address, requestTimeout, request)
		})
	}
	calls.Wait()
	responsesByAddress := map[string]*Response{}
	for index, address := range addresses {
		if callErrors[index] == nil {
			responsesByAddress[address] = responses[index]
		}
	}
	return responsesByAddress, errors.Join(callErrors...)
}
