package policy

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func newRequest(rawQuery string, header ...string) *Request {
	parameters, _ := url.ParseQuery(rawQuery)
	request := &Request{
		SourceIP: netip.MustParseAddr("::ffff:192.0.2.7"), IsTLS: true, Time: time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC), Header: http.Header{},
		LookUpParameter: func(name string) (string, bool) { return parameters.Get(name), parameters.Has(name) },
	}
	request.Arguments = request.Header
	for index := 0; index < len(header); index += 2 {
		request.Header.Add(header[index], header[index+1])
	}
	return request
}

// buildPolicy expands "ARN:" in statements, which are the members of JSON objects.
func buildPolicy(statements ...string) []byte {
	return []byte(strings.ReplaceAll(`{"Version":"2012-10-17","Statement":[{`+strings.Join(statements, "},{")+`}]}`, "ARN:", resourceARNPrefix))
}

func parseForBucket(t testing.TB, statements ...string) *Document {
	document, err := ParseBucketPolicy(buildPolicy(statements...), "photos")
	require.NoError(t, err)
	return document
}

func parseForIdentity(t testing.TB, statements ...string) *Document {
	document, err := ParseIdentityPolicy(buildPolicy(statements...))
	require.NoError(t, err)
	return document
}

func TestEveryActionHasADescriptorAndOnlyAnUnlimitedKeyHasAll(t *testing.T) {
	root, resource := Principal{AccessKey: &cluster.AccessKey{CanConfigure: true, CanReplicate: true}}, Resource{BucketName: "photos", Key: "a"}
	require.Equal(t, Denied, Authorize(root, 0, resource))
	for action := Action(1); action < actionCount; action++ {
		require.NotEmpty(t, actions[action].name, "action %d", action)
		require.Equal(t, AllowedToPrincipal, Authorize(root, action, resource), action)
		require.Equal(t, Denied, Authorize(Principal{}, action, resource), action)
		outsider := Principal{AccessKey: &cluster.AccessKey{Buckets: []string{"videos"}, CanConfigure: true, CanReplicate: true}}
		require.Equal(t, action == ListAllMyBuckets, Authorize(outsider, action, resource) != Denied, action)
		reader, name := Principal{AccessKey: &cluster.AccessKey{IsReadOnly: true}}, actions[action].name
		isRead := strings.HasPrefix(name, "Get") || strings.HasPrefix(name, "List") || action == ConfirmBucket
		require.Equal(t, isRead, Authorize(reader, action, resource) != Denied, action)
	}
}

