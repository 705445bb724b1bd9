package transport_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestRepairTimeoutEndsAHungCallOnceTheOthersHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 2)
		caller, node := c.Endpoints[0], c.Endpoints[1].Node()
		method := peer.Method[bool, peer.Empty]{Name: "test.repair", Class: transport.ClassRepair}
		method.HandleWithBodies(c.Endpoints[1], func(ctx context.Context, _ cluster.NodeID, hangs *bool, _ []*buffer.Buffer) (*peer.Empty, []*buffer.Buffer, error) {
			if *hangs {
				<-ctx.Done()
			}
			return &peer.Empty{}, []*buffer.Buffer{buffer.Copy(make([]byte, 100<<10))}, nil
		})
		go func() {
			for range 3 {
				time.Sleep(4 * time.Minute)
				_, bodies, _ := method.CallWithBodies(t.Context(), caller, node, new(false))
				buffer.ReleaseAll(bodies)
			}
		}()
		startTime := time.Now()
		ctx, cancel := caller.WithRepairTimeout(t.Context(), node, 5*time.Minute)
		defer cancel()
		_, _, err := method.CallWithBodies(ctx, caller, node, new(true))
		require.Error(t, err)
		require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
		require.Equal(t, 20*time.Minute, time.Since(startTime))
	})
}
