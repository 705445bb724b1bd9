package backup

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	// RequestConcurrency is the largest number of requests that Save and Restore have in flight.
	RequestConcurrency = 32
	maxAttemptCount    = 10
	retryDelay         = time.Second
	aclQuery           = "acl&x-amz-acl="
)

var errReadOnly = errors.New("a change is needed")

// Bucket is a bucket at an S3 endpoint.
type Bucket struct {
	// Endpoint is a URL without a path.
	Endpoint, Name string
	Client         *http.Client
	Signer         *sigv4.Signer
	// HasS3Remote means that rclone copies the objects to an S3 bucket, which keeps empty path segments.
	HasS3Remote bool
	// ReportProgress receives the number of objects done, after each page of the listing.
	ReportProgress func(objectCount int)
	// ReportProblem receives each key that is not saved or restored whole. The calls are not concurrent.
	ReportProblem func(key, problem string)
	// isReadOnly makes each PUT fail with errReadOnly.
	isReadOnly bool
	// bypassedRestrictions, unless empty, is the value of bypassHeader in each request.
	bypassedRestrictions string
}

// sendRequest sends an idempotent request for key, or for the bucket if key is empty, and repeats it after a 503.
// It wraps an S3 error as an *object.Error.
func (b *Bucket) sendRequest(ctx context.Context, method, key, query, body string) (http.Header, string, error) {
	return b.sendWithHeader(ctx, method, key, query, body, nil)
}

func (b *Bucket) sendWithHeader(
	ctx context.Context, method, key, query, body string, requestHeader http.Header,
) (header http.Header, responseBody string, err error) {
	target := strings.TrimSuffix(b.Endpoint, "/") + sigv4.EscapePath("/"+b.Name+"/"+key) + "?" + query
	if b.isReadOnly && method == http.MethodPut {
		return nil, "", fmt.Errorf("key %q: %w", key, errReadOnly)
	}
	for attempt := 1; ; attempt++ {
		if header, responseBody, err = b.sendAttempt(ctx, method, target, body, requestHeader); err == nil {
			return header, responseBody, nil
		}
		if !hasStatus(err, http.StatusServiceUnavailable) || attempt == maxAttemptCount || !async.Sleep(ctx, retryDelay) {
			return nil, "", fmt.Errorf("%s %s: %w", method, target, err)
		}
	}
}

func (b *Bucket) sendAttempt(ctx context.Context, method, target, body string, header http.Header) (http.Header, string, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, strings.NewReader(body))
	if err == nil {
		maps.Copy(request.Header, header)
		if b.bypassedRestrictions != "" {
			request.Header.Set(bypassHeader, b.bypassedRestrictions)
		}
		err = b.Signer.Sign(request, sigv4.HashPayload([]byte(body)), time.Now())
	}
	if err != nil {
		return nil, "", err
	}
	response, err := b.Client.Do(request)
	if err != nil {
		return nil, "", cmp.Or(errors.Unwrap(err), err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		failure := &object.Error{Code: response.Status, HTTPStatus: response.StatusCode}
		_ = xml.Unmarshal(data, failure) // The response to HEAD has no body.
		err = failure
	}
	return response.Header, string(data), err
}

func hasStatus(err error, status int) bool {
	failure, isCoded := errors.AsType[*object.Error](err)
	return isCoded && failure.HTTPStatus == status
}

// getDocument returns a subresource of key, or "" if either is absent.
func (b *Bucket) getDocument(ctx context.Context, key, subresource string) (string, error) {
	_, document, err := b.sendRequest(ctx, http.MethodGet, key, subresource, "")
	if hasStatus(err, http.StatusNotFound) && !errors.Is(err, object.ErrNoSuchBucket) {
		return "", nil
	}
	return document, err
}

// putAccess gives a private bucket its ACL and policy atomically.
func (b *Bucket) putAccess(ctx context.Context, access bucketAccess) error {
	query := aclQuery + access.getACL()
	switch {
	case access == bucketAccess{}:
		return nil
	case access.getACL() == privateACL:
		query = "policy"
	case access.Policy != "":
		query += "&x-kavrel-policy"
	}
	_, _, err := b.sendRequest(ctx, http.MethodPut, "", query, access.Policy)
	return err
}

func (b *Bucket) getAccess(ctx context.Context) (bucketAccess, error) {
	header, acl, err := b.sendRequest(ctx, http.MethodGet, "", "acl", "")
	if err != nil {
		return bucketAccess{}, err
	}
	access := bucketAccess{IsPublicList: header.Get("X-Kavrel-Acl") == publicListACL}
	access.IsPublicRead = !access.IsPublicList && strings.Contains(acl, "/groups/global/AllUsers")
	access.Policy, err = b.getDocument(ctx, "", "policy")
	return access, err
}

// getPage decodes the response to a listing request into page.
func (b *Bucket) getPage(ctx context.Context, parameters url.Values, page any) error {
	_, document, err := b.sendRequest(ctx, http.MethodGet, "", parameters.Encode(), "")
	if err != nil {
		return err
	}
	return xml.Unmarshal([]byte(document), page)
}

// walkPages calls visit for each page of the bucket's listing, in key order. The records have no attributes yet.
func (b *Bucket) walkPages(ctx context.Context, visit func([]record) error) (objectCount int, err error) {
	for parameters := (url.Values{"list-type": {"2"}, "encoding-type": {"url"}}); ; {
		var page struct {
			XMLName               xml.Name `xml:"ListBucketResult"`
			Contents              []record
			NextContinuationToken string
		}
		err := b.getPage(ctx, parameters, &page)
		for index := 0; index < len(page.Contents) && err == nil; index++ {
			page.Contents[index].Key, err = url.PathUnescape(page.Contents[index].Key)
		}
		if err == nil {
			err = visit(page.Contents)
		}
		if objectCount += len(page.Contents); err != nil || page.NextContinuationToken == "" {
			return objectCount, err
		}
		b.ReportProgress(objectCount)
		parameters.Set("continuation-token", page.NextContinuationToken)
	}
}

// runConcurrently calls work for each index below count, and returns the first error.
func runConcurrently(ctx context.Context, count int, work func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(RequestConcurrency)
	for index := range count {
		group.Go(func() error { return work(ctx, index) })
	}
	return group.Wait()
}
