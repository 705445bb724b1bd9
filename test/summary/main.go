// Command summary reads the output of a failed stage of .ci/run, and prints one line for each failure with its error text.
// The summaries of all stages fit into the last 25 lines of a log.
package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxDetailedCount failures have their error text, and the others only their name.
	maxDetailedCount = 4
	maxTextLength    = 1000
)

var (
	// headerPattern matches the start of a failed test, schedule or guard, of a crash, and of a package's result.
	headerPattern = regexp.MustCompile(`(?m)^(?: *--- FAIL: (\S+)|FAILED (\S+)|FAIL (.+)|(panic:|fatal error:|WARNING: DATA RACE)|FAIL\t(\S+).*|ok  .*)`)
	// directoryPattern matches the directories in the path of a source file.
	directoryPattern = regexp.MustCompile(`\S*/([^\s/]+\.go:)`)
)

type failure struct{ name, text string }

func main() {
	output, err := io.ReadAll(os.Stdin)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Print(formatSummary(findFailures(string(output))))
}

func findFailures(output string) (failures []failure) {
	headers := headerPattern.FindAllStringIndex(output, -1)
	texts := headerPattern.Split(output, -1)
	packageStartCount := 0
	for index, bounds := range headers {
		groups := headerPattern.FindStringSubmatch(output[bounds[0]:bounds[1]])
		if name := strings.Join(groups[1:5], ""); name != "" {
			failures = append(failures, failure{name, texts[index+1]})
			continue
		}
		if name := groups[5]; name != "" && len(failures) == packageStartCount {
			failures = append(failures, failure{name, getSuffix(texts[index] + groups[0])})
		}
		packageStartCount = len(failures)
	}
	if len(failures) == 0 {
		return []failure{{"end of the output:", getSuffix(output)}}
	}
	return failures
}

func getSuffix(text string) string { return text[max(len(text)-maxTextLength, 0):] }

func formatSummary(failures []failure) string {
	var details, otherNames []string
	for index, f := range failures {
		// A subtest has the text of its parent's failure, and the simulation repeats each failed schedule with its cause.
		isCovered := func(later failure) bool {
			return strings.HasPrefix(f.name, "Test") && strings.HasPrefix(later.name+"/", f.name+"/")
		}
		switch {
		case slices.ContainsFunc(failures[index+1:], isCovered):
		case len(details) == maxDetailedCount:
			otherNames = append(otherNames, f.name)
		default:
			// The test's log precedes a failed assertion.
			text := directoryPattern.ReplaceAllString(f.text[max(strings.Index(f.text, "Error Trace:"), 0):], "$1")
			details = append(details, f.name+" "+text)
		}
	}
	if len(otherNames) > 0 {
		details = append(details, fmt.Sprintf("%d more: %s", len(otherNames), strings.Join(otherNames, ", ")))
	}
	var summary strings.Builder
	for _, detail := range details {
		fmt.Fprintf(&summary, "  %.*s\n", maxTextLength, strings.Join(strings.Fields(detail), " "))
	}
	return summary.String()
}
