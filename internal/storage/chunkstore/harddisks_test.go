package chunkstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// diskLoad runs clients and repair with bodies of 4 MB on a node whose disks follow a model. All rates are in simulated time.
type diskLoad struct {
	*fixture
	data      *buffer.Buffer
	storedIDs []chunk.ID
	// usesPut makes the writers wait for each sync without a stream, as moves and fragments do.
	usesPut bool
	// mutex guards fixture.random.
	mutex sync.Mutex
}

func runWithHardDisks(t *testing.T, diskCount int, newModel func() disktest.Model, test func(*diskLoad)) {
	runWithOneDisk(t, func(f *fixture) {
		f.close()
		f.config.Directories, f.config.MetadataDeviceNumber = nil, 1
		for index := range diskCount {
			volume, directory := disktest.New(), fmt.Sprint("/disk", index)
			volume.SetCapacity(18e12)
			volume.SetModel(newModel())
			volume.SetTimingOnly()
			f.bodyFiles.Mount(directory, volume)
			f.config.Directories = append(f.config.Directories, directory)
		}
		require.NoError(f.t, f.open())
		l := &diskLoad{fixture: f, data: buffer.Get(4_000_000)}
		var bodies []Body
		for range 40 * diskCount {
			bodies = append(bodies, l.makeBody())
		}
		l.storedIDs = listIDs(bodies)
		async.Map(bodies, func(body Body) bool { return assert.NoError(f.t, f.Put(f.t.Context(), ClassRepair, body)) })
		test(l)
	})
}

func (l *diskLoad) makeBody() Body {
	return Body{Space: testSpace, Reference: chunk.Reference{ID: chunk.NewID(1, rand.Uint64(), 0), Size: uint32(l.data.Len())}, Data: l.data}
}

func (l *diskLoad) writeBody(class Class) {
	assert.NoError(l.t, l.Put(l.t.Context(), class, l.makeBody()))
}

func (l *diskLoad) readBody(class Class) {
	l.mutex.Lock()
	id := l.storedIDs[l.random.IntN(len(l.storedIDs))]
	l.mutex.Unlock()
	data, err := l.Get(l.t.Context(), class, testSpace, id)
	assert.NoError(l.t, err)
	data.Release()
}

// loadResult has the rates of repair in MB/s, and the p50 and p95 of the clients. A run has too few requests for a stable p99.
type loadResult struct {
	writeRate, readRate   float64
	writeTimes, readTimes [2]time.Duration
}

// run sends clientRate writes and as many reads per second, beside closed loops of repair writes and reads.
func (l *diskLoad) run(duration time.Duration, clientRate float64, writerCount, readerCount int) loadResult {
	ctx, cancel := context.WithTimeout(l.t.Context(), duration)
	defer cancel()
	// fetchDuration is the time for which a body holds memory before its write.
	const fetchDuration = 50 * time.Millisecond
	startTime := time.Now()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	var times [2][]time.Duration
	var repairedCounts [2]atomic.Int64
	for range writerCount {
		calls.Go(func() {
			for l.usesPut && ctx.Err() == nil {
				l.writeBody(ClassRepair)
				repairedCounts[0].Add(1)
			}
			for async.Sleep(ctx, fetchDuration) {
				waitForSync, err := l.Stage(l.t.Context(), ClassRepair, l.makeBody())
				assert.NoError(l.t, err)
				calls.Go(func() {
					assert.NoError(l.t, waitForSync(l.t.Context()))
					repairedCounts[0].Add(1)
				})
			}
		})
	}
	for range readerCount {
		calls.Go(func() {
			for l.readBody(ClassRepair); ctx.Err() == nil; l.readBody(ClassRepair) {
				repairedCounts[1].Add(1)
			}
		})
	}
	for index, operation := range [2]func(Class){l.writeBody, l.readBody} {
		calls.Go(func() {
			arrivals := rand.New(rand.NewPCG(uint64(index), 0))
			for clientRate > 0 && async.Sleep(ctx, time.Duration(arrivals.ExpFloat64()/clientRate*float64(time.Second))) {
				calls.Go(func() {
					startTime := time.Now()
					operation(ClassClient)
					mutex.Lock()
					defer mutex.Unlock()
					times[index] = append(times[index], time.Since(startTime))
				})
			}
		})
	}
	calls.Wait()
	getRate := func(index int, duration time.Duration) float64 {
		return float64(repairedCounts[index].Load()) * 4 / duration.Seconds()
	}
	return loadResult{getRate(0, time.Since(startTime)), getRate(1, duration), getPercentiles(times[0]), getPercentiles(times[1])}
}

