package transport_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// FuzzInboundFrames checks that a node survives any bytes from an authenticated peer and ends their handlers.
func FuzzInboundFrames(f *testing.F) {
	for _, encoded := range transport.ListSeedFrames() {
		f.Add(bytes.Repeat(encoded, 2))
		f.Add(encoded[:len(encoded)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		runSimulation(t, 2, func(t *testing.T, f *fixture) {
			f.server.Receive("block", func(cluster.NodeID, []byte) {})
			raw, err := f.Network.StartHost("fuzzer").Dial(t.Context(), f.server.Address())
			require.NoError(t, err)
			transport.WriteRawFrames(t, raw, []byte("secret"), data)
			synctest.Wait()
			require.NoError(t, raw.Close())
			synctest.Wait()
			require.Zero(t, f.blockedCount.Load())
			require.NoError(t, f.pingServer())
		}, useSecrets("secret"))
	})
}
