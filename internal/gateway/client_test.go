package gateway

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

type plainReader struct{ io.Reader }

func (plainReader) GetChecksum() object.Checksum { return object.Checksum{} }

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(destination []byte) (int, error) { return f(destination) }

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// newPausingReader yields data and calls pause once offset bytes have been read.
func newPausingReader(data []byte, offset int, pause func()) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:offset]), readerFunc(func([]byte) (int, error) {
		pause()
		return 0, io.EOF
	}), bytes.NewReader(data[offset:]))
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	return data
}

func getCounterValue(t *testing.T, counter prometheus.Counter) int {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return int(metric.GetCounter().GetValue())
}

// runConcurrently returns the errors of task by index.
func runConcurrently(count int, task func(index int) error) []error {
	errs := make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { errs[index] = task(index) })
	}
	group.Wait()
	return errs
}

// measureTime returns the simulated time that task takes.
func measureTime(task func()) time.Duration {
	start := time.Now()
	task()
	return time.Since(start)
}

func (c *fakeCluster) uploadStream(key string, reader io.Reader, size int) error {
	body := object.Body{Reader: plainReader{reader}, Size: int64(size)}
	return getResultError(c.gateway.Upload(c.t.Context(), c.bucket, &object.Command{Key: key, Put: &object.Put{}}, body))
}

func (c *fakeCluster) putObject(key string, data []byte) error {
	return c.uploadStream(key, bytes.NewReader(data), len(data))
}

func (c *fakeCluster) downloadStream(key string, byteRange *object.Range, writer io.Writer) error {
	query := &object.Query{Bucket: c.bucket.ID, Key: key, Get: &object.GetQuery{Range: byteRange}}
	return c.gateway.Download(c.t.Context(), c.bucket, query, func(result *object.QueryResult) (io.Writer, error) {
		return writer, result.Error.AsError()
	})
}

func (c *fakeCluster) getObject(key string) ([]byte, error) {
	var data bytes.Buffer
	err := c.downloadStream(key, nil, &data)
	return data.Bytes(), err
}

func (c *fakeCluster) requireObject(key string, expected []byte) {
	c.t.Helper()
	actual, err := c.getObject(key)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(expected, actual), "key %q has %d other bytes", key, len(actual))
}

func (c *fakeCluster) listPage(query object.ListQuery) (*object.QueryResult, error) {
	return c.gateway.Query(c.t.Context(), c.bucket, &object.Query{Bucket: c.bucket.ID, List: &query})
}

func (c *fakeCluster) getVersionCount() int {
	page, err := c.listPage(object.ListQuery{Kind: object.ListVersions, Limit: object.MaxPageSize})
	require.NoError(c.t, err)
	return len(page.Entries)
}
