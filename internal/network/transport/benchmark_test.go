package transport_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

func getProcessNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkCall uploads over loopback TCP and reports the CPU time of both sides together.
func BenchmarkCall(b *testing.B) {
	for _, bodySize := range []int{0, 160 << 10} {
		for _, callerCount := range []int{1, 64} {
			b.Run(fmt.Sprintf("body=%d/callers=%d", bodySize, callerCount), func(b *testing.B) {
				client, server := startLoopbackPair(b)
				server.Handle("store", func(_ context.Context, _ cluster.NodeID, request transport.Message) transport.Message {
					return transport.Message{Header: request.Header}
				})
				class, request := transport.ClassMetadata, transport.Message{Header: make([]byte, 100)}
				if bodySize > 0 {
					class, request.Bodies = transport.ClassBody, []*buffer.Buffer{buffer.Get(bodySize)}
				}
				var callCount atomic.Int64
				var callers sync.WaitGroup
				b.SetBytes(int64(bodySize))
				b.ReportAllocs()
				b.ResetTimer()
				startNanoseconds := getProcessNanoseconds(b)
				for range callerCount {
					callers.Go(func() {
						for callCount.Add(1) <= int64(b.N) {
							if _, err := client.Call(b.Context(), serverID, class, "store", request); err != nil {
								b.Error(err)
								return
							}
						}
					})
				}
				callers.Wait()
				b.ReportMetric(float64(getProcessNanoseconds(b)-startNanoseconds)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

// BenchmarkHandshake makes each call on a new loopback connection and reports the CPU time of both sides together.
func BenchmarkHandshake(b *testing.B) {
	client, server := startLoopbackPair(b)
	server.Handle("echo", handleEcho)
	b.ReportAllocs()
	startNanoseconds := getProcessNanoseconds(b)
	for b.Loop() {
		_, err := client.CallAddress(b.Context(), server.Address(), transport.ClassMetadata, "echo", transport.Message{})
		require.NoError(b, err)
	}
	b.ReportMetric(float64(getProcessNanoseconds(b)-startNanoseconds)/float64(b.N), "cpu-ns/op")
}

// BenchmarkHandshakeBurst opens 1,000 connections concurrently and reports the slowest call on an established one.
func BenchmarkHandshakeBurst(b *testing.B) {
	client, server := startLoopbackPair(b)
	server.Handle("echo", handleEcho)
	var slowest time.Duration
	callServer := func() {
		_, err := client.Call(b.Context(), serverID, transport.ClassMetadata, "echo", transport.Message{})
		require.NoError(b, err)
	}
	callServer()
	for b.Loop() {
		var pendingCount atomic.Int32
		for range 1000 {
			pendingCount.Add(1)
			go func() {
				defer pendingCount.Add(-1)
				if _, err := client.CallAddress(b.Context(), server.Address(), transport.ClassMetadata, "echo", transport.Message{}); err != nil {
					b.Error(err)
				}
			}()
		}
		for pendingCount.Load() > 0 {
			slowest = max(slowest, measureDuration(callServer))
		}
	}
	b.ReportMetric(slowest.Seconds()*1000, "slowest-call-ms")
}

// BenchmarkIdleConnection reports the memory of one end of a connection that has carried a call, after a collection.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount = 1000
	measureMemory := func() (stats runtime.MemStats) {
		// The second collection empties the pools.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats
	}
	for b.Loop() {
		client, server := startLoopbackPair(b)
		server.Handle("echo", handleEcho)
		before := measureMemory()
		for range connectionCount {
			require.NoError(b, transport.CallAndKeepConnection(b.Context(), client, server.Address(), "echo"))
		}
		after := measureMemory()
		b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/(2*connectionCount), "heap-B/end")
		b.ReportMetric((float64(after.StackInuse)-float64(before.StackInuse))/(2*connectionCount), "stack-B/end")
		require.NoError(b, errors.Join(client.Close(), server.Close()))
	}
}