func TestPoliciesCombineAsInOneAWSAccount(t *testing.T) {
	const (
		target    = `"Action":"s3:GetObject","Resource":"ARN:photos/*"`
		allow     = `"Effect":"Allow",` + target
		deny      = `"Effect":"Deny",` + target
		unrelated = `"Effect":"Allow","Action":"s3:PutObject","Resource":"*"`
		everyone  = `,"Principal":"*"`
		account   = `,"Principal":{"AWS":"` + accountARN + `"}`
		ownKey    = `,"Principal":{"AWS":["` + KeyARNPrefix + `KV1"]}`
		otherKey  = `,"Principal":{"AWS":"` + KeyARNPrefix + `KV2"}`
	)
	insider, outsider := &cluster.AccessKey{ID: "KV1"}, &cluster.AccessKey{ID: "KV1", Buckets: []string{"videos"}}
	for name, testCase := range map[string]struct {
		key                                    *cluster.AccessKey
		keyPolicy, sessionPolicy, bucketPolicy []string
		expected                               Decision
	}{
		"no Allow":                           {key: outsider, bucketPolicy: []string{allow + otherKey}},
		"key policy allows":                  {key: insider, keyPolicy: []string{allow}, expected: AllowedToPrincipal},
		"key policy narrows":                 {key: insider, keyPolicy: []string{unrelated}},
		"key policy cannot widen":            {key: outsider, keyPolicy: []string{allow}},
		"Deny follows Allow":                 {key: insider, keyPolicy: []string{allow, deny}},
		"Deny precedes Allow":                {key: insider, keyPolicy: []string{deny, allow}},
		"bucket policy names the key":        {key: outsider, keyPolicy: []string{unrelated}, bucketPolicy: []string{allow + ownKey}, expected: AllowedToPrincipal},
		"bucket policy names the account":    {key: outsider, bucketPolicy: []string{allow + account}},
		"bucket policy denies the key":       {key: insider, bucketPolicy: []string{deny + ownKey}},
		"bucket policy denies the account":   {key: insider, bucketPolicy: []string{deny + account}},
		"bucket policy denies everyone":      {key: insider, bucketPolicy: []string{allow + ownKey, deny + everyone}},
		"bucket policy denies another key":   {key: insider, bucketPolicy: []string{deny + otherKey}, expected: AllowedToPrincipal},
		"key policy denies a public read":    {key: insider, keyPolicy: []string{deny}, bucketPolicy: []string{allow + everyone}},
		"session policy allows":              {key: insider, sessionPolicy: []string{allow}, expected: AllowedToPrincipal},
		"session policy narrows":             {key: insider, sessionPolicy: []string{unrelated}},
		"session policy narrows a grant":     {key: outsider, sessionPolicy: []string{unrelated}, bucketPolicy: []string{allow + ownKey}},
		"session policy cannot widen":        {key: insider, keyPolicy: []string{unrelated}, sessionPolicy: []string{allow}},
		"anonymous caller":                   {bucketPolicy: []string{allow + everyone}, expected: AllowedToEveryone},
		"anonymous caller is in no account":  {bucketPolicy: []string{allow + everyone, deny + account}, expected: AllowedToEveryone},
		"anonymous caller has no access key": {bucketPolicy: []string{allow + ownKey}},
	} {
		principal := Principal{AccessKey: testCase.key, Request: newRequest("")}
		resource := Resource{BucketName: "photos", Key: "a", ACL: NoACL}
		if testCase.keyPolicy != nil {
			principal.KeyPolicy = parseForIdentity(t, testCase.keyPolicy...)
		}
		if testCase.sessionPolicy != nil {
			principal.SessionPolicy = parseForIdentity(t, testCase.sessionPolicy...)
		}
		if testCase.bucketPolicy != nil {
			resource.Policy = parseForBucket(t, testCase.bucketPolicy...)
		}
		require.Equal(t, testCase.expected, Authorize(principal, GetObject, resource), name)
	}
}

func TestObjectACLAndBucketDecideAnonymousReads(t *testing.T) {
	const publicRead = `"Effect":"Allow","Principal":"*","Action":"s3:Get*","Resource":"ARN:photos/*"`
	const publicList = `"Effect":"Allow","Principal":"*","Action":"s3:ListBucket","Resource":"ARN:photos"`
	for name, testCase := range map[string]struct {
		bucket  cluster.Bucket
		policy  *Document
		allowed []ObjectACL
	}{
		"private":        {allowed: []ObjectACL{PublicACL}},
		"public objects": {bucket: cluster.Bucket{HasPublicObjects: true}, allowed: []ObjectACL{PublicACL, UnreadACL}},
		"list":           {bucket: cluster.Bucket{IsPublicList: true}, allowed: []ObjectACL{PublicACL, AbsentObject, UnreadACL}},
		"list and read":  {bucket: cluster.Bucket{IsPublicRead: true}, allowed: []ObjectACL{PublicACL, NoACL, AbsentObject, UnreadACL}},
		"prefix":         {bucket: cluster.Bucket{PublicPrefixes: []string{"a"}}, allowed: []ObjectACL{PublicACL, NoACL, UnreadACL}},
		"other prefix":   {bucket: cluster.Bucket{PublicPrefixes: []string{"b"}}, allowed: []ObjectACL{PublicACL}},
		"policy":         {policy: parseForBucket(t, publicRead), allowed: []ObjectACL{PublicACL, NoACL, UnreadACL}},
		"listing policy": {policy: parseForBucket(t, publicRead, publicList), allowed: []ObjectACL{PublicACL, NoACL, AbsentObject, UnreadACL}},
		"Deny":           {bucket: cluster.Bucket{IsPublicRead: true}, policy: parseForBucket(t, strings.Replace(publicRead, "Allow", "Deny", 1))},
	} {
		var allowed []ObjectACL
		resource := Resource{BucketName: "photos", Key: "a", Bucket: &testCase.bucket, Policy: testCase.policy}
		require.Equal(t, Denied, Authorize(Principal{Request: newRequest("")}, GetObjectVersion, resource), name)
		for resource.ACL = range UnreadACL + 1 {
			if Authorize(Principal{Request: newRequest("")}, GetObject, resource) == AllowedToEveryone {
				allowed = append(allowed, resource.ACL)
			}
		}
		require.Equal(t, testCase.allowed, allowed, name)
	}
}

