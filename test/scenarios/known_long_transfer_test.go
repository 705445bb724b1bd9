package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueStopCutsAnUploadAfterTenMinutes(t *testing.T) {
	var violation error
	if isComplete, stopDuration := stopDuringTransfer(t, http.MethodPut, 12*time.Minute); !isComplete {
		violation = fmt.Errorf("the stop cut a steady upload after %s", stopDuration)
	}
	knownissues.ExpectFailure(t, violation)
}
