// Package knownissues holds the tests of open bugs, which are expected to fail. See README.md.
package knownissues

import "testing"

// ExpectFailure reports whether the test's bug showed. violation describes the broken promise, or is nil if it held.
// Neither result fails the test.
func ExpectFailure(t *testing.T, violation error) {
	t.Helper()
	if violation == nil {
		t.Log("XPASS: the bug did not show")
		return
	}
	t.Log("XFAIL:", violation)
}
