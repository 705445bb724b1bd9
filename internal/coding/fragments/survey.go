package fragments

import (
	"context"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// ListHolders returns the nodes that m names for each slot of a shard's stripes of code.
func ListHolders(m *cluster.Map, shard cluster.GroupID, code cluster.CodeID) Sources {
	sources := make(Sources, code.GetSlotCount())
	for slot := range sources {
		if holders := m.GetSlot(shard, code, slot); holders.Holder != 0 {
			sources[slot] = holders.ListNodes()
		}
	}
	return sources
}

// CountSpare returns how many more fragments of stripe can be lost before it cannot be decoded. It may be negative.
func (s Sources) CountSpare(stripe *object.Stripe) int {
	count := stripe.Code.GetParityCount()
	for slot, fragment := range stripe.Fragments {
		if fragment.Size > 0 && len(s[slot]) == 0 {
			count--
		}
	}
	return count
}

// Holding is what the indexes of the nodes say about one stripe.
type Holding struct {
	// Counted are the nodes with a fragment on a disk that is in service, and Indexed those with one on any disk.
	Counted, Indexed Sources
}

// Survey is the result of Client.SurveyStripes.
type Survey struct {
	// Holdings has one element for each stripe.
	Holdings []Holding
	// SilentNodes may have further fragments.
	SilentNodes []cluster.NodeID
}

// SurveyStripes locates the fragments of at most MaxIDCount stripes, whose IDs ascend. It asks their holders and, if
// that leaves one that cannot be decoded, every other storage node: a former holder keeps what its successor lacks.
func (c *Client) SurveyStripes(ctx context.Context, shard cluster.GroupID, stripes []*object.Stripe) *Survey {
	m, request, survey := c.maps.GetMap(), &LocateRequest{Shard: shard}, &Survey{}
	isHolder := map[cluster.NodeID]bool{}
	for _, stripe := range stripes {
		request.IDs = append(request.IDs, stripe.ID)
		survey.Holdings = append(survey.Holdings, Holding{make(Sources, len(stripe.Fragments)), make(Sources, len(stripe.Fragments))})
		for _, node := range slices.Concat(ListHolders(m, shard, stripe.Code)...) {
			isHolder[node] = true
		}
	}
	c.addLocations(ctx, m, survey, request, slices.Sorted(maps.Keys(isHolder)))
	for index, stripe := range stripes {
		if survey.Holdings[index].Counted.CountSpare(stripe) < 0 {
			c.addLocations(ctx, m, survey, request, slices.DeleteFunc(ListStorageNodes(m), func(node cluster.NodeID) bool { return isHolder[node] }))
			break
		}
	}
	return survey
}

// ListStorageNodes returns, in ascending order, every node that may have a fragment.
func ListStorageNodes(m *cluster.Map) []cluster.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Nodes)), func(node cluster.NodeID) bool { return m.Nodes[node].IsGatewayOnly || m.IsGone(node) })
}

func (c *Client) addLocations(ctx context.Context, m *cluster.Map, survey *Survey, request *LocateRequest, nodes []cluster.NodeID) {
	for nodeIndex, response := range async.Map(nodes, func(node cluster.NodeID) *LocateResponse { return c.LocateFragments(ctx, node, request) }) {
		node := nodes[nodeIndex]
		if response == nil {
			if !m.IsGone(node) {
				survey.SilentNodes = append(survey.SilentNodes, node)
			}
			continue
		}
		for index, holding := range survey.Holdings {
			for slot := range holding.Counted {
				if response.CountedMasks[index]>>slot&1 != 0 {
					holding.Counted[slot] = append(holding.Counted[slot], node)
				}
				if response.IndexedMasks[index]>>slot&1 != 0 {
					holding.Indexed[slot] = append(holding.Indexed[slot], node)
				}
			}
		}
	}
}

// LocateFragments returns nil if node does not answer.
func (c *Client) LocateFragments(ctx context.Context, node cluster.NodeID, request *LocateRequest) *LocateResponse {
	if c.isDown(c.maps.GetMap(), node) {
		return nil
	}
	response, err := CallWithTimeout(ctx, c, LocateMethod, node, request)
	if err != nil || len(response.CountedMasks) != len(request.IDs) || len(response.IndexedMasks) != len(request.IDs) {
		return nil
	}
	return response
}

// Match is a fragment with the size and hash of some chunk, and so with its body.
type Match struct {
	Node cluster.NodeID
	ID   chunk.ID
}

// FindByHash asks every storage node for fragments that equal the bodies of at most MaxIDCount references. It needs no
// stripe, so it finds the chunks whose stripe a recovery has lost.
func (c *Client) FindByHash(ctx context.Context, shard cluster.GroupID, references []chunk.Reference) [][]Match {
	m, matches := c.maps.GetMap(), make([][]Match, len(references))
	nodes := slices.DeleteFunc(ListStorageNodes(m), func(node cluster.NodeID) bool { return c.isDown(m, node) })
	for nodeIndex, ids := range async.Map(nodes, func(node cluster.NodeID) *[]chunk.ID {
		ids, _ := CallWithTimeout(ctx, c, FindMethod, node, &CheckRequest{Shard: shard, References: references})
		return ids
	}) {
		for index := 0; ids != nil && index < min(len(*ids), len(matches)); index++ {
			if id := (*ids)[index]; id != (chunk.ID{}) {
				matches[index] = append(matches[index], Match{nodes[nodeIndex], id})
			}
		}
	}
	return matches
}

// ReadMatch returns the verified body of reference from the first of matches that supplies it, or nil.
func (c *Client) ReadMatch(ctx context.Context, shard cluster.GroupID, reference chunk.Reference, matches []Match) *buffer.Buffer {
	for _, match := range matches {
		reference.ID = match.ID
		if bodies, _, err := c.ReadFrom(ctx, []cluster.NodeID{match.Node}, ReadRequest{Shard: shard}, reference); err == nil {
			buffer.ReleaseAll(bodies[1:])
			return bodies[0]
		}
	}
	return nil
}
