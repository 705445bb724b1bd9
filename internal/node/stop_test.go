package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopThatHangsEndsTheProcess(t *testing.T) {
	for stopDuration, expectedExitCount := range map[time.Duration]int{stopTimeout / 2: 0, 2 * stopTimeout: 1} {
		synctest.Test(t, func(t *testing.T) {
			ctx, sendSignal := context.WithCancel(t.Context())
			exits := make(chan int, 1)
			cancel := enforceStopTimeout(ctx, 0, nil, slog.New(slog.DiscardHandler), func(status int) { exits <- status })
			time.Sleep(time.Hour)
			sendSignal()
			time.Sleep(stopDuration)
			cancel()
			time.Sleep(time.Hour)
			require.Len(t, exits, expectedExitCount)
		})
	}
}

func TestStopTimeoutStartsAfterTheLastTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, sendSignal := context.WithCancel(t.Context())
		exits, progress := make(chan int, 1), make(chan struct{}, 1)
		defer enforceStopTimeout(ctx, 0, progress, slog.New(slog.DiscardHandler), func(status int) { exits <- status })()
		sendSignal()
		for range 5 {
			progress <- struct{}{}
			time.Sleep(stopTimeout - time.Second)
			require.Empty(t, exits)
		}
		time.Sleep(2 * time.Second)
		require.Len(t, exits, 1)
	})
}

func TestPanicOfAnAdminHandlerIsLoggedAsAnError(t *testing.T) {
	var log strings.Builder
	// The nil Admin causes the panic.
	n := &Node{config: Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}}
	require.PanicsWithValue(t, http.ErrAbortHandler, func() {
		n.serveAdminRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/status", nil))
	})
	require.Contains(t, log.String(), `level=ERROR msg="admin request panicked" path=/status`)
}
