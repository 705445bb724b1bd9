package s3api

import (
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

const wholeBucket = `"Resource":["ARN:photos","ARN:photos/*"]`

// buildPolicy expands "ARN:" in statements, which are the members of JSON objects.
func buildPolicy(statements ...string) string {
	return strings.ReplaceAll(`{"Version":"2012-10-17","Statement":[{`+strings.Join(statements, "},{")+`}]}`, "ARN:", "arn:aws:s3:::")
}

func (f *fixture) setPolicy(statements ...string) {
	f.t.Helper()
	f.requireSuccess("PUT", "/photos?policy", buildPolicy(statements...))
}

func (f *fixture) startUpload(key string, header ...string) (target string) {
	body := f.requireSuccess("POST", "/photos/"+key+"?uploads", "", header...).body
	return "/photos/" + key + "?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(body)[1]
}

func buildCompletion(part testResponse) string {
	return "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + part.header.Get("ETag") + "</ETag></Part></CompleteMultipartUpload>"
}

func TestDenyReachesEveryOperation(t *testing.T) {
	root := newFixture(t)
	callers := []*fixture{root.withKey(&cluster.AccessKey{CanConfigure: true}), root.withKey(nil)}
	root.setPolicy(`"Effect":"Allow","Principal":"*","Action":"*",`+wholeBucket, `"Effect":"Deny","Principal":"*","Action":"*",`+wholeBucket)
	for _, caller := range callers {
		for _, entry := range listRoutes() {
			// These name no existing bucket, or are authorized by their bodies.
			if entry.flags&skipsAuthorization == 0 && entry.resource != serviceResource && entry.name != "CreateBucket" && entry.name != "DeleteObjects" {
				require.Equal(t, http.StatusForbidden, caller.sendRoute(entry, "").status, entry.name)
			}
		}
		require.Contains(t, caller.send("POST", "/photos?delete", "<Delete><Object><Key>a</Key></Object></Delete>").body, "<Code>AccessDenied")
	}
	root.requireSuccess("PUT", "/other", "")
	root.requireCode("AccessDenied", "PUT", "/other/a", "", copySourceHeader, "photos/a")
	root.requireSuccess("DELETE", "/photos?policy", "")
}

func TestAllowForEveryoneReadsNoPrivateObjectAndChangesNoSetting(t *testing.T) {
	root := newFixture(t)
	anonymous := root.withKey(nil)
	root.setPolicy(`"Effect":"Allow","Principal":"*","Action":"s3:*",` + wholeBucket)
	anonymous.requireSuccess("PUT", "/photos/plain", "data")
	root.requireSuccess("PUT", "/photos/secret", "data", aclHeader, privateACL)
	for _, query := range []string{"", "?versionId=null", "?tagging", "?acl", "?attributes"} {
		header := map[string][]string{"?attributes": {"X-Amz-Object-Attributes", "ETag"}}[query]
		anonymous.requireSuccess("GET", "/photos/plain"+query, "", header...)
		anonymous.requireCode("AccessDenied", "GET", "/photos/secret"+query, "", header...)
	}
	anonymous.requireCode("AccessDenied", "GET", root.startUpload("secret", aclHeader, privateACL), "")
	anonymous.startUpload("plain")
	for _, query := range []string{"", "?versions", "?uploads"} {
		listing := anonymous.requireSuccess("GET", "/photos"+query, "").body
		require.Contains(t, listing, "plain")
		require.NotContains(t, listing, "secret")
	}
	anonymous.requireCode("AccessDenied", "PUT", "/photos/copy", "", copySourceHeader, "photos/secret")
	anonymous.requireCode("AccessDenied", "PUT", "/photos/secret?acl", "", aclHeader, publicReadACL)
	for _, entry := range listRoutes() {
		if entry.action.ConfiguresBucket() {
			require.Equal(t, http.StatusForbidden, anonymous.sendRoute(entry, "").status, entry.name)
		}
	}
}

func TestBucketPolicyGrantsANamedKey(t *testing.T) {
	root, key := newFixture(t), &cluster.AccessKey{Buckets: []string{"other"}}
	guest := root.withKey(key)
	guest.requireCode("AccessDenied", "PUT", "/photos/inbox/a", "data")
	root.setPolicy(`"Effect":"Allow","Principal":{"AWS":"` + policy.KeyARNPrefix + key.ID + `"},"Action":"s3:PutObject","Resource":"ARN:photos/inbox/*"`)
	guest.requireSuccess("PUT", "/photos/inbox/a", "data")
	guest.requireCode("AccessDenied", "PUT", "/photos/a", "data")
	guest.requireCode("AccessDenied", "GET", "/photos/inbox/a", "")
	require.Contains(t, root.requireSuccess("GET", "/photos?policyStatus", "").body, "<IsPublic>false")
	// The first attempt may have preceded the policy's change.
	guest.requireCode("ServiceUnavailable", "PUT", "/photos/a", "data", "Amz-Sdk-Request", "attempt=2")
}

func TestOnlyTrustedProxyForwardsAddressAndScheme(t *testing.T) {
	for proxies, expectedCodes := range map[string][4]string{
		"127.0.0.0/8":  {"", "AccessDenied", "AccessDenied", "AccessDenied"},
		"192.0.2.0/24": {"AccessDenied", "AccessDenied", "AccessDenied", "AccessDenied"},
	} {
		f := newFixture(t, func(config *Config) { config.TrustedProxies = []netip.Prefix{netip.MustParsePrefix(proxies)} })
		f.setPolicy(`"Effect":"Allow","Principal":"*","Action":"s3:ListBucket","Resource":"ARN:photos",` +
			`"Condition":{"IpAddress":{"aws:SourceIp":"198.51.100.0/24"},"Bool":{"aws:SecureTransport":true}}`)
		for index, forwarded := range [][2]string{
			{"203.0.113.1, 198.51.100.1:80, 127.0.0.2", "https"}, {"198.51.100.1, 203.0.113.1", "https"}, {"198.51.100.1, unknown", "https"}, {"198.51.100.1", "https, http"},
		} {
			f.withKey(nil).requireCode(expectedCodes[index], "GET", "/photos", "", "X-Forwarded-For", forwarded[0], "X-Forwarded-Proto", forwarded[1])
		}
	}
}

func TestPublicAccessBlockAndOwnershipOverrideGrants(t *testing.T) {
	f := newFixture(t)
	const publicRead = `"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"ARN:photos/b"`
	setBlock := func(name string) {
		f.requireSuccess("PUT", "/photos?publicAccessBlock", "<PublicAccessBlockConfiguration><"+name+">true</"+name+"></PublicAccessBlockConfiguration>")
	}
	requireAccess := func(byACL, byPolicy bool) {
		t.Helper()
		f.requirePublic("a", byACL)
		f.requirePublic("b", byPolicy)
	}
	f.requireSuccess("PUT", "/photos/a", "data", aclHeader, publicReadACL)
	f.requireSuccess("PUT", "/photos/b", "data")
	f.setPolicy(publicRead)
	setBlock("BlockPublicAcls")
	requireAccess(true, true)
	f.requireCode("AccessDenied", "PUT", "/photos/c", "data", aclHeader, publicReadACL)
	f.requireCode("AccessDenied", "PUT", "/photos?acl", "", aclHeader, publicReadACL)
	setBlock("IgnorePublicAcls")
	requireAccess(false, true)
	setBlock("RestrictPublicBuckets")
	requireAccess(true, false)
	setBlock("BlockPublicPolicy")
	f.requireCode("AccessDenied", "PUT", "/photos?policy", buildPolicy(publicRead+`,"Condition":{"IpAddress":{"aws:SourceIp":"0.0.0.0/1"}}`))
	f.setPolicy(publicRead + `,"Condition":{"IpAddress":{"aws:SourceIp":"127.0.0.0/8"}}`)
	f.requireSuccess("PUT", "/photos?ownershipControls", "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>")
	requireAccess(false, true)
	f.requireCode("AccessControlListNotSupported", "PUT", "/photos/c", "data", aclHeader, publicReadACL)
}

func TestRequiredEncryptionAllowsMultipartUpload(t *testing.T) {
	f := newFixture(t)
	f.setPolicy(`"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"ARN:photos/*","Condition":{"Null":{"s3:x-amz-server-side-encryption":true}}`)
	f.requireCode("AccessDenied", "PUT", "/photos/a", "data", encryptionHeader, "")
	f.requireCode("AccessDenied", "POST", "/photos/a?uploads", "")
	target := f.startUpload("a", encryptionHeader, encryptionAlgorithm)
	completion := f.requireSuccess("POST", target, buildCompletion(f.requireSuccess("PUT", target+"&partNumber=1", "data")))
	require.Equal(t, encryptionAlgorithm, completion.header.Get(encryptionHeader))
}

func TestOnlyPublisherContinuesPublicUpload(t *testing.T) {
	root := newFixture(t)
	writer, publisher := root.withKey(&cluster.AccessKey{}), root.withKey(&cluster.AccessKey{CanPublish: true})
	target := publisher.startUpload("a", aclHeader, publicReadACL)
	completion := buildCompletion(publisher.requireSuccess("PUT", target+"&partNumber=1", "data"))
	writer.requireCode("AccessDenied", "PUT", target+"&partNumber=1", "other")
	writer.requireCode("AccessDenied", "POST", target, completion)
	publisher.requireSuccess("POST", target, completion)
	writer.requireSuccess("PUT", publisher.startUpload("b")+"&partNumber=1", "data")
}

func TestVersion3StoresNoNewSetting(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.backend.updateMap(func(m *cluster.Map) error { m.ClusterVersion = cluster.Version3; return nil }))
	for target, body := range map[string]string{
		"?policy":                                buildPolicy(`"Effect":"Deny","Principal":"*","Action":"*",` + wholeBucket),
		"?publicAccessBlock":                     "<PublicAccessBlockConfiguration/>",
		"?ownershipControls":                     "<OwnershipControls><Rule><ObjectOwnership>ObjectWriter</ObjectOwnership></Rule></OwnershipControls>",
		"?encryption":                            "<ServerSideEncryptionConfiguration/>",
		"/a?x-amz-server-side-encryption=AES256": "data",
	} {
		require.Contains(t, f.requireCode("NotImplemented", "PUT", "/photos"+target, body).body, "Finish the upgrade")
	}
}

