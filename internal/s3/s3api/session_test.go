package s3api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/token"
)

var ownPrefixPolicy = buildPolicy(`"Effect":"Allow","Action":"s3:*","Resource":"ARN:photos/${aws:username}/*"`)

// assumeRole returns a fixture that signs with a session of f's key, and the header that its requests need.
func (f *fixture) assumeRole(subject string) (session *fixture, header []string) {
	provider := &credentials.STSAssumeRole{Client: f.httpClient, STSEndpoint: f.endpoint, Options: credentials.STSAssumeRoleOptions{
		AccessKey: f.signer.AccessKeyID, SecretKey: f.signer.Secret, RoleSessionName: subject, Policy: ownPrefixPolicy,
	}}
	value, err := credentials.New(provider).GetWithContext(nil)
	require.NoError(f.t, err)
	session = new(*f)
	session.signer = &sigv4.Signer{AccessKeyID: value.AccessKeyID, Secret: value.SecretAccessKey}
	return session, []string{sessionTokenHeader, value.SessionToken}
}

func TestSessionReachesNoOtherPrefix(t *testing.T) {
	root := newFixture(t)
	bob, header := root.withKey(&cluster.AccessKey{CanConfigure: true}).assumeRole("bob")
	bob.requireSuccess("PUT", "/photos/bob/key", "data", header...)
	for _, entry := range listRoutes() {
		if entry.flags&skipsAuthorization == 0 && entry.name != "DeleteObjects" {
			require.Equal(t, http.StatusForbidden, bob.sendRoute(entry, "&"+sessionTokenHeader+"="+header[1]).status, entry.name)
		}
	}
	bob.requireCode("InvalidAccessKeyId", "GET", "/photos/bob/key", "")
	root.requireCode("InvalidToken", "GET", "/photos/bob/key", "", header...)
}

func TestRenewalBetweenAttemptsHasNoSecondEffect(t *testing.T) {
	root := newFixture(t)
	parent := root.withKey(&cluster.AccessKey{})
	for _, attempt := range []string{"attempt=1", "attempt=2"} {
		alice, header := parent.assumeRole("alice")
		alice.requireSuccess("PUT", "/photos/alice/a", "data",
			slices.Concat(header, []string{"If-None-Match", "*", "Amz-Sdk-Invocation-Id", "1", "Amz-Sdk-Request", attempt, "User-Agent", "Botocore/1"})...)
	}
}

func TestSessionEndsWithItsLifetimeAndItsParent(t *testing.T) {
	root, key := newFixture(t), &cluster.AccessKey{}
	parent := root.withKey(key)
	root.backend.isControlDown.Store(true)
	alice, header := parent.assumeRole("alice")
	alice.requireSuccess("PUT", "/photos/alice/a", "data", header...)
	root.backend.isControlDown.Store(false)

	now := time.Now().UnixMilli()
	expired, err := token.Issue(key, token.Session{Subject: "alice", ExpiresUnixMilli: now - 1}, now-2)
	require.NoError(t, err)
	parent.signer = &sigv4.Signer{AccessKeyID: expired.AccessKeyID, Secret: expired.SecretAccessKey}
	parent.requireCode("ExpiredToken", "GET", "/photos/alice/a", "", sessionTokenHeader, expired.SessionToken)
	parent.requireCode("ServiceUnavailable", "PUT", "/photos/alice/a", "", sessionTokenHeader, expired.SessionToken, "Amz-Sdk-Request", "attempt=2")

	require.NoError(t, root.backend.updateMap(func(m *cluster.Map) error { delete(m.AccessKeys, key.ID); return nil }))
	alice.requireCode("InvalidAccessKeyId", "GET", "/photos/alice/a", "", header...)
}

// stsClient calls a server without a network.
type stsClient struct {
	server *Server
	key    *cluster.AccessKey
}

func newSTSClient(t testing.TB) stsClient {
	backend, key := newFakeBackend(t), &cluster.AccessKey{ID: "KV1", Secret: "secret"}
	backend.GetMap().AccessKeys[key.ID] = key
	server, err := NewServer(Config{Backend: backend, RootKeys: []cluster.AccessKey{{ID: rootKeyID, Secret: rootSecret}}})
	require.NoError(t, err)
	return stsClient{server, key}
}

func (c stsClient) signRequest(t testing.TB, body string) http.Header {
	request := httptest.NewRequestWithContext(t.Context(), "POST", "/", strings.NewReader(body))
	signing := aws.Credentials{AccessKeyID: c.key.ID, SecretAccessKey: c.key.Secret}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), signing, request, sigv4.HashPayload([]byte(body)), "sts", "any", time.Now()))
	return request.Header
}

func (c stsClient) sendRequest(t testing.TB, header http.Header, body string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequestWithContext(t.Context(), "POST", "/", strings.NewReader(body)), httptest.NewRecorder()
	request.Header = header
	c.server.serveHTTP(recorder, request)
	return recorder
}

