package policy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path"
	"strings"
	"unicode/utf8"
)

// Limits of one policy. Its grammar limits the nesting.
const (
	MaxDocumentBytes = 20 << 10
	// MaxWildcardCount bounds the steps of an evaluation for each character of a key. It counts variables too, but no final "*".
	MaxWildcardCount = 256
)

// AccountID names the one account, to which every access key belongs.
const AccountID = "kavrel"

const (
	currentVersion    = "2012-10-17"
	resourceARNPrefix = "arn:aws:s3:::"
	accountARN        = "arn:aws:iam::" + AccountID + ":root"
	// KeyARNPrefix precedes the ID of an access key, which stands for its sessions too.
	KeyARNPrefix = "arn:aws:iam::" + AccountID + ":user/"
	// RoleARNPrefix precedes the ID of an access key in a request for a session.
	RoleARNPrefix = "arn:aws:iam::" + AccountID + ":role/"
)

// Error is the refusal of a policy. Its message is for the policy's author.
type Error struct {
	// IsUnsupported means that AWS may accept the policy, but that it cannot be enforced here.
	IsUnsupported bool
	Message       string
}

func (e *Error) Error() string { return e.Message }

func newMalformedError(format string, values ...any) error {
	return &Error{Message: fmt.Sprintf(format, values...)}
}

func newUnsupportedError(format string, values ...any) error {
	return &Error{IsUnsupported: true, Message: fmt.Sprintf(format, values...)}
}

// Document is a parsed policy. It is immutable.
type Document struct{ statements []statement }

// parser holds the state of parsing one policy.
type parser struct {
	// bucketName is empty unless the policy is a bucket's.
	bucketName    string
	hasVariables  bool
	wildcardCount int
	ignoresLimits bool
	// usesSubject means that the current statement names aws:username.
	usesSubject bool
}

// ParseBucketPolicy parses the policy of the named bucket. Each error is an *Error.
func ParseBucketPolicy(data []byte, bucketName string) (*Document, error) {
	return (&parser{bucketName: bucketName}).parseDocument(data)
}

// ParseIdentityPolicy parses the policy of an access key or a session, whose statements have no Principal. Each error is an *Error.
func ParseIdentityPolicy(data []byte) (*Document, error) { return new(parser).parseDocument(data) }

// CompactIdentityPolicy returns a valid policy for ParseIdentityPolicy without its white space.
func CompactIdentityPolicy(text string) (string, error) {
	if _, err := ParseIdentityPolicy([]byte(text)); err != nil {
		return "", err
	}
	var compact bytes.Buffer
	err := json.Compact(&compact, []byte(text))
	return compact.String(), err
}

