package scenarios

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const splitPrefixBytes = int64(splitKeyCount * objectSize)

// fillQuota uploads splitPrefixBytes to one prefix through the first machine.
func (f *fixture) fillQuota(request adminapi.QuotaRequest) {
	request.Bucket = bucketName
	requireAdminCall(f.t, f.GetMachine(0), adminapi.SetQuota, request)
	for index := range splitKeyCount {
		f.putObject(f.GetMachine(0), "prefix/"+formatKey(index), objectSize)
	}
}

// checkDuringSplit repeats check from before a split of onlyShard until it has ended, or until check returns false.
func (f *fixture) checkDuringSplit(check func() bool) {
	var hasEnded atomic.Bool
	var checker sync.WaitGroup
	defer checker.Wait()
	defer hasEnded.Store(true)
	checker.Go(func() {
		for !hasEnded.Load() && check() {
			time.Sleep(10 * time.Millisecond)
		}
	})
	f.splitShard(onlyShard)
}

func TestUsageIsExactThroughoutASplit(t *testing.T) {
	for name, prefix := range map[string]string{"bucket": "", "prefix": "prefix/"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				f.fillQuota(adminapi.QuotaRequest{})
				f.checkDuringSplit(func() bool {
					usage := requireAdminCall(t, f.GetMachine(1), adminapi.GetUsage, adminapi.UsageRequest{Bucket: bucketName, Prefix: prefix})
					return assert.Equal(t, splitPrefixBytes, usage.Bytes)
				})
			})
		})
	}
}

// A query without MayScan gets the answer that a shard with too many rows for a scan gives.
func TestUsageNeedsNoScanDuringASplit(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.fillQuota(adminapi.QuotaRequest{PrefixBytes: new(splitPrefixBytes)})
		requireAdminCall(t, f.GetMachine(0), adminapi.GetUsage, adminapi.UsageRequest{Bucket: bucketName})
		expected := object.UsageResult{Usage: object.Usage{VersionCount: splitKeyCount, VersionBytes: splitPrefixBytes}}
		for range 2 {
			f.checkDuringSplit(func() bool {
				usage, err := f.GetMachine(1).GetNode().Shards.QueryUsage(t.Context(), f.GetMap().Buckets[bucketName], object.UsageQuery{Prefix: "prefix/"})
				return assert.NoError(t, err) && assert.Equal(t, expected, usage)
			})
		}
	})
}

func TestShardStopsCountingTheHalvesOfAnAbandonedSplit(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader := f.waitForLeader(onlyShard)
		halves := [2]cluster.PositionRange{{Last: 1}, {First: 2, Last: f.GetMap().GetRange(onlyShard).Last}}
		require.NoError(t, f.commitCommand(leader, &object.Command{Split: &object.Split{Step: object.SplitCount, Halves: halves}}))
		leader.Kill()
		f.waitUntil("the next leader counts only its range", time.Minute, func() bool {
			next := f.FindLeader(onlyShard)
			return next != nil && next.GetNode().Host.GetGroup(onlyShard).GetTermView().IsLeading && !f.readShardState(next, onlyShard).Split.HasOtherCounts()
		})
	})
}

func TestFullQuotaRefusesUploadsThroughoutASplit(t *testing.T) {
	for name, request := range map[string]adminapi.QuotaRequest{"bucket": {BucketBytes: new(splitPrefixBytes)}, "prefix": {PrefixBytes: new(splitPrefixBytes)}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				f.fillQuota(request)
				f.checkDuringSplit(func() bool {
					return assert.Equal(t, http.StatusForbidden, send(f.GetMachine(1), http.MethodPut, "prefix/excess", makeBody(objectSize)).Status)
				})
				f.deleteObject(f.GetMachine(0), "prefix/"+formatKey(0))
				f.putObject(f.GetMachine(1), "prefix/excess", objectSize)
				require.Equal(t, splitPrefixBytes, requireAdminCall(t, f.GetMachine(1), adminapi.GetUsage, adminapi.UsageRequest{Bucket: bucketName}).Bytes)
			})
		})
	}
}
