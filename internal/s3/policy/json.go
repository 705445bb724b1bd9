package policy

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// parseMembers returns the members of the object in data, which is valid JSON. Unlike json.Unmarshal, it refuses a
// repeated name and, unless knownNames is empty, one that is not exactly one of them.
func parseMembers(subject string, data []byte, knownNames ...string) (map[string]json.RawMessage, error) {
	decoder, members := json.NewDecoder(bytes.NewReader(data)), map[string]json.RawMessage{}
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, newMalformedError("%s is not a JSON object.", subject)
	}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		if len(knownNames) > 0 && !slices.Contains(knownNames, name) {
			return nil, newUnsupportedError("%s has the member %.60q, expected only %s.", subject, name, strings.Join(knownNames, ", "))
		}
		var value json.RawMessage
		if decoder.Decode(&value) != nil || members[name] != nil {
			return nil, newMalformedError("%s has more than one %.60q.", subject, name)
		}
		members[name] = value
	}
	return members, nil
}

// listElements returns the elements of a JSON array. In a policy, any other value stands for an array of one.
func listElements(value json.RawMessage) (elements []json.RawMessage) {
	if value != nil && json.Unmarshal(value, &elements) != nil {
		return []json.RawMessage{value}
	}
	return elements
}

// parseScalars returns the text of each string, number and boolean in value. There is at least one.
func parseScalars(name string, value json.RawMessage) (texts []string, err error) {
	for _, element := range listElements(value) {
		text := string(element)
		if strings.ContainsAny(text[:1], "{[n") || text[0] == '"' && json.Unmarshal(element, &text) != nil {
			return nil, newMalformedError("%s has the value %.60s, expected a string or an array of strings.", name, element)
		}
		texts = append(texts, text)
	}
	if len(texts) == 0 {
		return nil, newMalformedError("%s is absent or empty.", name)
	}
	return texts, nil
}

// isOnlyValue reports whether value is the string expected in any letter case, or an array of only that string.
func isOnlyValue(value json.RawMessage, expected string) bool {
	texts, _ := parseScalars("", value)
	return len(texts) == 1 && strings.EqualFold(texts[0], expected)
}
