package scenarios

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) createOtherBucket(prefixDepth int) {
	f.t.Helper()
	f.newCall(http.MethodPut, "/other", "", "X-Kavrel-Prefix-Depth", fmt.Sprint(prefixDepth)).requireAttempt(1, http.StatusOK)
}

// listWriteCalls returns calls that each change the object a/b/key in the bucket "other", or that bucket's ACL.
func (f *fixture) listWriteCalls() []*sdkCall {
	f.putObject(f.GetMachine(0), "source", objectSize)
	return []*sdkCall{
		f.newCall(http.MethodPut, "/other/a/b/key", string(makeBody(5*objectSize))),
		f.newCall(http.MethodPut, "/other/a/b/key", "", "X-Amz-Copy-Source", "bucket/source"),
		f.newCall(http.MethodDelete, "/other/a/b/key", ""),
		f.newCall(http.MethodPut, "/other?acl", "", "X-Amz-Acl", "public-read"),
		f.newCall(http.MethodPost, "/other?delete", "<Delete><Object><Key>a/b/key</Key></Object></Delete>"),
	}
}

func (f *fixture) requireNoEffectOnNewBucket(prefixDepth int, calls []*sdkCall) {
	f.t.Helper()
	f.createOtherBucket(prefixDepth)
	f.newCall(http.MethodPut, "/other/a/b/key", "new").requireAttempt(1, http.StatusOK)
	for _, call := range calls {
		call.sendAttempt(1)
		require.True(f.t, f.fetchText("/other/a/b/key") == "new", "%s %s", call.request.Method, call.request.Target)
	}
	require.NotContains(f.t, f.fetchText("/other?acl"), "AllUsers")
}

func TestLateAttemptChangesNothingInARecreatedBucket(t *testing.T) {
	for _, prefixDepth := range []int{0, 2} {
		runScenario(t, simcluster.Config{ShardCount: 16}, func(_ *testing.T, f *fixture) {
			f.createOtherBucket(prefixDepth)
			calls := f.listWriteCalls()
			statuses := []int{http.StatusOK, http.StatusOK, http.StatusNoContent, http.StatusOK, http.StatusOK}
			for index, call := range calls {
				call.requireAttempt(2, statuses[index])
			}
			f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
			for index, call := range calls {
				call.requireAttempt(3, statuses[index])
			}
			f.requireNoEffectOnNewBucket(prefixDepth, calls)
		})
	}
}

func TestNoAttemptTakesEffectAfterNoSuchBucket(t *testing.T) {
	for _, prefixDepth := range []int{0, 2} {
		runScenario(t, simcluster.Config{ShardCount: 16}, func(t *testing.T, f *fixture) {
			calls := f.listWriteCalls()
			for _, call := range calls {
				require.Contains(t, string(call.requireAttempt(2, http.StatusNotFound).Body), "NoSuchBucket")
			}
			f.newCall(http.MethodPost, "/other?delete", "<Delete><Object><Key></Key></Object></Delete>").requireAttempt(2, http.StatusNotFound)
			form := f.newCall(http.MethodPost, "/other", "")
			form.request.IsAnonymous = true
			form.requireAttempt(2, http.StatusNotFound)
			f.requireNoEffectOnNewBucket(prefixDepth, calls)
		})
	}
}

func TestRetryWithARevokedKeyGetsNoFinalRefusal(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		call := f.newCall(http.MethodPut, "/bucket/key", "content")
		call.request.Key = requireAdminCall(t, f.GetMachine(0), adminapi.CreateKey, adminapi.Key{})
		call.requireAttempt(1, http.StatusOK)
		requireAdminCall(t, f.GetMachine(0), adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: call.request.Key.AccessKey})
		require.Contains(t, string(call.requireAttempt(2, http.StatusServiceUnavailable).Body), "InvalidAccessKeyId")
		require.Contains(t, string(call.requireAttempt(1, http.StatusServiceUnavailable).Body), "has taken effect")
		next := f.newCall(http.MethodPut, "/bucket/key", "content")
		next.request.Key = call.request.Key
		next.requireAttempt(1, http.StatusForbidden)
	})
}

// The gateway accepts each request while it is cut off, under its record of the deleted bucket.
func TestGatewayThatMissedARecreationServesTheNewBucket(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		gateway := f.GetMachine(0)
		f.createOtherBucket(0)
		f.Partition(gateway)
		time.Sleep(time.Minute)
		f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
		f.createOtherBucket(0)
		f.newCall(http.MethodPut, "/other/first", "first").requireAttempt(1, http.StatusOK)
		time.AfterFunc(10*time.Millisecond, f.Network.Heal)
		statuses := async.Map([]simcluster.Request{
			{Method: http.MethodGet, Target: "/other/first"},
			{Method: http.MethodGet, Target: "/other?list-type=2"},
			{Method: http.MethodPut, Target: "/other/second", Body: []byte("second")},
		}, func(request simcluster.Request) int {
			if response, err := gateway.SendS3Request(t.Context(), request); err == nil {
				return response.Status
			}
			return 0
		})
		require.Equal(t, []int{http.StatusOK, http.StatusOK, http.StatusOK}, statuses)
		require.Equal(t, "second", f.fetchText("/other/second"))
	})
}

