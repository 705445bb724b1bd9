package control

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Survey describes the maps of the answering nodes.
type Survey struct {
	// Heads are the maps from which no other descends, among those that end with this node's last recovery. There are
	// several if the control group has lost changes and made others.
	Heads []Branch
	// ForeignAddresses are those of the nodes with a recovery that this node has not taken.
	ForeignAddresses []string
	// responses has the answers of the nodes with this node's last recovery.
	responses map[cluster.NodeID]*fetchResponse
}

func (s *Survey) countHeadsWith(position cluster.MapPosition) (count int) {
	for _, head := range s.Heads {
		if head.Includes(position) {
			count++
		}
	}
	return count
}

func (s *Survey) includesPosition(position cluster.MapPosition) bool {
	return s.countHeadsWith(position) > 0
}

func (s *Survey) addBranch(b Branch) {
	if !s.includesPosition(b.Map.GetPosition()) {
		s.Heads = append(slices.DeleteFunc(s.Heads, func(head Branch) bool { return b.Includes(head.Map.GetPosition()) }), b)
	}
}

// IsComplete reports whether Heads include the map of every node that has answered.
func (s *Survey) IsComplete() bool {
	for _, response := range s.responses {
		if !s.includesPosition(response.Position) {
			return false
		}
	}
	return true
}

// HasAnswered reports whether node has answered with this node's last recovery.
func (s *Survey) HasAnswered(node cluster.NodeID) bool { return s.responses[node] != nil }

