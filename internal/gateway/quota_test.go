package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// quotaModel is the usage of one bucket, and the gateways that add to it.
type quotaModel struct {
	bucket    *cluster.Bucket
	keepers   []*quotaKeeper
	usedBytes int64
	readCount int
	readErr   error
}

func newQuotaModel(t *testing.T, gatewayCount int, limit int64) *quotaModel {
	m, tasks := &quotaModel{bucket: &cluster.Bucket{Quota: cluster.Quota{IsCounted: true, BucketBytes: limit}}}, async.NewTaskGroup()
	t.Cleanup(tasks.Close)
	for range gatewayCount {
		m.keepers = append(m.keepers, newQuotaKeeper(tasks, func(context.Context, *cluster.Bucket, string) (object.UsageResult, error) {
			m.readCount++
			return object.UsageResult{Usage: object.Usage{VersionBytes: m.usedBytes}}, m.readErr
		}, func() int { return gatewayCount }))
	}
	return m
}

func (m *quotaModel) upload(t *testing.T, gatewayIndex int, size int64) error {
	reservation, err := m.keepers[gatewayIndex].reserve(t.Context(), m.bucket, "user/key", 0, size)
	if reservation.release(); err == nil {
		m.usedBytes += size
	}
	return err
}

func TestSequentialUploadsExceedAQuotaByAtMostOnePercent(t *testing.T) {
	const limit, gatewayCount = 1_000_000, 10
	random, m := rand.New(rand.NewPCG(1, 0)), newQuotaModel(t, gatewayCount, limit)
	for index := range gatewayCount {
		require.NoError(t, m.upload(t, index, 1))
	}
	require.NoError(t, m.upload(t, 0, limit-m.usedBytes))
	for range 10000 {
		if err := m.upload(t, random.IntN(gatewayCount), 1+random.Int64N(50)); err != nil {
			require.ErrorIs(t, err, object.ErrQuotaExceeded)
		}
	}
	require.LessOrEqual(t, m.usedBytes, int64(limit+limit/100))

	m.usedBytes, m.readCount = 0, 0
	for range 1000 {
		require.NoError(t, m.upload(t, 0, 10))
	}
	require.Less(t, m.readCount, 20)
}

func TestRunningUploadsAndUnavailableShardsRefuseOnlyTemporarily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newQuotaModel(t, 1, 100)
		running, err := m.keepers[0].reserve(t.Context(), m.bucket, "key", 0, 60)
		require.NoError(t, err)
		require.ErrorIs(t, m.upload(t, 0, 60), object.ErrSlowDown)
		running.release()
		require.NoError(t, m.upload(t, 0, 60))

		m.readErr = errors.New("the shard has no leader")
		require.NoError(t, m.upload(t, 0, 40))
		require.ErrorIs(t, m.upload(t, 0, 1), object.ErrSlowDown)
		m.readErr = nil
		require.ErrorIs(t, m.upload(t, 0, 1), object.ErrQuotaExceeded)
	})
}

func TestPartialReadingKeepsTheEarlierEstimate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newQuotaModel(t, 1, 1000)
		require.NoError(t, m.upload(t, 0, 600))
		keeper, countedBytes := m.keepers[0], int64(100)
		readCompleteUsage := keeper.readUsage
		keeper.readUsage = func(context.Context, *cluster.Bucket, string) (object.UsageResult, error) {
			m.readCount++
			return object.UsageResult{Usage: object.Usage{VersionBytes: countedBytes}, IsPartial: true}, nil
		}
		for range 4 {
			m.readCount = 0
			for range 5 {
				require.NoError(t, m.upload(t, 0, 20))
			}
			require.Equal(t, 1, m.readCount)
			time.Sleep(2 * partialUsageLifetime)
		}
		require.ErrorIs(t, m.upload(t, 0, 1), object.ErrSlowDown)
		countedBytes = 1000
		require.ErrorIs(t, m.upload(t, 0, 1), object.ErrQuotaExceeded)

		keeper.readUsage, m.usedBytes = readCompleteUsage, 0
		require.NoError(t, m.upload(t, 0, 1000))
	})
}

func TestSilentShardDelaysMostUploadsOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newQuotaModel(t, 1, 1000)
		m.keepers[0].readUsage = func(ctx context.Context, _ *cluster.Bucket, _ string) (object.UsageResult, error) {
			<-ctx.Done()
			return object.UsageResult{}, ctx.Err()
		}
		for _, expectedDelay := range []time.Duration{usageTimeout, shortUsageTimeout, shortUsageTimeout} {
			startTime := time.Now()
			require.NoError(t, m.upload(t, 0, 100))
			require.Equal(t, expectedDelay, time.Since(startTime))
		}
	})
}

func TestRunningUploadCountsWhileManyOtherUsersUpload(t *testing.T) {
	m := newQuotaModel(t, 1, 0)
	m.bucket.Quota.PrefixBytes = 100
	keeper := m.keepers[0]
	running, err := keeper.reserve(t.Context(), m.bucket, "user/first", 0, 60)
	require.NoError(t, err)
	for index := range 32 * maxQuotaAccountCount {
		other, err := keeper.reserve(t.Context(), m.bucket, fmt.Sprint(index/8, "/key"), 0, 0)
		require.NoError(t, err)
		other.release()
	}
	require.ErrorIs(t, m.upload(t, 0, 60), object.ErrSlowDown)
	running.release()
	require.Empty(t, keeper.usedAccounts)
}
