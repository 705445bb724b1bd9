package cluster

import "slices"

// MatchesTemplate reports whether b has the settings that a CreateBucket with template asks for.
func (b *Bucket) MatchesTemplate(template *Bucket) bool {
	return b.PrefixDepth == template.PrefixDepth && b.IsListable() == template.IsListable() &&
		(template.ObjectOwnership != OwnerEnforced || b.ObjectOwnership == OwnerEnforced) &&
		b.ObjectLock.IsEnabled == template.ObjectLock.IsEnabled && (len(template.Tags) == 0 || slices.Equal(b.Tags, template.Tags))
}
