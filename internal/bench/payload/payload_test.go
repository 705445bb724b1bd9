package payload

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func readBody(body *Body) []byte {
	content, _ := io.ReadAll(io.NewSectionReader(body, 0, body.Size()))
	return content
}

func TestVerifyAcceptsOnlyTheExactBody(t *testing.T) {
	generator := NewGenerator(1)
	rapid.Check(t, func(t *rapid.T) {
		size, version := rapid.Int64Range(MinSize, 600<<10).Draw(t, "size"), rapid.Uint64().Draw(t, "version")
		content := readBody(generator.NewBody("key", version, size))
		body, err := generator.Verify(iotest.HalfReader(bytes.NewReader(content)), "key", size)
		require.NoError(t, err)
		require.Equal(t, version, body.Version())

		_, err = generator.Verify(bytes.NewReader(content), "other key", size)
		require.ErrorIs(t, err, ErrMismatch)
		_, err = generator.Verify(bytes.NewReader(content), "key", size-1)
		require.ErrorIs(t, err, ErrMismatch, "an object with a shorter length is not a prefix match")
		_, err = generator.Verify(bytes.NewReader(content[:size-1]), "key", size)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		content[rapid.Int64Range(0, size-1).Draw(t, "offset")] ^= 1
		_, err = generator.Verify(bytes.NewReader(content), "key", size)
		require.ErrorIs(t, err, ErrMismatch)
	})
}

func TestBodiesAreIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	generator, totalSize := NewGenerator(1), 0
	for version := range uint64(100) {
		count, err := writer.Write(readBody(generator.NewBody("key", version, 20<<10)))
		require.NoError(t, err)
		totalSize += count
	}
	require.NoError(t, writer.Close())
	require.Greater(t, compressed.Len(), totalSize*99/100)
}

func BenchmarkGenerate160KiB(b *testing.B) {
	generator, output := NewGenerator(1), make([]byte, 160<<10)
	b.SetBytes(int64(len(output)))
	for version := uint64(0); b.Loop(); version++ {
		_, _ = generator.NewBody("key", version, int64(len(output))).ReadAt(output, 0)
	}
}
