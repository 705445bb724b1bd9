package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

func TestConcurrentDownloadsOfOneObjectShareTheirReads(t *testing.T) {
	const downloadCount = 4
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, _ bool, install func(string, []byte)) {
		data := generateData(900 << 10)
		install("key", data)
		// The read outlasts the lookups, and ends before a hedge.
		c.setDelay(shardrpc.ReadBody.Name, 3*time.Millisecond, 1, 2, 3)
		require.NoError(t, errors.Join(runConcurrently(downloadCount, func(int) error {
			return c.downloadAndCompare("key", data, 0, len(data), ignoreWrite)
		})...))
		require.Equal(t, 1, c.getCallCount(shardrpc.ReadBody.Name))
		require.Empty(t, c.gateway.cache.runningReads.waiters)
	})
}

func TestWaiterDependsOnlyOnASuccessfulReadOfItsWindow(t *testing.T) {
	window := chunk.Window{End: chunk.BlockSize, PieceSize: chunk.BlockSize}
	for name, test := range map[string]struct {
		window                      chunk.Window
		firstTimeout, secondTimeout time.Duration
		// expected has the content that each download gets, which is empty after an error.
		expected []string
	}{
		"same window":    {window, time.Hour, time.Hour, []string{"first", "first"}},
		"first leaves":   {window, time.Second / 2, time.Hour, []string{"", "second"}},
		"second leaves":  {window, time.Hour, time.Second / 2, []string{"first", ""}},
		"other chunk":    {chunk.Window{Reference: chunk.Reference{ID: chunk.ID{1}}, End: window.End, PieceSize: window.PieceSize}, time.Hour, time.Hour, []string{"first", "second"}},
		"other start":    {chunk.Window{Start: 1, End: window.End, PieceSize: window.PieceSize}, time.Hour, time.Hour, []string{"first", "second"}},
		"other end":      {chunk.Window{End: 2 * window.End, PieceSize: window.PieceSize}, time.Hour, time.Hour, []string{"first", "second"}},
		"other division": {chunk.Window{End: window.End, PieceSize: chunk.MaxPieceSize}, time.Hour, time.Hour, []string{"first", "second"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var reads sharedReads
				download := func(window chunk.Window, timeout time.Duration, content string) string {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					result, err := reads.readWindow(ctx, &window, func() (readResult, error) {
						if !async.Sleep(ctx, time.Second) {
							return readResult{}, ctx.Err()
						}
						return readResult{pieces: []*buffer.Buffer{buffer.Copy([]byte(content))}}, nil
					})
					if err != nil {
						return ""
					}
					// A download modifies its slice, and releases each piece.
					defer clear(result.pieces)
					defer buffer.ReleaseAll(result.pieces)
					return string(result.pieces[0].Bytes())
				}
				firstContent := make(chan string, 1)
				go func() { firstContent <- download(window, test.firstTimeout, "first") }()
				synctest.Wait()
				secondContent := download(test.window, test.secondTimeout, "second")
				require.Equal(t, test.expected, []string{<-firstContent, secondContent})
				require.Empty(t, reads.waiters)
			})
		})
	}
}
