// Package liveness probes a few nodes of the cluster and reports where the result contradicts the cluster map.
package liveness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	probeInterval = time.Second
	probeTimeout  = 2 * time.Second
	// failureThreshold consecutive probes must fail before a node is reported as down.
	failureThreshold = 2
	// In each round, a node probes its first successorCount ring successors that are up, and at most
	// maxDownProbeCount of the down nodes between them.
	successorCount    = 2
	maxDownProbeCount = 14
)

// errNoUsableDisk means that a node answers but cannot store bodies or log entries, which counts as being down.
var errNoUsableDisk = errors.New("node has no usable body disk, or its metadata disk hangs")

// errCutOff means that a node answers small messages but cannot replicate, which counts as being down.
var errCutOff = errors.New("node cannot exchange full-sized packets with other nodes")

type probeResponse struct {
	HasUsableDisk bool `cbor:"1,keyasint,omitempty"`
	IsCutOff      bool `cbor:"190,keyasint,omitempty" since:"5"`
}

var probeMethod = peer.Method[peer.Empty, probeResponse]{Name: "liveness.probe", Class: transport.ClassMetadata}

// Config configures NewDetector.
type Config struct {
	Endpoint *peer.Endpoint
	Maps     cluster.MapSource
	Links    *Links
	// HasUsableDisk answers probes of this node. It is nil on a node that stores nothing.
	HasUsableDisk func() bool
	// Report receives the nodes whose IsDown contradicts the probes, in every round until the map agrees.
	Report func(ctx context.Context, nodes []cluster.NodeID)
	// OnReplaced is called in every round for a node whose address is served by another incarnation.
	OnReplaced func(ctx context.Context, node *cluster.Node)
}

// Detector probes this node's successors in the ring of node IDs, so its cost does not grow with the cluster.
type Detector struct{ config Config }

// NewDetector returns a detector that already answers the probes of other nodes.
func NewDetector(config Config) *Detector {
	config.Links.setEndpoint(config.Endpoint)
	probeMethod.Handle(config.Endpoint, func(context.Context, cluster.NodeID, *peer.Empty) (*probeResponse, error) {
		config.Links.hasReceivedProbe.Store(true)
		return &probeResponse{HasUsableDisk: config.HasUsableDisk == nil || config.HasUsableDisk(), IsCutOff: config.Links.isCutOff.Load()}, nil
	})
	return &Detector{config}
}

// Probe returns nil if node is up. A node that refuses the probe as overloaded is up.
func (d *Detector) Probe(ctx context.Context, node cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	switch response, err := probeMethod.Call(ctx, d.config.Endpoint, node, &peer.Empty{}); {
	case errors.Is(err, transport.ErrOverloaded):
		return nil
	case err != nil:
		return err
	case !response.HasUsableDisk:
		return fmt.Errorf("probe node %s: %w", node, errNoUsableDisk)
	case response.IsCutOff:
		return fmt.Errorf("probe node %s: %w", node, errCutOff)
	}
	return nil
}

// Run probes until ctx ends.
func (d *Detector) Run(ctx context.Context) {
	var linkChecks sync.WaitGroup
	defer linkChecks.Wait()
	linkChecks.Go(func() { d.config.Links.run(ctx) })
	var ringMap *cluster.Map
	var upNodes, downNodes []*cluster.Node
	var failureCounts map[cluster.NodeID]int
	for async.WaitForTick(ctx, probeInterval) {
		if m := d.config.Maps.GetMap(); m != ringMap {
			ringMap = m
			upNodes, downNodes = listSuccessors(m, d.config.Endpoint.Node())
		}
		rand.Shuffle(len(downNodes), func(i, j int) { downNodes[i], downNodes[j] = downNodes[j], downNodes[i] })
		targets := slices.Concat(upNodes, downNodes[:min(len(downNodes), maxDownProbeCount)])
		failureCounts = d.runRound(ctx, targets, failureCounts)
	}
}

// runRound probes targets and returns their counts of consecutive failures.
func (d *Detector) runRound(ctx context.Context, targets []*cluster.Node, previousCounts map[cluster.NodeID]int) map[cluster.NodeID]int {
	results := async.Map(targets, func(target *cluster.Node) error {
		startTime := time.Now()
		err := d.Probe(ctx, target.ID)
		if err == nil && time.Since(startTime) > transport.MinSlowDelay {
			d.config.Endpoint.ExamineNode(target.ID)
		}
		if errors.Is(err, transport.ErrReplaced) {
			d.config.OnReplaced(ctx, target)
		}
		return err
	})
	failureCounts := map[cluster.NodeID]int{}
	var changed []cluster.NodeID
	for index, target := range targets {
		if results[index] != nil {
			failureCounts[target.ID] = previousCounts[target.ID] + 1
		}
		if count := failureCounts[target.ID]; target.IsDown && count == 0 || !target.IsDown && count >= failureThreshold {
			changed = append(changed, target.ID)
		}
	}
	if len(changed) > 0 {
		d.config.Report(ctx, changed)
	}
	return failureCounts
}

// listSuccessors returns the successors that self probes. It continues past nodes that are down, so that their
// return is noticed and the nodes behind them stay covered.
func listSuccessors(m *cluster.Map, self cluster.NodeID) (upNodes, downNodes []*cluster.Node) {
	var ring []cluster.NodeID
	for id, node := range m.Nodes {
		if id != self && node.State != cluster.NodeGone {
			ring = append(ring, id)
		}
	}
	slices.Sort(ring)
	start, _ := slices.BinarySearch(ring, self)
	for offset := 0; offset < len(ring) && len(upNodes) < successorCount; offset++ {
		if node := m.Nodes[ring[(start+offset)%len(ring)]]; node.IsDown {
			downNodes = append(downNodes, node)
		} else {
			upNodes = append(upNodes, node)
		}
	}
	return upNodes, downNodes
}