func TestOneStatementConfinesEachSubjectToItsPrefix(t *testing.T) {
	session := parseForIdentity(t, `"Effect":"Allow","NotAction":"s3:*Acl","Resource":"ARN:photos/home/${aws:username}/*"`,
		`"Effect":"Allow","Action":"s3:ListBucket","Resource":"ARN:photos","Condition":{"StringLike":{"s3:prefix":"home/${aws:username}/*"}}`,
		`"Effect":"Deny","Action":"s3:DeleteObject","NotResource":"ARN:photos/home/*/trash/*"`)
	for _, testCase := range []struct {
		subject   string
		action    Action
		key       string
		isAllowed bool
	}{
		{"alice", PutObject, "home/alice/a", true}, {"alice", OverwriteObject, "home/alice/a", true}, {"alice", PublishObject, "home/alice/a", false},
		{"alice", PutObject, "home/alice2/a", false}, {"*", PutObject, "home/alice/a", false}, {"*", PutObject, "home/*/a", true}, {"", PutObject, "home//a", false},
		{"alice", ListBucket, "home/alice/", true}, {"alice", ListBucket, "home/", false}, {"alice", HeadBucket, "home/alice/", false},
		{"alice", DeleteObjects, "", true}, {"alice", DeleteObject, "home/alice/a", false}, {"alice", DeleteObject, "home/alice/trash/a", true},
		{"alice", DeleteBucket, "home/alice/a", false},
	} {
		principal := Principal{AccessKey: &cluster.AccessKey{CanConfigure: true}, Subject: testCase.subject, SessionPolicy: session, Request: newRequest("prefix=" + testCase.key)}
		require.Equal(t, testCase.isAllowed, Authorize(principal, testCase.action, Resource{BucketName: "photos", Key: testCase.key}) != Denied, testCase)
	}
}

func TestRootKeyCanAlwaysRemoveAPolicy(t *testing.T) {
	resource := Resource{BucketName: "photos", Policy: parseForBucket(t, `"Effect":"Deny","Principal":"*","Action":"*","Resource":["ARN:photos","ARN:photos/*"]`)}
	principal := Principal{AccessKey: &cluster.AccessKey{CanConfigure: true}, Request: newRequest("")}
	require.Equal(t, Denied, Authorize(principal, DeleteBucketPolicy, resource))
	principal.IsRoot = true
	require.Equal(t, AllowedToPrincipal, Authorize(principal, DeleteBucketPolicy, resource))
	require.Equal(t, Denied, Authorize(principal, ListBucket, resource))
}

