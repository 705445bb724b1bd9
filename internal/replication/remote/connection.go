package remote

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

const maxErrorBytes = 4096

// connection sends signed requests, and follows no redirect.
type connection struct {
	endpoint  string
	transport *http.Transport
	signer    *sigv4.Signer
}

func newConnection(record *cluster.Remote, endpoint *url.URL, transport *http.Transport) *connection {
	return &connection{endpoint.String(), transport, &sigv4.Signer{AccessKeyID: record.AccessKeyID, Secret: record.Secret, Region: record.Region}}
}

func (c *connection) Close() { c.transport.CloseIdleConnections() }

// sendRequest returns an *object.Error for each status but 200. target is an escaped path and query.
func (c *connection) sendRequest(ctx context.Context, method, target string, header http.Header, body io.Reader, size int64) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint+target, body)
	if err != nil {
		return nil, err
	}
	if request.ContentLength = size; header != nil {
		request.Header = header
	}
	if err := c.signer.Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	var document struct{ Code, Message string }
	if data, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)); err != nil || xml.Unmarshal(data, &document) != nil || document.Code == "" {
		document.Code, document.Message = fmt.Sprint("HTTP", response.StatusCode), "The response is not an S3 error."
	}
	return nil, &object.Error{Code: document.Code, HTTPStatus: response.StatusCode, Message: document.Message}
}

// Probe checks that the endpoint of record answers and accepts its key, and reports whether it is a Kavrel cluster.
func Probe(ctx context.Context, record *cluster.Remote, dial Dialer) (isKavrel bool, err error) {
	endpoint, transport, err := newTransport(record, dial)
	if err != nil {
		return false, err
	}
	defer transport.CloseIdleConnections()
	response, err := newConnection(record, endpoint, transport).sendRequest(ctx, http.MethodGet, "/?"+siteapi.SiteSelector+"=", nil, nil, 0)
	if err == nil {
		return response.Header.Get(siteapi.ClusterHeader) != "", response.Body.Close()
	}
	switch failure, isAnswered := errors.AsType[*object.Error](err); {
	case !isAnswered:
		return false, err
	case failure.Is(object.ErrAccessDenied), failure.Code == "AuthorizationHeaderMalformed", failure.Code == "NotImplemented":
		// Another store may let the key use only one bucket, or expect another region.
		return false, nil
	default:
		return false, classifyError(failure, false)
	}
}
