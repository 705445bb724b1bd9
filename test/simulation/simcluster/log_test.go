package simcluster

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/s3/s3api"
)

type httpServer interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

func TestPanicOfAHandlerIsRecorded(t *testing.T) {
	for expected, newServer := range map[string]func(*slog.Logger) (httpServer, error){
		"http: panic serving": func(logger *slog.Logger) (httpServer, error) {
			return &http.Server{
				Handler:  http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("defect") }),
				ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
			}, nil
		},
		"S3 request panicked": func(logger *slog.Logger) (httpServer, error) {
			// Every method of this backend dereferences nil.
			return s3api.NewServer(s3api.Config{Backend: struct{ s3api.Backend }{}, Logger: logger})
		},
	} {
		tail := newLogTail()
		server, err := newServer(tail.newLogger("node0", nil))
		require.NoError(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		require.Nil(t, tail.firstPanic.Load())
		if response, err := http.Get("http://" + listener.Addr().String() + "/bucket/key"); err == nil {
			require.NoError(t, response.Body.Close())
		}
		require.NoError(t, server.Shutdown(t.Context()))
		require.NotNil(t, tail.firstPanic.Load(), expected)
		require.Contains(t, *tail.firstPanic.Load(), expected)
	}
}
