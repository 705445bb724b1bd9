package s3api

import (
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"

	maxRetentionYears = 100
)

type lockConfiguration struct {
	ObjectLockEnabled string
	Rule              *lockRule
}

func (*lockConfiguration) listRootNames() []string { return []string{"ObjectLockConfiguration"} }

type lockRule struct {
	DefaultRetention struct {
		Mode        cluster.RetentionMode
		Days, Years *int
	}
}

type retentionDocument struct {
	Mode            cluster.RetentionMode
	RetainUntilDate string
}

func (*retentionDocument) listRootNames() []string {
	return []string{"Retention", "ObjectLockRetention"}
}

type legalHoldDocument struct {
	Status object.LegalHold
}

func (*legalHoldDocument) listRootNames() []string {
	return []string{"LegalHold", "ObjectLockLegalHold"}
}

func isRetentionMode(mode cluster.RetentionMode) bool {
	return mode == cluster.RetentionGovernance || mode == cluster.RetentionCompliance
}

func isLegalHold(status object.LegalHold) bool {
	return status == object.LegalHoldOn || status == object.LegalHoldOff
}

// checkLockEnabled consults a fresh map before it refuses, since another node may just have enabled object lock.
func (r *request) checkLockEnabled() error {
	if r.bucket.ObjectLock.IsEnabled {
		return nil
	}
	clusterMap, err := r.syncMap(syncTimeout)
	if err != nil {
		return err
	}
	bucket := clusterMap.Buckets[r.bucketName]
	if bucket == nil || !bucket.ObjectLock.IsEnabled {
		return r.refuseAttempt(object.ErrInvalidRequest.WithMessage("The bucket has no object lock configuration."))
	}
	return r.adoptBucket(bucket)
}

// parseRetention returns zero if mode and untilText are both empty, and errMalformed if either is invalid.
func (r *request) parseRetention(mode cluster.RetentionMode, untilText string, errMalformed *object.Error) (object.Retention, error) {
	if mode == "" && untilText == "" {
		return object.Retention{}, nil
	}
	until, err := time.Parse(time.RFC3339, untilText)
	if err != nil || !isRetentionMode(mode) {
		return object.Retention{}, errMalformed.WithMessage("A retention needs the mode GOVERNANCE or COMPLIANCE and an ISO 8601 date.")
	}
	if until.UnixMilli() > maxDateUnixMilli {
		return object.Retention{}, object.ErrInvalidArgument.WithMessage("Retention date %q is after the year 9999 in UTC.", untilText)
	}
	if !until.After(r.startTime) {
		r.pastRetentionUnixMilli = new(until.UnixMilli())
	}
	return object.Retention{Mode: mode, UntilUnixMilli: until.UnixMilli()}, nil
}

func (r *request) parseLockHeaders(header http.Header) (lock object.Lock, err error) {
	mode := cluster.RetentionMode(getFirstValue(header, lockModeHeader))
	if lock.Retention, err = r.parseRetention(mode, getFirstValue(header, retainUntilHeader), object.ErrInvalidArgument); err != nil {
		return lock, err
	}
	switch lock.LegalHold = object.LegalHold(getFirstValue(header, legalHoldHeader)); {
	case lock == object.Lock{}:
		return lock, nil
	case lock.LegalHold != "" && !isLegalHold(lock.LegalHold):
		return lock, object.ErrInvalidArgument.WithMessage("Legal hold status %q is not ON or OFF.", lock.LegalHold)
	}
	return lock, r.checkLockEnabled()
}

func (r *response) setLockHeaders(lock object.Lock) {
	if lock.Retention.Mode != "" {
		r.setHeader(lockModeHeader, string(lock.Retention.Mode))
		r.setHeader(retainUntilHeader, formatISOTime(lock.Retention.UntilUnixMilli))
	}
	r.setHeader(legalHoldHeader, string(lock.LegalHold))
}

