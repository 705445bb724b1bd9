package disklimit

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeasureReportsRatesAndRemovesItsFiles(t *testing.T) {
	config := Config{ParentDirectory: t.TempDir(), Duration: 100 * time.Millisecond, MaxBytes: 1 << 20, WriterCount: 2, WriteSize: 64 << 10, ReaderCount: 2, ReadSize: 8 << 10}
	result, err := Measure(t.Context(), config)
	require.NoError(t, err)
	require.Positive(t, result.WriteMiBPerSecond)
	require.Positive(t, result.ReadMiBPerSecond)
	entries, err := os.ReadDir(config.ParentDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)

	config.ReadSize = 1000
	_, err = Measure(t.Context(), config)
	require.ErrorContains(t, err, "multiple of 4096")
}
