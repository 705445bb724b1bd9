package siteapi

import (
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
