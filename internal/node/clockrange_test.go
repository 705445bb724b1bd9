package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockOutsideTheSupportedRangeEndsTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2156, 12, 31, 23, 59, 0, 0, time.UTC)))
		exits := make(chan int, 1)
		defer enforceClockRange(slog.New(slog.DiscardHandler), func(status int) { exits <- status })()
		time.Sleep(59 * time.Second)
		require.Empty(t, exits)
		time.Sleep(3 * time.Second)
		require.Len(t, exits, 1)
		require.ErrorContains(t, Run(t.Context(), Config{}, nil), "the system clock shows the year 2157")
	})
}