func TestDenyCoversEverySpellingOfAStorageClass(t *testing.T) {
	f := newFixture(t)
	f.setPolicy(`"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"ARN:photos/*","Condition":{"StringEquals":{"s3:x-amz-storage-class":"STANDARD_IA"}}`)
	f.requireSuccess("PUT", "/photos/a", "data", storageClassHeader, "standard")
	for _, class := range []string{"standard_ia", "GLACIER", "onezone_ia"} {
		f.requireCode("AccessDenied", "PUT", "/photos/a", "data", storageClassHeader, class)
	}
	f.setPolicy(`"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"ARN:photos/*","Condition":{"StringNotEquals":{"s3:x-amz-storage-class":"GLACIER"}}`)
	f.requireSuccess("PUT", "/photos/a", "data", storageClassHeader, "GLACIER")
	f.requireCode("AccessDenied", "PUT", "/photos/a", "data", storageClassHeader, "STANDARD_IA")
}

func TestAttributesNeedTheRightToReadTheVersion(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	for action, expectedCodes := range map[string][2]string{"s3:GetObject": {"AccessDenied", ""}, "s3:GetObjectVersion": {"", "AccessDenied"}} {
		f.setPolicy(`"Effect":"Deny","Principal":"*","Action":"` + action + `","Resource":"ARN:photos/*"`)
		f.requireCode(expectedCodes[0], "GET", "/photos/a?attributes", "", "X-Amz-Object-Attributes", "ETag")
		f.requireCode(expectedCodes[1], "GET", "/photos/a?attributes&versionId=null", "", "X-Amz-Object-Attributes", "ETag")
	}
}

func TestListAllMyBucketsNeedsNoRightInABucket(t *testing.T) {
	root := newFixture(t)
	root.requireSuccess("PUT", "/other", "")
	key := &cluster.AccessKey{Buckets: []string{bucketName}, Policy: buildPolicy(`"Effect":"Allow","Action":"s3:ListAllMyBuckets","Resource":"*"`)}
	listing := root.withKey(key).requireSuccess("GET", "/", "").body
	require.Contains(t, listing, "<Name>photos<")
	require.NotContains(t, listing, "<Name>other<")
}
