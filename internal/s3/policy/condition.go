package policy

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// condition holds if any of its tests passes or, if it is negated, if none does.
type condition struct {
	key       *contextKey
	tests     []valueTest
	isNegated bool
	// holdsIfAbsent is the result for a request without the key.
	holdsIfAbsent bool
	// limitsAudience means that the condition holds only for fixed networks or access keys.
	limitsAudience bool
}

// valueTest compares the value of a request with one value of a policy.
type valueTest func(actual string, q *query) bool

func (c *condition) holds(q *query) bool {
	actual, isPresent := c.key.lookUp(q)
	if !isPresent {
		return c.holdsIfAbsent
	}
	resolved := actual
	if c.key.resolveAlias != nil {
		resolved = c.key.resolveAlias(actual)
	}
	return slices.ContainsFunc(c.tests, func(test valueTest) bool { return test(actual, q) || resolved != actual && test(resolved, q) }) != c.isNegated
}

type operator struct {
	valueType valueType
	isNegated bool
	parse     testParser
}

type testParser func(p *parser, expected string) (valueTest, error)

var operators = buildOperators()

func buildOperators() map[string]operator {
	result := map[string]operator{"Bool": {booleanValue, false, parseBooleanTest}}
	addPair := func(name, negatedName string, valueType valueType, parse testParser) {
		result[name], result[negatedName] = operator{valueType, false, parse}, operator{valueType, true, parse}
	}
	addPair("StringEquals", "StringNotEquals", stringValue, newEqualityParser(func(a, b string) bool { return a == b }))
	addPair("StringEqualsIgnoreCase", "StringNotEqualsIgnoreCase", stringValue, newEqualityParser(strings.EqualFold))
	addPair("StringLike", "StringNotLike", stringValue, parseLikeTest)
	addPair("IpAddress", "NotIpAddress", addressValue, parseAddressTest)
	for prefix, valueType := range map[string]valueType{"Numeric": numberValue, "Date": dateValue} {
		addPair(prefix+"Equals", prefix+"NotEquals", valueType, newOrderParser(valueType, 0))
		for suffix, orders := range map[string][]int{"LessThan": {-1}, "LessThanEquals": {-1, 0}, "GreaterThan": {1}, "GreaterThanEquals": {0, 1}} {
			result[prefix+suffix] = operator{valueType, false, newOrderParser(valueType, orders...)}
		}
	}
	return result
}

func newEqualityParser(isEqual func(a, b string) bool) testParser {
	return func(p *parser, text string) (valueTest, error) {
		template, err := p.parsePattern(text, false)
		return func(actual string, q *query) bool {
			expected, hasValue := template.expand(q)
			return hasValue && isEqual(actual, expected)
		}, err
	}
}

func parseLikeTest(p *parser, text string) (valueTest, error) {
	expected, err := p.parsePattern(text, true)
	return expected.matches, err
}

func parseBooleanTest(_ *parser, text string) (valueTest, error) {
	if !strings.EqualFold(text, "true") && !strings.EqualFold(text, "false") {
		return nil, newMalformedError("Condition value %.60q is not true or false.", text)
	}
	return func(actual string, _ *query) bool { return strings.EqualFold(actual, text) }, nil
}

func parseAddressTest(_ *parser, text string) (valueTest, error) {
	network, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil && address.Zone() == "" {
		network, err = address.Prefix(address.BitLen())
	}
	// A request's address is never IPv4 inside IPv6, so such a network would match nothing.
	if err != nil || network.Addr().Is4In6() {
		return nil, newMalformedError("Condition value %.60q is not an IPv4 or IPv6 address or network.", text)
	}
	return func(actual string, _ *query) bool {
		address, _ := netip.ParseAddr(actual)
		return network.Contains(address)
	}, nil
}