func TestRetryGetsNoFinalRefusalByAChangedBucketSetting(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		const tag = "<Tag><Key>state</Key><Value>trash</Value></Tag>"
		f.putObject(f.GetMachine(0), "key", objectSize)
		call := f.newCall(http.MethodPut, "/bucket/key?tagging", "<Tagging><TagSet>"+tag+"</TagSet></Tagging>")
		call.request.Key = requireAdminCall(t, f.GetMachine(0), adminapi.CreateKey, adminapi.Key{IsDeleteDenied: true})
		call.requireAttempt(1, http.StatusOK)
		f.configureBucket(f.GetMachine(0), "lifecycle",
			"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>"+tag+"</Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
		require.Contains(t, string(call.requireAttempt(2, http.StatusServiceUnavailable).Body), "AccessDenied")
		call.requireAttempt(1, http.StatusOK)
		call.request.Header.Set("Amz-Sdk-Invocation-Id", "other")
		call.requireAttempt(1, http.StatusForbidden)
	})
}

func TestLateAttemptChangesNothingInAnImportedBucket(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 16}, func(t *testing.T, f *fixture) {
		f.createOtherBucket(0)
		backup := requireAdminCall(t, f.GetMachine(0), adminapi.Export, adminapi.Empty{})
		// An export from before cluster version 3 has no bucket that is routed by name.
		var exported cluster.Map
		require.NoError(t, codec.Unmarshal(backup.Map, &exported))
		exported.Buckets["other"].IsRoutedByName = false
		backup.Map = codec.Marshal(&exported)
		backup.MapChecksum = crc32.ChecksumIEEE(backup.Map)
		f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
		var calls []*sdkCall
		for index := range 8 {
			calls = append(calls, f.newCall(http.MethodPut, fmt.Sprint("/other/key", index), "late"))
			calls[index].requireAttempt(2, http.StatusNotFound)
		}
		requireAdminCall(t, f.GetMachine(0), adminapi.Import, adminapi.ImportRequest{Backup: *backup})
		for _, call := range calls {
			call.requireAttempt(1, http.StatusNotFound)
		}
		require.NotContains(t, f.fetchText("/other"), "<Key>")
	})
}

// newFormCall returns a POST form for the object "key" in the bucket "other", with a proxy's request ID.
func (f *fixture) newFormCall() *sdkCall {
	key := requireAdminCall(f.t, f.GetMachine(0), adminapi.CreateKey, adminapi.Key{})
	policy := base64.StdEncoding.EncodeToString([]byte(`{"expiration":"2099-01-01T00:00:00Z","conditions":[{"bucket":"other"},{"key":"key"}]}`))
	signer := hmac.New(sha1.New, []byte(key.SecretKey))
	signer.Write([]byte(policy))
	var body strings.Builder
	form := multipart.NewWriter(&body)
	for _, field := range [][2]string{
		{"key", "key"}, {"AWSAccessKeyId", key.AccessKey}, {"policy", policy},
		{"signature", base64.StdEncoding.EncodeToString(signer.Sum(nil))}, {"file", "form"},
	} {
		require.NoError(f.t, form.WriteField(field[0], field[1]))
	}
	require.NoError(f.t, form.Close())
	call := f.newCall(http.MethodPost, "/other", body.String(), "Content-Type", form.FormDataContentType(), "Amz-Sdk-Invocation-Id", "")
	call.request.IsAnonymous = true
	return call.copyWithProxyID()
}

func TestReplayOfAFormKeepsItsResultAcrossBucketCreationAndDeletion(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		refused, committed := f.newFormCall(), f.newFormCall()
		refused.requireAttempt(1, http.StatusNotFound)
		f.createOtherBucket(0)
		refused.requireAttempt(1, http.StatusNotFound)
		require.NotContains(t, f.fetchText("/other"), "<Key>")

		committed.requireAttempt(1, http.StatusNoContent)
		f.newCall(http.MethodDelete, "/other/key", "").requireAttempt(1, http.StatusNoContent)
		f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
		committed.requireAttempt(1, http.StatusNoContent)
	})
}

