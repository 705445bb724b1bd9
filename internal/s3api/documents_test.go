package s3api

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLongestStalledDocumentIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var documents partialDocuments
		data := bytes.Repeat([]byte("x"), maxBatchBytes-1)
		// The first client sends nothing, and the others together send more than the limit.
		writers, results := make([]*io.PipeWriter, 6), make([]error, 6)
		for index := range writers {
			var reader *io.PipeReader
			reader, writers[index] = io.Pipe()
			go func() { _, results[index] = documents.readAll(reader) }()
			_, err := writers[index].Write(data[:min(index, 1)*len(data)])
			require.NoError(t, err)
			synctest.Wait()
			require.LessOrEqual(t, documents.byteCount, maxPartialDocumentBytes)
		}
		for _, writer := range writers {
			require.NoError(t, writer.Close())
		}
		synctest.Wait()
		require.Equal(t, []error{nil, errDocumentEvicted, nil}, []error{results[0], results[1], results[5]})
		require.Zero(t, documents.byteCount+documents.documents.Len())
	})
}
