package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/shard"
)

func TestMemoryLimitCountsTheBuffersOfTinyBodies(t *testing.T) {
	const bodyCount, memoryBytes = 8, 8 * buffer.Alignment
	service := &Service{config: Config{MemoryBytes: memoryBytes}, memory: semaphore.NewWeighted(memoryBytes), pacer: newPacer()}
	release, err := service.reserve(t.Context(), slices.Repeat([]shard.ChunkRow{{Reference: chunk.Reference{Size: 1}}}, bodyCount))
	require.NoError(t, err)
	require.False(t, service.memory.TryAcquire(1))
	release()
	require.True(t, service.memory.TryAcquire(memoryBytes))
}
