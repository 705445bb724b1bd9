package peer_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

type versionedFields struct {
	Released int `cbor:"1,keyasint,omitempty"`
	Added    int `cbor:"2,keyasint,omitempty" since:"4"`
}

type versionedMessage struct {
	Pointer *versionedFields        `cbor:"1,keyasint,omitempty"`
	Slice   []*versionedFields      `cbor:"2,keyasint,omitempty"`
	Map     map[int]versionedFields `cbor:"3,keyasint,omitempty"`
}

func TestFieldsOfALaterVersionAreNotSent(t *testing.T) {
	method := peer.Method[versionedMessage, versionedMessage]{Name: "test.versioned", Class: transport.ClassMetadata}
	makeMessage := func(added int) *versionedMessage {
		return &versionedMessage{&versionedFields{1, added}, []*versionedFields{nil, {1, added}}, map[int]versionedFields{1: {1, added}}}
	}
	for version, expectedAdded := range map[uint32]int{cluster.Version3: 0, cluster.Version4: 2} {
		synctest.Test(t, func(t *testing.T) {
			c, requests, sent := transporttest.NewCluster(t, 2), make(chan *versionedMessage, 1), makeMessage(2)
			clusterMap := *c.Maps.GetMap()
			clusterMap.ClusterVersion = version
			c.Maps.SetMap(&clusterMap)
			method.Handle(c.Endpoints[1], func(_ context.Context, _ cluster.NodeID, request *versionedMessage) (*versionedMessage, error) {
				requests <- request
				return sent, nil
			})
			response, err := method.Call(t.Context(), c.Endpoints[0], 2, sent)
			require.NoError(t, err)
			require.Equal(t, makeMessage(expectedAdded), <-requests)
			require.Equal(t, makeMessage(expectedAdded), response)
			require.Equal(t, makeMessage(2), sent)
		})
	}
}
