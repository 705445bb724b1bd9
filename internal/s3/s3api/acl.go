package s3api

import (
	"cmp"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// ownerID names the one account that owns every bucket and object.
	ownerID         = "kavrel"
	privateACL      = "private"
	publicReadACL   = "public-read"
	storedACLHeader = "X-Kavrel-Acl"
	allUsersURI     = "http://acs.amazonaws.com/groups/global/AllUsers"
	// policyWithACLParameter makes PutBucketAcl set the policy in its body too.
	policyWithACLParameter = "x-kavrel-policy"
	// These grantees mark the ACL of an object that has none of its own. They differ, so that a client which adds or
	// removes the grant to all users can be told from one that writes the document back.
	inheritedPublicID  = "inherited-public"
	inheritedPrivateID = "inherited-private"
)

// aclReaders says who, besides the owner, an ACL lets read.
type aclReaders uint8

const (
	noReaders aclReaders = iota
	// inheritedPublicReaders is the ACL of an object that has none of its own and is public by its bucket. A client
	// that writes it back, or onto a copy, thus neither hides nor publishes anything.
	inheritedPublicReaders
	// inheritedPrivateReaders is the ACL of any other object that has none of its own. It changes only a public object.
	inheritedPrivateReaders
	// bucketReaders stands for the bucket-owner-* ACLs, which restrict nothing that the bucket allows.
	bucketReaders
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
	if readers == allReaders || readers == inheritedPublicReaders {
		grants = append(grants, grant{grantee{schemaNamespace, "Group", nil, allUsersURI}, "READ"})
	}
	grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", newOwner(), ""}, "FULL_CONTROL"})
	// This grant is last, so that the others have the indexes that clients expect.
	if id := map[aclReaders]string{inheritedPublicReaders: inheritedPublicID, inheritedPrivateReaders: inheritedPrivateID}[readers]; id != "" {
		grants = append(grants, grant{grantee{schemaNamespace, "CanonicalUser", &owner{id, id}, ""}, "READ"})
	}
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
	case cannedACL == privateACL || cannedACL == publicReadACL:
		return getACLReaders(cannedACL == publicReadACL), nil
	default:
		return bucketReaders, nil
	}
}

// parseGrants accepts only the documents that writeACL produces, with their grants in any order.
func parseGrants(data []byte) (aclReaders, error) {
	var isPublicRead, wasPublic, wasPrivate bool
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
		case matches("CanonicalUser", inheritedPublicID, "", "READ"):
			wasPublic = true
		case matches("CanonicalUser", inheritedPrivateID, "", "READ"):
			wasPrivate = true
		default:
			isSupported = false
		}
	}
	if !isSupported || !hasOwnerGrant {
		return noReaders, errNotImplemented.WithMessage("Only the owner %q and the grants of the canned ACLs private and public-read are implemented.", ownerID)
	}
	switch {
	case isPublicRead && wasPublic:
		return inheritedPublicReaders, nil
	case !isPublicRead && wasPrivate:
		return inheritedPrivateReaders, nil
	}
	return getACLReaders(isPublicRead), nil
}

func getBucketACL(r *request) error { return r.writeACL(getACLReaders(r.bucket.IsPublicRead)) }

func putBucketACL(r *request) error {
	if r.query.Has(policyWithACLParameter) {
		return putBucketPolicy(r)
	}
	readers, err := r.readACL()
	if err != nil {
		return err
	}
	if readers == inheritedPublicReaders {
		return errNotImplemented.WithMessage("Grantee %q applies only to objects.", inheritedPublicID)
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
		return r.writeACL(noReaders)
	case version.Attributes.IsPublic:
		return r.writeACL(allReaders)
	case r.bucket.IsKeyPublic(r.key):
		return r.writeACL(inheritedPublicReaders)
	}
	return r.writeACL(inheritedPrivateReaders)
}

func putObjectACL(r *request) error {
	readers, err := r.readACL()
	if err != nil {
		return err
	}
	update := &object.UpdateVersion{IsPrivate: new(readers != allReaders)}
	if readers != noReaders && readers != allReaders {
		version, err := r.getVersion()
		switch {
		case err != nil:
			return r.failVersionUpdate(err)
		case readers == inheritedPublicReaders && (version.Attributes.IsPrivate || version.Attributes.IsPublic):
			// s3cmd continues after this code, so its copy keeps the ACL that the user named.
			return r.failVersionUpdate(errNotImplemented.WithMessage("Grantee %q cannot replace the object's own ACL. Use private or public-read.", inheritedPublicID))
		case version.Attributes.IsPublic, readers == inheritedPrivateReaders && r.bucket.IsKeyPublic(r.key):
			// The request has no grant to all users, so the object becomes private.
		default:
			update.IsPrivate = nil
		}
	}
	if readers == allReaders {
		if update.IsPublic, err = r.preparePublicRead(); err != nil {
			return err
		}
	}
	return r.updateVersion(http.StatusOK, update)
}

// setStoredACLHeader names a version's own ACL on request.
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
