// Package holders finds the nodes that have a body. Repair, the list of damage, write-offs and the removal of a node share it.
//
// A node keeps the bodies of a former replica until their shard is complete elsewhere, and nothing records which
// replicas it once had. So every storage node that is not gone may have a last copy, whatever its state in the map.
package holders

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// locateTimeout is how long Locate waits for a node's answer.
const locateTimeout = time.Second

// Method is served by each storage node, with BuildResponse.
var Method = peer.Method[Request, Response]{Name: "repair.locate", Class: transport.ClassMetadata}

// Request names at most inventory.PageSize bodies.
type Request struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// IDs are in ascending order.
	IDs []chunk.ID `cbor:"2,keyasint,omitempty"`
}

// Response is what one node's index says. No body is read.
type Response struct {
	// HasBody has one element per requested ID. It is true for a copy that counts.
	HasBody []bool `cbor:"1,keyasint,omitempty"`
	// CanFetch means that the node will fetch the bodies that it lacks.
	CanFetch bool `cbor:"2,keyasint,omitempty"`
	// OutOfService has the ascending indexes in Request.IDs of the copies on disks that are out of service. They may be readable.
	OutOfService []int `cbor:"130,keyasint,omitempty" since:"4"`
}

// HasAnyCopy reports whether the node has the body at index of the request, in service or not.
func (r *Response) HasAnyCopy(index int) bool {
	_, isOutOfService := slices.BinarySearch(r.OutOfService, index)
	return r.HasBody[index] || isOutOfService
}

// BuildResponse leaves CanFetch to the caller.
func BuildResponse(bodies inventory.Inventory, ids []chunk.ID) (*Response, error) {
	if len(ids) > inventory.PageSize {
		return nil, fmt.Errorf("locate request of %d bodies exceeds the limit of %d", len(ids), inventory.PageSize)
	}
	if _, err := bodies.InheritBodies(ids); err != nil {
		return nil, err
	}
	response, cursor := &Response{HasBody: make([]bool, len(ids))}, bodies.Bodies.OpenCursor(bodies.Metadata, bodies.Space, chunk.ID{})
	for index, id := range ids {
		if !cursor.AdvanceTo(id) {
			continue
		}
		if response.HasBody[index] = cursor.IsCounted(); !response.HasBody[index] {
			response.OutOfService = append(response.OutOfService, index)
		}
	}
	return response, cursor.Close()
}

// Locate returns the response of each of nodes, and whether any answered. A node that does not answer has no body.
func Locate(ctx context.Context, endpoint *peer.Endpoint, nodes []cluster.NodeID, request *Request) ([]*Response, bool) {
	var hasAnswer atomic.Bool
	responses := async.Map(nodes, func(node cluster.NodeID) *Response {
		response, isAnswered := locateOnNode(ctx, endpoint, node, request)
		if isAnswered {
			hasAnswer.Store(true)
		}
		return response
	})
	return responses, hasAnswer.Load()
}

func locateOnNode(ctx context.Context, endpoint *peer.Endpoint, node cluster.NodeID, request *Request) (response *Response, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	response, err := Method.Call(ctx, endpoint, node, request)
	if err != nil || len(response.HasBody) != len(request.IDs) {
		return &Response{HasBody: make([]bool, len(request.IDs))}, false
	}
	return response, true
}

// IsCandidate reports whether node may have bodies of any shard. That includes a node which is marked down,
// as a running one without a usable disk is.
func IsCandidate(m *cluster.Map, node cluster.NodeID) bool {
	record := m.Nodes[node]
	return record != nil && !record.IsGatewayOnly && !m.IsGone(node)
}

// ListCandidates returns the nodes outside excluded for which IsCandidate is true, in ascending order.
func ListCandidates(m *cluster.Map, excluded []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Nodes)), func(node cluster.NodeID) bool {
		return !IsCandidate(m, node) || slices.Contains(excluded, node)
	})
}

// FindFormer returns, for each ID of request, the candidates outside excluded that answer and have any copy of it.
func FindFormer(ctx context.Context, endpoint *peer.Endpoint, m *cluster.Map, excluded []cluster.NodeID, request *Request) [][]cluster.NodeID {
	found := make([][]cluster.NodeID, len(request.IDs))
	if len(found) == 0 {
		return found
	}
	nodes := ListCandidates(m, excluded)
	responses, _ := Locate(ctx, endpoint, nodes, request)
	for nodeIndex, response := range responses {
		for index := range found {
			if response.HasAnyCopy(index) {
				found[index] = append(found[index], nodes[nodeIndex])
			}
		}
	}
	return found
}
