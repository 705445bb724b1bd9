package prerequisite

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
)

type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome = "skipped" }
func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = "failed" }

func TestMissingPrerequisiteFailsOnlyInCI(t *testing.T) {
	for variable, expected := range map[string]string{"true": "failed", "": "skipped"} {
		t.Setenv("CI", variable)
		recorder := &outcomeRecorder{TB: t}
		Require(recorder, "a program", nil)
		assert.Empty(t, recorder.outcome)
		Require(recorder, "a program", os.ErrNotExist)
		assert.Equal(t, expected, recorder.outcome)
	}
}
