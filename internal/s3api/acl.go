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
	// policyGranteeID marks a grant to all users as that of the bucket policy.
	policyGranteeID = "bucket-policy"
)

// aclReaders says who, besides the owner, an ACL lets read.
type aclReaders uint8

const (
	noReaders aclReaders = iota
	// policyReaders is the ACL of an object that has none of its own and is public by the bucket policy. A client
	// that writes it back, or onto a copy, thus neither hides nor publishes anything.
	policyReaders
	allReaders
)

func getACLReaders(isPublicRead bool) aclReaders {
	if isPublicRead {
		return allReaders
	}
	return noReaders
}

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

func (r *request) writeACL(readers aclReaders) error {
	const schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
	var grants []grant
	if readers != noReaders {
		grants = append(grants, grant{grantee{schemaNamespace, "Group", nil, allUsersURI}, "READ"})
	}
	if readers == policyReaders {
		grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", &owner{policyGranteeID, policyGranteeID}, ""}, "READ"})
	}
	grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", newOwner(), ""}, "FULL_CONTROL"})
	return r.writeXML("AccessControlPolicy", struct {
		Owner  *owner
		Grants []grant `xml:"AccessControlList>Grant"`
	}{newOwner(), grants})
}

// readACL returns the readers that the request names, in x-amz-acl or as the equivalent grants.
func (r *request) readACL() (aclReaders, error) {
	data, err := r.readBody(maxConfigurationBytes, r.http.Header)
	switch cannedACL := r.getHeader(aclHeader); {
	case err != nil:
		return noReaders, err
	case cannedACL == "":
		return parseGrants(data)
	case len(data) > 0:
		return noReaders, object.ErrInvalidRequest.WithMessage("The request has both x-amz-acl and a body.")
	default:
		return getACLReaders(cannedACL == publicReadACL), nil
	}
}

// parseGrants accepts only the documents that writeACL produces, with their grants in any order.
func parseGrants(data []byte) (aclReaders, error) {
	var isPublicRead, hasPolicyGrant bool
	var document aclRequest
	if err := decodeXML(data, &document); err != nil {
		return noReaders, err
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
		case matches("CanonicalUser", policyGranteeID, "", "READ"):
			hasPolicyGrant = true
		default:
			isSupported = false
		}
	}
	if !isSupported || !hasOwnerGrant {
		return noReaders, errNotImplemented.WithMessage("Only the owner %q and the grants of the canned ACLs private and public-read are implemented.", ownerID)
	}
	if isPublicRead && hasPolicyGrant {
		return policyReaders, nil
	}
	return getACLReaders(isPublicRead), nil
}

func getBucketACL(r *request) error { return r.writeACL(getACLReaders(r.bucket.IsPublicRead)) }

func putBucketACL(r *request) error {
	if r.query.Has("x-kavrel-policy") {
		return putBucketPolicy(r)
	}
	readers, err := r.readACL()
	if err != nil {
		return err
	}
	if readers == policyReaders {
		return errNotImplemented.WithMessage("Grantee %q applies only to objects.", policyGranteeID)
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error {
		bucket.IsPublicRead = readers == allReaders
		return nil
	})
}

func getObjectACL(r *request) error {
	version, err := r.getVersion()
	if err != nil {
		return err
	}
	switch {
	case version.Attributes.IsPrivate:
	case r.bucket.IsPublicRead || version.Attributes.IsPublic:
		return r.writeACL(allReaders)
	case r.bucket.IsKeyPublic(r.key):
		return r.writeACL(policyReaders)
	}
	return r.writeACL(noReaders)
}

func putObjectACL(r *request) error {
	readers, err := r.readACL()
	if err != nil {
		return err
	}
	update := &object.UpdateVersion{IsPrivate: new(readers == noReaders)}
	if readers == policyReaders {
		version, err := r.getVersion()
		if err != nil {
			return err
		}
		if version.Attributes.IsPrivate || version.Attributes.IsPublic {
			// s3cmd continues after this code, so its copy keeps the ACL that the user named.
			return errNotImplemented.WithMessage("Grantee %q cannot replace the object's own ACL. Use private or public-read.", policyGranteeID)
		}
		update.IsPrivate = nil
	}
	if readers == allReaders {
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
