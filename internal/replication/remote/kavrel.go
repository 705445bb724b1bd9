package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

// minResumableBytes is the size from which a version is worth a round trip that asks for the offset of its content.
const minResumableBytes = 8 << 20

// kavrelBucket speaks the protocol of package siteapi.
type kavrelBucket struct {
	*connection
	name string
	// source is nil, and sourceID empty, in an import.
	source   *cluster.Bucket
	sourceID string
}

// call sends request and, unless it is nil, the content of request.Put from the offset of request.Transfer on.
func (b *kavrelBucket) call(ctx context.Context, request *siteapi.Request, content io.Reader) (*siteapi.Response, error) {
	selector := siteapi.ExportSelector
	if request.Source = b.sourceID; b.source != nil {
		selector = siteapi.ReplicaSelector
	}
	encoded := siteapi.EncodeRequest(request)
	body, size := io.Reader(bytes.NewReader(encoded)), int64(len(encoded))
	if content != nil {
		offset := getOffset(request.Transfer)
		body, size = io.MultiReader(body, siteapi.FrameContent(content, offset, request.Put.Size)), size+siteapi.GetFramedSize(request.Put.Size-offset)
	}
	if content != nil && size <= socketBufferBytes {
		// net/http writes the header of any other reader separately, and then each piece of it.
		buffer := make([]byte, size)
		if _, err := io.ReadFull(body, buffer); err != nil {
			return nil, err
		}
		body = bytes.NewReader(buffer)
	}
	answer, err := b.sendRequest(ctx, http.MethodPost, "/"+b.name+"?"+selector+"="+sigv4.HashPayload(encoded), nil, body, size)
	// An error of content may wrap an *object.Error of this site.
	if failure, isAnswered := err.(*object.Error); isAnswered { //nolint:errorlint
		return nil, classifyError(failure, request.Put != nil || request.Delete != nil)
	} else if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	response := &siteapi.Response{}
	data, err := io.ReadAll(io.LimitReader(answer.Body, siteapi.MaxRequestBytes))
	if err == nil {
		err = codec.Unmarshal(data, response)
	}
	if err != nil {
		return nil, fmt.Errorf("read the remote's response: %w", err)
	}
	return response, nil
}

func getOffset(transfer *object.Transfer) int64 {
	if transfer == nil {
		return 0
	}
	return transfer.Offset
}

func (b *kavrelBucket) execute(ctx context.Context, request *siteapi.Request) error {
	_, err := b.call(ctx, request, nil)
	return err
}

func (b *kavrelBucket) Prepare(ctx context.Context) error {
	if err := b.execute(ctx, &siteapi.Request{Prepare: b.source}); err != nil {
		return err
	}
	return b.PutSettings(ctx, b.source)
}

func (b *kavrelBucket) Check(ctx context.Context) error {
	return b.execute(ctx, &siteapi.Request{})
}

func (*kavrelBucket) OrdersByArrival() bool { return false }

func (b *kavrelBucket) PutVersion(ctx context.Context, version *destination.Version, open destination.OpenContent) error {
	request := &siteapi.Request{Put: new(*version)}
	switch request.Put.IsNew = false; {
	case version.Size >= minResumableBytes:
		request.Transfer = &object.Transfer{}
		response, err := b.call(ctx, request, nil)
		if err != nil || response.Transfer == nil {
			return err
		}
		request.Transfer = response.Transfer
	case !version.IsNew || version.Size == 0:
		if err := b.execute(ctx, request); !errors.Is(err, object.ErrContentRequired) {
			return err
		}
	}
	offset := getOffset(request.Transfer)
	if offset < 0 || offset > version.Size {
		return fmt.Errorf("the remote continues at offset %d, expected 0 to %d", offset, version.Size)
	}
	content, err := open(ctx, offset, version.Size-offset)
	if err != nil {
		return err
	}
	defer content.Close()
	request.Put.IsNew = true
	_, err = b.call(ctx, request, content)
	return err
}

func (b *kavrelBucket) DeleteVersion(ctx context.Context, name object.VersionName, deleted object.DeletedState, stamp uint64) error {
	version := &destination.Version{Key: name.Key, Stamp: stamp, Deleted: deleted}
	version.Sequence = name.Sequence
	return b.execute(ctx, &siteapi.Request{Delete: version})
}

func (b *kavrelBucket) Compare(ctx context.Context, versions []*destination.Version) ([]bool, error) {
	areDifferent, _, err := b.FindDifferences(ctx, versions)
	return areDifferent, err
}

