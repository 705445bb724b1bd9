package peer_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestRelayedCallIsUnreachableOnlyIfItWasNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 3)
		caller, relay, target := c.Endpoints[0], c.Endpoints[1].Node(), c.Endpoints[2].Node()
		echoMethod.HandleWithBodies(c.Endpoints[2], handleEcho)
		c.Network.Partition([]string{transporttest.GetHostName(0)}, []string{transporttest.GetHostName(2)})
		ctx := peer.WithRelay(t.Context(), target, relay)

		response, bodies, err := echoMethod.CallWithBodies(ctx, caller, target, &text{Value: "from "}, buffer.Copy([]byte("body")))
		require.NoError(t, err)
		require.Equal(t, "from 2", response.Value)
		require.Equal(t, "body", string(bodies[0].Bytes()))

		time.AfterFunc(time.Second, c.Hosts[2].Crash)
		_, err = echoMethod.Call(ctx, caller, target, &text{Value: "block"})
		require.ErrorContains(t, err, transport.ErrConnectionLost.Error())
		require.NotErrorIs(t, err, transport.ErrUnreachable)
		_, err = echoMethod.Call(ctx, caller, target, nil)
		require.ErrorIs(t, err, transport.ErrUnreachable)
	})
}
