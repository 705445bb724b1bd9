package s3api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestCopyOfACommittedAttemptGetsNoFinalRefusal(t *testing.T) {
	const tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	for expectedCode, endRight := range map[string]func(*fixture, *cluster.AccessKey){
		"InvalidAccessKeyId": func(f *fixture, key *cluster.AccessKey) {
			require.NoError(t, f.backend.updateMap(func(m *cluster.Map) error { delete(m.AccessKeys, key.ID); return nil }))
		},
		"AccessDenied": func(f *fixture, _ *cluster.AccessKey) {
			f.requireSuccess("PUT", "/photos?policy", `{"Statement":[{"Effect":"Deny","Principal":"*","Action":"s3:*","Resource":"arn:aws:s3:::photos/*"}]}`)
		},
	} {
		for _, idHeader := range []string{proxyRequestIDHeader, "Amz-Sdk-Invocation-Id"} {
			f, key := newFixture(t), &cluster.AccessKey{}
			caller := f.withKey(key)
			upload := caller.createUpload("large")
			requests := []struct {
				method, target, body string
				header               []string
			}{
				{"PUT", "/photos/a?x-amz-meta-name=b", "data", nil},
				{"PUT", "/photos/a?tagging", tagging, nil},
				{"PUT", "/photos/a?acl", "", []string{aclHeader, privateACL}},
				{"PUT", "/photos/b", "", []string{copySourceHeader, "photos/a"}},
				{"POST", "/photos/c?uploads", "", nil},
				{"PUT", upload + "&partNumber=2", "data", nil},
				{"POST", upload, caller.uploadOnlyPart(upload, "data"), nil},
				{"DELETE", "/photos/a", "", nil},
			}
			sendRequests := func(expectedCode, id string) {
				for _, request := range requests {
					caller.requireCode(expectedCode, request.method, request.target, request.body,
						append(request.header, idHeader, id, "Amz-Sdk-Request", "attempt=1", "User-Agent", uniqueIDAgent)...)
				}
			}
			sendRequests("", "1")
			endRight(f, key)
			sendRequests("ServiceUnavailable", "1")
			sendRequests(expectedCode, "2")
		}
	}
}

func TestRepeatedCopyHasTheHeadersOfTheFirst(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos?versioning", enabledVersioning)
	f.requireSuccess("PUT", "/photos?lifecycle",
		"<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	sourceID := f.requireSuccess("PUT", "/photos/source", "first").header.Get(versionIDHeader)
	for _, attempt := range []string{"attempt=1", "attempt=1", "attempt=2"} {
		header := f.requireSuccess("PUT", "/photos/copy", "", copySourceHeader, "photos/source",
			"Amz-Sdk-Invocation-Id", "1", "Amz-Sdk-Request", attempt, "User-Agent", uniqueIDAgent).header
		require.Equal(t, sourceID, header.Get(sourceVersionIDHeader))
		require.Contains(t, header, "X-Amz-Expiration")
		f.requireSuccess("PUT", "/photos/source", "second")
	}
}