func TestSTSRefusesWhatItCannotHonor(t *testing.T) {
	client := newSTSClient(t)
	for parameters, expected := range map[string]string{
		"":                            "<SessionToken>",
		"&Policy=":                    "MalformedPolicyDocument",
		"&Policy=a&Policy=b":          "ValidationError",
		"&PolicyArns.member.1.arn=a":  "ValidationError",
		"&DurationSeconds=43201":      "ValidationError",
		"&RoleSessionName=alice/../b": "ValidationError",
		"&RoleSessionName=":           "ValidationError",
		"&Tags.member.1.Key=team":     "ValidationError",
	} {
		body := "Action=AssumeRole" + parameters
		require.Contains(t, client.sendRequest(t, client.signRequest(t, body), body).Body.String(), expected, parameters)
	}
	const body = "Action=AssumeRole&RoleSessionName=alice"
	require.Contains(t, client.sendRequest(t, client.signRequest(t, body), strings.Replace(body, "alice", "carol", 1)).Body.String(), "SignatureDoesNotMatch")
	require.Contains(t, client.sendRequest(t, http.Header{}, body).Body.String(), "MissingAuthenticationToken")
	client.key = &cluster.AccessKey{ID: rootKeyID, Secret: rootSecret}
	require.Contains(t, client.sendRequest(t, client.signRequest(t, body), body).Body.String(), "AccessDenied")
}

func FuzzSTS(f *testing.F) {
	f.Add("Action=AssumeRole&RoleSessionName=a&Policy=" + url.QueryEscape(ownPrefixPolicy))
	f.Add("Action=AssumeRoleWithWebIdentity&RoleArn=arn:aws:iam::kavrel:role/KV1")
	client := newSTSClient(f)
	f.Fuzz(func(t *testing.T, body string) {
		require.Less(t, client.sendRequest(t, client.signRequest(t, body), body).Code, http.StatusInternalServerError)
	})
}

// BenchmarkAssumeRole issues tokens with a policy over loopback. The clients share the server's cores.
func BenchmarkAssumeRole(b *testing.B) {
	client, body := newSTSClient(b), "Action=AssumeRole&RoleSessionName=alice&Policy="+url.QueryEscape(ownPrefixPolicy)
	header, server := client.signRequest(b, body), httptest.NewServer(http.HandlerFunc(client.server.serveHTTP))
	defer server.Close()
	b.SetParallelism(4)
	b.RunParallel(func(iterations *testing.PB) {
		transport := &http.Transport{}
		defer transport.CloseIdleConnections()
		for iterations.Next() {
			request, _ := http.NewRequestWithContext(b.Context(), "POST", server.URL, strings.NewReader(body))
			request.Header, request.Host = header, "example.com"
			response, err := transport.RoundTrip(request)
			if err != nil {
				b.Error(err)
				return
			}
			if data, err := io.ReadAll(response.Body); errors.Join(err, response.Body.Close()) != nil || response.StatusCode != http.StatusOK {
				b.Errorf("response %q, error %v", data, err)
				return
			}
		}
	})
}

// BenchmarkSessionCost compares a HEAD signed by a key with one signed by a session under a key, a session and a bucket policy.
func BenchmarkSessionCost(b *testing.B) {
	for _, name := range []string{"key", "session"} {
		b.Run(name, func(b *testing.B) {
			client, bucket := newSTSClient(b), &cluster.Bucket{Name: bucketName, ID: 1}
			client.server.backend.GetMap().Buckets[bucketName] = bucket
			request := httptest.NewRequestWithContext(b.Context(), "HEAD", "/photos/alice/a", nil)
			signer := &sigv4.Signer{AccessKeyID: client.key.ID, Secret: client.key.Secret}
			if now := time.Now(); name == "session" {
				issued, err := token.Issue(client.key, token.Session{Subject: "alice", Policy: ownPrefixPolicy, ExpiresUnixMilli: now.Add(time.Hour).UnixMilli()}, now.UnixMilli())
				require.NoError(b, err)
				signer, client.key.Policy = &sigv4.Signer{AccessKeyID: issued.AccessKeyID, Secret: issued.SecretAccessKey}, ownPrefixPolicy
				bucket.PolicyKind = cluster.PrivatePolicy
				bucket.Policy = buildPolicy(`"Effect":"Deny","Principal":"*","Action":"*",` + wholeBucket + `,"Condition":{"IpAddress":{"aws:SourceIp":"10.0.0.0/8"}}`)
				request.Header.Set(sessionTokenHeader, issued.SessionToken)
			}
			require.NoError(b, signer.Sign(request, sigv4.EmptyPayloadHash, time.Now()))
			for b.Loop() {
				recorder := httptest.NewRecorder()
				if client.server.serveHTTP(recorder, request); recorder.Code != http.StatusNotFound {
					b.Fatal(recorder.Body)
				}
			}
		})
	}
}

func TestAllowForEveryoneThatSelectsAKeyDoesNotWidenItsSessions(t *testing.T) {
	root, key := newFixture(t), &cluster.AccessKey{Buckets: []string{"other"}}
	parent := root.withKey(key)
	root.setPolicy(`"Effect":"Allow","Principal":"*","Action":"s3:*","Resource":"ARN:photos/*","Condition":{"StringEquals":{"aws:userid":"`+key.ID+`"}}`,
		`"Effect":"Allow","Principal":"*","Action":"s3:PutObject","Resource":"ARN:photos/inbox/*"`)
	parent.requireSuccess("PUT", "/photos/bob/a", "data")
	alice, header := parent.assumeRole("alice")
	alice.requireSuccess("PUT", "/photos/alice/a", "data", header...)
	alice.requireSuccess("PUT", "/photos/inbox/a", "data", header...)
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		alice.requireCode("AccessDenied", method, "/photos/bob/a", "", header...)
	}
}
