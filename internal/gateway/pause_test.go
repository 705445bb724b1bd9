package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestPausedDownloadHoldsOnePieceAndThenContinues(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, _ bool, install func(string, []byte)) {
		data := make([]byte, 3*largeChunkSize+1000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		for _, pauseInterval := range []int{1, 3, 7} {
			key := string(rune('a' + pauseInterval))
			install(key, data)
			writeCount, maxHeldBytes := 0, int64(0)
			require.NoError(t, c.downloadAndCompare(key, data, 100, len(data)-1, func(int) {
				if writeCount++; writeCount%pauseInterval == 0 {
					time.Sleep(pauseTimeout / 2)
					maxHeldBytes = max(maxHeldBytes, c.gateway.windowMemory.usedBytes.Load())
					time.Sleep(pauseTimeout)
					require.LessOrEqual(t, c.gateway.windowMemory.usedBytes.Load(), int64(chunk.MaxPieceSize))
				}
			}))
			require.Greater(t, maxHeldBytes, int64(chunk.MaxPieceSize))
			require.Zero(t, c.gateway.windowMemory.usedBytes.Load())
		}
	})
}
