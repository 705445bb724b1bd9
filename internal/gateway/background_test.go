package gateway

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

func TestBackgroundDownloadReturnsExactlyItsRange(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, _ bool, install func(string, []byte)) {
		data, random := generateData(2*largeChunkSize+100), rand.New(rand.NewPCG(1, 0))
		install("key", data)
		for first, last, index := 0, len(data)-1, 0; index < 30; index++ {
			var actual bytes.Buffer
			query := &object.Query{Bucket: c.bucket.ID, Key: "key", Get: &object.GetQuery{Range: &object.Range{First: int64(first), Last: int64(last)}}}
			require.NoError(t, c.gateway.DownloadInBackground(t.Context(), c.bucket, query, func(*object.QueryResult) (io.Writer, error) { return &actual, nil }))
			require.True(t, bytes.Equal(data[first:last+1], actual.Bytes()), "bytes %d to %d", first, last)
			first = random.IntN(len(data))
			last = first + random.IntN(len(data)-first)>>random.IntN(20)
		}
	})
}
