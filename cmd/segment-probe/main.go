// Command probe loads one chunk store for two seconds and prints MiB/s, p50 and p99 in ms, repair MiB/s and CPU seconds.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/chunkstore"
	"github.com/kavrel/kavrel/internal/disk"
	"github.com/kavrel/kavrel/internal/metastore"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	get, ctx := disk.GetExperimentSetting, context.Background()
	metadata, err := metastore.Open(metastore.Config{FileSystem: vfs.Default, Directory: os.Args[1] + "/m", MemoryBytes: 64 << 20, Logger: slog.Default()})
	check(err)
	store, err := chunkstore.Open(chunkstore.Config{FileSystem: disk.OS{}, Directories: []string{os.Args[1] + "/b"}, Node: 1, Metadata: metadata, Logger: slog.Default()})
	check(err)
	var pool []*buffer.Buffer
	for range 64 {
		pool = append(pool, buffer.Get(64<<10+rand.IntN(192<<10)))
		rand.NewChaCha8([32]byte{byte(len(pool))}).Read(pool[len(pool)-1].Bytes())
	}
	makeBody := func() chunkstore.Body {
		data := pool[rand.IntN(len(pool))]
		return chunkstore.Body{Reference: chunk.Reference{ID: chunk.NewID(1, uint64(time.Now().UnixNano()), rand.Uint64()), Size: uint32(data.Len())}, Data: data}
	}
	var stored []chunk.ID
	for range get("READ", 0) * 30 {
		var bodies []chunkstore.Body
		for range 50 {
			bodies = append(bodies, makeBody())
			stored = append(stored, bodies[len(bodies)-1].Reference.ID)
		}
		check(store.Put(ctx, chunkstore.ClassClient, bodies...))
	}
	time.Sleep(time.Until(time.UnixMilli(int64(get("START", 0)))))
	var group sync.WaitGroup
	var mutex sync.Mutex
	var latencies []float64
	var clientBytes, repairBytes atomic.Int64
	start, interval := time.Now(), time.Duration(get("INTERVAL", 0))*time.Millisecond
	clientCount := get("CLIENTS", 21)
	for client := range clientCount {
		group.Go(func() {
			for due := start.Add(interval * time.Duration(client) / time.Duration(clientCount)); time.Since(start) < 2*time.Second; due = due.Add(interval) {
				time.Sleep(time.Until(due))
				begin, body := time.Now(), makeBody()
				if stored != nil {
					data, err := store.Get(ctx, chunkstore.ClassClient, 0, stored[rand.IntN(len(stored))])
					check(err)
					clientBytes.Add(int64(data.Len()))
					data.Release()
				} else {
					check(store.Put(ctx, chunkstore.ClassClient, body))
					clientBytes.Add(int64(body.Data.Len()))
				}
				if rand.IntN(100) < get("DELETE", 0) {
					store.Delete(0, body.Reference.ID)
				}
				mutex.Lock()
				latencies = append(latencies, time.Since(begin).Seconds()*1000)
				mutex.Unlock()
			}
		})
	}
	for range get("REPAIR", 0) {
		group.Go(func() {
			for time.Since(start) < 2*time.Second {
				body := makeBody()
				check(store.Put(ctx, chunkstore.ClassRepair, body))
				repairBytes.Add(int64(body.Data.Len()))
			}
		})
	}
	group.Wait()
	scale := time.Since(start).Seconds() * (1 << 20)
	slices.Sort(latencies)
	var usage syscall.Rusage
	check(syscall.Getrusage(0, &usage))
	fmt.Println(float64(clientBytes.Load())/scale, latencies[len(latencies)/2], latencies[len(latencies)*99/100],
		float64(repairBytes.Load())/scale, float64(usage.Utime.Nano()+usage.Stime.Nano())/1e9)
}
