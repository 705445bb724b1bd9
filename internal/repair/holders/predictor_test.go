package holders

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestLateNodeDelaysOnlyThePagesThatNoOtherNodeCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 500 * time.Millisecond
		c := transporttest.NewCluster(t, 3)
		var isSilent atomic.Bool
		// The timely node has two bodies of each request, and the late one has all.
		Method.Handle(c.Endpoints[1], func(_ context.Context, _ cluster.NodeID, request *Request) (*Response, error) {
			return &Response{HasBody: []bool{true, true, false}[:len(request.IDs)]}, nil
		})
		Method.Handle(c.Endpoints[2], func(ctx context.Context, _ cluster.NodeID, request *Request) (*Response, error) {
			if async.Sleep(ctx, delay); isSilent.Load() {
				async.Sleep(ctx, locateTimeout)
			}
			return &Response{HasBody: slices.Repeat([]bool{true}, len(request.IDs)), CanFetch: true}, nil
		})
		var predictor Predictor
		requireLateResponse := func(expected *Response, expectedDuration time.Duration) {
			startTime := time.Now()
			responses, hasAnswer := predictor.Locate(t.Context(), c.Endpoints[0], []cluster.NodeID{2, 3}, &Request{IDs: make([]chunk.ID, len(expected.HasBody))})
			require.True(t, hasAnswer)
			require.Equal(t, expected, responses[1])
			require.InDelta(t, expectedDuration, time.Since(startTime), float64(5*time.Millisecond))
			time.Sleep(2 * locateTimeout)
		}
		requireLateResponse(&Response{HasBody: []bool{false, false}}, firstAnswerSlack)
		requireLateResponse(&Response{HasBody: []bool{true, true}, CanFetch: true}, lateAnswerSlack)
		requireLateResponse(&Response{HasBody: []bool{true, true, true}, CanFetch: true}, delay)
		isSilent.Store(true)
		requireLateResponse(&Response{HasBody: []bool{true, true}, CanFetch: true}, lateAnswerSlack)
		requireLateResponse(&Response{HasBody: []bool{false, false}}, lateAnswerSlack)
	})
}
