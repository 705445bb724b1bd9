package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSummaryNamesEachFailureWithItsText(t *testing.T) {
	for output, expected := range map[string]string{
		"ok  \ta\t1s\n--- FAIL: TestA (1s)\n    --- FAIL: TestA/b (1s)\n  log\n  Error Trace:\t/x/a_test.go:9\n  Error:\twrong\nFAIL\tb\t1s\nok  \tc\t1s\n": "  TestA/b Error Trace: a_test.go:9 Error: wrong\n",

		"--- FAIL: TestS (1s)\n    --- FAIL: TestS/seed=9 (1s)\n  steps\nFAILED TestS/seed=9 (exit status 1): cause\n": "  TestS/seed=9 (exit status 1): cause\n",

		"ok   I1 first   TestA\nFAIL P1 second   TestB\n    without the guard: passed\nok   I2 third   TestC\n": "  P1 second TestB without the guard: passed\n",

		"panic: closed\n\ngoroutine 1\nFAIL\ta\t1s\nTestB: signal: killed\nFAIL\tb\t1s\n": "  panic: closed goroutine 1\n  b TestB: signal: killed FAIL b 1s\n",

		"--- FAIL: TestA a\n--- FAIL: TestAB b\n--- FAIL: TestC c\n--- FAIL: TestD d\n--- FAIL: TestE e\n--- FAIL: TestF f\n": "  TestA a\n  TestAB b\n  TestC c\n  TestD d\n  2 more: TestE, TestF\n",

		"--- FAIL: TestA " + strings.Repeat("x", 2*maxTextLength): "  TestA " + strings.Repeat("x", maxTextLength-len("TestA ")) + "\n",

		"no space\nleft\n": "  end of the output: no space left\n",
		"":                 "  end of the output:\n",
	} {
		assert.Equal(t, expected, formatSummary(findFailures(output)))
	}
}
