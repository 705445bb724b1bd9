package policy

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

const publicStatement = `"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"ARN:photos/public/*"`

func TestPolicyThatCannotBeEnforcedIsRefused(t *testing.T) {
	addCondition := func(condition string) string { return `"Condition":{` + condition + `},"Effect"` }
	for _, testCase := range []struct {
		original, replacement, expectedMessage string
		isUnsupported                          bool
	}{
		{"Allow", "Permit", "Allow or Deny", false},
		{`"Principal":"*",`, "", "needs a Principal", false},
		{"Principal", "NotPrincipal", "NotPrincipal", true},
		{`"*"`, `{"AWS":"arn:aws:iam::1:root"}`, "iam::1:root", true},
		{`"*"`, `{"AWS":"` + KeyARNPrefix + `*"}`, "ACCESS_KEY_ID", true},
		{`"*"`, `{"AWS":[]}`, "empty", false},
		{"GetObject", "GetObjekt", "GetObjekt", true},
		{"GetObject", "[G]etObject", "no implemented action", true},
		{`"s3:GetObject"`, `[["s3:GetObject"]]`, "array of strings", false},
		{`"s3:GetObject"`, `null`, "absent or empty", false},
		{`"Action"`, `"NotAction":"*","Action"`, "either Action or NotAction", false},
		{"GetObject", "ListBucket", "No action", false},
		{"/public/*", "", "No action", false},
		{"photos/", "photo*/", "expected arn:aws:s3:::photos or", false},
		{"public", "${aws:PrincipalTag/team}", "aws:PrincipalTag/team", true},
		{"public", "${s3:prefix}", "s3:prefix", true},
		{"public", "${aws:username", "lacks its }", false},
		{"public", "${aws:username, a}", "single quotes", false},
		{"public", strings.Repeat("?", MaxWildcardCount+1), "more than 256", false},
		{"public", strings.Repeat("a", MaxDocumentBytes), "at most 20480", false},
		{`"Effect"`, addCondition(`"StringEquals":{"s3:ExistingObjectTag/a":"b"}`), "ExistingObjectTag", true},
		{`"Effect"`, addCondition(`"ForAnyValue:StringEquals":{"s3:prefix":"a"}`), "ForAnyValue", true},
		{`"Effect"`, addCondition(`"StringEquals":{"aws:SourceIp":"192.0.2.0/24"}`), "does not apply", true},
		{`"Effect"`, addCondition(`"StringEquals":{}`), "no key", false},
		{`"Effect"`, addCondition(`"StringEquals":{"s3:prefix":"a","s3:prefix":"b"}`), "more than one", false},
		{`"Effect"`, addCondition(`"IpAddress":{"aws:SourceIp":"::ffff:192.0.2.1"}`), "not an IPv4", false},
		{`"Effect"`, addCondition(`"Bool":{"aws:SecureTransport":"yes"}`), "true or false", false},
		{`"Effect"`, addCondition(`"Null":{"s3:prefix":[true,false]}`), "true or false", false},
		{`"Effect"`, addCondition(`"NumericEquals":{"s3:max-keys":"2030-01-01"}`), "not an integer", false},
	} {
		_, err := ParseBucketPolicy(buildPolicy(strings.Replace(publicStatement, testCase.original, testCase.replacement, 1)), "photos")
		var refusal *Error
		require.ErrorAs(t, err, &refusal, testCase)
		require.Contains(t, refusal.Message, testCase.expectedMessage)
		require.Equal(t, testCase.isUnsupported, refusal.IsUnsupported, refusal.Message)
	}
	_, err := ParseIdentityPolicy(buildPolicy(publicStatement))
	require.ErrorContains(t, err, "no other policy may have one")
	_, err = ParseIdentityPolicy([]byte(`{"Statement":{"Effect":"Deny","Action":"*","Resource":"arn:aws:s3:::photos/${aws:username}"}}`))
	require.ErrorContains(t, err, "needs Version 2012-10-17")
}

func TestPatternMatchesAsARegularExpressionDoes(t *testing.T) {
	expressions := map[string]string{"a": "a", "é": "é", "/": "/", "*": ".*", "?": ".", "${*}": `\*`, "${aws:username}": `a\*`}
	parts := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "é", "/", "*", "*", "?", "${*}", "${aws:username}"}), 0, 6)
	rapid.Check(t, func(t *rapid.T) {
		var text, expression string
		for _, part := range parts.Draw(t, "parts") {
			text, expression = text+part, expression+expressions[part]
		}
		parsed, err := (&parser{hasVariables: true}).parsePattern(text, true)
		require.NoError(t, err)
		reference, q := regexp.MustCompile("^"+expression+"$"), &query{Principal: Principal{Subject: "a*"}}
		// These are all texts of up to five characters.
		for texts := []string{""}; len(texts) > 0; texts = texts[1:] {
			if actual := parsed.matches(texts[0], q); actual != reference.MatchString(texts[0]) {
				t.Fatalf("pattern %q on %q gives %v", text, texts[0], actual)
			}
			if prefix := texts[0]; len([]rune(prefix)) < 5 {
				texts = append(texts, prefix+"a", prefix+"é", prefix+"/", prefix+"*")
			}
		}
	})
}

// A policy that S3 accepts must decide as its prefixes do, and a policy that only narrows must never widen.
func FuzzPolicy(f *testing.F) {
	f.Add(buildPolicy(publicStatement), "public/a")
	f.Add(buildPolicy(strings.Replace(publicStatement, `"*"`, `{"AWS":["*"]}`, 1), strings.Replace(publicStatement, "public", "${?}", 1)), "?/a")
	f.Add(buildPolicy(`"Effect":"Deny","NotAction":["s3:Get*"],"NotResource":"ARN:p*/${aws:userid, 'a'}?"`), "a")
	for condition := range conditionResults {
		f.Add(buildPolicy(buildConditionalStatement(condition)), "Home/")
	}
	f.Fuzz(func(t *testing.T, data []byte, key string) {
		request, resource := newRequest("max-keys=10&prefix="+key, "Referer", key), Resource{BucketName: "photos", Key: key, ACL: NoACL}
		bucketPolicy, bucketErr := ParseBucketPolicy(data, "photos")
		sessionPolicy, sessionErr := ParseIdentityPolicy(data)
		for _, err := range []error{bucketErr, sessionErr} {
			if err != nil {
				require.ErrorAs(t, err, new(*Error))
			} else {
				require.True(t, json.Valid(data))
			}
		}
		require.True(t, bucketErr != nil || sessionErr != nil, "a statement either has a Principal or not")
		parent := Principal{AccessKey: &cluster.AccessKey{Prefixes: []string{"a"}, IsDeleteDenied: true}, Request: request}
		session, withPolicy, withPrefixes := parent, resource, resource
		session.SessionPolicy, withPolicy.Policy = sessionPolicy, bucketPolicy
		if bucketErr == nil {
			if prefixes, isPrefixPolicy := bucketPolicy.listPublicPrefixes(); isPrefixPolicy {
				withPrefixes.Bucket = &cluster.Bucket{PublicPrefixes: prefixes}
			}
		}
		for action := Action(1); action < actionCount; action++ {
			require.LessOrEqual(t, Authorize(session, action, resource), Authorize(parent, action, resource), action)
			if decision := Authorize(parent, action, withPolicy); withPrefixes.Bucket != nil {
				require.Equal(t, decision, Authorize(parent, action, withPrefixes), action)
			}
		}
	})
}
