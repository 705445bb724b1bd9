package s3api

import (
	"context"
	"encoding/xml"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
)

// blockingBackend delays each download until it receives the download's error, which may be nil.
type blockingBackend struct {
	Backend
	downloadErrors chan error
}

func (b blockingBackend) Download(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error {
	if err := <-b.downloadErrors; err != nil {
		return err
	}
	return b.Backend.Download(ctx, bucket, query, start)
}

func TestSlowCopySendsWhitespaceBeforeItsResult(t *testing.T) {
	downloadErrors := make(chan error)
	f := newFixture(t, func(config *Config) { config.Backend = blockingBackend{config.Backend, downloadErrors} })
	f.server.keepAliveInterval = time.Millisecond
	f.requireSuccess("PUT", "/photos/source", "data")
	for expectedRoot, downloadError := range map[string]error{"CopyObjectResult": nil, "Error": object.ErrSlowDown} {
		response, err := f.httpClient.Do(f.newRequest("PUT", "/photos/copy", "", copySourceHeader, "photos/source"))
		require.NoError(t, err)
		require.NotEmpty(t, response.Header.Get("X-Amz-Request-Id"))
		start := make([]byte, len(xml.Header)+2)
		_, err = io.ReadFull(response.Body, start)
		require.NoError(t, err)
		require.Equal(t, xml.Header+"  ", string(start))

		downloadErrors <- downloadError
		rest := readResponse(t, response).body
		require.NotContains(t, rest, "<?xml")
		var document struct{ XMLName xml.Name }
		require.NoError(t, xml.Unmarshal([]byte(rest), &document))
		require.Equal(t, expectedRoot, document.XMLName.Local)
	}
}
