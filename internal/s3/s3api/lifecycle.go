package s3api

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	maxLifecycleRuleCount = 1000
	maxRuleIDLength       = 255
	// maxLifecycleDays keeps day arithmetic far from overflow.
	maxLifecycleDays = 36500

	transitionMinimumHeader   = "X-Amz-Transition-Default-Minimum-Object-Size"
	defaultTransitionMinimum  = "all_storage_classes_128K"
	variableTransitionMinimum = "varies_by_storage_class"
)

type lifecycleConfiguration struct {
	Rules []lifecycleRule `xml:"Rule"`
}

func (*lifecycleConfiguration) listRootNames() []string {
	return []string{"LifecycleConfiguration", "BucketLifecycleConfiguration"}
}

type lifecycleRule struct {
	ID string
	// Prefix is the form of Filter in the first version of the API.
	Prefix                         *string
	Filter                         *lifecycleFilter
	Status                         string
	Expiration                     *expirationAction
	Transitions                    []transitionAction           `xml:"Transition"`
	NoncurrentTransitions          []noncurrentTransitionAction `xml:"NoncurrentVersionTransition"`
	NoncurrentVersionExpiration    *noncurrentAction
	AbortIncompleteMultipartUpload *abortAction
}

// lifecycleFilter has either And or at most one other predicate.
type lifecycleFilter struct {
	Prefix                *string
	Tags                  []tagElement `xml:"Tag"`
	ObjectSizeGreaterThan *int64
	ObjectSizeLessThan    *int64
	And                   *lifecycleFilter
}

type expirationAction struct {
	Days                      *int
	Date                      *string
	ExpiredObjectDeleteMarker *bool
}

type noncurrentAction struct {
	NoncurrentDays          int
	NewerNoncurrentVersions int `xml:",omitempty"`
}

type abortAction struct {
	DaysAfterInitiation int
}

func countTrue(values ...bool) (count int) {
	for _, value := range values {
		if value {
			count++
		}
	}
	return count
}

func (f *lifecycleFilter) countPredicates() int {
	return len(f.Tags) + countTrue(f.Prefix != nil, f.ObjectSizeGreaterThan != nil, f.ObjectSizeLessThan != nil, f.And != nil)
}

func (c *lifecycleConfiguration) parse() (rules []cluster.LifecycleRule, err error) {
	if len(c.Rules) == 0 || len(c.Rules) > maxLifecycleRuleCount {
		return nil, errMalformedXML.WithMessage("The configuration has %d rules, expected 1 to %d.", len(c.Rules), maxLifecycleRuleCount)
	}
	for _, element := range c.Rules {
		rule := cluster.LifecycleRule{ID: cmp.Or(element.ID, newRequestID()), IsEnabled: element.Status == "Enabled"}
		if !rule.IsEnabled && element.Status != "Disabled" {
			return nil, errMalformedXML.WithMessage("Status %q is not Enabled or Disabled.", element.Status)
		}
		if len(rule.ID) > maxRuleIDLength || slices.ContainsFunc(rules, func(other cluster.LifecycleRule) bool { return other.ID == rule.ID }) {
			return nil, object.ErrInvalidArgument.WithMessage("A rule ID is repeated or longer than %d bytes.", maxRuleIDLength)
		}
		if err := cmp.Or(element.parseFilter(&rule), element.parseExpiration(&rule), element.parseTransitions(&rule), element.parseCleanup(&rule)); err != nil {
			return nil, err
		}
		rule.IsEmptyFilterConfirmed = rule.NeedsConfirmation()
		rules = append(rules, rule)
	}
	return rules, nil
}

func (l *lifecycleRule) parseFilter(rule *cluster.LifecycleRule) (err error) {
	filter := cmp.Or(l.Filter, &lifecycleFilter{Prefix: l.Prefix})
	if (l.Filter == nil && l.Prefix == nil) || (filter.And != nil && filter.And.countPredicates() == 0) {
		return errMalformedXML.WithMessage("Rule %q has neither Filter nor Prefix, or an empty And. An empty Filter selects the whole bucket.", rule.ID)
	}
	if (l.Filter != nil && l.Prefix != nil) || (filter.And != nil && (filter.countPredicates() > 1 || filter.And.And != nil)) {
		return errMalformedXML.WithMessage("Rule %q mixes Prefix with Filter, or And with other predicates.", rule.ID)
	}
	if filter.And != nil {
		filter, rule.Form = filter.And, rule.Form|cluster.FormAndElement
	}
	if rule.HasLegacyPrefix = l.Prefix != nil; filter.Prefix != nil {
		rule.Form |= cluster.FormPrefixElement
	}
	rule.Prefix, rule.SizeGreaterThan, rule.SizeLessThan = getOrZero(filter.Prefix), filter.ObjectSizeGreaterThan, getOrZero(filter.ObjectSizeLessThan)
	if minimum := getOrZero(rule.SizeGreaterThan); minimum < 0 || filter.ObjectSizeLessThan != nil && rule.SizeLessThan <= minimum {
		return object.ErrInvalidArgument.WithMessage("The size filter of rule %q matches no size.", rule.ID)
	}
	// The tags keep their order, which clients compare too.
	for _, element := range filter.Tags {
		rule.Tags = append(rule.Tags, cluster.Tag(element))
	}
	_, err = parseTags(filter.Tags, maxObjectTagCount)
	return err
}

