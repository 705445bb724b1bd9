// Package remote has the clients of a bucket at a remote: another Kavrel cluster, or any other S3 store.
package remote

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

const (
	maxIdleConnectionCount = 1024
	idleTimeout            = time.Minute
	dialTimeout            = 10 * time.Second
	socketBufferBytes      = 64 << 10
)

// Dialer opens the connections to remotes. Nil selects TCP.
type Dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// Entry is a version or delete marker in the listing of a Source.
type Entry struct {
	Key string `cbor:"1,keyasint,omitempty"`
	// VersionID is the remote's own.
	VersionID string `cbor:"2,keyasint,omitempty"`
	// Summary has the Sequence that the version gets in an import.
	Summary object.Summary `cbor:"3,keyasint"`
	// HasOrigin means that the bucket is a replica in another store, whose object describes the version at its source.
	HasOrigin bool `cbor:"4,keyasint,omitempty"`
	// IsSequenceDerived means that the Sequence depends on the key's other versions, so a later listing may have another.
	IsSequenceDerived bool `cbor:"5,keyasint,omitempty"`
	// HasKavrelOwner means that a remote without cluster.Remote.IsKavrel is a Kavrel cluster, as one before version 5 is.
	HasKavrelOwner bool `cbor:"6,keyasint,omitempty"`
}

// Source is a bucket that an import reads. It is safe for concurrent use.
type Source interface {
	// Inspect returns a record with the bucket's PrefixDepth, Versioning, ObjectLock and Term.
	Inspect(ctx context.Context) (*cluster.Bucket, error)
	// ListPage returns all versions of the next keys after startAfter, about count in all, or none at the end.
	ListPage(ctx context.Context, prefix, startAfter string, count int) ([]Entry, error)
	// Describe returns the present state of a version, or nil if it is gone. contentMD5 is nil if it is unknown.
	Describe(ctx context.Context, entry *Entry) (version *destination.Version, contentMD5 []byte, err error)
	// OpenContent fails unless the content is still that of entry.
	OpenContent(ctx context.Context, entry *Entry) (io.ReadCloser, error)
	Close()
}

// Bucket is both ends of a transfer.
type Bucket interface {
	Source
	destination.Destination
}

// Open returns a client of a bucket of record, and sends nothing. source is nil for an import.
func Open(record *cluster.Remote, bucketName string, clusterID cluster.ID, source *cluster.Bucket, dial Dialer) (Bucket, error) {
	endpoint, transport, err := newTransport(record, dial)
	if err != nil {
		return nil, err
	}
	var sourceID string
	if source != nil {
		sourceID = source.GetGlobalID(clusterID)
	}
	if !record.IsKavrel {
		return openPlainBucket(record, endpoint, transport, bucketName, source, sourceID)
	}
	if err := object.ValidateNewBucket(bucketName, 0); err != nil {
		return nil, err
	}
	return &kavrelBucket{connection: newConnection(record, endpoint, transport), name: bucketName, source: source, sourceID: sourceID}, nil
}

// ParseEndpoint refuses a URL over which objects could be read by others.
func ParseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Hostname() == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" ||
		endpoint.User != nil || endpoint.Path != "" && endpoint.Path != "/" || endpoint.RawQuery != "" || endpoint.Fragment != "" {
		return nil, errors.New("the endpoint is not of the form https://HOST[:PORT]")
	}
	if address, _ := netip.ParseAddr(endpoint.Hostname()); endpoint.Scheme == "http" && !address.IsLoopback() && endpoint.Hostname() != "localhost" {
		return nil, fmt.Errorf("the endpoint needs https://, because %s is not a loopback address", endpoint.Hostname())
	}
	return &url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host}, nil
}

func newTransport(record *cluster.Remote, dial Dialer) (*url.URL, *http.Transport, error) {
	endpoint, err := ParseEndpoint(record.Endpoint)
	if err != nil {
		return nil, nil, err
	}
	if dial == nil {
		dial = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	transport := &http.Transport{
		DialContext: dial, TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS12}, TLSHandshakeTimeout: dialTimeout, DisableCompression: true,
		MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: idleTimeout, WriteBufferSize: socketBufferBytes,
	}
	if record.CACertificates != "" {
		if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(record.CACertificates)) {
			return nil, nil, errors.New("the CA file has no certificate in PEM")
		}
	}
	return endpoint, transport, nil
}

// classifyError adds the sentinel of package destination for an S3 error. concernsVersion is true if the request carried one.
func classifyError(failure *object.Error, concernsVersion bool) error {
	var sentinel error
	switch status := failure.HTTPStatus; {
	case failure.Is(siteapi.RefusalPromoted):
		sentinel = destination.ErrPromoted
	case failure.Is(siteapi.RefusalForeign):
		sentinel = destination.ErrForeign
	case failure.Is(siteapi.RefusalLoop):
		sentinel = destination.ErrLoop
	case failure.Is(siteapi.RefusalUnversioned):
		sentinel = destination.ErrUnversioned
	case failure.Is(object.ErrNoSuchBucket):
		sentinel = destination.ErrNoSuchBucket
	case failure.Is(object.ErrInsufficientStorage), status == http.StatusInsufficientStorage, failure.Code == "QuotaExceeded", failure.Code == "XMinioAdminBucketQuotaExceeded":
		sentinel = destination.ErrFull
	case status == http.StatusForbidden && failure.Code != "RequestTimeTooSkewed":
		sentinel = destination.ErrAccessDenied
	case concernsVersion && (status == http.StatusBadRequest || status == http.StatusConflict || status == http.StatusRequestEntityTooLarge):
		sentinel = destination.ErrVersionRefused
	default:
		return failure
	}
	return fmt.Errorf("%w (%w)", sentinel, failure)
}
