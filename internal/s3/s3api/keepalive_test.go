package s3api

import (
	"context"
	"encoding/xml"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// blockingBackend delays the end of each download, and each copy of stored content, until it receives the download's error, which may be nil.
type blockingBackend struct {
	Backend
	downloadErrors chan error
}

func (b blockingBackend) Download(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error {
	if err := b.Backend.Download(ctx, bucket, query, start); err != nil {
		return err
	}
	return <-b.downloadErrors
}

func (b blockingBackend) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error) {
	if body.Source != nil {
		if err := <-b.downloadErrors; err != nil {
			return nil, err
		}
	}
	return b.Backend.Upload(ctx, bucket, command, body)
}

// runForEachCopyPath passes test the headers of a copy of photos/source that keeps its digests, and of one that computes them.
func runForEachCopyPath(t *testing.T, test func(t *testing.T, headers []string)) {
	t.Run("stored", func(t *testing.T) { test(t, []string{copySourceHeader, "photos/source"}) })
	t.Run("streamed", func(t *testing.T) { test(t, []string{copySourceHeader, "photos/source", algorithmHeader, "SHA1"}) })
}

func TestSlowCopySendsWhitespaceBeforeItsResult(t *testing.T) {
	runForEachCopyPath(t, func(t *testing.T, headers []string) {
		downloadErrors := make(chan error)
		f := newFixture(t, func(config *Config) { config.Backend = blockingBackend{config.Backend, downloadErrors} })
		f.server.keepAliveInterval = time.Millisecond
		f.requireSuccess("PUT", "/photos/source", "data")
		for expectedRoot, downloadError := range map[string]error{"CopyObjectResult": nil, "Error": object.ErrSlowDown} {
			response, err := f.httpClient.Do(f.newRequest("PUT", "/photos/copy", "", headers...))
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
	})
}

func TestSlowCopyAnnouncesItsVersionID(t *testing.T) {
	runForEachCopyPath(t, func(t *testing.T, headers []string) {
		downloadErrors := make(chan error)
		f := newFixture(t, func(config *Config) { config.Backend = blockingBackend{config.Backend, downloadErrors} })
		f.server.keepAliveInterval = time.Millisecond
		f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		sourceID := f.requireSuccess("PUT", "/photos/source", "data").header.Get(versionIDHeader)
		for _, hasConcurrentWrite := range []bool{true, false} {
			response, err := f.httpClient.Do(f.newRequest("PUT", "/photos/copy", "", headers...))
			require.NoError(t, err)
			require.Equal(t, sourceID, response.Header.Get("X-Amz-Copy-Source-Version-Id"))
			expectedText, expectedID := "CopyObjectResult", response.Header.Get(versionIDHeader)
			require.NotEmpty(t, expectedID)
			if hasConcurrentWrite {
				expectedText, expectedID = object.ErrVersionChanged.Message, f.requireSuccess("PUT", "/photos/copy", "newer").header.Get(versionIDHeader)
			}
			downloadErrors <- nil
			require.Contains(t, readResponse(t, response).body, expectedText)
			require.Equal(t, expectedID, f.requireSuccess("HEAD", "/photos/copy", "").header.Get(versionIDHeader))
		}
	})
}

// reservationRefusingBackend fails every ReserveVersion, and then lets one download end.
type reservationRefusingBackend struct{ blockingBackend }

func (b reservationRefusingBackend) Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	if command.ReserveVersion != nil {
		b.downloadErrors <- nil
		return nil, object.ErrSlowDown
	}
	return b.Backend.Mutate(ctx, bucket, command)
}

func TestSlowCopyWithoutAVersionIDFails(t *testing.T) {
	runForEachCopyPath(t, func(t *testing.T, headers []string) {
		f := newFixture(t, func(config *Config) {
			config.Backend = reservationRefusingBackend{blockingBackend{config.Backend, make(chan error)}}
		})
		f.server.keepAliveInterval = time.Millisecond
		f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.requireSuccess("PUT", "/photos/source", "data")
		f.requireCode("SlowDown", "PUT", "/photos/copy", "", headers...)
		f.requireCode("NoSuchKey", "DELETE", "/photos/copy?tagging", "")
	})
}
