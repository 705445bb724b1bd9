package s3api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

const (
	// ownerID names the one account that owns every bucket and object.
	ownerID         = policy.AccountID
	privateACL      = "private"
	publicReadACL   = "public-read"
	storedACLHeader = "X-Kavrel-Acl"
	allUsersURI     = "http://acs.amazonaws.com/groups/global/AllUsers"
	// storedACLParameter makes GetObject and HeadObject send storedACLHeader.
	storedACLParameter = "x-kavrel-acl"
	// policyWithACLParameter makes PutBucketAcl set the policy in its body too.
	policyWithACLParameter = "x-kavrel-policy"
	// inheritedPublicID marks the ACL of an object that has none of its own and is public by its bucket.
	inheritedPublicID = "inherited-public"
	// inheritedPrivateID marks any other object without an ACL for nodes of version 3, which store ownerDocument as private.
	// A client can read an ACL from one release and write it to the other.
	inheritedPrivateID = "inherited-private"
)

// These canned ACLs are extensions for buckets. Each names one of the two states that public-read can stand for.
const (
	// publicListACL is cluster.Bucket.IsPublicList.
	publicListACL = "public-list"
	// publicObjectsACL is cluster.Bucket.IsPublicRead.
	publicObjectsACL = "public-read-objects"
)

// These stand for the ACL documents that equal no canned ACL.
const (
	// ownerDocument grants nothing to others. Clients write it back for any object that is not public, so unlike the
	// canned ACL private it must not exclude such an object from a later policy.
	ownerDocument = "owner document"
	// inheritedDocument has inheritedPublicID beside the grant to all users. Written back, or onto a copy, it changes nothing.
	inheritedDocument = "inherited document"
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
	case privateACL, publicReadACL, publicListACL, publicObjectsACL, "bucket-owner-read", "bucket-owner-full-control":
		return nil
	case "public-read-write", "authenticated-read", "aws-exec-read", "log-delivery-write":
		return errNotImplemented.WithMessage("Canned ACL %q is not implemented.", value)
	}
	return object.ErrInvalidArgument.WithMessage("Canned ACL %q is unknown.", value)
}

// checkObjectACL refuses a value of x-amz-acl that passes checkCannedACL and applies only to buckets.
func checkObjectACL(value string) error {
	if value == publicListACL || value == publicObjectsACL {
		return object.ErrInvalidArgument.WithMessage("Canned ACL %q applies only to buckets.", value)
	}
	return nil
}

// writeACL responds with the owner's grant, the one to all users if isPublic, and one to markerID unless it is empty.
func (r *request) writeACL(isPublic bool, markerID string) error {
	const schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
	var grants []grant
	if isPublic {
		grants = append(grants, grant{grantee{schemaNamespace, "Group", nil, allUsersURI}, "READ"})
	}
	grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", newOwner(), ""}, "FULL_CONTROL"})
	// This grant is last, so that the others have the indexes that clients expect.
	if markerID != "" {
		grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", &owner{markerID, markerID}, ""}, "READ"})
	}
	return r.writeXML("AccessControlPolicy", struct {
		Owner  *owner
		Grants []grant `xml:"AccessControlList>Grant"`
	}{newOwner(), grants})
}

// readACL returns the request's x-amz-acl, or the result of parseGrants.
func (r *request) readACL() (string, error) {
	data, err := r.readBody(maxConfigurationBytes, r.http.Header)
	switch cannedACL := r.getHeader(aclHeader); {
	case err != nil:
		return "", err
	case cannedACL == "":
		return parseGrants(data)
	case len(data) > 0:
		return "", object.ErrInvalidRequest.WithMessage("The request has both x-amz-acl and a body.")
	default:
		return cannedACL, nil
	}
}

// parseGrants is the inverse of writeACL. It accepts the grants in any order.
func parseGrants(data []byte) (acl string, err error) {
	var isPublicRead, isInherited bool
	var document aclRequest
	if err := decodeXML(data, &document); err != nil {
		return "", err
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
		case matches("CanonicalUser", inheritedPublicID, "", "READ"):
			isInherited = true
		case matches("CanonicalUser", inheritedPrivateID, "", "READ"):
		default:
			isSupported = false
		}
	}
	if !isSupported || !hasOwnerGrant {
		return "", errNotImplemented.WithMessage("Only the owner %q and the grants of the canned ACLs private and public-read are implemented.", ownerID)
	}
	switch {
	case !isPublicRead:
		return ownerDocument, nil
	case isInherited:
		return inheritedDocument, nil
	}
	return publicReadACL, nil
}

