package transport_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

const burstSize = 64 << 10

func limitServer(limiter *rate.Limiter) transporttest.Option {
	return func(index int, config *transport.Config) {
		if index == serverIndex {
			config.RepairLimiter = limiter
		}
	}
}

func TestRepairUploadStaysUnderItsLimitInEveryWindow(t *testing.T) {
	limiter := rate.NewLimiter(4<<20, burstSize)
	runSimulation(t, 4, func(t *testing.T, f *fixture) {
		// The downloaders keep different numbers of requests outstanding, yet get equal shares.
		downloadCounts := map[int]*atomic.Int32{0: {}, 2: {}, 3: {}}
		for index, downloadCount := range downloadCounts {
			for range 1 + 2*index {
				go func() {
					for {
						response, err := f.Endpoints[index].Call(t.Context(), serverID, transport.ClassRepair, "download", transport.Message{})
						if err != nil {
							assert.ErrorIs(t, t.Context().Err(), context.Canceled, "download failed: %v", err)
							return
						}
						buffer.ReleaseAll(response.Bodies)
						downloadCount.Add(1)
					}
				}()
			}
		}
		const samplesPerSecond = 20
		for _, limit := range []int{4 << 20, 1 << 20, 8 << 20} {
			limiter.SetLimit(rate.Limit(limit))
			time.Sleep(100 * time.Millisecond)
			var samples []int
			for index := range 4 * samplesPerSecond {
				samples = append(samples, f.getMetric(serverIndex, "kavrel_repair_upload_bytes_total"))
				if index >= samplesPerSecond {
					require.InDelta(t, limit, samples[index]-samples[index-samplesPerSecond], burstSize)
				}
				time.Sleep(time.Second / samplesPerSecond)
			}
		}
		for _, downloadCount := range downloadCounts {
			require.InDelta(t, 17, downloadCount.Load(), 2)
		}
		require.Zero(t, measureDuration(func() { require.NoError(t, f.callServer(transport.ClassBody, "download", 0)) }))
	}, limitServer(limiter))
}

func TestWaitingForTheLimiterIsNotSilence(t *testing.T) {
	limiter := rate.NewLimiter(0, burstSize)
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		result := f.startCall(transport.ClassRepair, "download", 0)
		time.Sleep(30 * time.Second)
		require.Empty(t, result)
		require.False(t, f.client.IsSuspected(serverID))
		limiter.SetLimit(1 << 20)
		require.NoError(t, <-result)
	}, limitServer(limiter))
}

func TestPacerSpreadsTheResponsesToOneNode(t *testing.T) {
	runSimulation(t, 3, func(t *testing.T, f *fixture) {
		pacer := f.Endpoints[serverIndex].GetRepairPacer(f.client.Node())
		pacer.SetRate(1 << 20)
		result := f.startCall(transport.ClassRepair, "download", 0)
		for range 4 {
			time.Sleep(time.Second / 8)
			require.InDelta(t, 128<<10, pacer.TakeSentBytes(), 48<<10)
		}
		require.Zero(t, measureDuration(func() {
			response, err := f.Endpoints[2].Call(t.Context(), serverID, transport.ClassRepair, "download", transport.Message{})
			require.NoError(t, err)
			buffer.ReleaseAll(response.Bodies)
		}))
		// A new rate applies to the rest of the response.
		pacer.SetRate(0)
		require.Less(t, measureDuration(func() { require.NoError(t, <-result) }), 50*time.Millisecond)
	})
}

// stallingNetwork delays the writes of its accepted connections until endUnixNano. It exempts the first 16 KiB of each, and so the pings.
type stallingNetwork struct {
	transport.Network
	endUnixNano *atomic.Int64
}

type stallingListener struct {
	net.Listener
	endUnixNano *atomic.Int64
}

type stallingConnection struct {
	net.Conn
	endUnixNano, writtenBytes *atomic.Int64
}

func (n stallingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return stallingListener{listener, n.endUnixNano}, err
}

func (l stallingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return stallingConnection{connection, l.endUnixNano, &atomic.Int64{}}, err
}

func (c stallingConnection) Write(data []byte) (int, error) {
	if c.writtenBytes.Add(int64(len(data))) > 16<<10 {
		time.Sleep(time.Until(time.Unix(0, c.endUnixNano.Load())))
	}
	return c.Conn.Write(data)
}

// Each connection holds the tokens of one write during the stall, while the bucket fills again.
func TestRepairUploadStaysUnderItsLimitAfterStalledWrites(t *testing.T) {
	const limit, nodeCount = 4 << 20, 9
	var stallEndUnixNano atomic.Int64
	runSimulation(t, nodeCount, func(t *testing.T, f *fixture) {
		var downloads sync.WaitGroup
		defer downloads.Wait()
		for _, endpoint := range slices.Delete(slices.Clone(f.Endpoints), serverIndex, serverIndex+1) {
			downloads.Go(func() {
				for range 2 {
					response, err := endpoint.Call(t.Context(), serverID, transport.ClassRepair, "download", transport.Message{})
					assert.NoError(t, err)
					buffer.ReleaseAll(response.Bodies)
				}
			})
		}
		time.Sleep(time.Second)
		stallEndUnixNano.Store(time.Now().Add(300 * time.Millisecond).UnixNano())
		time.Sleep(299 * time.Millisecond)
		startBytes := f.getMetric(serverIndex, "kavrel_repair_upload_bytes_total")
		time.Sleep(time.Second)
		assert.InDelta(t, limit, f.getMetric(serverIndex, "kavrel_repair_upload_bytes_total")-startBytes, burstSize)
	}, limitServer(rate.NewLimiter(limit, burstSize)), func(_ int, config *transport.Config) {
		config.Network = stallingNetwork{config.Network, &stallEndUnixNano}
	})
}

func TestBlockedWritesDoNotStopOtherRepairUploadsAtALowLimit(t *testing.T) {
	const nodeCount, stallDuration = 6, 20 * time.Second
	var stallEndUnixNano atomic.Int64
	limiter := rate.NewLimiter(4<<20, burstSize)
	runSimulation(t, nodeCount, func(t *testing.T, f *fixture) {
		require.NoError(t, f.callServer(transport.ClassRepair, "echo", 0))
		for _, endpoint := range f.Endpoints[serverIndex+1:] {
			go func() {
				_, err := endpoint.Call(t.Context(), serverID, transport.ClassRepair, "download", transport.Message{})
				assert.ErrorIs(t, t.Context().Err(), context.Canceled, "download ended: %v", err)
			}()
		}
		time.Sleep(20 * time.Millisecond)
		limiter.SetLimit(8 << 10)
		limiter.SetBurst(4 << 10)
		time.Sleep(30 * time.Second)
		// The writes that start within the next five seconds stay blocked.
		stallEndUnixNano.Store(time.Now().Add(stallDuration).UnixNano())
		time.Sleep(5 * time.Second)
		stallEndUnixNano.Store(0)
		assert.Less(t, measureDuration(func() { assert.NoError(t, f.callServer(transport.ClassRepair, "echo", 1000)) }), time.Second)
		time.Sleep(stallDuration)
	}, limitServer(limiter), func(_ int, config *transport.Config) {
		config.Network = stallingNetwork{config.Network, &stallEndUnixNano}
	})
}
