package cluster

import (
	"slices"

	"github.com/kavrel/kavrel/internal/base/codec"
)

// MergeAccessBlock adds the public access block and the enforced ownership of other, and reports whether that changes b.
func (b *Bucket) MergeAccessBlock(other *Bucket) (isChanged bool) {
	block, ownership := b.PublicAccessBlock, b.ObjectOwnership
	if b.PublicAccessBlock = block.Merge(other.PublicAccessBlock); other.ObjectOwnership == OwnerEnforced {
		b.ObjectOwnership = OwnerEnforced
	}
	return b.PublicAccessBlock != block || b.ObjectOwnership != ownership
}

// DisableRulesAbsentFrom disables each lifecycle rule that other lacks, and returns their IDs. It replaces b.LifecycleRules with a copy.
func (b *Bucket) DisableRulesAbsentFrom(other *Bucket) (ruleIDs []string) {
	otherRules := map[string]bool{}
	for _, rule := range other.LifecycleRules {
		otherRules[string(codec.Marshal(&rule))] = true
	}
	b.LifecycleRules = slices.Clone(b.LifecycleRules)
	for index, rule := range b.LifecycleRules {
		if rule.IsEnabled && !otherRules[string(codec.Marshal(&rule))] {
			b.LifecycleRules[index].IsEnabled, ruleIDs = false, append(ruleIDs, rule.ID)
		}
	}
	return ruleIDs
}
