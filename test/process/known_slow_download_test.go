package process

import (
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
)

// nginx streams a response of this size, and reads nothing from the node while its socket buffers drain.
func TestKnownIssueSlowLargeDownloadThroughNginxIsClosed(t *testing.T) {
	knownissues.ExpectFailure(t, downloadSlowlyThroughNginx(t, 140<<20, 5000))
}
