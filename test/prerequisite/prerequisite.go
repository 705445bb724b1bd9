// Package prerequisite decides what a test does when the machine lacks something that it needs.
package prerequisite

import (
	"os"
	"testing"
)

// Require ends the test if err, the result of probing for the prerequisite called name, is not nil.
// With CI=true the test fails. Otherwise it is skipped.
func Require(t testing.TB, name string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	endTest := t.Skipf
	if os.Getenv("CI") == "true" {
		endTest = t.Fatalf
	}
	endTest("the test needs %s: %v", name, err)
}
