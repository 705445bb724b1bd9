package s3api

import "slices"

// bypassHeader lists the restrictions of a bucket from which a request of the root key is exempt. A restore needs it,
// because a bucket can hold what its restrictions now refuse. The root key could remove each of them, but for all callers.
const bypassHeader = "X-Kavrel-Bypass"

// These are the elements of bypassHeader.
const (
	policyRestriction      = "policy"
	quotaRestriction       = "quota"
	accessBlockRestriction = "public-access-block"
)

// bypassesRestriction reports whether the root key names restriction in bypassHeader. rclone cannot sign the header,
// so it has no effect on a presigned URL or a form, whose holder could add it.
func (r *request) bypassesRestriction(restriction string) bool {
	hasHeaderSignature := r.authorization.PayloadHash != "" && !r.authorization.IsPresigned && r.formFields == nil
	return r.isRoot() && hasHeaderSignature && slices.Contains(splitList(r.http.Header[bypassHeader]...), restriction)
}
