package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

// maxBufferedBytes is the length up to which content needs no pipe and no goroutine.
const maxBufferedBytes = 64 << 10

var errSource = errors.New("read the version at this site")

// contentSource gives one call of PutVersion the content of its version.
type contentSource struct {
	service *Service
	bucket  *cluster.Bucket
	version *destination.Version
	// local, unless nil, is the leader's own answer to a query for the whole version. Content is immutable, so it needs no quorum.
	local          *object.QueryResult
	recordProgress func()

	downloads sync.WaitGroup
	mutex     sync.Mutex
	closers   []func()
	isClosed  bool
}

// open implements destination.OpenContent.
func (c *contentSource) open(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	if length <= maxBufferedBytes {
		buffer := bytes.NewBuffer(make([]byte, 0, length))
		if err := c.download(ctx, offset, length, buffer); err != nil {
			return nil, fmt.Errorf("%w: %w", errSource, err)
		}
		return io.NopCloser(buffer), nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, context.Canceled
	}
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	c.closers = append(c.closers, cancel, func() { _ = reader.Close() })
	c.downloads.Go(func() {
		if err := c.download(ctx, offset, length, writer); err != nil {
			_ = writer.CloseWithError(fmt.Errorf("%w: %w", errSource, err))
		}
		_ = writer.Close()
	})
	return reader, nil
}

// close ends the downloads, whose readers an HTTP transport may close only later.
func (c *contentSource) close() {
	c.mutex.Lock()
	c.isClosed = true
	for _, closeDownload := range c.closers {
		closeDownload()
	}
	c.mutex.Unlock()
	c.downloads.Wait()
}

func (c *contentSource) download(ctx context.Context, offset, length int64, output io.Writer) error {
	if length == 0 {
		return nil
	}
	if c.local != nil && length == c.version.Size {
		return c.service.config.Objects.CopyInBackground(ctx, &object.StoredContent{Bucket: c.bucket, Key: c.version.Key, Result: c.local}, progressWriter{c, output})
	}
	get := &object.GetQuery{VersionID: c.version.GetVersionID(), Range: &object.Range{First: offset, Last: offset + length - 1}}
	query := &object.Query{Bucket: c.bucket.ID, Key: c.version.Key, Get: get}
	return c.service.config.Objects.DownloadInBackground(ctx, c.bucket, query, func(result *object.QueryResult) (io.Writer, error) {
		if result.Error != nil {
			return nil, result.Error
		}
		// The ID null names another version once the replication has ended.
		if result.Version.Sequence != c.version.Sequence || result.Length != length {
			return nil, object.ErrVersionChanged
		}
		return progressWriter{c, output}, nil
	})
}

type progressWriter struct {
	source *contentSource
	output io.Writer
}

// Write passes data on in pieces, so that a slow link shows progress.
func (w progressWriter) Write(data []byte) (total int, err error) {
	const pieceBytes = 256 << 10
	for total < len(data) && err == nil {
		var count int
		count, err = w.output.Write(data[total:min(total+pieceBytes, len(data))])
		total += count
		w.source.recordProgress()
		w.source.service.metrics.replicationBytes.Add(float64(count))
	}
	return total, err
}
