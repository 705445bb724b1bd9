package s3api

import (
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestOnlyTheRootKeyBypassesTheRestrictionsThatItNames(t *testing.T) {
	const all = "policy, quota,public-access-block"
	f := newFixture(t)
	f.setPolicy(`"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"ARN:photos/denied"`)
	f.requireSuccess("PUT", "/photos?publicAccessBlock", "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>")
	anonymous := f.withKey(nil)
	for target, restrictions := range map[string][2]string{
		"/photos/denied": {policyRestriction, accessBlockRestriction}, "/photos/a?x-amz-acl=public-read": {accessBlockRestriction, policyRestriction},
	} {
		f.requireSuccess("PUT", target, "data", bypassHeader, restrictions[0])
		f.requireSuccess("PUT", target, "data", bypassHeader, all)
		f.requireCode("AccessDenied", "PUT", target, "data", bypassHeader, restrictions[1])
		f.requireCode("AccessDenied", "PUT", target, "data")
		f.withKey(&cluster.AccessKey{CanConfigure: true, CanPublish: true}).requireCode("AccessDenied", "PUT", target, "data", bypassHeader, all)
		anonymous.requireCode("AccessDenied", "PUT", target, "data", bypassHeader, all)
		presigned := signer.PreSignV4(*anonymous.newRequest("PUT", target, ""), rootKeyID, rootSecret, "", region, 60)
		anonymous.requireCode("AccessDenied", "PUT", presigned.URL.RequestURI(), "data", bypassHeader, all)
	}
	presigned := signer.PreSignV2(*anonymous.newRequest("PUT", "/photos/denied", ""), rootKeyID, rootSecret, 60, false)
	anonymous.requireCode("AccessDenied", "PUT", presigned.URL.RequestURI(), "data", bypassHeader, all)
}
