package s3api

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestInheritedACLOfAPublicBucketEndsWithIt(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL)
	document := f.requireSuccess("GET", "/photos/a?acl", "").body
	f.requireSuccess("PUT", "/photos?acl", "", aclHeader, privateACL)
	f.requireSuccess("PUT", "/photos/a?acl", document)
	f.requirePublic("a", false)
}

func TestOwnerDocumentEndsPublicAccessAndExcludesNoOtherObject(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	f.requireSuccess("PUT", "/photos/b", "data")
	document := f.requireSuccess("GET", "/photos/a?acl", "").body
	f.requireSuccess("PUT", "/photos/a?acl", document)

	publicGrant := "<Grant><Grantee><URI>" + allUsersURI + "</URI></Grantee><Permission>READ</Permission></Grant>"
	f.requireSuccess("PUT", "/photos/b?acl", strings.Replace(document, "<Grant>", publicGrant+"<Grant>", 1))
	f.requirePublic("b", true)
	f.requireSuccess("PUT", "/photos/b?acl", document)

	f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL)
	f.requirePublic("a", true)
	f.requirePublic("b", false)
}

func TestBucketOwnerACLOnlyEndsAnObjectsOwnPublicAccess(t *testing.T) {
	for _, acl := range []string{"bucket-owner-read", "bucket-owner-full-control"} {
		f := newFixture(t)
		f.requireSuccess("PUT", "/photos?policy", samplePolicy)
		for key, initialACL := range map[string]string{"public/a": acl, "public/b": privateACL, "c": publicReadACL} {
			f.requireSuccess("PUT", "/photos/"+key, "data", aclHeader, initialACL)
			f.requireSuccess("PUT", "/photos/"+key+"?acl", "", aclHeader, acl)
			f.requirePublic(key, initialACL == acl)
		}
	}
}

// Clients index the grants, so the owner's has the same index as without the grant to inheritedPublicID.
func TestInheritedGrantIsLast(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	for bucketACL, expected := range map[string][]string{
		privateACL: {ownerID}, publicListACL: {ownerID}, publicObjectsACL: {allUsersURI, ownerID, inheritedPublicID},
	} {
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, bucketACL)
		output, err := f.client.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: new(bucketName), Key: new("a")})
		require.NoError(t, err)
		var grantees []string
		for _, entry := range output.Grants {
			grantees = append(grantees, aws.ToString(entry.Grantee.ID)+aws.ToString(entry.Grantee.URI))
		}
		require.Equal(t, expected, grantees)
	}
}
