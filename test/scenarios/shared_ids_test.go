package scenarios

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// newForkedCall returns a call of an SDK whose forked processes share invocation IDs. Its signing time stays until signAt.
func (f *fixture) newForkedCall(method, target, body string, headers ...string) *sdkCall {
	return f.newCall(method, target, body, append(headers, "User-Agent", forkedAgent)...).signAt(time.Now())
}

// requireLaterCall sends attempt 1 of an equal call, which another process signs a second later.
func (c *sdkCall) requireLaterCall(expectedStatus int) *simcluster.Response {
	c.t.Helper()
	time.Sleep(time.Second)
	return c.signAt(time.Now()).requireAttempt(1, expectedStatus)
}

func (c *sdkCall) requireAmbiguousAttempt(number int) {
	c.t.Helper()
	require.Contains(c.t, string(c.requireAttempt(number, http.StatusServiceUnavailable).Body), "forked process")
}

func (f *fixture) putText(target, text string, headers ...string) {
	f.t.Helper()
	f.newCall(http.MethodPut, target, text, headers...).requireAttempt(1, http.StatusOK)
}

func TestFirstAttemptThatIsSignedLaterStartsANewCall(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		put, deletion := f.newForkedCall(http.MethodPut, "/bucket/key", ""), f.newForkedCall(http.MethodDelete, "/bucket/key", "")
		for _, body := range []string{"A", "B", "A"} {
			put.request.Body = []byte(body)
			put.requireLaterCall(http.StatusOK)
			require.Equal(t, body, f.fetchText("/bucket/key"))
		}
		creation, removal := f.newForkedCall(http.MethodPut, "/other", ""), f.newForkedCall(http.MethodDelete, "/other", "")
		for range 2 {
			put.requireLaterCall(http.StatusOK)
			deletion.requireLaterCall(http.StatusNoContent)
			f.requireStatus(http.StatusNotFound, f.GetMachine(0), http.MethodGet, "key", nil)
			creation.requireLaterCall(http.StatusOK)
			require.Contains(t, f.fetchText("/"), "other")
			removal.requireLaterCall(http.StatusNoContent)
			require.NotContains(t, f.fetchText("/"), "other")
		}
	})
}

// sharedIDCase is a call, and a change by another client after which the call's result would be wrong for a new call.
type sharedIDCase struct {
	call   *sdkCall
	status int
	undo   func()
}

