package scenarios

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueMakingABucketPrivateNeedsEveryShard(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 7}, func(_ *testing.T, f *fixture) {
		if response, _ := f.makePrivateWithoutAShard(); response.Status != http.StatusOK {
			violation = fmt.Errorf("PutBucketAcl has status %d, expected 200", response.Status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
