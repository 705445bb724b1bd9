package s3api

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// sendPartialDocuments sends one document of each size in turn, then completes all, and returns their results.
func sendPartialDocuments(t *testing.T, sizes ...int) []error {
	results := make([]error, len(sizes))
	synctest.Test(t, func(t *testing.T) {
		var documents partialDocuments
		writers := make([]*io.PipeWriter, len(sizes))
		for index, size := range sizes {
			var reader *io.PipeReader
			reader, writers[index] = io.Pipe()
			sentData := bytes.Repeat([]byte{byte(index)}, size)
			go func() {
				var data []byte
				if data, results[index] = documents.readAll(reader); results[index] == nil && !bytes.Equal(data, sentData) {
					t.Errorf("document %d has %d bytes, which differ from the %d that were sent", index, len(data), size)
				}
			}()
			_, err := writers[index].Write(sentData)
			require.NoError(t, err)
			synctest.Wait()
			require.LessOrEqual(t, documents.byteCount, maxPartialDocumentBytes)
		}
		for _, writer := range writers {
			require.NoError(t, writer.Close())
		}
		synctest.Wait()
		require.Zero(t, documents.byteCount+len(documents.documents))
	})
	return results
}

func TestLongestStalledDocumentIsEvicted(t *testing.T) {
	const size = maxBatchBytes - 1
	results := sendPartialDocuments(t, 0, size, size, size, size, size)
	require.Equal(t, []error{nil, errDocumentEvicted, nil}, []error{results[0], results[1], results[5]})
}

func TestLargeDocumentsAreEvictedBeforeAnOlderModerateOne(t *testing.T) {
	const size = maxBatchBytes - 1
	results := sendPartialDocuments(t, 100<<10, size, size, size, size, size, size)
	require.Equal(t, []error{nil, errDocumentEvicted}, results[:2])
}

func TestSmallDocumentIsNeverEvicted(t *testing.T) {
	// Enough data follows that the small document would otherwise have the highest eviction priority.
	sizes := []int{smallDocumentBytes}
	for range 3000 {
		sizes = append(sizes, 2*smallDocumentBytes)
	}
	results := sendPartialDocuments(t, sizes...)
	require.Equal(t, []error{nil, errDocumentEvicted}, results[:2])
}

func TestLargeDocumentDisplacesStalledModerateOnes(t *testing.T) {
	var sizes []int
	for range 2 * maxPartialDocumentBytes / (100 << 10) {
		sizes = append(sizes, 100<<10)
	}
	results := sendPartialDocuments(t, append(sizes, maxBatchBytes)...)
	require.Equal(t, []error{errDocumentEvicted, nil}, []error{results[0], results[len(sizes)]})
}
