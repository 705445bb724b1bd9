package s3api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// nullBackend only moves the bytes, so that a benchmark measures this package alone.
type nullBackend struct {
	Backend
	data        []byte
	result      object.Result
	queryResult object.QueryResult
}

func (b *nullBackend) Upload(_ context.Context, _ *cluster.Bucket, _ *object.Command, body object.Body) (*object.Result, error) {
	for {
		if _, err := body.Reader.Read(b.data); errors.Is(err, io.EOF) {
			return &b.result, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func (b *nullBackend) Download(_ context.Context, _ *cluster.Bucket, _ *object.Query, start object.StartDownload) error {
	writer, err := start(&b.queryResult)
	if err == nil {
		_, err = writer.Write(b.data)
	}
	return err
}

func (b *nullBackend) Query(context.Context, *cluster.Bucket, *object.Query) (*object.QueryResult, error) {
	return &b.queryResult, nil
}

type nullResponseWriter struct {
	header http.Header
	status int
}

func (w *nullResponseWriter) Header() http.Header              { return w.header }
func (w *nullResponseWriter) WriteHeader(status int)           { w.status = status }
func (w *nullResponseWriter) Write(data []byte) (int, error)   { return len(data), nil }
func (w *nullResponseWriter) SetReadDeadline(time.Time) error  { return nil }
func (w *nullResponseWriter) SetWriteDeadline(time.Time) error { return nil }

func BenchmarkRequest(b *testing.B) {
	for _, size := range []int{4 << 10, 256 << 10} {
		data := make([]byte, size)
		b.Run(fmt.Sprintf("GET/%d", size), func(b *testing.B) { benchmarkRequest(b, "GET", data, sigv4.EmptyPayloadHash) })
		b.Run(fmt.Sprintf("PUT/unsigned/%d", size), func(b *testing.B) { benchmarkRequest(b, "PUT", data, sigv4.UnsignedPayload) })
		b.Run(fmt.Sprintf("PUT/SHA256+CRC32/%d", size), func(b *testing.B) { benchmarkRequest(b, "PUT", data, sigv4.HashPayload(data)) })
	}
}

func benchmarkRequest(b *testing.B, method string, data []byte, payloadHash string) {
	backend := &nullBackend{Backend: newFakeBackend(b), data: bytes.Clone(data)}
	backend.queryResult = object.QueryResult{Length: int64(len(data)), Version: &object.Version{Summary: object.Summary{ETag: "etag"}}}
	body := bytes.NewReader(nil)
	request := httptest.NewRequest(method, "/photos/user-17/photo-123456.jpg?x-id=Operation", body)
	request.Header.Set("Amz-Sdk-Invocation-Id", "8f0c4bd2-5a63-4a3e-9d52-0f6f3c1e7a11")
	if method == "PUT" {
		request.ContentLength = int64(len(data))
		if payloadHash != sigv4.UnsignedPayload {
			request.Header.Set("X-Amz-Checksum-Crc32", computeCRC32(string(data)))
		}
	}
	repeatRequest(b, backend, request, payloadHash, func() { body.Reset(data) })
}

func BenchmarkListObjectsV2(b *testing.B) {
	backend := &nullBackend{Backend: newFakeBackend(b)}
	for index := range object.MaxPageSize {
		backend.queryResult.Entries = append(backend.queryResult.Entries, object.ListEntry{
			Key: fmt.Sprintf("user-17/photo-%06d.jpg", index), Version: object.Summary{Size: 160 << 10, ETag: sigv4.EmptyPayloadHash[:32]},
		})
	}
	request := httptest.NewRequest("GET", "/photos?list-type=2&encoding-type=url", nil)
	repeatRequest(b, backend, request, sigv4.EmptyPayloadHash, func() {})
}

// repeatRequest signs request and serves it in each iteration, after a call of prepare.
func repeatRequest(b *testing.B, backend Backend, request *http.Request, payloadHash string, prepare func()) {
	require.NoError(b, backend.CreateBucket(b.Context(), nil, &cluster.Bucket{Name: bucketName}))
	server, err := NewServer(Config{Backend: backend, RootKeys: []cluster.AccessKey{{ID: rootKeyID, Secret: rootSecret}}})
	require.NoError(b, err)
	require.NoError(b, (&sigv4.Signer{AccessKeyID: rootKeyID, Secret: rootSecret}).Sign(request, payloadHash, time.Now()))
	writer := &nullResponseWriter{header: http.Header{}}
	b.ReportAllocs()
	for b.Loop() {
		prepare()
		clear(writer.header)
		server.serveHTTP(writer, request)
	}
	require.Equal(b, http.StatusOK, writer.status)
}
