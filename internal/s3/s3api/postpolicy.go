package s3api

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

// postPolicy is what the signer of a POST form allows.
type postPolicy struct {
	expiration       time.Time
	conditions       []fieldCondition
	minSize, maxSize int64
}

type fieldCondition struct {
	// fieldName is in canonical header form.
	fieldName string
	value     string
	isPrefix  bool
}

func parsePostPolicy(encoded string) (*postPolicy, error) {
	data, err := base64.StdEncoding.DecodeString(encoded)
	// A map keeps the member names case-sensitive, as they are on AWS.
	var members map[string]any
	if err != nil || json.Unmarshal(data, &members) != nil {
		return nil, errInvalidPolicy.WithMessage("The policy is not a base64-encoded JSON object.")
	}
	expiration, _ := members["expiration"].(string)
	conditions, hasConditions := members["conditions"].([]any)
	policy := &postPolicy{maxSize: maxUploadBytes}
	if policy.expiration, err = time.Parse(time.RFC3339, expiration); err != nil || !hasConditions {
		return nil, errInvalidPolicy.WithMessage("The policy needs an ISO 8601 expiration and a list of conditions.")
	}
	for index, condition := range conditions {
		if !policy.addCondition(condition) {
			return nil, errInvalidPolicy.WithMessage("Condition %d of the policy is invalid.", index)
		}
	}
	return policy, nil
}

// addCondition reports whether condition is {"field": "value"} or a valid list of an operator and two operands.
func (p *postPolicy) addCondition(condition any) bool {
	if members, isObject := condition.(map[string]any); isObject {
		for name, value := range members {
			if !p.addCondition([]any{"eq", "$" + name, value}) {
				return false
			}
		}
		return len(members) > 0
	}
	elements, _ := condition.([]any)
	if len(elements) != 3 {
		return false
	}
	var texts [3]string
	for index, element := range elements {
		switch element := element.(type) {
		case string:
			texts[index] = element
		case float64:
			texts[index] = strconv.FormatFloat(element, 'f', -1, 64)
		default:
			return false
		}
	}
	switch operator := strings.ToLower(texts[0]); operator {
	case "eq", "starts-with":
		name, isField := strings.CutPrefix(texts[1], "$")
		p.conditions = append(p.conditions, fieldCondition{http.CanonicalHeaderKey(name), texts[2], operator != "eq"})
		return isField
	case "content-length-range":
		minSize, hasMinimum := parseOffset(texts[1])
		maxSize, hasMaximum := parseOffset(texts[2])
		p.minSize, p.maxSize = max(p.minSize, minSize), min(p.maxSize, maxSize)
		return hasMinimum && hasMaximum
	}
	return false
}

// checkFields requires that every condition holds and that every field with an effect has a condition.
func (p *postPolicy) checkFields(fields http.Header, now time.Time) error {
	if now.After(p.expiration) {
		return object.ErrAccessDenied.WithMessage("The policy has expired.")
	}
	hasCondition := map[string]bool{"Policy": true, "Signature": true, "X-Amz-Signature": true, "Awsaccesskeyid": true}
	for _, condition := range p.conditions {
		hasCondition[condition.fieldName] = true
		if !condition.matchValue(getFirstValue(fields, condition.fieldName)) {
			return object.ErrAccessDenied.WithMessage("Field %q does not meet its policy condition.", strings.ToLower(condition.fieldName))
		}
	}
	for name := range fields {
		if !hasCondition[name] && !strings.HasPrefix(name, "X-Ignore-") && !strings.HasPrefix(name, checksumPrefix) {
			return object.ErrAccessDenied.WithMessage("The policy has no condition for field %q.", strings.ToLower(name))
		}
	}
	return nil
}

func (c fieldCondition) matchValue(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.fieldName == "Content-Type" {
		// A browser obeys the last type of a list such as "image/png,text/html".
		for _, element := range splitList(value) {
			if !strings.HasPrefix(element, c.value) {
				return false
			}
		}
	}
	return strings.HasPrefix(value, c.value)
}