func checkDays(name string, days int) error {
	if days < 1 || days > maxLifecycleDays {
		return object.ErrInvalidArgument.WithMessage("%s is %d, expected 1 to %d.", name, days, maxLifecycleDays)
	}
	return nil
}

func (l *lifecycleRule) parseExpiration(rule *cluster.LifecycleRule) (err error) {
	action := l.Expiration
	if action == nil {
		return nil
	}
	if action.ExpiredObjectDeleteMarker != nil {
		rule.ExpiresDeleteMarkers, rule.Form = *action.ExpiredObjectDeleteMarker, rule.Form|cluster.FormDeleteMarkerElement
	}
	switch count := countTrue(action.Days != nil, action.Date != nil, rule.ExpiresDeleteMarkers); {
	case count > 1 || count == 0 && action.ExpiredObjectDeleteMarker == nil:
		return errMalformedXML.WithMessage("Expiration needs one of Days, Date and ExpiredObjectDeleteMarker.")
	case action.Days != nil:
		rule.ExpirationDays = *action.Days
		return checkDays("Days", rule.ExpirationDays)
	case action.Date != nil:
		rule.ExpirationUnixMilli, err = parseLifecycleDate(*action.Date)
	}
	return err
}

func parseLifecycleDate(text string) (unixMilli int64, err error) {
	date, err := time.Parse(time.RFC3339, text)
	if err != nil || date.UnixMilli() <= 0 || !date.Truncate(24*time.Hour).Equal(date) {
		return 0, object.ErrInvalidArgument.WithMessage("Date %q is not midnight UTC in ISO 8601 form.", text)
	}
	return date.UnixMilli(), nil
}

// parseCleanup parses the actions on noncurrent versions and uploads. It runs after the other parts of the rule.
func (l *lifecycleRule) parseCleanup(rule *cluster.LifecycleRule) (err error) {
	noncurrent, abort := l.NoncurrentVersionExpiration, l.AbortIncompleteMultipartUpload
	switch {
	case l.Expiration == nil && noncurrent == nil && abort == nil && len(rule.Transitions) == 0:
		return object.ErrInvalidRequest.WithMessage("Rule %q has no action.", rule.ID)
	case abort != nil && (len(rule.Tags) > 0 || rule.SizeGreaterThan != nil || rule.SizeLessThan > 0):
		return object.ErrInvalidRequest.WithMessage("Rule %q cannot filter uploads by tag or size.", rule.ID)
	case noncurrent != nil && noncurrent.NewerNoncurrentVersions < 0:
		return object.ErrInvalidArgument.WithMessage("NewerNoncurrentVersions of rule %q is negative.", rule.ID)
	}
	if noncurrent != nil {
		rule.NoncurrentDays, rule.NewerNoncurrentVersions = noncurrent.NoncurrentDays, noncurrent.NewerNoncurrentVersions
		err = checkDays("NoncurrentDays", rule.NoncurrentDays)
	}
	if abort != nil && err == nil {
		rule.AbortUploadDays = abort.DaysAfterInitiation
		err = checkDays("DaysAfterInitiation", rule.AbortUploadDays)
	}
	return err
}