func TestLateAttemptChangesNothingInABucketWithAnotherRouting(t *testing.T) {
	for name, prefixDepths := range map[string][]int{"other depth": {0, 2}, "two predecessors": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 16}, func(t *testing.T, f *fixture) {
				f.createOtherBucket(prefixDepths[0])
				batch := f.newCall(http.MethodPost, "/other?delete", "<Delete><Object><Key>a/b/key</Key></Object><Object><Key>a/b/c</Key></Object></Delete>")
				calls := append(f.listWriteCalls(), batch)
				for _, call := range calls {
					require.Contains(t, []int{http.StatusOK, http.StatusNoContent}, call.sendAttempt(2).Status)
				}
				for _, m := range f.ListMachines() {
					m.Stop()
					f.startMachines(m)
					f.requireHealed()
				}
				time.Sleep(5 * time.Second)
				for _, prefixDepth := range prefixDepths[1:] {
					f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
					f.createOtherBucket(prefixDepth)
				}
				f.requireNoEffectOnNewBucket(prefixDepths[len(prefixDepths)-1], calls)
				calls[0].requireAttempt(3, http.StatusOK)
				calls[1].requireAttempt(3, http.StatusOK)
				calls[2].requireAttempt(3, http.StatusNoContent)
				batch.requireAttempt(3, http.StatusServiceUnavailable)
				f.newCall(http.MethodPut, "/other/a/b/key", "retried").requireAttempt(2, http.StatusOK)
				require.Equal(t, "retried", f.fetchText("/other/a/b/key"))
				f.newCall(http.MethodPost, "/other?delete", string(batch.request.Body)).copyWithProxyID().requireAttempt(2, http.StatusOK)
				require.NotContains(t, f.fetchText("/other"), "<Key>")
			})
		})
	}
}

func TestRetryGetsItsSuccessAfterAnAttemptMetTheAbsentBucket(t *testing.T) {
	for _, prefixDepths := range [][]int{{1, 2}, {1, 0}} {
		t.Run(fmt.Sprint(prefixDepths), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 16}, func(t *testing.T, f *fixture) {
				f.createOtherBucket(0)
				var calls []*sdkCall
				for index := range 16 {
					calls = append(calls, f.newCall(http.MethodPut, fmt.Sprintf("/other/%d/a/key", index), "old"))
					calls[index].requireAttempt(1, http.StatusOK)
					f.newCall(http.MethodDelete, calls[index].request.Target, "").requireAttempt(1, http.StatusNoContent)
				}
				refused := f.newCall(http.MethodPut, "/other/a/b/refused", "old")
				for index, prefixDepth := range prefixDepths {
					f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
					for _, call := range calls {
						call.requireAttempt(2+index, http.StatusOK)
					}
					refused.requireAttempt(2+index, http.StatusNotFound)
					f.createOtherBucket(prefixDepth)
				}
				for _, call := range calls {
					call.requireAttempt(4, http.StatusOK)
				}
				refused.requireAttempt(4, http.StatusNotFound)
				require.NotContains(t, f.fetchText("/other"), "<Key>")
			})
		})
	}
}

func TestLongUploadKeepsItsCallInTheShardOfAPredecessor(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 2}, func(t *testing.T, f *fixture) {
		f.createOtherBucket(0)
		var calls []*sdkCall
		for index := range 8 {
			late := f.newCall(http.MethodPut, fmt.Sprintf("/other/%d/late%d", index, index), string(makeBody(140)))
			late.requireAttempt(2, http.StatusOK)
			f.newCall(http.MethodDelete, late.request.Target, "").requireAttempt(2, http.StatusNoContent)
			calls = append(calls, late, f.newCall(http.MethodPut, fmt.Sprintf("/other/%d/new%d", index, index), string(late.request.Body)))
		}
		f.newCall(http.MethodDelete, "/other", "").requireAttempt(2, http.StatusNoContent)
		f.createOtherBucket(1)
		statuses := async.Map(calls, func(call *sdkCall) int {
			return startPacedPut(t, f, call.request.Target, call.request.Header, call.request.Body, 30*time.Second)()
		})
		require.Equal(t, slices.Repeat([]int{http.StatusOK}, len(calls)), statuses)
		listing := f.fetchText("/other")
		require.NotContains(t, listing, "/late")
		require.Equal(t, 8, strings.Count(listing, "/new"))
	})
}

func TestLateAttemptChangesNothingAfterADeletionWithASlowClock(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 16}, func(t *testing.T, f *fixture) {
		// The control leader stamps commands without its offset, so the other clocks and the client's advance instead.
		slow := f.GetMachine(0)
		setClockOffsets(2*time.Hour, f.ListMachines()...)
		slow.SetClockOffset(0)
		time.Sleep(clockSampleDelay)
		f.createOtherBucket(0)
		calls := f.listWriteCalls()
		for _, call := range calls {
			require.Contains(t, []int{http.StatusOK, http.StatusNoContent}, call.sendAttempt(2).Status)
		}
		response, err := slow.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodDelete, Target: "/other"})
		require.NoError(t, err)
		require.Equal(t, http.StatusNoContent, response.Status)
		f.requireNoEffectOnNewBucket(2, calls)
	})
}
