package control

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

func TestRecoveryLiftsNoDenyAndNoBlock(t *testing.T) {
	// Each statement is an effect and a key prefix.
	buildMap := func(bucket cluster.Bucket, statements ...string) *cluster.Map {
		bucket.ID, bucket.Name = 1, "photos"
		for index, statement := range statements {
			effect, prefix, _ := strings.Cut(statement, " ")
			statements[index] = `{"Effect":"` + effect + `","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/` + prefix + `*"}`
		}
		if text := `{"Statement":[` + strings.Join(statements, ",") + `]}`; len(statements) > 0 {
			document, err := policy.ParseBucketPolicy([]byte(text), bucket.Name)
			require.NoError(t, err)
			document.StoreIn(&bucket, text)
		}
		return &cluster.Map{ClusterVersion: cluster.Version5, Buckets: map[string]*cluster.Bucket{bucket.Name: &bucket}}
	}
	var plain cluster.Bucket
	for name, testCase := range map[string]struct {
		first, second *cluster.Map
		// expected has the decision for a key, and for everyone, on the objects a, b and c.
		expected string
	}{
		"a Deny in each":       {buildMap(plain, "Deny a"), buildMap(plain, "Deny b"), "-- -- k-"},
		"a Deny and no policy": {buildMap(plain, "Deny a", "Allow b"), buildMap(plain), "-- k- k-"},
		"a Deny and an ACL":    {buildMap(cluster.Bucket{IsPublicRead: true}, "Deny a"), buildMap(plain, "Allow b"), "-- k- k-"},
		"a common Allow":       {buildMap(plain, "Deny a", "Allow b", "Allow c"), buildMap(plain, "Deny a", "Allow b"), "-- ke k-"},
		"a block": {
			buildMap(plain, "Allow a"), buildMap(cluster.Bucket{PublicAccessBlock: cluster.PublicAccessBlock{IsSet: true, IgnoresPublicPolicy: true}}, "Allow a"), "k- k- k-",
		},
	} {
		for _, histories := range [][]*cluster.Map{{testCase.first, testCase.second}, {testCase.second, testCase.first}} {
			merged, _ := MergeRestrictions(histories[0], histories[1:])
			bucket := merged.Buckets["photos"]
			var decisions []string
			for _, key := range []string{"a", "b", "c"} {
				resource := policy.Resource{BucketName: bucket.Name, Key: key, Bucket: bucket, Policy: policy.NewCache(1 << 20).GetBucketPolicy(bucket), ACL: policy.NoACL}
				decision := []byte("ke")
				for index, principal := range []policy.Principal{{AccessKey: &cluster.AccessKey{}}, {}} {
					if policy.Authorize(principal, policy.GetObject, resource) == policy.Denied {
						decision[index] = '-'
					}
				}
				decisions = append(decisions, string(decision))
			}
			require.Equal(t, testCase.expected, strings.Join(decisions, " "), name)
		}
	}
}
