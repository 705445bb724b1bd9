package control

import (
	"errors"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
)

// A leader that returns to a memory snapshot continues from the same map in the same term.
func TestKnownIssueBranchesOfOneEpochAreComparedByVersion(t *testing.T) {
	const term = 1
	snapshot, _ := applyInTerm(t, newTestMap(3, 3), term, makeKeyCreation("common", "secret"))
	lost, _ := applyInTerm(t, snapshot, term, makeKeyCreation("lost", "secret"))
	restored, _ := applyInTerm(t, snapshot, term, makeKeyCreation("first", "secret"), makeKeyCreation("second", "secret"))
	var violation error
	if restored.Includes(lost.GetPosition()) {
		violation = errors.New("the restored leader's map counts as a descendant of a map whose change it lacks")
	}
	knownissues.ExpectFailure(t, violation)
}
