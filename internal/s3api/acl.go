package s3api

import (
	"cmp"
	"net/http"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
)

const (
	// ownerID names the one account that owns every bucket and object.
	ownerID         = "kavrel"
	privateACL      = "private"
	publicReadACL   = "public-read"
	storedACLHeader = "X-Kavrel-Acl"
	allUsersURI     = "http://acs.amazonaws.com/groups/global/AllUsers"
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

type aclRequest struct {
	Owner             owner
	AccessControlList struct {
		Grants []struct {
			Grantee struct {
				Type                 string `xml:"type,attr"`
				ID, DisplayName, URI string
			}
			Permission string
		} `xml:"Grant"`
	}
}

func (*aclRequest) listRootNames() []string { return []string{"AccessControlPolicy"} }

// checkCannedACL refuses an x-amz-acl value that does not grant exactly what the store can.
func checkCannedACL(value string) error {
	switch value {
	case privateACL, publicReadACL, "bucket-owner-read", "bucket-owner-full-control":
		return nil
	case "public-read-write", "authenticated-read", "aws-exec-read", "log-delivery-write":
		return errNotImplemented.WithMessage("Canned ACL %q is not implemented.", value)
	}
	return object.ErrInvalidArgument.WithMessage("Canned ACL %q is unknown.", value)
}

func (r *request) writeACL(isPublicRead bool) error {
	const schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
	var grants []grant
	if isPublicRead {
		grants = append(grants, grant{grantee{schemaNamespace, "Group", nil, allUsersURI}, "READ"})
	}
	grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", newOwner(), ""}, "FULL_CONTROL"})
	return r.writeXML("AccessControlPolicy", struct {
		Owner  *owner
		Grants []grant `xml:"AccessControlList>Grant"`
	}{newOwner(), grants})
}

// readACL reports whether the request asks for public-read, in x-amz-acl or as the equivalent grants.
func (r *request) readACL() (isPublicRead bool, err error) {
	data, err := r.readBody(maxConfigurationBytes, r.http.Header)
	switch cannedACL := r.getHeader(aclHeader); {
	case err != nil:
		return false, err
	case cannedACL == "":
		return parseGrants(data)
	case len(data) > 0:
		return false, object.ErrInvalidRequest.WithMessage("The request has both x-amz-acl and a body.")
	default:
		return cannedACL == publicReadACL, nil
	}
}

// parseGrants accepts only the two documents that writeACL produces, with their grants in any order.
func parseGrants(data []byte) (isPublicRead bool, err error) {
	var document aclRequest
	if err := decodeXML(data, &document); err != nil {
		return false, err
	}
	hasOwnerGrant, isSupported := false, cmp.Or(document.Owner.ID, ownerID) == ownerID
	for _, g := range document.AccessControlList.Grants {
		matches := func(granteeType, id, uri, permission string) bool {
			return cmp.Or(g.Grantee.Type, granteeType) == granteeType && g.Grantee.ID == id && g.Grantee.URI == uri && g.Permission == permission
		}
		switch {
		case matches("CanonicalUser", ownerID, "", "FULL_CONTROL"):
			hasOwnerGrant = true
		case matches("Group", "", allUsersURI, "READ"):
			isPublicRead = true
		default:
			isSupported = false
		}
	}
	if !isSupported || !hasOwnerGrant {
		return false, errNotImplemented.WithMessage("Only the owner %q and the grants of the canned ACLs private and public-read are implemented.", ownerID)
	}
	return isPublicRead, nil
}

func getBucketACL(r *request) error { return r.writeACL(r.bucket.IsPublicRead) }

func putBucketACL(r *request) error {
	isPublicRead, err := r.readACL()
	if err != nil {
		return err
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error {
		bucket.IsPublicRead = isPublicRead
		return nil
	})
}

func getObjectACL(r *request) error {
	version, err := r.getVersion()
	if err != nil {
		return err
	}
	return r.writeACL((r.bucket.IsPublicRead || version.Attributes.IsPublic) && !version.Attributes.IsPrivate)
}

func putObjectACL(r *request) error {
	isPublicRead, err := r.readACL()
	if err != nil {
		return err
	}
	update := &object.UpdateVersion{IsPrivate: new(!isPublicRead)}
	if isPublicRead {
		if update.IsPublic, err = r.preparePublicRead(); err != nil {
			return err
		}
	}
	return r.updateVersion(http.StatusOK, update)
}

// setStoredACLHeader names a version's own ACL on request. GetObjectAcl cannot tell it from one that follows the bucket.
func (r *request) setStoredACLHeader(attributes *object.Attributes) {
	switch {
	case !r.query.Has("x-kavrel-acl"):
	case attributes.IsPrivate:
		r.setHeader(storedACLHeader, privateACL)
	case attributes.IsPublic:
		r.setHeader(storedACLHeader, publicReadACL)
	default:
		r.setHeader(storedACLHeader, "none")
	}
}
