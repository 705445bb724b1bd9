package history

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	maxReportedViolations = 5
	// Counts of the operations that a violation shows before and after the end of the longest linearizable prefix.
	contextBeforeCount = 6
	contextAfterCount  = 10
)

var (
	// ErrViolation means that the history has a wrong answer or is not linearizable.
	ErrViolation = errors.New("consistency violation")
	// ErrInconclusive means that the check timed out, or that the history has nothing to check.
	ErrInconclusive = errors.New("check is inconclusive")
)

// Check returns nil if the history of each key is linearizable as a register with conditional writes.
// A listing counts as one read of each key of its directory; it need not be a snapshot across keys.
// timeoutPerKey limits the search for one key, and 0 means no limit.
func Check(history History, timeoutPerKey time.Duration) error {
	operationsByKey, failures := partitionByKey(history)
	model := newRegisterModel()
	for _, key := range slices.Sorted(maps.Keys(operationsByKey)) {
		if len(failures) >= maxReportedViolations {
			break
		}
		switch operations := reduceReads(operationsByKey[key]); porcupine.CheckOperationsTimeout(model, operations, timeoutPerKey) {
		case porcupine.Illegal:
			failures = append(failures, fmt.Errorf("%w: key %q is not linearizable:\n%s", ErrViolation, key, describeViolation(model, operations, timeoutPerKey)))
		case porcupine.Unknown:
			failures = append(failures, fmt.Errorf("%w: key %q with %d operations timed out after %s", ErrInconclusive, key, len(operations), timeoutPerKey))
		}
	}
	if len(failures) == 0 && !slices.ContainsFunc(history, func(operation Operation) bool { return operation.Kind == KindPut && operation.Outcome == OutcomeOK }) {
		return fmt.Errorf("%w: none of %d operations is an acknowledged PUT", ErrInconclusive, len(history))
	}
	return errors.Join(failures[:min(len(failures), maxReportedViolations)]...)
}

// partitionByKey returns the operations that constrain each key, and the answers that are invalid by themselves.
func partitionByKey(history History) (operationsByKey map[string][]porcupine.Operation, failures []error) {
	operationsByKey = map[string][]porcupine.Operation{}
	addOperation := func(operation Operation) {
		returnTime := operation.Return
		if operation.Outcome == OutcomeUnknown {
			returnTime = math.MaxInt64 // Linearized after everything else, it has no visible effect.
		}
		operationsByKey[operation.Key] = append(operationsByKey[operation.Key], porcupine.Operation{Input: &operation, Call: operation.Call, Return: returnTime})
	}
	var listings []Operation
	for _, operation := range history {
		switch {
		case operation.Outcome == OutcomeUnavailable:
		case operation.Outcome == OutcomeWrong:
			failures = append(failures, fmt.Errorf("%w: %s", ErrViolation, describeOperation(&operation)))
		case operation.Kind == KindList:
			listings = append(listings, operation)
		default:
			addOperation(operation)
		}
	}
	keysByDirectory := map[string][]string{}
	for key := range operationsByKey {
		directory, _ := path.Split(key)
		keysByDirectory[directory] = append(keysByDirectory[directory], key)
	}
	for _, listing := range listings {
		listedETags := map[string]string{}
		for _, key := range keysByDirectory[listing.Key] {
			listedETags[key] = ""
		}
		for index, entry := range listing.Entries {
			if _, isKnown := listedETags[entry.Key]; !isKnown || entry.ETag == "" || index > 0 && entry.Key <= listing.Entries[index-1].Key {
				failures = append(failures, fmt.Errorf("%w: key %q is unknown, repeated, out of order or without ETag in %s", ErrViolation, entry.Key, describeOperation(&listing)))
			}
			listedETags[entry.Key] = entry.ETag
		}
		for key, etag := range listedETags {
			read := listing
			read.Key, read.ETag, read.Entries = key, etag, nil
			addOperation(read)
		}
	}
	return operationsByKey, failures
}

type registerState struct {
	// etag is "" if the key is absent.
	etag string
	// nextReadNumber is the number of the read that numberReads has ordered next.
	nextReadNumber int
}

// newRegisterModel returns the sequential specification of one key. An operation's output is nil or its read number.
func newRegisterModel() porcupine.Model {
	seed := maphash.MakeSeed()
	return porcupine.Model{
		Init: func() any { return registerState{} },
		Hash: func(state any) uint64 { return maphash.String(seed, state.(registerState).etag) },
		Step: func(state, input, output any) (bool, any) {
			current, operation := state.(registerState), input.(*Operation)
			if readNumber, isNumbered := output.(int); isNumbered {
				return operation.ETag == current.etag && readNumber == current.nextReadNumber, registerState{current.etag, readNumber + 1}
			}
			if !operation.isMutation() {
				return operation.ETag == current.etag, state
			}
			condition := operation.Condition
			if condition.IfAbsent && current.etag != "" || condition.IfMatch != "" && condition.IfMatch != current.etag {
				return operation.Outcome != OutcomeOK, state
			}
			return operation.Outcome != OutcomeConditionFailed, registerState{operation.ETag, current.nextReadNumber}
		},
	}
}

// describeViolation shows the end of the longest linearizable prefix and the earliest operations outside it.
func describeViolation(model porcupine.Model, operations []porcupine.Operation, timeout time.Duration) string {
	_, info := porcupine.CheckOperationsVerbose(model, operations, timeout)
	var longest []int
	for _, linearizations := range info.PartialLinearizations() {
		for _, linearization := range linearizations {
			if len(linearization) > len(longest) {
				longest = linearization
			}
		}
	}
	var text strings.Builder
	isLinearized := make([]bool, len(operations))
	for position, index := range longest {
		if isLinearized[index] = true; position >= len(longest)-contextBeforeCount {
			fmt.Fprintf(&text, "  linearized: %s\n", describeOperation(operations[index].Input.(*Operation)))
		}
	}
	var remaining []*Operation
	for index, operation := range operations {
		if !isLinearized[index] {
			remaining = append(remaining, operation.Input.(*Operation))
		}
	}
	slices.SortFunc(remaining, func(first, second *Operation) int { return cmp.Compare(first.Call, second.Call) })
	for _, operation := range remaining[:min(len(remaining), contextAfterCount)] {
		fmt.Fprintf(&text, "  remaining:  %s\n", describeOperation(operation))
	}
	return strings.TrimSuffix(text.String(), "\n")
}

func describeOperation(operation *Operation) string {
	text := fmt.Sprintf("[%d, %d] at %.3f s, client %d, endpoint %d: %s %s value %.8q", operation.Call, operation.Return,
		operation.Start.Seconds(), operation.Client, operation.Endpoint, operation.Kind, operation.Key, operation.ETag)
	if operation.Condition.IfAbsent {
		text += " if absent"
	}
	if operation.Condition.IfMatch != "" {
		text += fmt.Sprintf(" if %.8q", operation.Condition.IfMatch)
	}
	return strings.TrimSpace(fmt.Sprintf("%s: %s %s", text, operation.Outcome, operation.Error))
}
