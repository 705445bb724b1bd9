package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// modelClient is what the owner of a reservation knows of it.
type modelClient struct {
	reservation         *Reservation
	size, requestedSize int
	// firstStep is the step of the first request since the last release.
	firstStep int
	// result is non-nil while Grow runs.
	result   chan error
	cancel   context.CancelFunc
	deadline time.Time
}

func (c *modelClient) startGrow(ctx context.Context, size int) {
	ctx, c.cancel = context.WithCancel(ctx)
	result := make(chan error, 1)
	c.result, c.requestedSize, c.deadline = result, max(size, c.size), time.Now().Add(maxWait)
	go func() { result <- c.reservation.Grow(ctx, size) }()
}

// collectResult reports whether a finished Grow has enlarged the reservation.
func (c *modelClient) collectResult() (hasGrown bool) {
	if len(c.result) == 0 {
		return false
	}
	if err := <-c.result; err == nil {
		hasGrown, c.size = c.requestedSize > c.size, c.requestedSize
	}
	c.cancel()
	c.result = nil
	return hasGrown
}

func checkBudget(t *testing.T, budget *Budget, clients []*modelClient) {
	synctest.Wait()
	var granted, waiting []*modelClient
	var totalBytes, largeBytes, maxSize int64
	hasRunningHolder := false
	for _, c := range clients {
		if c.collectResult() {
			granted = append(granted, c)
		}
		if c.result != nil {
			waiting = append(waiting, c)
		}
		size := int64(c.size)
		totalBytes, largeBytes, maxSize = totalBytes+size, largeBytes+getLargeBytes(size), max(maxSize, size)
		hasRunningHolder = hasRunningHolder || c.result == nil && size > 0
	}
	require.Equal(t, totalBytes, budget.GetUsedBytes())
	require.LessOrEqual(t, totalBytes-maxSize, budget.GetCapacity())
	require.LessOrEqual(t, largeBytes-maxSize, budget.GetCapacity()/4*3)
	require.Equal(t, len(waiting) > 0, budget.HasWaiters())
	require.True(t, len(waiting) == 0 || hasRunningHolder, "deadlock: every holder waits")
	for _, waiter := range waiting {
		require.True(t, time.Now().Before(waiter.deadline))
		for _, c := range granted {
			mayOvertake := c.size <= MaxSmallBytes && waiter.requestedSize > MaxSmallBytes || budget.overflow == c.reservation
			require.True(t, c.firstStep < waiter.firstStep || mayOvertake, "size %d was granted before size %d", c.size, waiter.requestedSize)
		}
	}
}

func TestBudgetMatchesModel(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			budget, clients := NewBudget(int64(1+random.IntN(16))*MaxSmallBytes), make([]*modelClient, 16)
			for index := range clients {
				clients[index] = &modelClient{reservation: budget.NewReservation()}
			}
			for step := 1; step <= 500; step++ {
				c, size := clients[random.IntN(len(clients))], 1+random.IntN(MaxSmallBytes<<random.IntN(3))
				switch action := random.IntN(10); {
				case action == 0:
					time.Sleep(maxWait / 4)
				case c.result != nil:
					c.cancel()
				case action < 4:
					c.reservation.Release()
					c.size, c.firstStep = 0, 0
				case action == 4 && c.firstStep == 0:
					if c.reservation.TryReserve(size) {
						c.size, c.firstStep = size, step
						require.False(t, budget.IsUnderPressure() || budget.HasWaiters())
					}
				default:
					if c.firstStep == 0 {
						c.firstStep = step
					}
					c.startGrow(t.Context(), size)
				}
				checkBudget(t, budget, clients)
			}
		})
	}
}

func TestLargeReservationsLeaveMemoryForSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(4 << 20)
		for range 4 {
			require.NoError(t, budget.NewReservation().Grow(t.Context(), 1<<20))
		}
		large := &modelClient{reservation: budget.NewReservation()}
		large.startGrow(t.Context(), 1<<20)
		synctest.Wait()
		require.NoError(t, budget.NewReservation().Grow(t.Context(), MaxSmallBytes))
		require.True(t, budget.HasWaiters())
		require.ErrorIs(t, <-large.result, object.ErrSlowDown)
	})
}

func TestTransferBudgetIsBoundedAndSharedEvenly(t *testing.T) {
	const capacity, maxSize = 172 << 20, 256 << 10
	for clientCount, expectedSize := range map[int]int{100: maxSize, 5000: 32 << 10, 30_000: MinTransferBytes} {
		budget, sizes := NewTransferBudget(capacity), make([]int, clientCount)
		for step := range 10 * clientCount {
			budget.Release(sizes[step%clientCount])
			sizes[step%clientCount] = budget.Reserve(maxSize)
			require.LessOrEqual(t, budget.GetUsedBytes(), int64(capacity))
		}
		slices.Sort(sizes)
		require.Equal(t, expectedSize, sizes[clientCount/2], "median of %d clients", clientCount)
		for _, size := range sizes {
			budget.Release(size)
		}
		require.Zero(t, budget.GetUsedBytes())
	}
}

func TestBacklogMatchesModel(t *testing.T) {
	const capacity, size, nodeCount = 1000, 100, 4
	random, backlog := rand.New(rand.NewPCG(1, 0)), NewBacklog(capacity)
	var bytesByNode [nodeCount]int
	totalBytes := 0
	for range 5000 {
		node, change := random.IntN(nodeCount), 0
		if random.IntN(3) == 0 && bytesByNode[node] > 0 {
			backlog.RemoveCopy(cluster.NodeID(node), size)
			change = -size
		} else {
			isExpected := totalBytes < capacity && bytesByNode[node] < capacity/2
			require.Equal(t, isExpected, backlog.TryAddCopy(cluster.NodeID(node), size))
			if isExpected {
				change = size
			}
		}
		bytesByNode[node], totalBytes = bytesByNode[node]+change, totalBytes+change
		require.EqualValues(t, totalBytes, backlog.GetUsedBytes())
	}
}

func TestLimiterDoesNotCountRequestsThatWaitForClients(t *testing.T) {
	const exemptCount = 3
	limiter := NewLimiter(0, func() int64 { return exemptCount }, prometheus.NewCounter(prometheus.CounterOpts{}))
	for range MaxActiveRequestCount + exemptCount {
		require.NoError(t, limiter.AdmitRequest())
	}
	require.ErrorIs(t, limiter.AdmitRequest(), object.ErrSlowDown)
	_, err := limiter.WaitForClient(func() (int, error) { return 0, limiter.AdmitRequest() })
	require.NoError(t, err)
	require.EqualValues(t, MaxActiveRequestCount+exemptCount+1, limiter.GetActiveCount())
}
