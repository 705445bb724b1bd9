package token

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// MaxSubjectBytes is OpenID Connect's limit on a subject.
	MaxSubjectBytes = 255
	// MaxPolicyBytes is STS's limit on a session policy.
	MaxPolicyBytes = 2048
	// MaxLifetime bounds the time for which one user cannot be revoked without the parent.
	MaxLifetime = 12 * time.Hour
)

// ErrInvalidSession means that a field of a Session is out of range.
var ErrInvalidSession = errors.New("invalid session")

// Session is the content of a token. The parent's ID and Subject identify a principal across refreshes.
type Session struct {
	// Subject names the user. It has no slash, so the prefix that a policy builds from it is within no other user's.
	Subject string `cbor:"1,keyasint,omitempty"`
	// Policy, unless empty, narrows the parent's rights. This package does not parse it.
	Policy string `cbor:"2,keyasint,omitempty"`
	// QuotaBytes is zero without a quota.
	QuotaBytes       int64 `cbor:"3,keyasint,omitempty"`
	ExpiresUnixMilli int64 `cbor:"4,keyasint,omitempty"`
}

func (s *Session) checkFields() error {
	switch {
	case s.Subject == "" || len(s.Subject) > MaxSubjectBytes:
		return fmt.Errorf("%w: the subject has %d bytes, expected 1 to %d", ErrInvalidSession, len(s.Subject), MaxSubjectBytes)
	case !utf8.ValidString(s.Subject) || strings.ContainsFunc(s.Subject, unicode.IsControl) || strings.Contains(s.Subject, "/"):
		return fmt.Errorf("%w: the subject is %q, expected UTF-8 without a slash or a control character", ErrInvalidSession, s.Subject)
	case len(s.Policy) > MaxPolicyBytes:
		return fmt.Errorf("%w: the policy has %d bytes, expected at most %d", ErrInvalidSession, len(s.Policy), MaxPolicyBytes)
	case s.QuotaBytes < 0:
		return fmt.Errorf("%w: the quota is %d bytes, expected at least 0", ErrInvalidSession, s.QuotaBytes)
	}
	return nil
}

func (s *Session) checkLifetime(nowUnixMilli int64) error {
	if s.ExpiresUnixMilli <= nowUnixMilli || s.ExpiresUnixMilli > nowUnixMilli+MaxLifetime.Milliseconds() {
		return fmt.Errorf("%w: it expires at %d ms, expected within %s after %d", ErrInvalidSession, s.ExpiresUnixMilli, MaxLifetime, nowUnixMilli)
	}
	return nil
}

func (s *Session) limitExpiry(parent *cluster.AccessKey) {
	if parent.ExpiresUnixMilli != 0 {
		s.ExpiresUnixMilli = min(s.ExpiresUnixMilli, parent.ExpiresUnixMilli)
	}
}
