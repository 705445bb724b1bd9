package scenarios

import (
	"errors"
	"net/http"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueReplayedCreateBucketRecreatesADeletedBucket(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		header := http.Header{"X-Kavrel-Proxy-Request-Id": {"request"}}
		var violation error
		if f.isBucketRecreatedAfterSuccess(header, header.Clone()) {
			violation = errors.New("the first copy of an acknowledged CreateBucket recreated the deleted bucket")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
