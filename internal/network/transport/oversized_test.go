package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
)

func TestOneOversizedRequestIsAdmittedBesideLongPolls(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		// The limit of the class is 1 MiB.
		f.startCall(transport.ClassMetadata, "block", 100<<10)
		for _, size := range []int{9 << 20, 1000 << 10, 9 << 20} {
			require.NoError(t, f.callServer(transport.ClassMetadata, "echo", size))
		}
		f.startCall(transport.ClassMetadata, "block", 9<<20)
		require.EqualValues(t, 2, f.blockedCount.Load())
		require.ErrorIs(t, f.callServer(transport.ClassMetadata, "echo", 9<<20), transport.ErrOverloaded)
		require.NoError(t, f.callServer(transport.ClassMetadata, "echo", 1000))
	}, func(_ int, config *transport.Config) { config.MemoryBytes = 8 << 20 })
}
