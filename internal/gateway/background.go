package gateway

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// backgroundHedgeDelay is long because a background read is expected to wait for the clients of its disk.
const backgroundHedgeDelay = 2 * time.Second

// DownloadInBackground is Download for work that no client waits for. Its disk reads yield to those of clients, and it uses
// neither their admission nor their cache. It holds one chunk at a time, and its caller bounds the number of calls.
func (g *Gateway) DownloadInBackground(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error {
	target := shardclient.SelectKey(bucket, query.Key)
	result, err := g.shards.Query(ctx, target, query)
	if err != nil {
		return err
	}
	writer, err := start(result)
	if err != nil || writer == nil {
		return err
	}
	return g.CopyInBackground(ctx, &object.StoredContent{Bucket: bucket, Key: query.Key, Result: result}, writer)
}

// CopyInBackground is DownloadInBackground for a caller that has the result of its query.
func (g *Gateway) CopyInBackground(ctx context.Context, content *object.StoredContent, writer io.Writer) (err error) {
	target, result := shardclient.SelectKey(content.Bucket, content.Key), content.Result
	end := result.Offset + result.Length
	for extents, offset := result.Extents, result.Offset; offset < end; extents = extents[1:] {
		if len(extents) == 0 {
			if extents, err = g.queryExtents(ctx, content.Bucket, content.Key, result, offset); err != nil {
				return err
			}
		}
		if err := g.writeExtent(ctx, target, &extents[0], offset, end, writer); err != nil {
			return fmt.Errorf("download key %q at offset %d: %w", content.Key, offset, err)
		}
		offset = extents[0].GetEnd()
	}
	return nil
}

// writeExtent writes the object's bytes from offset, which is in extent, to end or to the end of extent.
func (g *Gateway) writeExtent(ctx context.Context, target shardclient.Target, extent *object.Extent, offset, end int64, writer io.Writer) error {
	if offset < extent.Offset || offset >= extent.GetEnd() {
		return fmt.Errorf("the next extent covers %d to %d", extent.Offset, extent.GetEnd())
	}
	read := planWindowRead(extent.GetWindow(offset, end), nil)
	result, err := g.fetchVerified(ctx, target, &bodyRead{
		reference: read.Reference, location: read.Location, ranges: read.ranges, verify: read.openBodies, isBackground: true,
	})
	if err != nil {
		return err
	}
	defer buffer.ReleaseAll(result.pieces)
	pieceOffset := extent.Offset + int64(read.Start)
	for _, piece := range result.pieces {
		if first, last := max(offset-pieceOffset, 0), min(end-pieceOffset, int64(piece.Len())); first < last {
			if _, err := writer.Write(piece.Bytes()[first:last]); err != nil {
				return err
			}
		}
		pieceOffset += int64(piece.Len())
	}
	return nil
}
