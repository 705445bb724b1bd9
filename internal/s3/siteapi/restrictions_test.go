package siteapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestFormerSourceKeepsEachUnreplicatedRestriction(t *testing.T) {
	for name, restrict := range map[string]func(*cluster.Bucket){
		"policy-and-acl":                    func(b *cluster.Bucket) { b.IsPublicList = false },
		"public-access-block-and-ownership": func(b *cluster.Bucket) { b.ObjectOwnership = cluster.OwnerEnforced },
		"lifecycle":                         func(b *cluster.Bucket) { b.LifecycleRules = []cluster.LifecycleRule{{ID: "rule", ExpirationDays: 1}} },
	} {
		first := &cluster.Bucket{Revision: 1, Versioning: cluster.VersioningEnabled, IsPublicList: true, LifecycleRules: []cluster.LifecycleRule{{ID: "rule", IsEnabled: true, ExpirationDays: 1}}}
		second, rebuilt := &cluster.Bucket{Revision: 1, Versioning: cluster.VersioningEnabled}, &cluster.Bucket{Versioning: cluster.VersioningEnabled}
		require.NoError(t, Approve(second, "first", 0))
		require.NoError(t, AdoptSettings(second, "second", true, first))
		require.NoError(t, Promote(second))
		restrict(first)
		expected := *first
		require.NoError(t, Approve(first, "second", second.Term))
		require.NoError(t, AdoptSettings(first, "first", true, second))
		require.Equal(t, []string{name}, first.Replica.KeptSettings)
		for _, setting := range restrictingSettings {
			require.Equal(t, setting.encode(&expected), setting.encode(first), name)
		}

		require.NoError(t, Approve(rebuilt, "second", second.Term))
		require.NoError(t, AdoptSettings(rebuilt, "rebuilt", true, second))
		require.Empty(t, rebuilt.Replica.KeptSettings)
	}
}

func TestFirstSettingsOfAFailbackDeferTheirGrants(t *testing.T) {
	first := &cluster.Bucket{Replica: &cluster.Replica{Source: "second"}}
	second := &cluster.Bucket{Revision: 1, FormerSource: "first", IsPublicList: true}
	replica := &cluster.Bucket{Replica: &cluster.Replica{}}
	require.NoError(t, AdoptSettings(replica, "second", true, &cluster.Bucket{Revision: 1}))
	second.FormerSettingDigests = replica.Replica.SettingDigests
	for _, includesGrants := range []bool{false, true} {
		require.NoError(t, AdoptSettings(first, "first", includesGrants, second))
		require.Equal(t, includesGrants, first.IsPublicList)
	}
}

func TestEditedStatementKeepsWhatBothPoliciesAllow(t *testing.T) {
	// The arguments are a principal, actions, resources and a network.
	formatPolicy := func(values [4]string) string {
		return fmt.Sprintf(`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":{"AWS":%s},"Action":%s,"Resource":%s,"Condition":{"IpAddress":{"aws:SourceIp":%q}}}]}`,
			values[0], values[1], values[2], values[3])
	}
	const get, getAndPut, network = `"s3:GetObject"`, `["s3:GetObject","s3:PutObject"]`, "10.0.0.0/8"
	const a, b, c = `"arn:aws:s3:::photos/a/*"`, `"arn:aws:s3:::photos/b/*"`, `"arn:aws:s3:::photos/c/*"`
	previous := [4]string{`["one","two"]`, get, "[" + a + "," + b + "]", network}
	for name, edit := range map[string]struct{ next, expected [4]string }{
		"addition":  {[4]string{`["one","two","three"]`, getAndPut, "[" + a + "," + b + "," + c + "]", network}, previous},
		"removal":   {[4]string{`"one"`, get, a, network}, [4]string{`"one"`, get, a, network}},
		"both":      {[4]string{`["one","three"]`, getAndPut, "[" + b + "," + c + "]", network}, [4]string{`["one"]`, "[" + get + "]", "[" + b + "]", network}},
		"disjoint":  {next: [4]string{previous[0], get, c, network}},
		"condition": {next: [4]string{previous[0], get, previous[2], "0.0.0.0/0"}},
	} {
		bucket := &cluster.Bucket{Name: "photos", Replica: &cluster.Replica{}}
		for index, values := range [][4]string{previous, edit.next} {
			source := &cluster.Bucket{Name: "photos", Revision: uint64(index + 1), Policy: formatPolicy(values), PolicyKind: cluster.PrivatePolicy}
			require.NoError(t, AdoptSettings(bucket, "second", false, source))
		}
		if edit.expected[0] == "" {
			require.Empty(t, bucket.Policy, name)
		} else {
			require.JSONEq(t, formatPolicy(edit.expected), bucket.Policy, name)
		}
		require.Equal(t, name != "removal", bucket.Replica.HasDeferredGrants, name)
	}
}

func TestDeferredPolicyHasABoundedSize(t *testing.T) {
	const keyBytes = 16 << 10
	bucket := &cluster.Bucket{Name: "photos", Replica: &cluster.Replica{}}
	for revision := range uint64(40) {
		statement := fmt.Sprintf(`{"Effect":"Deny","Principal":"*","Action":"*","Resource":"arn:aws:s3:::photos/%d%s"}`, revision, strings.Repeat("a", keyBytes))
		source := &cluster.Bucket{Name: "photos", Revision: revision + 1, Policy: `{"Statement":[` + statement + `]}`, PolicyKind: cluster.PrivatePolicy}
		require.NoError(t, AdoptSettings(bucket, "second", false, source))
		require.True(t, strings.Contains(bucket.Policy, statement))
		require.Less(t, len(bucket.Policy), maxDeferredPolicyBytes+2*keyBytes)
	}
}
