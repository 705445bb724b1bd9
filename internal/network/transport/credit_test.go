package transport_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestRepairSendsAtMostOneWindowPerRoundTrip(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.Network.SetConditions(transporttest.Conditions{Delay: 5 * time.Millisecond})
		measureDownload := func(class transport.Class) time.Duration {
			// The first response opens the connection, and uses the credit of the previous window.
			require.NoError(t, f.callServer(class, "download", 0))
			return measureDuration(func() { require.NoError(t, f.callServer(class, "download", 0)) })
		}
		require.NoError(t, f.pingServer())
		roundTrip := measureDuration(func() { require.NoError(t, f.pingServer()) })
		unboundedDuration := measureDownload(transport.ClassBody)
		for _, windowBytes := range []int64{64 << 10, 16 << 10, 128 << 10} {
			f.client.SetRepairWindow(serverID, windowBytes)
			bytesPerRoundTrip := int64(downloadSize * roundTrip / measureDownload(transport.ClassRepair))
			require.LessOrEqual(t, bytesPerRoundTrip, windowBytes)
			require.Greater(t, bytesPerRoundTrip, windowBytes/2)
		}
		require.Equal(t, unboundedDuration, measureDownload(transport.ClassBody))
		f.client.ClearRepairWindow(serverID)
		require.Equal(t, unboundedDuration, measureDownload(transport.ClassRepair))
	})
}

func TestRepairContinuesAcrossChangesOfItsWindowAndItsConnection(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.Network.SetConditions(transporttest.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond})
		random := rand.New(rand.NewPCG(1, 2))
		for index := range 40 {
			result, start := f.startCall(transport.ClassRepair, "download", 0), time.Now()
			for len(result) == 0 {
				require.Less(t, time.Since(start), 2*time.Second)
				f.client.SetRepairWindow(serverID, random.Int64N(1<<random.IntN(21)))
				time.Sleep(time.Millisecond)
			}
			if require.NoError(t, <-result); index%4 == 0 {
				f.Network.ResetConnections(serverHost)
				time.Sleep(time.Second)
			}
		}
	})
}
