package object

import "net/http"

// ACLRule is a change of a version's ACL that depends on the ACL which it has.
type ACLRule uint8

const (
	// EndPublicACL makes a version private if its own ACL is public, and leaves any other as it is.
	EndPublicACL ACLRule = iota + 1
	// RequireNoACL changes nothing, and is refused with ErrOwnACL for a version that has an ACL of its own.
	RequireNoACL
)

// ErrOwnACL has a code after which s3cmd continues, so its copy keeps the ACL that the user named.
var ErrOwnACL = &Error{"NotImplemented", http.StatusNotImplemented, `Grantee "inherited-public" cannot replace the object's own ACL. Use private or public-read.`}

// ResolveACLRule returns what u does to a version with attributes, as an update without an ACLRule.
func (u *UpdateVersion) ResolveACLRule(attributes *Attributes) (*UpdateVersion, *Error) {
	resolved := *u
	switch resolved.ACLRule = 0; {
	case u.ACLRule == RequireNoACL && (attributes.IsPrivate || attributes.IsPublic):
		return nil, ErrOwnACL
	case u.ACLRule == EndPublicACL && attributes.IsPublic:
		resolved.IsPrivate, resolved.IsPublic = new(true), false
	}
	return &resolved, nil
}