// conditionResults holds conditions on the request of TestConditions.
var conditionResults = map[string]bool{
	``: true,
	`"StringEquals":{"s3:prefix":["a","Home/"]}`:                                       true,
	`"StringEquals":{"s3:prefix":"Home*"}`:                                             false,
	`"StringEquals":{"s3:prefix":"Home/","s3:delimiter":"/"}`:                          false,
	`"StringEquals":{"S3:Prefix":"Home/"},"Bool":{"aws:SecureTransport":false}`:        false,
	`"StringEqualsIgnoreCase":{"s3:prefix":"home/"}`:                                   true,
	`"StringNotEquals":{"s3:prefix":["a","Home/"]}`:                                    false,
	`"StringNotEquals":{"s3:prefix":["a","b"]}`:                                        true,
	`"StringNotEquals":{"s3:x-amz-server-side-encryption":"AES256"}`:                   true,
	`"StringEqualsIfExists":{"s3:x-amz-server-side-encryption":"AES256"}`:              true,
	`"StringEqualsIfExists":{"s3:prefix":"a"}`:                                         false,
	`"StringNotEquals":{"s3:prefix":"${aws:username}"}`:                                true,
	`"StringEquals":{"s3:prefix":"${aws:username, 'Home'}/"}`:                          true,
	`"StringEquals":{"aws:userid":"anonymous"}`:                                        true,
	`"StringLike":{"aws:Referer":"https://*.example/?"}`:                               true,
	`"StringNotLike":{"aws:Referer":"https://${*}.example/?"}`:                         true,
	`"Null":{"s3:delimiter":"true","s3:prefix":false}`:                                 true,
	`"Null":{"s3:delimiter":"false"}`:                                                  false,
	`"Null":{"s3:prefix":true}`:                                                        false,
	`"Bool":{"aws:SecureTransport":"True"}`:                                            true,
	`"IpAddress":{"aws:SourceIp":["2001:db8::/32","192.0.2.9/24"]}`:                    true,
	`"IpAddress":{"aws:SourceIp":"192.0.2.8"}`:                                         false,
	`"NotIpAddress":{"aws:SourceIp":"192.0.2.7"}`:                                      false,
	`"NumericLessThanEquals":{"s3:max-keys":10},"NumericNotEquals":{"s3:max-keys":9}`:  true,
	`"NumericLessThan":{"s3:max-keys":"10"}`:                                           false,
	`"DateGreaterThan":{"aws:CurrentTime":"2030-01-31T12:59:59+01:00"}`:                true,
	`"DateGreaterThan":{"aws:CurrentTime":"2030-01-31T12:00:00Z"}`:                     false,
	`"DateLessThan":{"aws:CurrentTime":"2030-02-01"}`:                                  true,
	`"DateEquals":{"aws:EpochTime":1896091200},"NumericEquals":{"aws:EpochTime":"19"}`: false,
	`"DateGreaterThanEquals":{"aws:EpochTime":1896091200}`:                             true,
}

func buildConditionalStatement(condition string) string {
	return `"Effect":"Deny","Principal":"*","Action":"s3:ListBucket","Resource":"ARN:photos","Condition":{` + condition + `}`
}

func TestConditions(t *testing.T) {
	principal := Principal{Request: newRequest("prefix=Home/&max-keys=10", "Referer", "https://www.example/é")}
	for condition, expected := range conditionResults {
		resource := Resource{BucketName: "photos", Bucket: &cluster.Bucket{IsPublicList: true}, Policy: parseForBucket(t, buildConditionalStatement(condition))}
		require.Equal(t, expected, Authorize(principal, ListBucket, resource) == Denied, condition)
	}
}

func BenchmarkAuthorize(b *testing.B) {
	key := &cluster.AccessKey{Buckets: []string{"photos"}, Prefixes: []string{"home/"}}
	session := parseForIdentity(b, `"Effect":"Allow","Action":"s3:*Object","Resource":"ARN:photos/home/${aws:username}/*","Condition":{"IpAddress":{"aws:SourceIp":"192.0.2.0/24"}}`)
	for name, principal := range map[string]Principal{"key": {AccessKey: key}, "session": {AccessKey: key, Subject: "alice", SessionPolicy: session, Request: newRequest("")}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if Authorize(principal, GetObject, Resource{BucketName: "photos", Key: "home/alice/photo.jpg"}) == Denied {
					b.Fatal("the request is denied")
				}
			}
		})
	}
}

func TestPrincipalWithAPolicyCannotReplicate(t *testing.T) {
	document, err := ParseIdentityPolicy([]byte(`{"Statement":{"Effect":"Allow","Action":"*","NotResource":"arn:aws:s3:::photos/bob/*"}}`))
	require.NoError(t, err)
	key, resource := &cluster.AccessKey{CanReplicate: true, IsReadOnly: true}, Resource{BucketName: "photos"}
	require.Equal(t, AllowedToPrincipal, Authorize(Principal{AccessKey: key}, ReplicateObject, resource))
	require.Equal(t, Denied, Authorize(Principal{AccessKey: key, KeyPolicy: document}, ReplicateObject, resource))
	require.Equal(t, Denied, Authorize(Principal{AccessKey: key, SessionPolicy: document}, ReplicateObject, resource))
}
