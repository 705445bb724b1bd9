package chunk

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	zeebo "github.com/zeebo/blake3"
	"lukechampine.com/blake3"
)

func makeData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestComputeHashMatchesIndependentImplementation(t *testing.T) {
	data := makeData(4<<20 + 1)
	for _, boundary := range []int{1, 64, 1024, 2048, 4096, 9 << 10, leafSize, 2 * leafSize, 3 * leafSize, 160 << 10, 4 << 20} {
		for size := boundary - 1; size <= boundary+1; size++ {
			expected := Hash(zeebo.Sum256(data[:size]))
			require.Equal(t, expected, ComputeHash(data[:size]), "size %d with spare capacity", size)
			require.Equal(t, expected, ComputeHash(data[:size:size]), "size %d", size)
		}
	}
}

func TestVerifyRejectsWrongSizeAndContents(t *testing.T) {
	body := makeData(100)
	reference := NewReference(NewID(1, 2, 3), body)
	require.NoError(t, reference.Verify(body))
	require.ErrorIs(t, reference.Verify(body[1:]), ErrCorrupt)
	body[99] ^= 1
	require.ErrorIs(t, reference.Verify(body), ErrCorrupt)
}

func TestIDsOrderByEpochThenSequence(t *testing.T) {
	require.Equal(t, Epoch(256), NewID(256, 2, 3).Epoch())
	require.Negative(t, NewID(255, 9, 9).Compare(NewID(256, 0, 0)))
	require.Negative(t, NewID(1, 255, 9).Compare(NewID(1, 256, 0)))
}

func BenchmarkHash(b *testing.B) {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	implementations := map[string]func([]byte) [32]byte{
		"serial": func(data []byte) [32]byte { return ComputeHash(data) }, "parallel": blake3.Sum256, "zeebo": zeebo.Sum256,
	}
	for _, size := range []int{4 << 10, 160 << 10, 4 << 20} {
		for name, computeHash := range implementations {
			b.Run(fmt.Sprintf("%d/%s", size, name), func(b *testing.B) {
				data := makeData(size)
				start := getCPUTime()
				for b.Loop() {
					computeHash(data)
				}
				b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
