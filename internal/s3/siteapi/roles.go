package siteapi

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// CheckSource returns the reason for which bucket refuses the bucket with the global ID source, or nil.
func CheckSource(bucket *cluster.Bucket, source string) error {
	switch {
	case source != "" && bucket.GetSource() == source:
		return nil
	case source != "" && bucket.FormerSource == source:
		return RefusalPromoted
	case bucket.GetTargetVersioning() != cluster.VersioningEnabled:
		return RefusalUnversioned
	}
	return RefusalForeign.WithMessage("To make it one, run `kavrel replication approve %s --source %.100s` at that site", bucket.Name, source)
}

// ComputeIncarnation returns a number that changes whenever replica, a bucket of m, may have lost versions: with a
// recovery, a new approval, and a new cluster or bucket. An import of an export keeps only the approval and the bucket's ID.
func ComputeIncarnation(m *cluster.Map, replica *cluster.Bucket) uint64 {
	return xxh3.HashString(fmt.Sprintf("%s/%d/%s", replica.GetGlobalID(m.ClusterID), replica.Replica.Approval, m.RecoveryID))
}

// Approve makes bucket a replica of source. It ends a replication of bucket, so no chain and no loop can form.
// sourceTerm is a cluster.Bucket.Term that the operator accepts for source.
func Approve(bucket *cluster.Bucket, source string, sourceTerm uint32) error {
	if bucket.GetTargetVersioning() != cluster.VersioningEnabled {
		return RefusalUnversioned
	}
	isNew := bucket.GetSource() != source
	if isNew {
		awaitsComparison := bucket.Replication != nil || bucket.Replica != nil && bucket.Replica.AwaitsComparison
		bucket.Replica = &cluster.Replica{Source: source, Approval: rand.Uint32N(math.MaxUint32) + 1, AwaitsComparison: awaitsComparison}
		// A promotion would be too late, because a shard can take deletions before it has learned of that.
		bucket.FailbackID = bucket.Replica.Approval
	}
	replica := *bucket.Replica
	replica.MaxTerm = max(replica.MaxTerm, min(max(bucket.Term, sourceTerm), cluster.MaxSourceTerm)+cluster.TermsPerApproval)
	bucket.Replica, bucket.Replication, bucket.FormerSource, bucket.FormerSettingDigests = &replica, nil, "", nil
	if isNew {
		// The source adopts this term, so its next versions sort above those that bucket has written itself.
		bucket.Term++
	}
	return nil
}

// adoptTerm raises the term of a replica to sourceTerm. The term of a replica is never below that of its source,
// which reserves each new one here first. So a promotion needs only the next few.
func adoptTerm(bucket *cluster.Bucket, sourceTerm uint32) error {
	term := min(sourceTerm, cluster.MaxSourceTerm)
	if term > bucket.Replica.MaxTerm {
		return RefusalTerm.WithMessage("The source has term %d, expected at most %d. Each `kavrel replication approve %s --source %s` at that site allows %d more",
			sourceTerm, bucket.Replica.MaxTerm, bucket.Name, bucket.Replica.Source, cluster.TermsPerApproval)
	}
	bucket.Term = max(bucket.Term, term)
	return nil
}

// GetSequenceTerm returns the term that replica must have before it stores sequence. That exceeds the term of the source
// if the source has imported a higher sequence, or if the membership generations of its shard have filled a term.
func GetSequenceTerm(replica *cluster.Bucket, sequence object.Sequence) uint32 {
	return min(uint32(sequence>>object.TermShift), replica.Replica.MaxTerm, cluster.MaxSourceTerm)
}

// getSequenceLimit returns a bound for the sequences that a source may write to replica. Together with Replica.MaxTerm,
// it leaves later terms their sequences whatever the source sends. A sequence also grows with its shard's membership generation.
func getSequenceLimit(replica *cluster.Bucket) object.Sequence {
	return object.Sequence(replica.Term+cluster.TermsPerApproval) << object.TermShift
}