func (p *parser) parseDocument(data []byte) (*Document, error) {
	if len(data) > MaxDocumentBytes && !p.ignoresLimits {
		return nil, newMalformedError("The policy has %d bytes, expected at most %d.", len(data), MaxDocumentBytes)
	}
	if err := json.Unmarshal(data, new(json.RawMessage)); err != nil {
		return nil, newMalformedError("The policy is not JSON: %v.", err)
	}
	if !utf8.Valid(data) {
		return nil, newMalformedError("The policy is not UTF-8.")
	}
	members, err := parseMembers("The policy", data, "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	version := members["Version"]
	if p.hasVariables = isOnlyValue(version, currentVersion); version != nil && !p.hasVariables && !isOnlyValue(version, "2008-10-17") {
		return nil, newMalformedError("Version is %.40s, expected %s.", version, currentVersion)
	}
	var document Document
	for _, element := range listElements(members["Statement"]) {
		parsed, err := p.parseStatement(element)
		if err != nil {
			return nil, err
		}
		document.statements = append(document.statements, parsed)
	}
	if len(document.statements) == 0 {
		return nil, newMalformedError("The policy has no Statement.")
	}
	return &document, nil
}

func (p *parser) parseStatement(element json.RawMessage) (s statement, err error) {
	members, err := parseMembers("A statement", element, "Sid", "Effect", "Principal", "Action", "NotAction", "Resource", "NotResource", "Condition")
	if err != nil {
		return s, err
	}
	if s.isDeny = isOnlyValue(members["Effect"], "Deny"); !s.isDeny && !isOnlyValue(members["Effect"], "Allow") {
		return s, newMalformedError("A statement needs the Effect Allow or Deny.")
	}
	s.clauses, p.usesSubject = new(clauses), false
	if s.audience, err = p.parsePrincipal(members["Principal"]); err != nil {
		return s, err
	}
	if s.actions, err = parseActions(members); err != nil {
		return s, err
	}
	if err := p.parseResources(&s, members); err != nil {
		return s, err
	}
	if members["Condition"] != nil {
		s.conditions, err = p.parseConditions(members["Condition"])
	}
	if p.usesSubject && p.bucketName != "" && !s.isDeny && s.audience.hasEveryone {
		return s, newUnsupportedError("An Allow for everyone cannot use aws:username, because any key can issue a session with any name. Name %sACCESS_KEY_ID.", KeyARNPrefix)
	}
	return s, err
}

func (p *parser) parsePrincipal(element json.RawMessage) (result audience, err error) {
	switch {
	case (element == nil) != (p.bucketName == ""):
		return result, newMalformedError("Each statement of a bucket policy needs a Principal, and no other policy may have one.")
	case element == nil || isOnlyValue(element, "*"):
		return audience{hasEveryone: true}, nil
	}
	members, err := parseMembers("Principal", element, "AWS")
	if err != nil {
		return result, err
	}
	names, err := parseScalars("Principal", members["AWS"])
	for _, name := range names {
		switch keyID, isKey := strings.CutPrefix(name, KeyARNPrefix); {
		case name == "*":
			result.hasEveryone = true
		case name == AccountID || name == accountARN:
			result.hasAccount = true
		case isKey && keyID != "" && !strings.ContainsAny(keyID, "*?$"):
			result.keyIDs = append(result.keyIDs, keyID)
		default:
			return result, newUnsupportedError("Principal %.100q is not *, %s or %sACCESS_KEY_ID.", name, accountARN, KeyARNPrefix)
		}
	}
	return result, err
}

// parseNegatable returns the values of the member name or of "Not"+name.
func parseNegatable(members map[string]json.RawMessage, name string) (values []string, isNegated bool, err error) {
	element := members[name]
	if isNegated = members["Not"+name] != nil; isNegated == (element != nil) {
		return nil, false, newMalformedError("A statement needs either %s or Not%[1]s.", name)
	} else if isNegated {
		element = members["Not"+name]
	}
	values, err = parseScalars(name, element)
	return values, isNegated, err
}

func parseActions(members map[string]json.RawMessage) (actionSet, error) {
	names, isNegated, err := parseNegatable(members, "Action")
	var isNamed [actionCount]bool
	for _, name := range names {
		isKnown, glob := false, strings.ToLower(name)
		for action := Action(1); action < actionCount; action++ {
			if matchActionName(glob, lowerCaseNames[action]) {
				isKnown, isNamed[action] = true, true
			}
		}
		if !isKnown {
			// It may be a misspelled one, which a Deny would not deny.
			return actionSet{}, newUnsupportedError("Action %.60q matches no implemented action.", name)
		}
	}
	return selectActions(func(action Action) bool {
		return isNamed[action] != isNegated || action == DeleteObjects && isNamed[DeleteObjectVersion] != isNegated
	}), err
}

var lowerCaseNames = func() (names [actionCount]string) {
	for action := range actionCount {
		names[action] = strings.ToLower(action.String())
	}
	return names
}()

// matchActionName reports whether glob, in which only "*" and "?" are special, matches name.
func matchActionName(glob, name string) bool {
	if strings.IndexByte(glob, '*') < 0 && strings.IndexByte(glob, '?') < 0 {
		return glob == name
	}
	isMatch, _ := path.Match(glob, name)
	return isMatch && !strings.ContainsAny(glob, `[\`)
}

func (p *parser) parseResources(s *statement, members map[string]json.RawMessage) error {
	arns, isNegated, err := parseNegatable(members, "Resource")
	if err != nil {
		return err
	}
	s.excludesResources = isNegated
	isApplicable := isNegated || p.bucketName == ""
	for _, arn := range arns {
		text, hasPrefix := strings.CutPrefix(arn, resourceARNPrefix)
		bucketName, _, isObject := strings.Cut(text, "/")
		switch {
		case p.bucketName != "" && (!hasPrefix || bucketName != p.bucketName):
			return newMalformedError("Resource is %.200q, expected %s%s or %[2]s%[3]s/KEY.", arn, resourceARNPrefix, p.bucketName)
		case (!hasPrefix || text == "") && arn != "*":
			return newMalformedError("Resource is %.200q, expected * or %sBUCKET[/KEY].", arn, resourceARNPrefix)
		}
		resource, err := p.parsePattern(text, true)
		if err != nil {
			return err
		}
		s.resources = append(s.resources, resource)
		isApplicable = isApplicable || selectActions(func(action Action) bool {
			return s.actions.contains(action) && action.isOnObjects() == isObject
		}) != actionSet{}
	}
	if !isApplicable {
		return newMalformedError("No action of a statement applies to its Resource %.200q. Objects are named %s%s/KEY.", arns[0], resourceARNPrefix, p.bucketName)
	}
	return nil
}