// newOrderParser returns the parser of a test that passes if cmp.Compare of the actual and the expected value is one of orders.
// A date is compared in Unix seconds.
func newOrderParser(valueType valueType, orders ...int) testParser {
	return func(_ *parser, text string) (valueTest, error) {
		expected, err := strconv.ParseInt(text, 10, 64)
		for _, layout := range [...]string{time.RFC3339, time.DateOnly} {
			if date, dateErr := time.Parse(layout, text); dateErr == nil && valueType == dateValue {
				expected, err = date.Unix(), nil
			}
		}
		if err != nil {
			return nil, newMalformedError("Condition value %.60q is not an integer or, for a Date operator, a date such as 2030-01-31T12:00:00Z.", text)
		}
		return func(text string, _ *query) bool {
			actual, err := strconv.ParseInt(text, 10, 64)
			return err == nil && slices.Contains(orders, cmp.Compare(actual, expected))
		}, nil
	}
}

// parseConditions parses a Condition element, all of whose conditions must hold.
func (p *parser) parseConditions(element json.RawMessage) (conditions []condition, err error) {
	blocks, err := parseMembers("Condition", element)
	if err != nil {
		return nil, err
	}
	for _, operatorName := range slices.Sorted(maps.Keys(blocks)) {
		valuesByKey, err := parseMembers("A condition", blocks[operatorName])
		if err != nil {
			return nil, err
		}
		if len(valuesByKey) == 0 {
			return nil, newMalformedError("Condition operator %.60q has no key.", operatorName)
		}
		for _, keyName := range slices.Sorted(maps.Keys(valuesByKey)) {
			parsed, err := p.parseCondition(operatorName, keyName, valuesByKey[keyName])
			if err != nil {
				return nil, err
			}
			conditions = append(conditions, parsed)
		}
	}
	return conditions, nil
}

func (p *parser) parseCondition(operatorName, keyName string, element json.RawMessage) (condition, error) {
	key := contextKeys[strings.ToLower(keyName)]
	if key == nil {
		return condition{}, newUnsupportedError("Condition key %.60q is not one of %s.", keyName, strings.Join(slices.Sorted(maps.Keys(contextKeys)), ", "))
	}
	p.usesSubject = p.usesSubject || key == contextKeys[subjectKeyName]
	values, err := parseScalars(keyName, element)
	if err != nil {
		return condition{}, err
	}
	if operatorName == "Null" {
		return parseNullCondition(key, values)
	}
	baseName, isOptional := strings.CutSuffix(operatorName, "IfExists")
	o := operators[baseName]
	if o.valueType&key.types == 0 {
		return condition{}, newUnsupportedError("Condition operator %.60q is unknown or does not apply to %s.", operatorName, keyName)
	}
	result := condition{key: key, isNegated: o.isNegated, holdsIfAbsent: isOptional || o.isNegated}
	result.limitsAudience = !result.holdsIfAbsent && !slices.ContainsFunc(values, func(value string) bool { return !isFixedAudience(key, value) })
	for _, value := range values {
		test, err := o.parse(p, value)
		if err != nil {
			return condition{}, err
		}
		result.tests = append(result.tests, test)
	}
	return result, nil
}

// isFixedAudience reports whether value of key names one access key, or a network that AWS does not count as public.
func isFixedAudience(key *contextKey, value string) bool {
	if key.types == addressValue {
		network, err := netip.ParsePrefix(value)
		return err != nil || network.Addr().Is4() && network.Bits() >= 8 || network.Bits() >= 32
	}
	return key == contextKeys[userIDKeyName] && !strings.ContainsAny(value, "*?$") && !strings.EqualFold(value, anonymousUserID)
}

// parseNullCondition returns a condition without tests, which holds for a present key if it is negated.
func parseNullCondition(key *contextKey, values []string) (condition, error) {
	requiresAbsence := strings.EqualFold(values[0], "true")
	if len(values) > 1 || !requiresAbsence && !strings.EqualFold(values[0], "false") {
		return condition{}, newMalformedError("Condition operator Null has the values %.60q, expected true or false.", strings.Join(values, ", "))
	}
	return condition{key: key, isNegated: !requiresAbsence, holdsIfAbsent: requiresAbsence}, nil
}
