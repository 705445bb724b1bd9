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
	root.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL)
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
			require.Equal(t, document, f.requireSuccess("GET", target, "").body)
		}
	}
	for _, replacement := range [][2]string{{"READ", "WRITE"}, {"AllUsers", "AuthenticatedUsers"}, {ownerID, "other"}, {"<Owner><ID>", "<Owner><ID>other"}, {"Group", "CanonicalUser"}} {
		f.requireCode("NotImplemented", "PUT", "/photos?acl", strings.ReplaceAll(publicDocument, replacement[0], replacement[1]))
	}
	f.requireCode("InvalidArgument", "PUT", "/photos?acl", "", aclHeader, "public-ready")
	f.requireCode("InvalidRequest", "PUT", "/photos?acl", privateDocument, aclHeader, "public-read")
}

func (f *fixture) requireBucketACL(expected string) {
	f.t.Helper()
	require.Equal(f.t, expected, f.requireSuccess("GET", "/photos?acl", "").header.Get(storedACLHeader))
}

func TestBucketACLAllowsOnlyListing(t *testing.T) {
	f := newFixture(t)
	anonymous := f.withKey(nil)
	f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicReadACL)
	f.requireBucketACL(publicListACL)
	f.requireSuccess("PUT", "/photos/plain", "data")
	require.Contains(t, anonymous.requireSuccess("GET", "/photos", "").body, "<Key>plain</Key>")
	f.requirePublic("plain", false)
	anonymous.requireCode("NoSuchKey", "GET", "/photos/absent", "")

	f.requireSuccess("PUT", "/videos", "", aclHeader, publicReadACL)
	f.requireSuccess("PUT", "/videos", "", aclHeader, publicReadACL)
	f.requireCode("BucketAlreadyOwnedByYou", "PUT", "/videos", "")
	f.requireSuccess("PUT", "/videos/plain", "data")
	anonymous.requireSuccess("GET", "/videos", "")
	anonymous.requireCode("AccessDenied", "GET", "/videos/plain", "")
}

func TestCreateBucketConfirmsOnlyTheACLThatTheBucketHas(t *testing.T) {
	for stored, other := range map[string]string{publicListACL: publicObjectsACL, publicObjectsACL: publicListACL} {
		f := newFixture(t)
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, stored)
		f.requireSuccess("PUT", "/photos", "", aclHeader, stored)
		f.requireSuccess("PUT", "/photos", "", aclHeader, publicReadACL)
		f.requireCode("BucketAlreadyOwnedByYou", "PUT", "/photos", "", aclHeader, other)
		f.requireBucketACL(stored)
	}
}

// During a rolling upgrade, a load balancer gives a client's read and write of an ACL to different releases.
func TestObjectACLDocumentIsExchangedWithVersion3(t *testing.T) {
	f := newFixture(t)
	f.setClusterVersion(cluster.Version3)
	f.requireSuccess("PUT", "/photos?policy", samplePolicy)
	for _, key := range []string{"plain", "public/copy"} {
		f.requireSuccess("PUT", "/photos/"+key, "data")
	}
	document := f.requireSuccess("GET", "/photos/plain?acl", "").body
	require.Contains(t, document, "<ID>inherited-private</ID>")

	f.setClusterVersion(cluster.Version4)
	require.NotContains(t, f.requireSuccess("GET", "/photos/plain?acl", "").body, "inherited-private")
	for key, expectedACL := range map[string]string{"plain": "none", "public/copy": privateACL} {
		f.requireSuccess("PUT", "/photos/"+key+"?acl", document)
		require.Equal(t, expectedACL, f.requireSuccess("HEAD", "/photos/"+key+"?x-kavrel-acl", "").header.Get(storedACLHeader))
	}
}

func TestObjectACLIsStoredInAnyBucketAndNeedsItsRight(t *testing.T) {
	for _, bucketACL := range []string{publicListACL, publicObjectsACL} {
		f := newFixture(t)
		writer, publisher := f.withKey(&cluster.AccessKey{}), f.withKey(&cluster.AccessKey{CanPublish: true})
		f.requireSuccess("PUT", "/photos?acl&x-kavrel-policy", samplePolicy, aclHeader, bucketACL)
		writer.requireSuccess("PUT", "/photos/public/b", "data")
		for _, target := range []string{"/photos/public/a", "/photos/public/b?acl"} {
			require.Contains(t, writer.requireCode("AccessDenied", "PUT", target, "", aclHeader, publicReadACL).body, "--publish")
			publisher.requireCode("InvalidArgument", "PUT", target, "", aclHeader, bucketACL)
			publisher.requireSuccess("PUT", target, "", aclHeader, publicReadACL)
		}
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, privateACL)
		f.requireSuccess("DELETE", "/photos?policy", "")
		f.requirePublic("public/a", true)
		f.requirePublic("public/b", true)
	}
}

func TestPublicBucketOfVersion3KeepsItsGrantUntilItsACLIsReplaced(t *testing.T) {
	for _, replacement := range []string{privateACL, publicListACL} {
		f := newFixture(t)
		f.setClusterVersion(cluster.Version3)
		f.requireCode("NotImplemented", "PUT", "/photos?acl", "", aclHeader, publicListACL)
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicReadACL)
		require.False(t, f.backend.GetMap().Buckets[bucketName].IsPublicList)
		f.requireSuccess("PUT", "/photos/plain", "data")
		f.requireSuccess("PUT", "/photos/secret", "data", aclHeader, privateACL)

		f.setClusterVersion(cluster.Version4)
		f.requireSuccess("PUT", "/photos", "", aclHeader, publicReadACL)
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicReadACL)
		f.requireSuccess("DELETE", "/photos?policy", "")
		f.requireBucketACL(publicObjectsACL)
		f.requirePublic("plain", true)
		f.requirePublic("secret", false)

		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, replacement)
		f.requireBucketACL(replacement)
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicReadACL)
		f.requirePublic("plain", false)
	}
}