// ApproveIfSafe is Approve without an operator's confirmation. bucket, whose global ID is ownID, must be empty and unused,
// or the former source of the bucket with the global ID source and the given record.
func ApproveIfSafe(bucket *cluster.Bucket, ownID string, isEmpty bool, source string, record *cluster.Bucket) error {
	switch isFailback := record.FormerSource == ownID && (bucket.FormerSource != source || record.Term > bucket.Term); {
	case source == ownID:
		return RefusalLoop.WithMessage("A bucket cannot be its own replica")
	case bucket.GetSource() == source, isFailback && bucket.GetSource() == "":
	case bucket.FormerSource == source:
		return RefusalPromoted
	case bucket.Replication != nil:
		return RefusalLoop.WithMessage("It is itself replicated, to remote %s", bucket.Replication.Remote)
	case !isEmpty || bucket.Replica != nil:
		return CheckSource(bucket, source)
	}
	return Approve(bucket, source, record.Term)
}

// AdoptSettings gives a replica the settings of its source, unless it has newer ones. The undelete period, the quota
// and the notifications belong to each site. If bucket, whose global ID is ownID, is the former source of source,
// it keeps the restrictions that it has not replicated. Unless includesGrants, it allows no new access, except with the first settings of another source.
func AdoptSettings(bucket *cluster.Bucket, ownID string, includesGrants bool, source *cluster.Bucket) error {
	if err := adoptTerm(bucket, source.Term); err != nil || !LacksSettings(bucket, includesGrants, source) {
		return err
	}
	previous, replica := *bucket, *bucket.Replica
	if replica.SettingsRevision == 0 && source.FormerSource == ownID {
		replica.OwnSettings = findUnreplicatedSettings(bucket, source.FormerSettingDigests)
	}
	replica.SettingsRevision, replica.HasDeferredGrants, bucket.Replica = source.Revision, false, &replica
	if source.ObjectLock.IsEnabled {
		bucket.ObjectLock = source.ObjectLock
	}
	bucket.LifecycleRules, bucket.CORSRules, bucket.Tags = source.LifecycleRules, source.CORSRules, source.Tags
	bucket.IsPublicList, bucket.IsPublicRead, bucket.PublicPrefixes = source.IsPublicList, source.IsPublicRead, source.PublicPrefixes
	bucket.Policy, bucket.PolicyKind = policy.RenameBucket(source.Policy, source.Name, bucket.Name), source.PolicyKind
	bucket.HasPublicObjects = bucket.HasPublicObjects || source.HasPublicObjects
	bucket.PublicAccessBlock, bucket.ObjectOwnership = source.PublicAccessBlock, source.ObjectOwnership
	bucket.EncryptsByDefault, bucket.HasBucketKey = source.EncryptsByDefault, source.HasBucketKey
	if err := restrictSettings(bucket, source); err != nil {
		return err
	}
	if !includesGrants && (previous.Replica.SettingsRevision != 0 || source.FormerSource == ownID) {
		deferGrants(bucket, &previous)
	}
	return nil
}

// LacksSettings reports whether AdoptSettings would take more than the term of source.
func LacksSettings(bucket *cluster.Bucket, includesGrants bool, source *cluster.Bucket) bool {
	replica := bucket.Replica
	return source.Revision > replica.SettingsRevision || source.Revision == replica.SettingsRevision && includesGrants && replica.HasDeferredGrants
}

// Promote makes bucket writable. It then refuses its source, and its next versions sort above all that the source has
// written or will write. A bucket without a source keeps its term, because the next one belongs to its own replica.
func Promote(bucket *cluster.Bucket) error {
	if bucket.Replica == nil {
		return object.ErrInvalidRequest.WithMessage("Bucket %q is not a replica, and is writable already.", bucket.Name)
	}
	if source := bucket.GetSource(); source != "" {
		bucket.FormerSource, bucket.FormerSettingDigests, bucket.Term = source, bucket.Replica.SettingDigests, bucket.Term+cluster.TermsPerPromotion
	}
	bucket.Replica = nil
	return nil
}

// DisableExpiry disables the lifecycle rules that delete versions, and returns their IDs.
func DisableExpiry(bucket *cluster.Bucket) (ruleIDs []string) {
	bucket.LifecycleRules = slices.Clone(bucket.LifecycleRules)
	for index, rule := range bucket.LifecycleRules {
		if rule.IsEnabled && (rule.ExpirationDays > 0 || rule.ExpirationUnixMilli != 0 || rule.NoncurrentDays > 0) {
			bucket.LifecycleRules[index].IsEnabled, ruleIDs = false, append(ruleIDs, rule.ID)
		}
	}
	return ruleIDs
}
