package scrub

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	// digestTimeout leaves time within compareTimeout to act on the other digests if a voter does not answer.
	digestTimeout  = 10 * time.Second
	compareTimeout = 2 * digestTimeout
)

// compareMethod returns an empty Comparison on a node that does not lead the group.
var compareMethod = peer.Method[compareRequest, Comparison]{Name: "scrub.compare", Class: transport.ClassMetadata}

type compareRequest struct {
	Group cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Start []byte          `cbor:"2,keyasint,omitempty"`
	// Receiver, unless zero, is checking its snapshot, and needs no digests beyond those of isSufficient.
	Receiver cluster.ReplicaID `cbor:"3,keyasint,omitempty"`
	// ComparesSums asks for the sums that the voters maintain, in place of the hashes of a page.
	ComparesSums bool `cbor:"140,keyasint,omitempty" since:"4"`
}

func (r *compareRequest) getMethod() peer.Method[checkpointRequest, Digest] {
	if r.ComparesSums {
		return sumMethod
	}
	return pageMethod
}

// Comparison has each voter's digest of the same rows, all at the same log index.
type Comparison []Digest

// ComparePage has the leader among hosts compare the page of group that begins at the key start.
// Every replica in ListSuspects of the result has recorded its mismatch or its wrong rows.
func ComparePage(ctx context.Context, endpoint *peer.Endpoint, hosts []cluster.NodeID, group cluster.GroupID, start []byte) (Comparison, error) {
	return requestComparison(ctx, endpoint, hosts, &compareRequest{Group: group, Start: start})
}

// ConfirmSums has this node, which leads group, compare the sums that the voters maintain. It fails unless all that answer are
// equal and intact, and a majority of witnesses is among them.
func ConfirmSums(ctx context.Context, endpoint *peer.Endpoint, group cluster.GroupID) error {
	comparison, err := requestComparison(ctx, endpoint, []cluster.NodeID{endpoint.Node()}, &compareRequest{Group: group, ComparesSums: true})
	if err != nil {
		return err
	}
	if intact := comparison.listIntact(); len(intact) == 0 || len(intact) < len(comparison.listAnswers()) ||
		!comparison.isUncontradicted(intact[0]) || comparison.decideVerdict(intact[0]) != verdictConfirmed {
		return fmt.Errorf("the voters of group %s do not confirm each other's rows", group)
	}
	return nil
}

func requestComparison(ctx context.Context, endpoint *peer.Endpoint, hosts []cluster.NodeID, request *compareRequest) (Comparison, error) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	results := make(chan Comparison, len(hosts))
	failures := async.Map(hosts, func(host cluster.NodeID) error {
		comparison, err := compareMethod.Call(ctx, endpoint, host, request)
		if err == nil && len(*comparison) > 0 {
			results <- *comparison
			cancel()
		}
		return err
	})
	if len(results) == 0 {
		return nil, errors.Join(fmt.Errorf("no leader of group %s compared its replicas", request.Group), errors.Join(failures...))
	}
	return <-results, nil
}

func (s *Service) handleCompare(ctx context.Context, _ cluster.NodeID, request *compareRequest) (*Comparison, error) {
	group := s.config.Host.GetGroup(request.Group)
	if group == nil || !group.GetStatus().IsLeader {
		return &Comparison{}, nil
	}
	checkpoint, err := group.ProposeCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	makeRequest := func(voter cluster.ReplicaID) *checkpointRequest {
		return &checkpointRequest{Group: request.Group, Replica: voter, Index: checkpoint.Index, Start: request.Start}
	}
	digestCtx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	var mutex sync.Mutex
	var received Comparison
	comparison := Comparison(async.Map(checkpoint.Membership.Voters, func(voter cluster.ReplicaID) Digest {
		digest, err := request.getMethod().Call(digestCtx, s.config.Endpoint, voter.Node(), makeRequest(voter))
		if err != nil {
			return Digest{Replica: voter, Error: err.Error()}
		}
		mutex.Lock()
		defer mutex.Unlock()
		received = append(received, *digest)
		if request.Receiver != 0 && received.isSufficient(checkpoint.Membership.Voters, request.Receiver, group.GetStatus().ID) {
			cancel()
		}
		return *digest
	}))
	return &comparison, errors.Join(async.Map(comparison.ListSuspects(), func(voter cluster.ReplicaID) error {
		_, err := mismatchMethod.Call(ctx, s.config.Endpoint, voter.Node(), makeRequest(voter))
		return err
	})...)
}

// HasLeaderlessVoter reports whether a voter gave no digest because it knew no leader, as just after a partition.
func (c Comparison) HasLeaderlessVoter() bool {
	return slices.ContainsFunc(c, func(digest Digest) bool { return strings.Contains(digest.Error, multiraft.ErrNotLeader.Error()) })
}

// GetNext returns the start of the next page, which skips no row of any voter. It is empty after the last page.
func (c Comparison) GetNext() (next []byte) {
	for _, digest := range c {
		if len(digest.Next) > 0 && (next == nil || bytes.Compare(digest.Next, next) < 0) {
			next = digest.Next
		}
	}
	return next
}
