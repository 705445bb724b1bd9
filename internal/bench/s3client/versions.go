package s3client

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

const (
	// CodedStorageClass selects erasure coding.
	CodedStorageClass = "STANDARD_IA"

	versionIDHeader = "X-Amz-Version-Id"
)

// PutSetting sets the bucket's subresource name, such as "versioning", to an XML document.
func (c *Client) PutSetting(ctx context.Context, endpoint int, name, document string) error {
	request := c.newRequest(endpoint, http.MethodPut, "")
	request.URL.RawQuery, request.Body, request.ContentLength = name+"=", io.NopCloser(strings.NewReader(document)), int64(len(document))
	return c.send(ctx, request, nil)
}

// PutTransitionRule sets a lifecycle rule that gives CodedStorageClass to the current versions of more than maxStandardSize bytes.
func (c *Client) PutTransitionRule(ctx context.Context, endpoint int, maxStandardSize int64) error {
	return c.PutSetting(ctx, endpoint, "lifecycle", fmt.Sprintf(
		"<LifecycleConfiguration><Rule><Filter><ObjectSizeGreaterThan>%d</ObjectSizeGreaterThan></Filter><Status>Enabled</Status>"+
			"<Transition><Days>0</Days><StorageClass>%s</StorageClass></Transition></Rule></LifecycleConfiguration>", maxStandardSize, CodedStorageClass))
}

// IsReadOnly reports whether err is the refusal of a write by a replica, or by a former source.
func IsReadOnly(err error) bool {
	return HasCode(err, "AccessDenied") && strings.Contains(err.Error(), "read-only")
}

// DeleteVersion deletes one version permanently. With an empty versionID it deletes key, and returns the ID of the delete marker, if any.
func (c *Client) DeleteVersion(ctx context.Context, endpoint int, key, versionID string) (markerID string, err error) {
	err = c.send(ctx, c.newVersionRequest(endpoint, http.MethodDelete, key, versionID), func(response *http.Response) error {
		markerID = response.Header.Get(versionIDHeader)
		return nil
	})
	return markerID, err
}

func (c *Client) newVersionRequest(endpoint int, method, key, versionID string) *http.Request {
	request := c.newRequest(endpoint, method, key)
	if versionID != "" {
		request.URL.RawQuery = "versionId=" + url.QueryEscape(versionID)
	}
	return request
}

// Version is an entry of ListObjectVersions. ETag has no quotes, and is empty for a delete marker.
type Version struct {
	Key          string `json:"key"`
	VersionID    string `json:"version_id" xml:"VersionId"`
	ETag         string `json:"etag,omitempty"`
	Size         int64  `json:"size,omitempty"`
	StorageClass string `json:"storage_class,omitempty"`
}

// ListVersions returns all versions and delete markers with prefix, by key and then newest first.
func (c *Client) ListVersions(ctx context.Context, balancer *Balancer, prefix string) (versions []Version, err error) {
	type versionPage struct {
		IsTruncated   bool
		NextKeyMarker string
		NextVersionID string `xml:"NextVersionIdMarker"`
		// One field for both element names preserves their order.
		Elements []struct {
			XMLName xml.Name
			Version
		} `xml:",any"`
	}
	query := url.Values{"versions": {""}, "prefix": {prefix}}
	for {
		var page versionPage
		if err := balancer.Run(ctx, func(endpoint int) error {
			request := c.newRequest(endpoint, http.MethodGet, "")
			request.URL.RawQuery, page = strings.ReplaceAll(query.Encode(), "+", "%20"), versionPage{}
			return c.send(ctx, request, func(response *http.Response) error { return decodeDocument(response.Body, &page) })
		}); err != nil {
			return nil, err
		}
		for _, element := range page.Elements {
			if name := element.XMLName.Local; name == "Version" || name == "DeleteMarker" {
				element.ETag = unquoteETag(element.ETag)
				versions = append(versions, element.Version)
			}
		}
		if !page.IsTruncated {
			return versions, nil
		}
		query.Set("key-marker", page.NextKeyMarker)
		query.Set("version-id-marker", page.NextVersionID)
	}
}
