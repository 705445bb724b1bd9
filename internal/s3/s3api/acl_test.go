package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestPrivateObjectInPublicBucketNeedsItsKey(t *testing.T) {
	root := newFixture(t)
	anonymous, bob := root.withKey(nil), root.withKey(&cluster.AccessKey{Prefixes: []string{"bob/"}})
	root.requireSuccess("PUT", "/photos?acl", "", aclHeader, "public-read")
	requirePrivate := func() {
		root.requireContents("a", "data")
		require.NotContains(t, root.requireSuccess("GET", "/photos/a?acl", "").body, allUsersURI)
		bob.requireCode("AccessDenied", "PUT", "/photos/bob/a", "", copySourceHeader, "photos/a")
		for _, caller := range []*fixture{anonymous, bob} {
			caller.requireCode("AccessDenied", "GET", "/photos/a", "", "If-None-Match", "*")
			caller.requireCode("AccessDenied", "GET", "/photos/a", "", "Range", "bytes=9-")
			require.Equal(t, 403, caller.send("HEAD", "/photos/a", "").status)
		}
	}
	root.requireSuccess("PUT", "/photos/a", "data", aclHeader, "private")
	requirePrivate()
	root.requireSuccess("PUT", "/photos/a?acl", "", aclHeader, "public-read")
	anonymous.requireSuccess("GET", "/photos/a", "")
	bob.requireSuccess("PUT", "/photos/bob/a", "", copySourceHeader, "photos/a")
	root.requireSuccess("PUT", "/photos/a?acl", "", aclHeader, "private")
	requirePrivate()
	anonymous.requireCode("NoSuchBucket", "DELETE", "/absent/a", "")
}

func TestOnlyGrantsOfCannedACLsAreAccepted(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	privateDocument := f.requireSuccess("GET", "/photos?acl", "").body
	f.requireSuccess("PUT", "/photos?acl", "", aclHeader, "public-read")
	publicDocument := f.requireSuccess("GET", "/photos?acl", "").body
	for _, document := range []string{publicDocument, privateDocument} {
		for _, target := range []string{"/photos/a?acl", "/photos?acl"} {
			f.requireSuccess("PUT", target, document)
			expected := document
			if document == publicDocument && target == "/photos/a?acl" {
				// The bucket is public, so the object stores no ACL.
				expected = strings.Replace(document, "</AccessControlList>", `<Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">`+
					"<ID>inherited-public</ID><DisplayName>inherited-public</DisplayName></Grantee><Permission>READ</Permission></Grant></AccessControlList>", 1)
			}
			require.Equal(t, expected, f.requireSuccess("GET", target, "").body)
		}
	}
	for _, replacement := range [][2]string{{"READ", "WRITE"}, {"AllUsers", "AuthenticatedUsers"}, {ownerID, "other"}, {"<Owner><ID>", "<Owner><ID>other"}, {"Group", "CanonicalUser"}} {
		f.requireCode("NotImplemented", "PUT", "/photos?acl", strings.ReplaceAll(publicDocument, replacement[0], replacement[1]))
	}
	f.requireCode("InvalidArgument", "PUT", "/photos?acl", "", aclHeader, "public-ready")
	f.requireCode("InvalidRequest", "PUT", "/photos?acl", privateDocument, aclHeader, "public-read")
}
