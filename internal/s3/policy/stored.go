package policy

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// StoreIn makes d, which was parsed from text, the policy of bucket.
func (d *Document) StoreIn(bucket *cluster.Bucket, text string) {
	bucket.Policy, bucket.PolicyKind, bucket.PublicPrefixes = text, cluster.PrivatePolicy, nil
	if prefixes, isPrefixPolicy := d.listPublicPrefixes(); isPrefixPolicy {
		bucket.PolicyKind, bucket.PublicPrefixes = cluster.PrefixPolicy, prefixes
	} else if slices.ContainsFunc(d.statements, isPublicStatement) {
		bucket.PolicyKind = cluster.PublicPolicy
	}
}

// RemoveFrom deletes the policy of bucket.
func RemoveFrom(bucket *cluster.Bucket) { new(Document).StoreIn(bucket, "") }

// isPublicStatement follows the meaning of "public" that AWS documents for its public access block.
func isPublicStatement(s statement) bool {
	return !s.isDeny && s.audience.hasEveryone && !slices.ContainsFunc(s.conditions, func(c condition) bool { return c.limitsAudience })
}

// listPublicPrefixes returns the sorted key prefixes on which d allows everyone GetObject, unless it says anything else.
func (d *Document) listPublicPrefixes() (prefixes []string, isPrefixPolicy bool) {
	for _, s := range d.statements {
		if s.isDeny || !s.audience.hasEveryone || len(s.audience.keyIDs) > 0 || s.actions != readActions || s.excludesResources || len(s.conditions) > 0 {
			return nil, false
		}
		for _, resource := range s.resources {
			if len(resource) != 2 || resource[1].kind != anyTextToken {
				return nil, false
			}
			_, prefix, _ := strings.Cut(resource[0].text, "/")
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes), true
}

// Intersect gives bucket a policy with each Deny of its own and of otherText, and each Allow that both have.
// It reports whether that changes a statement. otherText may be empty.
func Intersect(bucket *cluster.Bucket, otherText string) (isChanged bool) {
	return intersectStatements(bucket, otherText, func(string, []string) string { return "" })
}

// intersectStatements is Intersect, but replaces an Allow that others lacks with the result of narrow, unless that is empty.
func intersectStatements(bucket *cluster.Bucket, otherText string, narrow func(text string, others []string) string) (isChanged bool) {
	own, others := listStatementTexts(bucket.Policy), listStatementTexts(otherText)
	var merged []string
	for _, text := range own {
		if !isDenyText(text) && !slices.Contains(others, text) {
			text = narrow(text, others)
		}
		if text != "" {
			merged = append(merged, text)
		}
	}
	for _, text := range others {
		if isDenyText(text) && !slices.Contains(merged, text) {
			merged = append(merged, text)
		}
	}
	if slices.Equal(merged, own) {
		return false
	}
	storeStatements(bucket, merged)
	return true
}

// RevokeAnonymousDeletion removes from the policy of bucket each statement that allows everyone to delete versions
// under any condition, and returns them.
func RevokeAnonymousDeletion(bucket *cluster.Bucket) (removed []string) {
	kept := slices.DeleteFunc(listStatementTexts(bucket.Policy), func(text string) bool {
		s := parseStored(formatDocument([]string{text}), bucket.Name).statements[0]
		// An Allow that parses as a Deny is invalid here, but may be valid under the Version of its own document.
		isRemoved := !isDenyText(text) && (s.isDeny || s.audience.hasEveryone && s.actions.contains(DeleteObjectVersion))
		if isRemoved {
			removed = append(removed, text)
		}
		return isRemoved
	})
	if len(removed) > 0 {
		storeStatements(bucket, kept)
	}
	return removed
}

func formatDocument(statements []string) string {
	return `{"Version":"` + currentVersion + `","Statement":[` + strings.Join(statements, ",") + `]}`
}

func storeStatements(bucket *cluster.Bucket, statements []string) {
	if len(statements) == 0 {
		RemoveFrom(bucket)
		return
	}
	text := formatDocument(statements)
	parseStored(text, bucket.Name).StoreIn(bucket, text)
}

// RevokeGrants removes all that the ACL and the policy of bucket allow. Each Deny stays, and objects keep their own ACLs.
func RevokeGrants(bucket *cluster.Bucket) {
	bucket.IsPublicList, bucket.IsPublicRead = false, false
	if bucket.PolicyKind == cluster.PrefixPolicy {
		RemoveFrom(bucket)
	}
	Intersect(bucket, "")
}

var jsonStringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// RenameBucket returns the stored policy of the bucket oldName as a policy of newName. It compares decoded strings,
// because JSON has several spellings of one ARN, such as "\/" for a slash.
func RenameBucket(text, oldName, newName string) string {
	if oldName == newName {
		return text
	}
	return jsonStringPattern.ReplaceAllStringFunc(text, func(literal string) string {
		var value string
		_ = json.Unmarshal([]byte(literal), &value) // A stored policy is valid JSON.
		suffix, hasPrefix := strings.CutPrefix(value, resourceARNPrefix+oldName)
		if !hasPrefix || suffix != "" && suffix[0] != '/' {
			return literal
		}
		encoded, _ := json.Marshal(resourceARNPrefix + newName + suffix)
		return string(encoded)
	})
}

// listStatementTexts returns the statements of a stored policy, without white space.
func listStatementTexts(text string) (statements []string) {
	members, _ := parseMembers("", []byte(text))
	for _, element := range listElements(members["Statement"]) {
		var compact bytes.Buffer
		_ = json.Compact(&compact, element) // parseMembers returns valid JSON.
		statements = append(statements, compact.String())
	}
	return statements
}

func isDenyText(statement string) bool {
	members, _ := parseMembers("", []byte(statement))
	return !isOnlyValue(members["Effect"], "Allow")
}

// parseStored parses a policy that was accepted earlier. One that this release cannot enforce denies everything.
// bucketName is empty for the policy of a key or a session.
func parseStored(text, bucketName string) *Document {
	// Intersect can exceed the limits of a bucket policy.
	document, err := (&parser{bucketName: bucketName, ignoresLimits: bucketName != ""}).parseDocument([]byte(text))
	if err != nil {
		return &Document{[]statement{{
			isDeny: true, actions: selectActions(func(Action) bool { return true }),
			clauses: &clauses{audience: audience{hasEveryone: true}, excludesResources: true},
		}}}
	}
	return document
}
