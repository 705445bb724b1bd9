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
	// clauses is nil unless the statement is from a Document.
	*clauses
}

// clauses are the further limits of a statement of a Document.
type clauses struct {
	audience audience
	// resources match "BUCKET" or "BUCKET/KEY".
	resources         []pattern
	excludesResources bool
	conditions        []condition
}

// audience is the Principal element of a statement.
type audience struct {
	hasEveryone, hasAccount bool
	keyIDs                  []string
}

func (s *statement) covers(action Action, resource *Resource) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(resource.Key, prefix) }
	return s.actions.contains(action) &&
		(len(s.buckets) == 0 || slices.Contains(s.buckets, resource.BucketName)) &&
		(len(s.prefixes) == 0 || slices.ContainsFunc(s.prefixes, hasPrefix))
}

// effects is the set of what statements say about a request.
type effects uint8

const (
	allows effects = 1 << iota
	// allowsKey comes from a statement that names the principal's access key.
	allowsKey
	denies
)

// evaluate returns the effects of statements. It passes q only to those that have clauses.
func evaluate(statements []statement, action Action, resource *Resource, q *query) (result effects) {
	for index := range statements {
		switch s := &statements[index]; {
		case !s.covers(action, resource):
		case s.clauses != nil:
			result |= s.evaluateClauses(s.isDeny, q)
		case s.isDeny:
			result |= denies
		default:
			result |= allows
		}
	}
	return result
}

func (c *clauses) evaluateClauses(isDeny bool, q *query) (result effects) {
	namesKey := q.AccessKey != nil && slices.Contains(c.audience.keyIDs, q.AccessKey.ID)
	if isDeny && (c.audience.hasEveryone || namesKey || c.audience.hasAccount && q.AccessKey != nil) {
		result = denies
	}
	// As on AWS, an Allow for the account leaves the decision to each key's own rights.
	if !isDeny && c.audience.hasEveryone {
		result = allows
	}
	if !isDeny && namesKey {
		result |= allowsKey
	}
	switch isBatch := actions[q.action].resource == batchResource; {
	case isBatch:
		// The resources and conditions decide for each object.
		return result &^ denies
	case result == 0 || !c.matches(isDeny, q):
		return 0
	}
	return result
}

func (c *clauses) matches(isDeny bool, q *query) bool {
	return slices.ContainsFunc(c.resources, func(resource pattern) bool { return resource.matches(q.resourceName, q) }) != c.excludesResources &&
		!slices.ContainsFunc(c.conditions, func(c condition) bool {
			if c.key.isArgument && q.Request.ContinuesUpload {
				// The creation of the upload has passed this condition.
				return isDeny
			}
			return !c.holds(q)
		})
}