func (b *kavrelBucket) FindDifferences(ctx context.Context, versions []*destination.Version) (areDifferent, areAbsent []bool, err error) {
	request := &siteapi.Request{}
	for _, version := range versions {
		sent := *version
		sent.Attributes.Metadata = object.Metadata{}
		request.Compare = append(request.Compare, &sent)
	}
	response, err := b.call(ctx, request, nil)
	if err != nil {
		return nil, nil, err
	} else if len(response.AreDifferent) != len(versions) || len(response.AreAbsent) != len(versions) {
		return nil, nil, fmt.Errorf("the remote has compared %d versions, expected %d", len(response.AreDifferent), len(versions))
	}
	return response.AreDifferent, response.AreAbsent, nil
}

func (b *kavrelBucket) ListKeptSettings(ctx context.Context) ([]string, error) {
	response, err := b.call(ctx, &siteapi.Request{}, nil)
	if err != nil {
		return nil, err
	}
	return response.KeptSettings, nil
}

func (b *kavrelBucket) ListVersions(ctx context.Context, marker string) (versions []destination.ListedVersion, nextMarker string, err error) {
	query := &object.ListQuery{}
	if query.After, err = object.ParseMarker(marker); err != nil {
		return nil, "", err
	}
	page, err := b.call(ctx, &siteapi.Request{List: query}, nil)
	if err != nil {
		return nil, "", err
	}
	for index, entry := range page.Entries {
		versions = append(versions, destination.ListedVersion{Key: entry.Key, Sequence: entry.Version.Sequence, HasVersionID: entry.Version.HasVersionID})
		if page.IsTruncated && index == len(page.Entries)-1 {
			nextMarker = entry.GetMarker().Encode()
		}
	}
	return versions, nextMarker, nil
}

func (b *kavrelBucket) PutSettings(ctx context.Context, source *cluster.Bucket) error {
	return b.execute(ctx, &siteapi.Request{Settings: source})
}

func (b *kavrelBucket) PutGrants(ctx context.Context, source *cluster.Bucket) error {
	return b.execute(ctx, &siteapi.Request{Settings: source, IncludesGrants: true})
}

func (b *kavrelBucket) PutCompleteTime(ctx context.Context, completeTime time.Time) error {
	request := &siteapi.Request{CompleteUnixMilli: new(max(completeTime.UnixMilli(), 0)), Incarnation: b.source.Replication.RemoteIncarnation}
	response, err := b.call(ctx, request, nil)
	if err == nil && response.Incarnation != request.Incarnation {
		return destination.IncarnationError{Incarnation: response.Incarnation, RecoveryID: response.RecoveryID, MinTerm: min(response.Term, cluster.MaxSourceTerm)}
	}
	return err
}

func (b *kavrelBucket) Inspect(ctx context.Context) (*cluster.Bucket, error) {
	response, err := b.call(ctx, &siteapi.Request{}, nil)
	if err != nil {
		return nil, err
	} else if response.Bucket == nil {
		return nil, errors.New("the remote's response lacks the bucket")
	}
	return response.Bucket, nil
}

func (b *kavrelBucket) ListPage(ctx context.Context, prefix, startAfter string, count int) (entries []Entry, err error) {
	for query := (&object.ListQuery{Prefix: prefix, After: object.Marker{Key: startAfter}}); ; {
		query.Limit = count - len(entries) + 1
		page, err := b.call(ctx, &siteapi.Request{List: query}, nil)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if len(entries) >= count && entry.Key != query.After.Key {
				return entries, nil
			}
			entries, query.After = append(entries, Entry{Key: entry.Key, VersionID: entry.Version.GetVersionID().String(), Summary: entry.Version}), entry.GetMarker()
		}
		if !page.IsTruncated || len(page.Entries) == 0 {
			return entries, nil
		}
	}
}

func (b *kavrelBucket) Describe(ctx context.Context, entry *Entry) (*destination.Version, []byte, error) {
	response, err := b.call(ctx, &siteapi.Request{Describe: &object.ListEntry{Key: entry.Key, Version: entry.Summary}}, nil)
	if err != nil {
		return nil, nil, err
	}
	// The remote verifies what it reads, and an ETag that it has imported need not be an MD5.
	return response.Version, nil, nil
}

func (b *kavrelBucket) OpenContent(ctx context.Context, entry *Entry) (io.ReadCloser, error) {
	target := sigv4.EscapePath("/"+b.name+"/"+entry.Key) + "?versionId=" + entry.Summary.GetVersionID().String()
	response, err := b.sendRequest(ctx, http.MethodGet, target, http.Header{"If-Match": {`"` + entry.Summary.ETag + `"`}}, nil, 0)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}
