package sigv4

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

const maxParameterCount = 256

// Parameter is one decoded query parameter.
type Parameter struct{ Name, Value string }

// Query is a decoded query string in request order.
type Query []Parameter

// ParseQuery appends the parameters of rawQuery to buffer, which may be nil. Unlike url.ParseQuery it accepts
// semicolons, and it allocates nothing if buffer has capacity and rawQuery has no escapes.
func ParseQuery(buffer Query, rawQuery string) (Query, error) {
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if pair == "" {
			continue
		}
		if len(buffer) == maxParameterCount {
			return nil, fmt.Errorf("query has more than %d parameters", maxParameterCount)
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		name, nameError := url.QueryUnescape(rawName)
		value, valueError := url.QueryUnescape(rawValue)
		if err := cmp.Or(nameError, valueError); err != nil {
			return nil, fmt.Errorf("decode query parameter %q: %w", rawName, err)
		}
		buffer = append(buffer, Parameter{name, value})
	}
	return buffer, nil
}

// Lookup returns the first value of the parameter name and whether it is present.
func (q Query) Lookup(name string) (string, bool) {
	for _, parameter := range q {
		if parameter.Name == name {
			return parameter.Value, true
		}
	}
	return "", false
}

// Get returns the first value of the parameter name, or "".
func (q Query) Get(name string) string {
	value, _ := q.Lookup(name)
	return value
}

// Has reports whether the parameter name is present.
func (q Query) Has(name string) bool {
	_, isPresent := q.Lookup(name)
	return isPresent
}

// appendCanonical appends the encoded and sorted parameters, without the signature itself.
func (q Query) appendCanonical(output []byte) []byte {
	encoded := make(Query, 0, 8)
	for _, parameter := range q {
		if parameter.Name != signatureParameter {
			encoded = append(encoded, Parameter{escape(parameter.Name, false), escape(parameter.Value, false)})
		}
	}
	slices.SortFunc(encoded, func(a, b Parameter) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
	})
	for index, parameter := range encoded {
		if index > 0 {
			output = append(output, '&')
		}
		output = append(append(append(output, parameter.Name...), '='), parameter.Value...)
	}
	return output
}

// EscapePath percent-encodes every byte of path except slashes and the unreserved characters of RFC 3986.
func EscapePath(path string) string { return escape(path, true) }

func escape(text string, keepsSlash bool) string {
	const hexDigits = "0123456789ABCDEF"
	var output []byte
	for index := range len(text) {
		character := text[index]
		switch {
		case !isUnreserved(character) && (character != '/' || !keepsSlash):
			if output == nil {
				output = append(make([]byte, 0, len(text)+32), text[:index]...)
			}
			output = append(output, '%', hexDigits[character>>4], hexDigits[character&15])
		case output != nil:
			output = append(output, character)
		}
	}
	if output == nil {
		return text
	}
	return string(output)
}

func isUnreserved(c byte) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
		c == '-' || c == '_' || c == '.' || c == '~'
}
