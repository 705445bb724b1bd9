package scenarios

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// countStalledDeletes returns how many of several concurrent DeleteObjects on full volumes fail at each retry for two minutes.
func countStalledDeletes(t *testing.T, hasInvocationID bool) int32 {
	const requestCount, keyCount = 8, 400
	var stalledCount atomic.Int32
	runScenario(t, simcluster.Config{ShardCount: 4}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		for _, m := range f.ListMachines() {
			m.FillMetadataVolume(0)
		}
		time.Sleep(5 * time.Second)
		var clients sync.WaitGroup
		for range requestCount {
			document := "<Delete><Quiet>true</Quiet>"
			for range keyCount {
				document += "<Object><Key>" + hex.EncodeToString(makeBody(450)) + "</Key></Object>"
			}
			document += "</Delete>"
			digest := md5.Sum([]byte(document))
			call := f.newCall(http.MethodPost, "/bucket?delete", document, "Content-Md5", base64.StdEncoding.EncodeToString(digest[:]))
			if !hasInvocationID {
				call.request.Header.Del("Amz-Sdk-Invocation-Id")
			}
			clients.Go(func() {
				for number, deadline := 1, time.Now().Add(2*time.Minute); time.Now().Before(deadline); number++ {
					if call.sendAttempt(number).Status == http.StatusOK {
						return
					}
					time.Sleep(2 * time.Second)
				}
				stalledCount.Add(1)
			})
		}
		clients.Wait()
		for _, m := range f.ListMachines() {
			require.NoError(t, m.GetExitError())
		}
	})
	return stalledCount.Load()
}

func TestConcurrentDeletesWithInvocationIDsSucceedOnFullVolumes(t *testing.T) {
	require.Zero(t, countStalledDeletes(t, true))
}

func TestConcurrentDeletesWithoutInvocationIDsSucceedOnFullVolumes(t *testing.T) {
	require.Zero(t, countStalledDeletes(t, false))
}
