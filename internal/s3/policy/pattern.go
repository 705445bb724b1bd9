package policy

import (
	"strings"
	"unicode/utf8"
)

// pattern is a text with wildcards and variables. Adjacent literals are joined.
type pattern []token

type token struct {
	kind tokenKind
	// text is a literal, or the default of a variable.
	text       string
	hasDefault bool
	variable   *contextKey
}

type tokenKind uint8

const (
	literalToken tokenKind = iota
	variableToken
	anyCharacterToken
	anyTextToken
)

// parsePattern parses the variables of text and, if hasWildcards is set, "*" and "?".
func (p *parser) parsePattern(text string, hasWildcards bool) (result pattern, err error) {
	var literal strings.Builder
	endLiteral := func() {
		if literal.Len() > 0 {
			result = append(result, token{text: literal.String()})
			literal.Reset()
		}
	}
	for text != "" {
		next, rest := token{text: text[:1]}, text[1:]
		switch {
		case strings.HasPrefix(text, "${"):
			if next, rest, err = p.parseVariable(text); err != nil {
				return nil, err
			}
		case hasWildcards && text[0] == '?':
			next = token{kind: anyCharacterToken}
		case hasWildcards && text[0] == '*':
			next = token{kind: anyTextToken}
		}
		if text = rest; next.kind == literalToken {
			literal.WriteString(next.text)
			continue
		}
		endLiteral()
		result = append(result, next)
		// A final "*" never causes backtracking.
		if next.kind != anyTextToken || text != "" {
			p.wildcardCount++
		}
	}
	if endLiteral(); p.wildcardCount > MaxWildcardCount && !p.ignoresLimits {
		return nil, newMalformedError("The policy has more than %d variables and wildcards, besides each final *.", MaxWildcardCount)
	}
	return result, nil
}

// parseVariable parses the "${NAME}" or "${NAME, 'DEFAULT'}" at the start of text.
func (p *parser) parseVariable(text string) (variable token, rest string, err error) {
	body, rest, isClosed := strings.Cut(text[len("${"):], "}")
	switch {
	case !p.hasVariables:
		// AWS takes it literally, so that a Deny would deny nothing.
		return token{}, "", newUnsupportedError("Variable %.60q needs Version %s.", text, currentVersion)
	case !isClosed:
		return token{}, "", newMalformedError("Variable %.60q lacks its }.", text)
	case body == "*" || body == "?" || body == "$":
		return token{text: body}, rest, nil
	}
	name, quoted, hasDefault := strings.Cut(body, ",")
	variable = token{kind: variableToken, hasDefault: hasDefault, variable: contextKeys[strings.ToLower(strings.TrimSpace(name))]}
	if variable.variable == nil || !variable.variable.isVariable {
		return token{}, "", newUnsupportedError("Variable %.60q is not aws:username or aws:userid.", name)
	}
	p.usesSubject = p.usesSubject || variable.variable == contextKeys[subjectKeyName]
	if hasDefault {
		if quoted = strings.TrimSpace(quoted); len(quoted) < 2 || quoted[0] != '\'' || quoted[len(quoted)-1] != '\'' {
			return token{}, "", newMalformedError("The default of variable %.60q is not in single quotes.", name)
		}
		variable.text = quoted[1 : len(quoted)-1]
	}
	return variable, rest, nil
}

// resolve returns the text that a literal or a variable stands for. A wildcard in it is an ordinary character.
func (t *token) resolve(q *query) (text string, hasValue bool) {
	if t.kind == literalToken {
		return t.text, true
	}
	if text, hasValue = t.variable.lookUp(q); hasValue {
		return text, true
	}
	return t.text, t.hasDefault
}

// matches reports whether p matches all of text. As on AWS, a variable without a value matches nothing.
// It takes at most one step for each token and character of text.
func (p pattern) matches(text string, q *query) bool {
	// After a mismatch, the latest "*" takes one more character of retryText, and matching resumes at retryIndex.
	retryIndex, retryText := -1, ""
	for index := 0; index < len(p) || text != ""; {
		isMatch := false
		if index < len(p) {
			switch t := &p[index]; t.kind {
			case anyTextToken:
				if index == len(p)-1 {
					return true
				}
				retryIndex, retryText, isMatch = index+1, text, true
			case anyCharacterToken:
				text, isMatch = skipCharacter(text), text != ""
			default:
				literal, hasValue := t.resolve(q)
				if !hasValue {
					return false
				}
				text, isMatch = strings.CutPrefix(text, literal)
			}
		}
		switch {
		case isMatch:
			index++
		case retryText == "":
			return false
		default:
			retryText = skipCharacter(retryText)
			index, text = retryIndex, retryText
		}
	}
	return true
}

func skipCharacter(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}

// expand returns the text of a pattern without wildcards.
func (p pattern) expand(q *query) (text string, hasValue bool) {
	for index := range p {
		part, hasValue := p[index].resolve(q)
		if !hasValue {
			return "", false
		}
		text += part
	}
	return text, true
}