func (f *fixture) makeSharedIDCase(name string) sharedIDCase {
	const tagging = "<Tagging><TagSet><Tag><Key>k</Key><Value>%s</Value></Tag></TagSet></Tagging>"
	f.putText("/bucket/key", "initial")
	f.putText("/bucket/source", "source")
	overwrite := func() { f.putText("/bucket/key", "other") }
	retag := func() { f.putText("/bucket/key?tagging", fmt.Sprintf(tagging, "other")) }
	put, copying := f.newForkedCall(http.MethodPut, "/bucket/key", "A"), f.newForkedCall(http.MethodPut, "/bucket/key", "", "X-Amz-Copy-Source", "bucket/source")
	removeOther := func() { f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent) }
	f.putText("/empty", "")
	var upload struct {
		ID string `xml:"UploadId"`
	}
	require.NoError(f.t, xml.Unmarshal(f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPost, "key?uploads", nil).Body, &upload))
	part := "/bucket/key?partNumber=1&uploadId=" + upload.ID
	return map[string]sharedIDCase{
		"PUT":                    {put, http.StatusOK, overwrite},
		"PUT and new tags":       {put, http.StatusOK, retag},
		"PUT and versioning":     {put, http.StatusOK, func() { f.setVersioningStatus("Enabled") }},
		"DELETE":                 {f.newForkedCall(http.MethodDelete, "/bucket/key", ""), http.StatusNoContent, overwrite},
		"tagging":                {f.newForkedCall(http.MethodPut, "/bucket/key?tagging", fmt.Sprintf(tagging, "A")), http.StatusOK, retag},
		"part":                   {f.newForkedCall(http.MethodPut, part, "A"), http.StatusOK, func() { f.putText(part, "other") }},
		"copy and new data":      {copying, http.StatusOK, func() { f.putText("/bucket/source", "other") }},
		"copy and new metadata":  {copying, http.StatusOK, func() { f.putText("/bucket/source", "source", "X-Amz-Meta-A", "1") }},
		"copy and absent source": {copying, http.StatusOK, func() { f.deleteObject(f.GetMachine(0), "source") }},
		"self-copy": {
			f.newForkedCall(http.MethodPut, "/bucket/key", "", "X-Amz-Copy-Source", "bucket/key", "X-Amz-Metadata-Directive", "REPLACE"), http.StatusOK, overwrite,
		},
		"failed condition": {
			f.newForkedCall(http.MethodPut, "/bucket/key", "A", "If-None-Match", "*"), http.StatusPreconditionFailed, func() { f.deleteObject(f.GetMachine(0), "key") },
		},
		"absent bucket": {f.newForkedCall(http.MethodPut, "/other/key", "A"), http.StatusNotFound, func() { f.putText("/other", "") }},
		"CreateBucket":  {f.newForkedCall(http.MethodPut, "/other", ""), http.StatusOK, removeOther},
		"DeleteBucket":  {f.newForkedCall(http.MethodDelete, "/empty", ""), http.StatusNoContent, func() { f.putText("/empty", "") }},
		"bucket setting": {
			f.newForkedCall(http.MethodPut, "/bucket?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"),
			http.StatusOK, func() { f.setVersioningStatus("Enabled") },
		},
	}[name]
}

func TestSharedIDGetsTheFirstResultOnlyWhileThatIsRightForANewCall(t *testing.T) {
	for _, name := range []string{
		"PUT", "PUT and new tags", "PUT and versioning", "DELETE", "tagging", "part", "copy and new data", "copy and new metadata",
		"copy and absent source", "self-copy", "failed condition", "absent bucket", "CreateBucket", "DeleteBucket", "bucket setting",
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				test := f.makeSharedIDCase(name)
				fetchState := func() string {
					return f.fetchText("/") + f.fetchText("/bucket?versions") + f.fetchText("/bucket?versioning")
				}
				test.call.requireAttempt(1, test.status)
				state := fetchState()
				// A library or a proxy resends attempt 1, and then the SDK retries.
				test.call.requireAttempt(1, test.status)
				time.Sleep(time.Second)
				test.call.signAt(time.Now()).requireAttempt(2, test.status)
				require.Equal(t, state, fetchState())

				test.undo()
				state = fetchState()
				test.call.requireAmbiguousAttempt(2)
				// This may be the late first attempt of the call that got the result as attempt 2, with a clock that was ahead.
				time.Sleep(time.Second)
				test.call.signAt(time.Now()).requireAmbiguousAttempt(1)
				require.Equal(t, state, fetchState())
			})
		})
	}
}

func TestTwoCallsWithASharedIDNeverWinOneConditionVersionOrUpload(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		requireOneSuccess := func(call *sdkCall, status int) {
			call.requireAttempt(1, status)
			call.requireAmbiguousAttempt(1)
			call.requireAmbiguousAttempt(2)
		}
		requireOneSuccess(f.newForkedCall(http.MethodPut, "/bucket/key", "A", "If-None-Match", "*"), http.StatusOK)
		requireOneSuccess(f.newForkedCall(http.MethodPost, "/bucket/key?uploads", ""), http.StatusOK)
		f.setVersioningStatus("Enabled")
		requireOneSuccess(f.newForkedCall(http.MethodPut, "/bucket/key", "B"), http.StatusOK)
		requireOneSuccess(f.newForkedCall(http.MethodDelete, "/bucket/key", ""), http.StatusNoContent)
		require.Equal(t, 3, strings.Count(f.fetchText("/bucket?versions"), "<VersionId>"))
		require.Equal(t, 1, strings.Count(f.fetchText("/bucket?uploads"), "<Upload>"))
	})
}

