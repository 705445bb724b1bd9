package fragments

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBudgetAdmitsByPriorityAndThenByArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(1000)
		// An operation above the limit runs alone.
		releaseFirst, err := budget.Acquire(t.Context(), PriorityMove, 5000)
		require.NoError(t, err)
		admitted := make(chan int, 4)
		for index, priority := range []Priority{PriorityMove, PriorityClient, PriorityMove, PriorityClient} {
			go func() {
				if release, err := budget.Acquire(t.Context(), priority, 600); err == nil {
					admitted <- index
					release()
				}
			}()
			synctest.Wait()
		}
		require.Empty(t, admitted)
		releaseFirst()
		require.Equal(t, []int{1, 3, 0, 2}, []int{<-admitted, <-admitted, <-admitted, <-admitted})
	})
}

func TestCanceledWaiterOfABudgetUnblocksItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(1000)
		_, err := budget.Acquire(t.Context(), PriorityMove, 600)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		results := map[int64]chan error{600: make(chan error, 1), 400: make(chan error, 1)}
		acquire := func(ctx context.Context, byteCount int64) {
			_, err := budget.Acquire(ctx, PriorityMove, byteCount)
			results[byteCount] <- err
		}
		go acquire(ctx, 600)
		synctest.Wait()
		go acquire(t.Context(), 400)
		synctest.Wait()
		require.Empty(t, results[400], "a small operation must not pass one that waits")
		cancel()
		require.ErrorIs(t, <-results[600], context.Canceled)
		require.NoError(t, <-results[400])
	})
}
