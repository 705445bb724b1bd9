package policy

import (
	"slices"
	"strings"
)

// statement allows or denies actions on resources.
type statement struct {
	isDeny  bool
	actions actionSet
	// buckets and prefixes, unless empty, limit the statement to these bucket names and to keys with these prefixes.
	buckets, prefixes []string
}

func (s *statement) matches(action Action, resource *Resource) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(resource.Key, prefix) }
	return s.actions.contains(action) &&
		(len(s.buckets) == 0 || slices.Contains(s.buckets, resource.BucketName)) &&
		(len(s.prefixes) == 0 || slices.ContainsFunc(s.prefixes, hasPrefix))
}

// effect is what a list of statements says about a request. Of two effects, the greater prevails.
type effect uint8

const (
	implicitDeny effect = iota
	allow
	explicitDeny
)

func evaluate(statements []statement, action Action, resource *Resource) effect {
	result := implicitDeny
	for index := range statements {
		switch s := &statements[index]; {
		case !s.matches(action, resource):
		case s.isDeny:
			return explicitDeny
		default:
			result = allow
		}
	}
	return result
}