// ListHolders returns the sorted nodes whose maps head includes and kept does not.
func (s *Survey) ListHolders(head, kept Branch) (nodes []cluster.NodeID) {
	for node, response := range s.responses {
		if head.Includes(response.Position) && !kept.Includes(response.Position) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// ListReplacedMaps returns the distinct maps of the answering nodes that kept does not include.
func (s *Survey) ListReplacedMaps(kept Branch) (links []cluster.MapLink) {
	for _, response := range s.responses {
		if link := response.Position.GetLink(); !kept.Includes(response.Position) && !slices.Contains(links, link) {
			links = append(links, link)
		}
	}
	return links
}

// HeadPreference has the inputs of SelectHead. Any may be zero.
type HeadPreference struct {
	// NamedNodes have the history that the operator has selected.
	NamedNodes []cluster.NodeID
	// DivergedSurvivors continue the diverged groups, whose objects depend on the buckets of their history.
	DivergedSurvivors []cluster.NodeID
	ControlSurvivor   cluster.NodeID
}

// SelectHead returns the head of the most NamedNodes. Where that does not decide, it prefers one that has the buckets
// and keys of all others, then that of DivergedSurvivors, of ControlSurvivor, and of the stopped control replicas.
func (s *Survey) SelectHead(preference HeadPreference) Branch {
	rankHead := func(head Branch) []uint64 {
		var namedCount, supersetCount, divergedCount, survivorCount, stoppedCount uint64
		for node, response := range s.responses {
			// A restored voter may have taken a later map of the other history from a peer, so its replica decides if it can.
			position := response.Position
			if holderCount := s.countHeadsWith(response.ReplicaPosition); holderCount > 0 && holderCount < len(s.Heads) {
				position = response.ReplicaPosition
			}
			if !head.Includes(position) {
				continue
			}
			if slices.Contains(preference.NamedNodes, node) {
				namedCount++
			}
			if slices.Contains(preference.DivergedSurvivors, node) {
				divergedCount++
			}
			if node == preference.ControlSurvivor {
				survivorCount++
			}
			if response.IsReplicaStopped {
				stoppedCount++
			}
		}
		if !slices.ContainsFunc(s.Heads, func(other Branch) bool { return lacksRecordsOf(head.Map, other.Map) }) {
			supersetCount++
		}
		return []uint64{namedCount, supersetCount, divergedCount, survivorCount, stoppedCount, head.Map.Version, head.Map.GetPosition().GetLink().Hash}
	}
	return slices.MaxFunc(s.Heads, func(first, second Branch) int { return slices.Compare(rankHead(first), rankHead(second)) })
}

// lacksRecordsOf reports whether other has a bucket that m lacks, or a key that m lacks and has not revoked.
func lacksRecordsOf(m, other *cluster.Map) bool {
	for name, bucket := range other.Buckets {
		if own := m.Buckets[name]; own == nil || own.ID != bucket.ID {
			return true
		}
	}
	for id, key := range other.AccessKeys {
		if m.AccessKeys[id] == nil && !HasRevoked(m, other, key) {
			return true
		}
	}
	return false
}

// SurveyMaps asks the members of all branches, the seeds and the unknown nodes that have connected to this one for
// their maps, and installs the newest that continues its own. It does not need the control group. The node must have a map.
func (c *Client) SurveyMaps(ctx context.Context) *Survey {
	for {
		// After this node has taken a recovery, the answers that lack it no longer count.
		recoveryID := c.GetMap().RecoveryID
		if survey := c.surveyRecovery(ctx, recoveryID); c.GetMap().RecoveryID == recoveryID {
			return survey
		}
	}
}

func (c *Client) surveyRecovery(ctx context.Context, recoveryID cluster.RecoveryID) *Survey {
	survey := &Survey{responses: map[cluster.NodeID]*fetchResponse{}}
	isAsked := map[string]bool{}
	for {
		survey.addBranch(c.history.getBranch())
		addresses := slices.Clone(c.config.JoinAddresses)
		for _, head := range survey.Heads {
			addresses = append(addresses, c.listPeerAddresses(head.Map)...)
		}
		for _, unknown := range c.services.Endpoint.ListUnknownNodes() {
			addresses = append(addresses, unknown.Address)
		}
		for _, foreign := range c.services.Endpoint.ListForeignNodes() {
			addresses = append(addresses, foreign.Address)
		}
		addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(append(addresses, c.self.PeerAddress)))), func(address string) bool { return isAsked[address] })
		if len(addresses) == 0 || ctx.Err() != nil {
			return survey
		}
		request := &fetchRequest{MapVersion: c.GetMap().Version}
		responses := async.Map(addresses, func(address string) *fetchResponse {
			response, _ := callAddress(ctx, c.localNode, fetchMethod, address, callTimeout, request) // A silent node is left out.
			return response
		})
		for index, response := range responses {
			address := addresses[index]
			if isAsked[address] = true; response == nil || response.Position.Version == 0 {
				continue
			}
			c.installOrLog(response.Delta, false)
			if !c.GetMap().HasRecovery(response.Position.RecoveryID) {
				if other := c.fetchBranch(ctx, address); other.Map != nil {
					c.installOrLog(other.makeFullDelta(), false)
				}
				survey.ForeignAddresses = append(survey.ForeignAddresses, address)
			}
			if survey.addBranch(c.history.getBranch()); response.Position.RecoveryID != recoveryID {
				continue
			}
			if survey.responses[response.Node] = response; !survey.includesPosition(response.Position) {
				if other := c.fetchBranch(ctx, address); other.Map != nil && other.Map.RecoveryID == recoveryID {
					survey.addBranch(other)
				}
			}
		}
	}
}

// HasExcludedVoter reports whether a control node of m answers that a recovery which m lacks has excluded it.
func (c *Client) HasExcludedVoter(ctx context.Context, m *cluster.Map) bool {
	return slices.Contains(async.Map(m.Control.ListHosts(), func(node cluster.NodeID) bool {
		if m.Nodes[node] == nil || m.IsGone(node) {
			return false
		}
		response, err := callAddress(ctx, c.localNode, fetchMethod, m.Nodes[node].PeerAddress, callTimeout, &fetchRequest{MapVersion: m.Version})
		return err == nil && response.Node == node && response.IsExcluded && response.Position.RecoveryID == m.RecoveryID
	}), true)
}

// fetchBranch returns the map of the node at address, which is nil if it does not answer with one of this cluster.
func (n *localNode) fetchBranch(ctx context.Context, address string) Branch {
	response, err := callAddress(ctx, n, fetchMethod, address, requestTimeout, &fetchRequest{})
	if err != nil || response.Delta == nil || !response.Delta.isFull() || response.Delta.Header.ClusterID != n.GetMap().ClusterID {
		return Branch{}
	}
	return Branch{}.applyDelta(response.Delta)
}
