package peer_test

import (
	"context"
	"errors"
	"fmt"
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

type text struct {
	Value string `cbor:"1,keyasint,omitempty"`
}

var echoMethod = peer.Method[text, text]{Name: "test.echo", Class: transport.ClassBody}

func handleEcho(ctx context.Context, from cluster.NodeID, request *text, bodies []*buffer.Buffer) (*text, []*buffer.Buffer, error) {
	switch request.Value {
	case "":
		return nil, nil, nil
	case "fail":
		return nil, nil, fmt.Errorf("nested call: %w", transport.ErrUnreachable)
	case "overload":
		return nil, nil, fmt.Errorf("queue: %w", transport.ErrOverloaded)
	case "block":
		<-ctx.Done()
		return nil, nil, errors.New("interrupted")
	}
	return &text{Value: fmt.Sprint(request.Value, uint64(from))}, []*buffer.Buffer{bodies[0].Retain()}, nil
}

func TestLocalAndRemoteCallsBehaveAlike(t *testing.T) {
	for name, target := range map[string]cluster.NodeID{"local": 1, "remote": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				endpoints := transporttest.NewCluster(t, 2).Endpoints
				ctx, caller := t.Context(), endpoints[0]
				_, err := echoMethod.Call(ctx, caller, target, nil)
				require.ErrorContains(t, err, "no handler")
				echoMethod.HandleWithBodies(endpoints[target-1], handleEcho)

				response, bodies, err := echoMethod.CallWithBodies(ctx, caller, target, &text{Value: "from "}, buffer.Copy([]byte("body")))
				require.NoError(t, err)
				require.Equal(t, "from 1", response.Value)
				require.Equal(t, "body", string(bodies[0].Bytes()))

				response, err = echoMethod.Call(ctx, caller, target, nil)
				require.NoError(t, err)
				require.Equal(t, &text{}, response)

				_, err = echoMethod.Call(ctx, caller, target, &text{Value: "fail"})
				require.ErrorAs(t, err, new(*peer.RemoteError))
				require.ErrorContains(t, err, "nested call")
				require.NotErrorIs(t, err, transport.ErrUnreachable, "the request was delivered")
				require.NotErrorIs(t, err, transport.ErrOverloaded)

				_, err = echoMethod.Call(ctx, caller, target, &text{Value: "overload"})
				require.ErrorIs(t, err, transport.ErrOverloaded)

				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				_, err = echoMethod.Call(ctx, caller, target, &text{Value: "block"})
				require.ErrorIs(t, err, context.DeadlineExceeded)
			})
		})
	}
}

func TestUndecodableRequestIsAnError(t *testing.T) {
	endpoints := transporttest.NewCluster(t, 2).Endpoints
	echoMethod.HandleWithBodies(endpoints[1], handleEcho)
	mistyped := peer.Method[int, peer.Empty]{Name: echoMethod.Name}
	_, err := mistyped.CallAddress(t.Context(), endpoints[0], transporttest.GetAddress(1), new(7))
	require.ErrorAs(t, err, new(*peer.RemoteError))
	require.ErrorContains(t, err, "decode")
}
