package object

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Retention protects a version from deletion until a point in time. The zero value protects nothing.
type Retention struct {
	Mode           cluster.RetentionMode `cbor:"1,keyasint,omitempty"`
	UntilUnixMilli int64                 `cbor:"2,keyasint,omitempty"`
}

// NewPastRetentionError returns the error for a requested retention that has already ended at until.
func NewPastRetentionError(until time.Time) *Error {
	return ErrInvalidArgument.WithMessage("Retention date %s is not in the future.", until.UTC().Format(time.RFC3339))
}

// LegalHold is the legal hold status of a version, spelled as in S3. Empty means that it was never set.
type LegalHold string

// Legal hold statuses.
const (
	LegalHoldOn  LegalHold = "ON"
	LegalHoldOff LegalHold = "OFF"
)

// Lock is the object lock state of a version.
type Lock struct {
	Retention Retention `cbor:"1,keyasint,omitempty"`
	LegalHold LegalHold `cbor:"2,keyasint,omitempty"`
}

// WithDefaultRetention returns l with the default retention of rule, counted from now, if l has no retention.
func (l Lock) WithDefaultRetention(rule cluster.ObjectLock, now time.Time) Lock {
	if l.Retention.Mode == "" && rule.DefaultMode != "" {
		until := now.UTC().AddDate(rule.DefaultYears, 0, rule.DefaultDays)
		l.Retention = Retention{Mode: rule.DefaultMode, UntilUnixMilli: until.UnixMilli()}
	}
	return l
}

// AllowsDeletion reports whether the version may be removed at nowUnixMilli.
func (l Lock) AllowsDeletion(nowUnixMilli int64, bypassesGovernance bool) bool {
	return l.LegalHold != LegalHoldOn && l.Retention.AllowsChange(Retention{}, nowUnixMilli, bypassesGovernance)
}

// AllowsChange reports whether next may replace r at nowUnixMilli. An extension in the same mode is always allowed.
func (r Retention) AllowsChange(next Retention, nowUnixMilli int64, bypassesGovernance bool) bool {
	isActive := r.Mode != "" && nowUnixMilli < r.UntilUnixMilli
	isExtension := next.Mode == r.Mode && next.UntilUnixMilli >= r.UntilUnixMilli
	return !isActive || isExtension || (bypassesGovernance && r.Mode == cluster.RetentionGovernance)
}
