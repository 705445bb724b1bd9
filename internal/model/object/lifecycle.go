package object

import (
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const millisecondsPerDay = 24 * 60 * 60 * 1000

// AddLifecycleDays returns the time at which a lifecycle period ends: the first midnight UTC that is at least
// dayCount days after startUnixMilli.
func AddLifecycleDays(startUnixMilli int64, dayCount int) int64 {
	return ((startUnixMilli+millisecondsPerDay-1)/millisecondsPerDay + int64(dayCount)) * millisecondsPerDay
}

// MatchLifecycleRule reports whether rule is active and its filter selects the version of key.
func MatchLifecycleRule(rule *cluster.LifecycleRule, key string, version *Version) bool {
	for _, tag := range rule.Tags {
		if !slices.Contains(version.Attributes.Tags, tag) {
			return false
		}
	}
	return rule.IsActive() && strings.HasPrefix(key, rule.Prefix) &&
		(rule.SizeGreaterThan == nil || version.Size > *rule.SizeGreaterThan) &&
		(rule.SizeLessThan == 0 || version.Size < rule.SizeLessThan)
}

// FindExpiration returns the rule that first expires the current version of key, and the time at which it does.
// The rule is nil if there is none.
func FindExpiration(rules []cluster.LifecycleRule, key string, version *Version) (first *cluster.LifecycleRule, firstUnixMilli int64) {
	for index := range rules {
		rule := &rules[index]
		unixMilli := rule.ExpirationUnixMilli
		if rule.ExpirationDays > 0 {
			unixMilli = AddLifecycleDays(version.GetCommitUnixMilli(), rule.ExpirationDays)
		}
		if unixMilli != 0 && (first == nil || unixMilli < firstUnixMilli) && MatchLifecycleRule(rule, key, version) {
			first, firstUnixMilli = rule, unixMilli
		}
	}
	return first, firstUnixMilli
}
