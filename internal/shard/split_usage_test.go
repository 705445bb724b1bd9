package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// writeServedKeys adds and deletes versions and parts of keys in served.
func (f *fixture) writeServedKeys(random *rand.Rand, served cluster.PositionRange, count int) {
	for range count {
		switch key := fmt.Sprint("user", random.IntN(20), "/", random.IntN(50)); {
		case !served.Contains(f.bucket.ComputePosition(key)):
		case random.IntN(4) == 0:
			f.delete(key, 0)
		case random.IntN(4) == 0:
			f.putPart(key, f.createUpload(key), 1, f.newContent(1+random.IntN(99)))
		default:
			f.put(key, 1+random.IntN(99))
		}
	}
}

// requireExactUsage requires the counts of rangeCount ranges, and compares those of the served one with the listings.
func (f *fixture) requireExactUsage(rangeCount int) {
	for prefix, usage := range f.sumPrefixUsage() {
		require.Equal(f.t, &object.UsageResult{Usage: usage}, f.query("", object.Query{Usage: &object.UsageQuery{Prefix: prefix}}).Usage, "prefix %q", prefix)
	}
	require.NoError(f.t, readConsistently(f.store, testShard, func(v *view) {
		for range v.scanCountRows(tablePrefixUsage.makeKey(testShard)) {
			rangeCount--
		}
	}))
	require.Zero(f.t, rangeCount)
	f.requireCorrectDigest()
}

func TestUsageIsExactAtEachStepOfASplit(t *testing.T) {
	random, f, halves := rand.New(rand.NewPCG(1, 0)), newFixture(t), [2]cluster.PositionRange{lowerRange, upperRange}
	wholeRange := SplitState{}.getServedRange()
	f.requireSuccess(&object.Command{CountPrefixes: &object.CountPrefixes{Bucket: f.bucket.ID}})
	f.writeServedKeys(random, wholeRange, 1200)
	count := f.newSplitCommand(object.Split{Step: object.SplitCount, Halves: halves, Bucket: f.bucket.ID})
	// Without a route, no half is counted.
	f.requireSuccess(count)
	f.requireExactUsage(1)

	f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitAddRoutes, Routes: []object.BucketRoute{{Bucket: f.bucket.ID, Routing: f.bucket.GetRouting()}}}))
	for entryCount := 0; ; entryCount++ {
		buckets, err := ListUncountedBuckets(f.store, testShard, halves)
		if require.NoError(t, err); len(buckets) == 0 {
			require.Greater(t, entryCount, 4)
			break
		}
		require.Less(t, entryCount, 40)
		f.requireSuccess(count)
		f.writeServedKeys(random, wholeRange, 50)
	}
	f.requireExactUsage(3)

	s := f.beginSplit()
	s.cutParent()
	f.requireFailure(count, object.ErrStaleCommand)
	f.writeServedKeys(random, lowerRange, 50)
	f.requireExactUsage(3)
	f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitReopen, Attempt: s.attempt}))
	f.writeServedKeys(random, wholeRange, 50)
	f.requireExactUsage(3)

	s.cutParent()
	s.cutParent()
	s.activateChild()
	for served, side := range map[cluster.PositionRange]*fixture{lowerRange: s.parent, upperRange: s.child} {
		side.writeServedKeys(random, served, 50)
		side.requireExactUsage(1)
		side.purgeForeignRows()
		side.requireExactUsage(1)
	}
}
