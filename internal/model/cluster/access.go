package cluster

// PolicyKind says how the policy of a bucket is evaluated.
type PolicyKind uint8

// Kinds of a bucket policy. All but PrefixPolicy need Version5.
const (
	// PrefixPolicy means that Bucket.PublicPrefixes is the whole meaning of the policy, if there is one.
	PrefixPolicy PolicyKind = iota
	// PrivatePolicy is evaluated from its text. It allows everyone nothing, or only from fixed networks or keys.
	PrivatePolicy
	// PublicPolicy is evaluated from its text, and allows everyone something.
	PublicPolicy
)

// PublicAccessBlock overrides the ACLs and the policy of a bucket.
type PublicAccessBlock struct {
	// BlocksPublicACLs refuses a new public ACL, and IgnoresPublicACLs disables the existing ones.
	BlocksPublicACLs  bool `cbor:"1,keyasint,omitempty"`
	IgnoresPublicACLs bool `cbor:"2,keyasint,omitempty"`
	// BlocksPublicPolicy refuses a new public policy, and IgnoresPublicPolicy disables an existing one's grants to everyone.
	BlocksPublicPolicy  bool `cbor:"3,keyasint,omitempty"`
	IgnoresPublicPolicy bool `cbor:"4,keyasint,omitempty"`
	// IsSet tells a configuration that blocks nothing from an absent one.
	IsSet bool `cbor:"5,keyasint,omitempty"`
}

// Merge returns the block that has the restrictions of both b and other.
func (b PublicAccessBlock) Merge(other PublicAccessBlock) PublicAccessBlock {
	merged := PublicAccessBlock{
		b.BlocksPublicACLs || other.BlocksPublicACLs, b.IgnoresPublicACLs || other.IgnoresPublicACLs,
		b.BlocksPublicPolicy || other.BlocksPublicPolicy, b.IgnoresPublicPolicy || other.IgnoresPublicPolicy, b.IsSet,
	}
	merged.IsSet = merged != PublicAccessBlock{}
	return merged
}

// OwnerEnforced is the Bucket.ObjectOwnership that disables public ACLs.
const OwnerEnforced = "BucketOwnerEnforced"

// WebIdentity selects the OpenID Connect tokens that can be exchanged for a session of an access key.
type WebIdentity struct {
	Issuer   string `cbor:"1,keyasint,omitempty"`
	Audience string `cbor:"2,keyasint,omitempty"`
}

// Quota limits the bytes of the versions and parts in a bucket. A limit of zero is none.
type Quota struct {
	// IsCounted makes the shards count the usage of each top-level prefix. Each limit needs it, and it is never cleared.
	IsCounted   bool  `cbor:"1,keyasint,omitempty"`
	BucketBytes int64 `cbor:"2,keyasint,omitempty"`
	PrefixBytes int64 `cbor:"3,keyasint,omitempty"`
}

// IgnoresPublicACLs reports whether the ACLs of the bucket and its objects allow everyone nothing.
func (b *Bucket) IgnoresPublicACLs() bool {
	return b.PublicAccessBlock.IgnoresPublicACLs || b.ObjectOwnership == OwnerEnforced
}

// HasPublicPolicy reports whether the policy allows everyone something, unless the PublicAccessBlock overrides it.
func (b *Bucket) HasPublicPolicy() bool {
	return b.PolicyKind == PublicPolicy || len(b.PublicPrefixes) > 0
}

// IgnoresPolicyForEveryone reports whether the PublicAccessBlock disables the policy's grants to everyone.
func (b *Bucket) IgnoresPolicyForEveryone() bool {
	return b.PublicAccessBlock.IgnoresPublicPolicy && b.HasPublicPolicy()
}

// ListPublicAccess describes each kind of access that needs no key. It is empty for a private bucket.
func (b *Bucket) ListPublicAccess() (descriptions []string) {
	hasACLs := !b.IgnoresPublicACLs()
	if hasACLs && b.IsPublicRead {
		descriptions = append(descriptions, "read and list *")
	} else if hasACLs && b.IsPublicList {
		descriptions = append(descriptions, "list *")
	}
	if !b.IgnoresPolicyForEveryone() {
		for _, prefix := range b.PublicPrefixes {
			descriptions = append(descriptions, "read "+prefix+"*")
		}
		if b.PolicyKind == PublicPolicy {
			descriptions = append(descriptions, "what its policy allows")
		}
	}
	if hasACLs && b.HasPublicObjects {
		descriptions = append(descriptions, "read public-read objects")
	}
	return descriptions
}
