package simulation

import (
	"fmt"
	"net/http"
)

const (
	modeGovernance = "GOVERNANCE"
	modeCompliance = "COMPLIANCE"
	// retainUntilDate is later than the end of any schedule, whose clock starts in 2000.
	retainUntilDate = "2001-01-01T00:00:00Z"
)

// objectLock is the model of a version's lock.
type objectLock struct {
	// retentionMode is empty without retention.
	retentionMode string
	hasLegalHold  bool
}

func (w *versionWorkload) drawLock() objectLock {
	return objectLock{choose(w.random, "", "", modeGovernance, modeCompliance), w.random.IntN(4) == 0}
}

func (w *versionWorkload) drawBypassHeader() (header http.Header, bypassesGovernance bool) {
	bypassesGovernance = w.random.IntN(2) == 0
	return http.Header{"X-Amz-Bypass-Governance-Retention": {fmt.Sprint(bypassesGovernance)}}, bypassesGovernance
}

func (l objectLock) allowsDeletion(bypassesGovernance bool) bool {
	return !l.hasLegalHold && (l.retentionMode == "" || l.retentionMode == modeGovernance && bypassesGovernance)
}

func (l objectLock) getLegalHoldStatus() string {
	if l.hasLegalHold {
		return "ON"
	}
	return "OFF"
}

func (l objectLock) encodeHeader() http.Header {
	header := http.Header{"X-Amz-Object-Lock-Legal-Hold": {l.getLegalHoldStatus()}}
	if l.retentionMode != "" {
		header.Set("X-Amz-Object-Lock-Mode", l.retentionMode)
		header.Set("X-Amz-Object-Lock-Retain-Until-Date", retainUntilDate)
	}
	return header
}

func parseLock(header http.Header) objectLock {
	return objectLock{header.Get("X-Amz-Object-Lock-Mode"), header.Get("X-Amz-Object-Lock-Legal-Hold") == "ON"}
}
