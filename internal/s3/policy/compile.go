package policy

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxCompiledStatementCount is the number of statements that a record compiles to without an allocation.
const maxCompiledStatementCount = 9

var (
	keyActions      = selectRights(useKey)
	inBucketActions = selectRights(findBucket, deleteBatch)
	inPrefixActions = selectRights(readObjects, writeObjects, destroyObjects, publishObjects)
	// wholeBucketActions need a key without prefixes.
	wholeBucketActions = selectRights(readSettings, createBucket, configureBucket)
	// unlimitedActions need a key without a scope, so that a lock protects a backup from the key that writes it.
	unlimitedActions = selectRights(bypassLocks)

	writeActions     = selectRights(createBucket, configureBucket, writeObjects, destroyObjects, deleteBatch, publishObjects, bypassLocks)
	destroyActions   = selectRights(configureBucket, destroyObjects, deleteBatch, bypassLocks)
	configureActions = selectRights(configureBucket)
	publishActions   = selectRights(publishObjects)
	replicateActions = selectRights(replicate)

	// anonymousActions are those that a bucket policy can allow everyone, and grantableActions those that it can allow a key.
	anonymousActions = selectRights(findBucket, readSettings, readObjects, writeObjects, destroyObjects, deleteBatch)
	grantableActions = selectActions(func(action Action) bool {
		return anonymousActions.contains(action) || configureActions.contains(action) || publishActions.contains(action)
	})

	// listActions are those that the bucket ACL public-read allows.
	listActions = newActionSet(ListBucket, HeadBucket, GetBucketLocation)
	readActions = newActionSet(GetObject)
	// policyActions cannot be denied to the root key, so that no policy is permanent.
	policyActions = newActionSet(GetBucketPolicy, PutBucketPolicy, DeleteBucketPolicy)
)

func selectRights(rights ...right) actionSet {
	return selectActions(func(action Action) bool { return slices.Contains(rights, actions[action].right) })
}

// appendKeyStatements appends the statements that the scope and the flags of key stand for.
func appendKeyStatements(statements []statement, key *cluster.AccessKey) []statement {
	statements = append(statements,
		statement{actions: keyActions},
		statement{actions: inBucketActions, buckets: key.Buckets},
		statement{actions: inPrefixActions, buckets: key.Buckets, prefixes: key.Prefixes})
	if len(key.Prefixes) == 0 {
		statements = append(statements, statement{actions: wholeBucketActions, buckets: key.Buckets})
	}
	if len(key.Prefixes)+len(key.Buckets) == 0 {
		statements = append(statements, statement{actions: unlimitedActions})
	}
	if key.CanReplicate {
		statements = append(statements, statement{actions: replicateActions, buckets: key.Buckets})
	}
	if key.IsReadOnly {
		statements = append(statements, statement{isDeny: true, actions: writeActions})
	} else if key.IsDeleteDenied {
		statements = append(statements, statement{isDeny: true, actions: destroyActions})
	}
	if !key.CanConfigure {
		statements = append(statements, statement{isDeny: true, actions: configureActions})
	}
	if !key.CanConfigure && !key.CanPublish {
		statements = append(statements, statement{isDeny: true, actions: publishActions})
	}
	return statements
}

// appendPublicStatements appends what bucket and the ACL of an object allow everyone.
func appendPublicStatements(statements []statement, bucket *cluster.Bucket, acl ObjectACL) []statement {
	hasACLs, isUnread := !bucket.IgnoresPublicACLs(), acl == UnreadACL
	if hasACLs && bucket.IsListable() {
		statements = append(statements, statement{actions: listActions})
	}
	switch followsBucket := isUnread || acl == NoACL || acl == PublicACL; {
	case hasACLs && (acl == PublicACL || isUnread && bucket.HasPublicObjects || followsBucket && bucket.IsPublicRead):
		statements = append(statements, statement{actions: readActions})
	case followsBucket && len(bucket.PublicPrefixes) > 0 && !bucket.IgnoresPolicyForEveryone():
		statements = append(statements, statement{actions: readActions, prefixes: bucket.PublicPrefixes})
	}
	return statements
}
