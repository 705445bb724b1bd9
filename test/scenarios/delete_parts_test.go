package scenarios

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const longKeyBytes = 1000

// formatLongKey returns keys that compress well, so that they exceed a delete budget without filling a volume.
func formatLongKey(index int) string { return fmt.Sprintf("%0*d", longKeyBytes, index) }

// newOversizedDelete stores keyCount objects, fills the volumes, and returns a DeleteObjects of twice the budget or more.
func (f *fixture) newOversizedDelete(keyCount int, agent string) *sdkCall {
	document := "<Delete>"
	for index := range keyCount {
		f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPut, formatLongKey(index), nil)
		document += "<Object><Key>" + formatLongKey(index) + "</Key></Object>"
	}
	document += "</Delete>"
	time.Sleep(5 * time.Second)
	for _, m := range f.ListMachines() {
		m.FillMetadataVolume(0)
	}
	time.Sleep(5 * time.Second)
	for _, m := range f.ListMachines() {
		require.Less(f.t, 2*m.GetNode().Space.GetDeleteBudget(), keyCount*longKeyBytes)
	}
	digest := md5.Sum([]byte(document))
	return f.newCall(http.MethodPost, "/bucket?delete", document, "Content-Md5", base64.StdEncoding.EncodeToString(digest[:]), "User-Agent", agent)
}

func TestDeleteThatExceedsTheBudgetSucceedsAndItsRetryChangesNothing(t *testing.T) {
	const keyCount = 1000
	for agent, retryStatus := range map[string]int{uniqueIDAgent: http.StatusOK, forkedAgent: http.StatusServiceUnavailable} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			call := f.newOversizedDelete(keyCount, agent)
			first := call.requireAttempt(1, http.StatusOK)
			require.Equal(t, keyCount, strings.Count(string(first.Body), "<Deleted>"))
			require.NotContains(t, f.fetchText("/bucket"), "<Key>")

			for _, m := range f.ListMachines() {
				require.NoError(t, m.GetExitError())
				m.ClearMetadataVolume()
			}
			time.Sleep(5 * time.Second)
			for index := range keyCount {
				f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPut, formatLongKey(index), nil)
			}
			if retry := call.requireAttempt(2, retryStatus); retryStatus == http.StatusOK {
				require.Equal(t, first.Body, retry.Body)
			}
			require.Equal(t, keyCount, strings.Count(f.fetchText("/bucket"), "<Key>"))
		})
	}
}

func TestConcurrentAttemptsOfASplitDeleteAddOneMarkerPerKey(t *testing.T) {
	const keyCount = 500
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.setVersioningStatus("Enabled")
		call := f.newOversizedDelete(keyCount, uniqueIDAgent)
		var attempts sync.WaitGroup
		var responses [3]*simcluster.Response
		for index := range responses {
			attempts.Go(func() { responses[index] = call.sendAttempt(index + 1) })
		}
		attempts.Wait()
		for _, m := range f.ListMachines() {
			m.ClearMetadataVolume()
		}
		time.Sleep(5 * time.Second)
		last := call.requireAttempt(4, http.StatusOK)
		for _, response := range responses {
			if response.Status != http.StatusServiceUnavailable {
				require.Equal(t, last.Body, response.Body)
			}
		}
		versions := f.fetchText("/bucket?versions")
		require.NotContains(t, versions, "<IsTruncated>true")
		require.Equal(t, strings.Count(string(last.Body), "<Deleted>"), strings.Count(versions, "<DeleteMarker>"))
		require.Positive(t, strings.Count(versions, "<DeleteMarker>"))
	})
}