func (r loadResult) String() string {
	return fmt.Sprintf("repair writes %.0f and reads %.0f MB/s, client writes %v, reads %v", r.writeRate, r.readRate, r.writeTimes, r.readTimes)
}

func getPercentiles(times []time.Duration) (percentiles [2]time.Duration) {
	if slices.Sort(times); len(times) > 0 {
		percentiles = [2]time.Duration{times[len(times)/2].Round(time.Millisecond), times[len(times)*95/100].Round(time.Millisecond)}
	}
	return percentiles
}

func newUncachedDisk() disktest.Model { return disktest.NewSeekingDisk() }

func newCachingDisk() disktest.Model {
	return &disktest.CachingDisk{SeekingDisk: disktest.NewSeekingDisk(), CacheBytes: 64 << 20}
}

// One disk transfers 210 MB/s, or 148 with a seek per body.
func TestRepairUsesAllHardDisksWithinTwiceTheClientLatency(t *testing.T) {
	const duration = 20 * time.Second
	for _, test := range []struct {
		name                                string
		diskCount, writerCount, readerCount int
		clientRate, minRate                 float64
		usesPut                             bool
	}{
		// The default memory of repair holds 51 bodies.
		{"idle receiver", 11, 51, 0, 0, 1900, false},
		{"receiver", 11, 51, 0, 20, 1600, false},
		{"busy receiver", 12, 51, 0, 50, 1200, false},
		{"busy receiver without streams", 12, 150, 0, 50, 1000, true},
		{"idle source", 12, 0, 96, 0, 1500, false},
		{"source", 12, 0, 96, 20, 1150, false},
		{"source and receiver", 12, 51, 96, 20, 1350, false},
	} {
		// The cases run in sequence, because each reader holds a buffer of 4 MB.
		t.Run(test.name, func(t *testing.T) {
			for modelName, newModel := range map[string]func() disktest.Model{"uncached": newUncachedDisk, "caching": newCachingDisk} {
				t.Run(modelName, func(t *testing.T) {
					t.Parallel()
					runWithHardDisks(t, test.diskCount, newModel, func(l *diskLoad) {
						l.usesPut = test.usesPut
						control := l.run(duration, test.clientRate, 0, 0)
						loaded := l.run(duration, test.clientRate, test.writerCount, test.readerCount)
						t.Logf("%v; without repair: %v", loaded, control)
						assert.GreaterOrEqual(l.t, loaded.writeRate+loaded.readRate, test.minRate)
						for index := range loaded.writeTimes {
							assert.LessOrEqual(l.t, loaded.writeTimes[index], 2*control.writeTimes[index])
							assert.LessOrEqual(l.t, loaded.readTimes[index], 2*control.readTimes[index])
						}
					})
				})
			}
		})
	}
}

func TestRepairUsesTheOnlyDiskWithSpaceBesideClients(t *testing.T) {
	runWithStore(t, []string{"/a", "/b", "/c", "/d"}, func(f *fixture) {
		empty := disktest.New()
		empty.SetModel(newCachingDisk())
		f.bodyFiles.Mount("/c", empty)
		f.restart()
		require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, f.makeBody(4_000_000)))
		require.True(f.t, f.volumes[2].device.admission.getWritePolicy().DelaysSyncs)
		f.putBodies(1, 100)
		require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, f.makeBody(100)))
		require.EqualValues(f.t, 3, f.ListDisks()[2].BodyCount)
	})
}
