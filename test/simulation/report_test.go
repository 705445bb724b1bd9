package simulation

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

// maxCauseLength bounds the cause of one failed schedule in the summary, in characters.
const maxCauseLength = 1000

// causePattern matches a failed check, a crash and a failed assertion, with their indented continuation lines.
var causePattern = regexp.MustCompile(`(?m)(FAILURE:|^panic: |^fatal error: |Error Trace:).*(\n[ \t].*){0,8}`)

// failureSummaries has a line for each failed schedule as its keys.
var failureSummaries sync.Map

// TestMain prints the seed and cause of each failed schedule last, where a truncated log keeps them.
func TestMain(m *testing.M) {
	exitCode := m.Run()
	for summary := range failureSummaries.Range {
		fmt.Println(summary)
	}
	os.Exit(exitCode)
}

func recordFailure(t *testing.T, err error, output string) {
	failureSummaries.Store(fmt.Sprintf("FAILED %s (%v): %s", t.Name(), err, findCause(output)), nil)
}

// findCause returns the first failure in the output of a schedule as one line, or else the end of the output.
func findCause(output string) string {
	cause := causePattern.FindString(output)
	if cause == "" {
		cause = output[max(len(output)-maxCauseLength, 0):]
	}
	return fmt.Sprintf("%.*s", maxCauseLength, strings.Join(strings.Fields(cause), " "))
}

func TestCauseIsTheFirstFailure(t *testing.T) {
	for output, expected := range map[string]string{
		"level=INFO msg=start\nmsg=\"FAILURE: heal: timeout\" host=test\nmsg=stop\nFAILURE: later\n": `FAILURE: heal: timeout" host=test`,
		"msg=start\npanic: closed\n\ngoroutine 1\n":                                                  "panic: closed",
		"--- FAIL\n\tError Trace:\trun_test.go:9\n\tError:\tnot linearizable\nFAIL\n":                "Error Trace: run_test.go:9 Error: not linearizable",
		strings.Repeat("x", 2*maxCauseLength) + "end":                                                strings.Repeat("x", maxCauseLength-3) + "end",
	} {
		assert.Equal(t, expected, findCause(output))
	}
}