// Forked workers that fill or empty one directory all write its marker, with the same series of IDs.
func TestCallsWithASharedIDShareOnlyTheVersionOfADirectoryMarker(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
		for _, isVersioned := range []bool{false, true} {
			if isVersioned {
				f.setVersioningStatus("Enabled")
			}
			first, second := f.newForkedCall(http.MethodPut, "/bucket/directory/", ""), f.newForkedCall(http.MethodPut, "/bucket/directory/", "")
			first.requireAttempt(1, http.StatusOK)
			first.requireLaterCall(http.StatusOK)
			second.requireAttempt(1, http.StatusOK)
			first.requireAttempt(1, http.StatusOK)
			f.deleteObject(f.GetMachine(0), "directory/")
			first.requireAmbiguousAttempt(1)
		}
		for _, call := range []*sdkCall{
			f.newForkedCall(http.MethodPut, "/bucket/empty", ""), f.newForkedCall(http.MethodPut, "/bucket/data/", "A"),
			f.newForkedCall(http.MethodPut, "/bucket/lock/", "", "If-None-Match", "*"),
		} {
			call.requireAttempt(1, http.StatusOK)
			call.requireAmbiguousAttempt(1)
		}
	})
}

func TestRetryNeverGetsTheFailureOfALaterCallWithItsID(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		creation, removal := f.newForkedCall(http.MethodPut, "/bucket/key", "A", "If-None-Match", "*"), f.newForkedCall(http.MethodDelete, "/other", "")
		creation.requireAttempt(1, http.StatusOK)
		creation.requireLaterCall(http.StatusPreconditionFailed)
		creation.requireAmbiguousAttempt(2)

		f.putText("/other", "")
		removal.requireAttempt(1, http.StatusNoContent)
		removal.requireLaterCall(http.StatusNotFound)
		removal.requireAmbiguousAttempt(2)
	})
}

// The client's clock is set back by 3 s between the attempts. A proxy that signs attempt 1 after attempt 2 gives the same order.
func TestLateAttemptWithALaterSigningTimeHasNoEffect(t *testing.T) {
	for agent, expectedStatus := range map[string]int{forkedAgent: http.StatusServiceUnavailable, uniqueIDAgent: http.StatusOK} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			call := f.newCall(http.MethodPut, "/bucket/key", "old", "User-Agent", agent)
			firstSignedTime := time.Now()
			time.Sleep(time.Second)
			call.signAt(time.Now().Add(-3*time.Second)).requireAttempt(2, http.StatusOK)
			f.putText("/bucket/key", "new")
			call.signAt(firstSignedTime).requireAttempt(1, expectedStatus)
			require.Equal(t, "new", f.fetchText("/bucket/key"))
		})
	}
}

func TestSharedIDIsNeverRepeatedAtVersion3OrAcrossItsEnd(t *testing.T) {
	version := uint32(cluster.Version3)
	limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = version }
	runScenario(t, simcluster.Config{ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
		forked, unique := f.newForkedCall(http.MethodPut, "/bucket/forked", "old"), f.newCall(http.MethodPut, "/bucket/unique", "old")
		forked.requireAttempt(1, http.StatusOK)
		unique.requireAttempt(1, http.StatusOK)
		f.putText("/bucket/unique", "new")
		requireNoRepetition := func() {
			time.Sleep(time.Second)
			forked.signAt(time.Now()).requireAmbiguousAttempt(1)
			forked.requireAmbiguousAttempt(2)
			unique.requireAttempt(1, http.StatusOK)
			require.Equal(t, "new", f.fetchText("/bucket/unique"))
		}
		requireNoRepetition()
		version = cluster.Version4
		for _, m := range f.ListMachines() {
			m.Stop()
			f.startMachines(m)
			f.requireHealed()
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, cluster.Version4, f.GetMap().ClusterVersion)
		requireNoRepetition()
	})
}
