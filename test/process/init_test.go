package process

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
)

// Ctrl-C can end the first `kavrel dev` in that state.
func TestLocalClusterStartsAfterAnInitThatItHasNotRecorded(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		require.NoError(t, os.Remove(filepath.Join(bed.GetConfig().Directory, "initialized")))
		return bed.Start(ctx)
	})
}