func describeLifecycleRule(rule cluster.LifecycleRule) lifecycleRule {
	element := lifecycleRule{ID: rule.ID, Status: "Disabled", Filter: &lifecycleFilter{
		Prefix: omitZero(rule.Prefix), Tags: describeTags(rule.Tags),
		ObjectSizeGreaterThan: rule.SizeGreaterThan, ObjectSizeLessThan: omitZero(rule.SizeLessThan),
	}}
	if rule.IsActive() {
		element.Status = "Enabled"
	}
	if rule.Form&cluster.FormPrefixElement != 0 {
		element.Filter.Prefix = &rule.Prefix
	}
	if rule.HasLegacyPrefix {
		element.Prefix, element.Filter = &rule.Prefix, nil
	} else if element.Filter.countPredicates() > 1 || rule.Form&cluster.FormAndElement != 0 {
		element.Filter = &lifecycleFilter{And: element.Filter}
	}
	switch {
	case rule.ExpirationDays > 0:
		element.Expiration = &expirationAction{Days: &rule.ExpirationDays}
	case rule.ExpirationUnixMilli > 0:
		element.Expiration = &expirationAction{Date: new(formatISOTime(rule.ExpirationUnixMilli))}
	case rule.ExpiresDeleteMarkers || rule.NoncurrentDays == 0 && rule.AbortUploadDays == 0 && len(rule.Transitions) == 0:
		element.Expiration = &expirationAction{ExpiredObjectDeleteMarker: &rule.ExpiresDeleteMarkers}
	}
	if rule.Form&cluster.FormDeleteMarkerElement != 0 {
		element.Expiration = cmp.Or(element.Expiration, &expirationAction{})
		element.Expiration.ExpiredObjectDeleteMarker = &rule.ExpiresDeleteMarkers
	}
	element.describeTransitions(rule.Transitions)
	if rule.NoncurrentDays > 0 {
		element.NoncurrentVersionExpiration = &noncurrentAction{NoncurrentDays: rule.NoncurrentDays, NewerNoncurrentVersions: rule.NewerNoncurrentVersions}
	}
	if rule.AbortUploadDays > 0 {
		element.AbortIncompleteMultipartUpload = &abortAction{DaysAfterInitiation: rule.AbortUploadDays}
	}
	return element
}

// setExpirationHeader announces when a lifecycle rule will expire version, if one will.
func (r *request) setExpirationHeader(version *object.Version) {
	if rule, unixMilli := object.FindExpiration(cmp.Or(r.proposedBucket.Load(), r.bucket).LifecycleRules, r.key, version); rule != nil && !version.IsNoncurrent {
		r.setHeader("X-Amz-Expiration", `expiry-date="`+formatHTTPTime(unixMilli)+`", rule-id="`+url.PathEscape(rule.ID)+`"`)
	}
}

func getBucketLifecycle(r *request) error {
	if len(r.bucket.LifecycleRules) == 0 {
		return errNoLifecycle
	}
	var document lifecycleConfiguration
	for _, rule := range r.bucket.LifecycleRules {
		document.Rules = append(document.Rules, describeLifecycleRule(rule))
	}
	r.setTransitionMinimumHeader(r.bucket.LifecycleRules[0].Form)
	return r.writeXML("LifecycleConfiguration", document)
}

func (r *request) setTransitionMinimumHeader(form cluster.LifecycleRuleForm) {
	if form&cluster.FormVariableTransitionMinimum != 0 {
		r.setHeader(transitionMinimumHeader, variableTransitionMinimum)
	} else {
		r.setHeader(transitionMinimumHeader, defaultTransitionMinimum)
	}
}

func putBucketLifecycle(r *request) error {
	var document lifecycleConfiguration
	if err := r.readXML(maxLifecycleBytes, &document); err != nil {
		return err
	}
	rules, err := document.parse()
	if err != nil {
		return err
	}
	hasForms, minimum := r.hasClusterVersion(cluster.Version4), r.getHeader(transitionMinimumHeader)
	if slices.ContainsFunc(rules, func(rule cluster.LifecycleRule) bool { return len(rule.Transitions) > 0 }) {
		if err := r.checkClusterVersion(cluster.Version5, "A transition"); err != nil {
			return err
		}
		// A small object gains as much from coding as a large one, so only a client that asks for the minimum gets it.
		minimum = cmp.Or(minimum, variableTransitionMinimum)
	}
	for index := range rules {
		if !hasForms {
			rules[index].Form = 0
		} else if strings.EqualFold(minimum, variableTransitionMinimum) {
			rules[index].Form |= cluster.FormVariableTransitionMinimum
		}
	}
	r.setTransitionMinimumHeader(rules[0].Form)
	return r.setLifecycleRules(http.StatusOK, rules)
}

func deleteBucketLifecycle(r *request) error { return r.setLifecycleRules(http.StatusNoContent, nil) }

func (r *request) setLifecycleRules(status int, rules []cluster.LifecycleRule) error {
	return r.updateBucket(status, func(bucket *cluster.Bucket) error {
		bucket.LifecycleRules = rules
		return nil
	})
}