func getBucketACL(r *request) error {
	switch {
	case r.bucket.IsPublicRead:
		r.setHeader(storedACLHeader, publicObjectsACL)
	case r.bucket.IsPublicList:
		r.setHeader(storedACLHeader, publicListACL)
	default:
		r.setHeader(storedACLHeader, privateACL)
	}
	return r.writeACL(r.bucket.IsListable(), "")
}

func putBucketACL(r *request) error {
	if r.query.Has(policyWithACLParameter) {
		return putBucketPolicy(r)
	}
	acl, err := r.readACL()
	if err != nil {
		return err
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error { return r.setBucketACL(bucket, acl) })
}

// setBucketACL stores a result of readACL in bucket.
func (r *request) setBucketACL(bucket *cluster.Bucket, acl string) error {
	switch acl {
	case inheritedDocument:
		return errNotImplemented.WithMessage("Grantee %q applies only to objects.", inheritedPublicID)
	case publicListACL:
		if err := r.checkClusterVersion(cluster.Version4, "The ACL public-list"); err != nil {
			return err
		}
	case publicReadACL:
		// A tool that applies the bucket's ACL again must hide nothing, and nodes of version 3 know only IsPublicRead.
		if acl = publicListACL; bucket.IsPublicRead || !r.hasClusterVersion(cluster.Version4) {
			acl = publicObjectsACL
		}
	}
	if refusal := r.checkPublicACLAllowed(bucket); refusal != nil && (acl == publicListACL || acl == publicObjectsACL) {
		return r.refuseAttempt(refusal)
	}
	bucket.IsPublicList, bucket.IsPublicRead = acl == publicListACL, acl == publicObjectsACL
	return nil
}

// changesBucketACL reports whether setBucketACL would give bucket another state.
func (r *request) changesBucketACL(bucket *cluster.Bucket, acl string) bool {
	changed := *bucket
	return r.setBucketACL(&changed, acl) != nil || changed.IsPublicList != bucket.IsPublicList || changed.IsPublicRead != bucket.IsPublicRead
}

func getObjectACL(r *request) error {
	version, err := r.getVersion()
	switch {
	case err != nil:
		return err
	case version.Attributes.IsPublic:
		return r.writeACL(true, "")
	case r.isPublic(version):
		// s3cmd makes an object private only by removing the grant to all users.
		return r.writeACL(true, inheritedPublicID)
	case !version.Attributes.IsPrivate && !r.hasClusterVersion(cluster.Version4):
		return r.writeACL(false, inheritedPrivateID)
	}
	return r.writeACL(false, "")
}

func putObjectACL(r *request) error {
	acl, err := r.readACL()
	if err = cmp.Or(err, checkObjectACL(acl)); err != nil {
		return err
	}
	update := &object.UpdateVersion{}
	switch {
	case acl == publicReadACL:
		if err := r.preparePublicRead(); err != nil {
			return err
		}
		update.IsPrivate, update.IsPublic = new(false), true
	case acl == privateACL, acl == ownerDocument && r.requireUnchanged("public access", r.isPublicByBucket):
		update.IsPrivate = new(true)
	case acl == inheritedDocument:
		update.ACLRule = object.RequireNoACL
	default:
		// The bucket-owner-* ACLs restrict nothing that the bucket allows.
		update.ACLRule = object.EndPublicACL
	}
	if update.ACLRule != 0 && !r.hasClusterVersion(cluster.Version5) {
		// A shard of an earlier version does not know the rule.
		version, err := r.getVersion()
		if err != nil {
			return r.failVersionUpdate(err)
		}
		var failure *object.Error
		if update, failure = update.ResolveACLRule(&version.Attributes); failure != nil {
			return r.failVersionUpdate(failure)
		}
	}
	err = r.updateVersion(http.StatusOK, update)
	if errors.Is(err, object.ErrNoSuchKey) || errors.Is(err, object.ErrMethodNotAllowed) {
		// This only sets deleteMarkerHeader. The ID could be that of a later marker than the refusal has met.
		_, _ = r.getVersion()
		r.responseHeader.Del(versionIDHeader)
	}
	return err
}

// isPublicByBucket reports whether bucket lets everyone read r.key while that has no ACL of its own.
func (r *request) isPublicByBucket(bucket *cluster.Bucket) bool {
	resource := r.newResource(r.key)
	resource.Bucket, resource.ACL = bucket, policy.NoACL
	return r.authorizePrincipal(policy.Principal{}, policy.GetObject, resource) != policy.Denied
}

// setStoredACLHeader names a version's own ACL on request.
func (r *request) setStoredACLHeader(attributes *object.Attributes) {
	switch {
	case !r.query.Has(storedACLParameter):
	case attributes.IsPrivate:
		r.setHeader(storedACLHeader, privateACL)
	case attributes.IsPublic:
		r.setHeader(storedACLHeader, publicReadACL)
	default:
		r.setHeader(storedACLHeader, "none")
	}
}
