package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// applyAttributes gives the object current, which has the data of saved, its saved attributes. It never removes the
// ACL private or a legal hold. The problem says what the object still lacks.
func (b *Bucket) applyAttributes(ctx context.Context, current, saved *record) (problem string, err error) {
	var problems []string
	// If-Match keeps each attribute off data that a client has stored since the comparison.
	putAttribute := func(query, document string, header http.Header) {
		if err == nil {
			header.Set("If-Match", current.ETag)
			_, _, err = b.sendWithHeader(ctx, http.MethodPut, saved.Key, query, document, header)
		}
	}
	if !current.hasMetadata(saved.Metadata) || current.StorageClass != saved.StorageClass || saved.Encryption != "" && current.Encryption == "" {
		if saved.ACL == privateACL {
			// A versioned bucket keeps the source of the copy.
			if putAttribute(aclQuery+privateACL, "", http.Header{}); err != nil {
				return "", err
			}
		}
		switch replaced, err := b.replaceMetadata(ctx, current, saved); {
		case hasStatus(err, http.StatusBadRequest):
			problems = append(problems, fmt.Sprintf("lacks its saved metadata: %v", err))
		case err != nil:
			return "", err
		default:
			current = replaced
		}
	}
	if saved.HasLegalHold && !current.HasLegalHold {
		putAttribute("legal-hold", "<LegalHold><Status>ON</Status></LegalHold>", http.Header{})
	}
	switch now, savedUntil := time.Now(), saved.RetainUntil.Format(time.RFC3339Nano); {
	case !saved.RetainUntil.After(now):
	case !current.RetainUntil.Before(saved.RetainUntil) && (current.hasCompliance(now) || !saved.hasCompliance(now)):
	case current.hasCompliance(now) && !saved.hasCompliance(now):
		// The mode cannot change, and an extension of COMPLIANCE to savedUntil could never be undone.
		problems = append(problems, fmt.Sprintf("cannot get its saved GOVERNANCE retention until %s before its COMPLIANCE retention ends at %s",
			savedUntil, current.RetainUntil.Format(time.RFC3339)))
	default:
		putAttribute("retention", fmt.Sprintf("<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", saved.RetentionMode, savedUntil),
			http.Header{"X-Amz-Bypass-Governance-Retention": {fmt.Sprint(saved.hasCompliance(now))}})
	}
	// Tags follow the lock, because a lifecycle rule may select them.
	if saved.Tagging != "" && saved.Tagging != current.Tagging {
		putAttribute("tagging", saved.Tagging, http.Header{})
	}
	switch {
	case saved.ACL == current.ACL:
	case current.ACL == privateACL || saved.ACL == inheritedACL:
		problems = append(problems, fmt.Sprintf("keeps the ACL %s, but was saved with the ACL %s", current.ACL, saved.ACL))
	case err == nil:
		// A public access block answers 403, and the object ownership 400.
		putAttribute(aclQuery+saved.ACL, "", http.Header{})
		if saved.ACL == publicReadACL && (errors.Is(err, object.ErrAccessDenied) || hasStatus(err, http.StatusBadRequest)) {
			problems, err = append(problems, fmt.Sprintf("lacks its saved ACL %s: %v", saved.ACL, err)), nil
		}
	}
	return strings.Join(problems, "; "), err
}

func (r *record) hasCompliance(now time.Time) bool {
	return cluster.RetentionMode(r.RetentionMode) == cluster.RetentionCompliance && r.RetainUntil.After(now)
}
