package s3api

import (
	"net/http"

	"github.com/kavrel/kavrel/internal/cluster"
)

const (
	// ownerID names the one account that owns every bucket and object.
	ownerID       = "kavrel"
	publicReadACL = "public-read"
)

type owner struct{ ID, DisplayName string }

func newOwner() *owner { return &owner{ownerID, ownerID} }

type grant struct {
	Grantee    grantee
	Permission string
}

type grantee struct {
	Namespace string `xml:"xmlns:xsi,attr"`
	Type      string `xml:"xsi:type,attr"`
	*owner
	URI string `xml:",omitempty"`
}

// isCannedACLSupported reports whether the x-amz-acl value grants exactly what the store can. An object has no ACL
// of its own, so it may be public-read only in a bucket that already is.
func (r *request) isCannedACLSupported(value string) bool {
	switch value {
	case "private", "bucket-owner-read", "bucket-owner-full-control":
		return true
	case publicReadACL:
		return r.key == "" || r.bucket.IsPublicRead
	}
	return false
}

// writeACL responds with the ACL of the bucket, which is also that of its objects.
func writeACL(r *request) error {
	const schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
	var grants []grant
	if r.bucket.IsPublicRead {
		grants = append(grants, grant{grantee{schemaNamespace, "Group", nil, "http://acs.amazonaws.com/groups/global/AllUsers"}, "READ"})
	}
	grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", newOwner(), ""}, "FULL_CONTROL"})
	return r.writeXML("AccessControlPolicy", struct {
		Owner  *owner
		Grants []grant `xml:"AccessControlList>Grant"`
	}{newOwner(), grants})
}

func getObjectACL(r *request) error {
	if _, err := r.getVersion(); err != nil {
		return err
	}
	return writeACL(r)
}

func putBucketACL(r *request) error {
	data, err := r.readBody(maxConfigurationBytes, r.http.Header)
	if err != nil {
		return err
	}
	cannedACL := r.getHeader(aclHeader)
	if cannedACL == "" || len(data) > 0 {
		return errNotImplemented.WithMessage("ACL grants are not implemented; send x-amz-acl: private or public-read.")
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error {
		bucket.IsPublicRead = cannedACL == publicReadACL
		return nil
	})
}