func getObjectLockConfiguration(r *request) error {
	lock := r.bucket.ObjectLock
	if !lock.IsEnabled {
		return errNoBucketLock
	}
	document := lockConfiguration{ObjectLockEnabled: "Enabled"}
	if lock.DefaultMode != "" {
		document.Rule = &lockRule{}
		retention := &document.Rule.DefaultRetention
		retention.Mode, retention.Days, retention.Years = lock.DefaultMode, omitZero(lock.DefaultDays), omitZero(lock.DefaultYears)
	}
	return r.writeXML("ObjectLockConfiguration", document)
}

func (c *lockConfiguration) parse() (cluster.ObjectLock, error) {
	lock := cluster.ObjectLock{IsEnabled: true}
	if c.ObjectLockEnabled != "Enabled" {
		return lock, errMalformedXML.WithMessage("ObjectLockEnabled %q is not Enabled.", c.ObjectLockEnabled)
	}
	if c.Rule == nil {
		return lock, nil
	}
	retention := c.Rule.DefaultRetention
	if !isRetentionMode(retention.Mode) || (retention.Days == nil) == (retention.Years == nil) {
		return lock, errMalformedXML.WithMessage("DefaultRetention needs the mode GOVERNANCE or COMPLIANCE and either Days or Years.")
	}
	lock.DefaultMode, lock.DefaultDays, lock.DefaultYears = retention.Mode, getOrZero(retention.Days), getOrZero(retention.Years)
	if max(lock.DefaultDays, lock.DefaultYears) < 1 || lock.DefaultDays > 365*maxRetentionYears || lock.DefaultYears > maxRetentionYears {
		return lock, errInvalidRetention
	}
	return lock, nil
}

func putObjectLockConfiguration(r *request) error {
	var document lockConfiguration
	if err := r.readXML(maxConfigurationBytes, &document); err != nil {
		return err
	}
	lock, err := document.parse()
	if err != nil {
		return err
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error {
		if bucket.Versioning != cluster.VersioningEnabled || bucket.GetTargetVersioning() != cluster.VersioningEnabled {
			return errInvalidBucketState
		}
		bucket.ObjectLock = lock
		return nil
	})
}

func (r *request) getVersionLock() (object.Lock, error) {
	if err := r.checkLockEnabled(); err != nil {
		return object.Lock{}, err
	}
	version, err := r.getVersion()
	if err != nil {
		return object.Lock{}, err
	}
	return version.Attributes.Lock, nil
}

// readLockDocument reads the body of a request that changes the lock of a version.
func (r *request) readLockDocument(document requestDocument) error {
	if err := r.checkLockEnabled(); err != nil {
		return err
	}
	return r.readXML(maxConfigurationBytes, document)
}

func getObjectRetention(r *request) error {
	lock, err := r.getVersionLock()
	if err != nil {
		return err
	}
	if lock.Retention.Mode == "" {
		return errNoVersionLock
	}
	return r.writeXML("Retention", retentionDocument{Mode: lock.Retention.Mode, RetainUntilDate: formatISOTime(lock.Retention.UntilUnixMilli)})
}

func putObjectRetention(r *request) error {
	var document retentionDocument
	if err := r.readLockDocument(&document); err != nil {
		return err
	}
	retention, err := r.parseRetention(document.Mode, document.RetainUntilDate, errMalformedXML)
	if err != nil {
		return err
	}
	return r.updateVersion(http.StatusOK, &object.UpdateVersion{Retention: &retention, BypassesGovernance: r.bypassesGovernance(r.key)})
}

func getObjectLegalHold(r *request) error {
	lock, err := r.getVersionLock()
	if err != nil {
		return err
	}
	if lock.LegalHold == "" {
		return errNoVersionLock
	}
	return r.writeXML("LegalHold", legalHoldDocument{Status: lock.LegalHold})
}

func putObjectLegalHold(r *request) error {
	var document legalHoldDocument
	if err := r.readLockDocument(&document); err != nil {
		return err
	}
	if !isLegalHold(document.Status) {
		return errMalformedXML.WithMessage("Legal hold status %q is not ON or OFF.", document.Status)
	}
	if document.Status == object.LegalHoldOff && !r.hasRight(policy.EndLegalHold) {
		return r.newDenial(policy.EndLegalHold)
	}
	return r.updateVersion(http.StatusOK, &object.UpdateVersion{LegalHold: document.Status})
}
