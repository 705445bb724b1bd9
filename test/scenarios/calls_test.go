package scenarios

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// uniqueIDAgent is an SDK whose invocation IDs never repeat, and forkedAgent one whose forked processes share them.
	uniqueIDAgent = "Boto3/1.43.0 Botocore/1.43.0"
	forkedAgent   = "aws-sdk-cpp/1.11.833"
)

// sdkCall is one call of an SDK, whose attempts share an invocation ID.
type sdkCall struct {
	*fixture
	request simcluster.Request
}

// newCall returns a call with a new invocation ID. headers alternates names and values.
func (f *fixture) newCall(method, target, body string, headers ...string) *sdkCall {
	header := http.Header{"Amz-Sdk-Invocation-Id": {fmt.Sprintf("%x", makeBody(16))}, "User-Agent": {uniqueIDAgent}}
	for index := 0; index < len(headers); index += 2 {
		header.Set(headers[index], headers[index+1])
	}
	return &sdkCall{f, simcluster.Request{Method: method, Target: target, Header: header, Body: []byte(body)}}
}

// sendAttempt sends each attempt number to another machine. It returns status 0 if there is no complete response.
func (c *sdkCall) sendAttempt(number int) *simcluster.Response {
	request := c.request
	request.Header = request.Header.Clone()
	request.Header.Set("Amz-Sdk-Request", fmt.Sprintf("attempt=%d; max=5", number))
	response, err := c.GetMachine(number%3).SendS3Request(c.t.Context(), request)
	if err != nil {
		return &simcluster.Response{Body: []byte(err.Error())}
	}
	return response
}

func (c *sdkCall) requireAttempt(number, expectedStatus int) *simcluster.Response {
	c.t.Helper()
	response := c.sendAttempt(number)
	require.Equal(c.t, expectedStatus, response.Status, "attempt %d of %s %s: %s", number, c.request.Method, c.request.Target, response.Body)
	return response
}

func (f *fixture) setVersioningStatus(status string) {
	document := "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>"
	f.newCall(http.MethodPut, "/bucket?versioning", document).requireAttempt(1, http.StatusOK)
}

func (f *fixture) fetchText(target string) string {
	f.t.Helper()
	return string(f.newCall(http.MethodGet, target, "").requireAttempt(1, http.StatusOK).Body)
}

// signAt makes the following attempts of the call have signedTime.
func (c *sdkCall) signAt(signedTime time.Time) *sdkCall {
	c.request.SignedTime = signedTime
	return c
}

// The clocks of the machines without a replica stop with the late attempts. They outvote the voters among the peers of
// at least one of them, which accepts the old signatures.
func TestLateAttemptChangesNothingAfterAnyDelay(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		signedTime := time.Now()
		put, deletion := f.newCall(http.MethodPut, "/bucket/key", "old"), f.newCall(http.MethodDelete, "/bucket/key", "")
		put.requireAttempt(2, http.StatusOK)
		deletion.requireAttempt(2, http.StatusNoContent)
		f.putObject(f.GetMachine(0), "key", objectSize)

		time.Sleep(400 * time.Second)
		put.requireAttempt(1, http.StatusOK)
		deletion.requireAttempt(1, http.StatusNoContent)
		f.requireObject(f.GetMachine(0), "key")

		time.Sleep(65 * time.Minute)
		gateways := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)
		setClockOffsets(-time.Since(signedTime), gateways...)
		time.Sleep(clockSampleDelay)
		for _, late := range []simcluster.Request{put.request, deletion.request} {
			late.Header.Set("Amz-Sdk-Request", "attempt=4")
			late.SignedTime = signedTime
			var messages []byte
			for _, gateway := range gateways {
				response, err := gateway.SendS3Request(t.Context(), late)
				require.NoError(t, err)
				require.Equal(t, http.StatusServiceUnavailable, response.Status)
				messages = append(messages, response.Body...)
			}
			require.Contains(t, string(messages), "signed too long ago")
		}
		setClockOffsets(0, gateways...)
		f.requireObject(f.GetMachine(0), "key")
		timely := f.newCall(http.MethodDelete, "/bucket/key", "")
		timely.request.SignedTime = time.Now().Add(-15*time.Minute + 2*time.Second)
		timely.requireAttempt(1, http.StatusNoContent)
	})
}

func TestRetriedCopyGetsItsFirstResultWhateverTheSourceBecomes(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 3}, func(t *testing.T, f *fixture) {
		f.setVersioningStatus("Enabled")
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(t, xml.Unmarshal(f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPost, "copy?uploads", nil).Body, &upload))
		for _, target := range []string{"/bucket/copy", "/bucket/source", "/bucket/copy?partNumber=1&uploadId=" + upload.ID} {
			etag := f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPut, "source", []byte("first")).Header.Get("ETag")
			headers := []string{"X-Amz-Copy-Source", "bucket/source", "X-Amz-Metadata-Directive", "REPLACE"}
			calls := []*sdkCall{
				f.newCall(http.MethodPut, target, "", headers...),
				f.newCall(http.MethodPut, target, "", append(headers, "X-Amz-Copy-Source-If-Match", etag)...),
			}
			expected := []*simcluster.Response{calls[0].requireAttempt(2, http.StatusOK), calls[1].requireAttempt(2, http.StatusOK)}
			// Attempt 1 reads the source before it learns of attempt 2, and attempt 3 asks first.
			for _, number := range []int{1, 3} {
				if f.putObject(f.GetMachine(0), "source", objectSize); number == 3 {
					f.deleteObject(f.GetMachine(0), "source")
				}
				versions := f.fetchText("/bucket?versions")
				for index, call := range calls {
					actual := call.requireAttempt(number, http.StatusOK)
					require.Equal(t, string(expected[index].Body), string(actual.Body))
					require.NotEmpty(t, actual.Header.Get("X-Amz-Copy-Source-Version-Id"))
					require.Equal(t, expected[index].Header.Get("X-Amz-Copy-Source-Version-Id"), actual.Header.Get("X-Amz-Copy-Source-Version-Id"))
					require.Equal(t, expected[index].Header.Get("X-Amz-Version-Id"), actual.Header.Get("X-Amz-Version-Id"))
				}
				require.Equal(t, versions, f.fetchText("/bucket?versions"))
			}
		}
		failed := f.newCall(http.MethodPut, "/bucket/failed", "", "X-Amz-Copy-Source", "bucket/source")
		failed.requireAttempt(2, http.StatusNotFound)
		f.putObject(f.GetMachine(0), "source", objectSize)
		failed.requireAttempt(1, http.StatusNotFound)
		f.requireObject(f.GetMachine(0), "failed")
	})
}

func TestOverlappingAttemptsOfASlowCopyCreateOneVersion(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.setVersioningStatus("Enabled")
		f.putObject(f.GetMachine(0), "source", 1<<20)
		for _, m := range f.ListMachines() {
			m.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
				if volume == simcluster.VolumeBodies && operation == disktest.OpSync {
					time.Sleep(time.Second)
				}
				return nil
			})
		}
		call := f.newCall(http.MethodPut, "/bucket/copy", "", "X-Amz-Copy-Source", "bucket/source")
		responses := async.Map([]int{1, 2}, func(number int) *simcluster.Response {
			time.Sleep(time.Duration(number) * 10 * time.Second)
			return call.sendAttempt(number)
		})
		require.Contains(t, string(responses[0].Body), "  <CopyObjectResult")
		require.Contains(t, string(responses[1].Body), "Another attempt created version")
		require.Equal(t, responses[0].Header.Get("X-Amz-Version-Id"), call.requireAttempt(3, http.StatusOK).Header.Get("X-Amz-Version-Id"))
		require.Equal(t, 1, strings.Count(f.fetchText("/bucket?versions&prefix=copy"), "<Version>"))
	})
}

func TestLateAttemptOfABucketSettingChangesNothing(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		for _, setting := range []struct{ name, format, oldValue, newValue string }{
			{"acl", "", "public-read", "private"},
			{"tagging", "<Tagging><TagSet><Tag><Key>k</Key><Value>%s</Value></Tag></TagSet></Tagging>", "old", "new"},
			{"cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>%s</AllowedMethod></CORSRule></CORSConfiguration>", "PUT", "GET"},
			{"lifecycle", "<LifecycleConfiguration><Rule><ID>r</ID><Filter/><Status>Enabled</Status><Expiration><Days>%s</Days></Expiration></Rule></LifecycleConfiguration>", "1", "90"},
			{"versioning", "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", "Suspended", "Enabled"},
		} {
			target := "/bucket?" + setting.name
			newSettingCall := func(value string) *sdkCall {
				if setting.format == "" {
					return f.newCall(http.MethodPut, target, "", "X-Amz-Acl", value)
				}
				return f.newCall(http.MethodPut, target, fmt.Sprintf(setting.format, value))
			}
			late := newSettingCall(setting.oldValue)
			status := late.sendAttempt(2).Status
			require.Contains(t, []int{http.StatusOK, http.StatusNoContent}, status)
			oldDocument := f.fetchText(target)
			newSettingCall(setting.newValue).requireAttempt(1, status)
			late.requireAttempt(1, status)
			require.NotEqual(t, oldDocument, f.fetchText(target))
		}
	})
}

func TestLateAttemptNeitherCreatesNorDeletesAnotherBucket(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		creation, deletion := f.newCall(http.MethodPut, "/other", ""), f.newCall(http.MethodDelete, "/other", "")
		publication := f.newCall(http.MethodPut, "/other?acl", "", "X-Amz-Acl", "public-read")
		redundantCreation, failedDeletion := f.newCall(http.MethodPut, "/other", ""), f.newCall(http.MethodDelete, "/other", "")
		creation.requireAttempt(2, http.StatusOK)
		redundantCreation.requireAttempt(2, http.StatusOK)
		publication.requireAttempt(2, http.StatusOK)
		creation.requireAttempt(3, http.StatusOK)
		deletion.requireAttempt(2, http.StatusNoContent)
		deletion.requireAttempt(3, http.StatusNoContent)
		failedDeletion.requireAttempt(2, http.StatusNotFound)

		creation.requireAttempt(1, http.StatusOK)
		redundantCreation.requireAttempt(1, http.StatusConflict)
		require.NotContains(t, f.fetchText("/"), "other")
		f.newCall(http.MethodPut, "/other", "").requireAttempt(1, http.StatusOK)
		deletion.requireAttempt(1, http.StatusNoContent)
		failedDeletion.requireAttempt(1, http.StatusNotFound)
		publication.requireAttempt(1, http.StatusOK)
		require.NotContains(t, f.fetchText("/other?acl"), "AllUsers")

		// Both of these buckets have the same revision.
		deletion = f.newCall(http.MethodDelete, "/other", "")
		deletion.requireAttempt(2, http.StatusNoContent)
		f.newCall(http.MethodPut, "/other", "").requireAttempt(1, http.StatusOK)
		deletion.requireAttempt(1, http.StatusNoContent)
		require.Contains(t, f.fetchText("/"), "other")
	})
}

// Each round starts the tagging a little later.
func TestSelfCopyKeepsConcurrentlyAcknowledgedTags(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.putObject(f.GetMachine(0), "key", objectSize)
		for _, status := range []string{"Suspended", "Enabled"} {
			f.setVersioningStatus(status)
			for round := range 20 {
				selfCopy := f.newCall(http.MethodPut, "/bucket/key", "", "X-Amz-Copy-Source", "bucket/key", "X-Amz-Metadata-Directive", "REPLACE")
				var copyStatus int
				var requests sync.WaitGroup
				requests.Go(func() { copyStatus = selfCopy.sendAttempt(1).Status })
				time.Sleep(time.Duration(round) * 100 * time.Microsecond)
				tag := fmt.Sprintf("<Tag><Key>%s</Key><Value>%d</Value></Tag>", status, round)
				f.newCall(http.MethodPut, "/bucket/key?tagging", "<Tagging><TagSet>"+tag+"</TagSet></Tagging>").requireAttempt(1, http.StatusOK)
				requests.Wait()
				require.Equal(t, http.StatusOK, copyStatus)
				require.Contains(t, f.fetchText("/bucket/key?tagging"), tag)
			}
		}
	})
}

// The gateway reads the object before it commits these changes.
func TestChangeOfAnAbsentObjectHasOneResultForAllAttempts(t *testing.T) {
	const tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>late</Value></Tag></TagSet></Tagging>"
	for _, versioning := range []string{"Suspended", "Enabled"} {
		t.Run(versioning, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				f.setVersioningStatus(versioning)
				restrictedKey := requireAdminCall(t, f.GetMachine(0), adminapi.CreateKey, adminapi.Key{IsDeleteDenied: true})
				newCalls := func() []*sdkCall {
					tagCall := f.newCall(http.MethodPut, "/bucket/key?tagging", tagging)
					tagCall.request.Key = restrictedKey
					return []*sdkCall{tagCall, f.newCall(http.MethodPut, "/bucket/key?acl", "", "X-Amz-Acl", "bucket-owner-read")}
				}
				for _, committed := range newCalls() {
					f.putObject(f.GetMachine(0), "key", objectSize)
					first := committed.requireAttempt(1, http.StatusOK)
					f.newCall(http.MethodDelete, "/bucket/key", "").requireAttempt(1, http.StatusNoContent)
					retry := committed.requireAttempt(2, http.StatusOK)
					require.Equal(t, first.Header.Get("X-Amz-Version-Id"), retry.Header.Get("X-Amz-Version-Id"))
					require.Empty(t, retry.Header.Get("X-Amz-Delete-Marker"))
				}
				for _, refused := range newCalls() {
					refused.requireAttempt(2, http.StatusNotFound)
					f.newCall(http.MethodPut, "/bucket/key", "new", "X-Amz-Acl", "public-read").requireAttempt(1, http.StatusOK)
					refused.requireAttempt(1, http.StatusNotFound)
					require.NotContains(t, f.fetchText("/bucket/key?tagging"), "late")
					require.Contains(t, f.fetchText("/bucket/key?acl"), "AllUsers")
					f.newCall(http.MethodDelete, "/bucket/key", "").requireAttempt(1, http.StatusNoContent)
				}
			})
		})
	}
}

// The gateway of the retry reads from the deleted bucket before it commits.
func TestRetryThroughAGatewayThatMissedABucketDeletionGetsNoUnrecordedRefusal(t *testing.T) {
	for _, operation := range []string{"part", "completion", "ACL"} {
		for _, isRecreated := range []bool{false, true} {
			t.Run(fmt.Sprint(operation, " ", isRecreated), func(t *testing.T) {
				runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
					f.createOtherBucket(0)
					var upload struct {
						ID string `xml:"UploadId"`
					}
					creation := f.newCall(http.MethodPost, "/other/key?uploads", "", "X-Amz-Meta-A", "1")
					require.NoError(t, xml.Unmarshal(creation.requireAttempt(1, http.StatusOK).Body, &upload))
					target := "/other/key?uploadId=" + upload.ID
					calls := map[string]*sdkCall{"part": f.newCall(http.MethodPut, target+"&partNumber=1", "data")}
					etag := calls["part"].requireAttempt(1, http.StatusOK).Header.Get("ETag")
					document := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
					calls["completion"] = f.newCall(http.MethodPost, target, document, "X-Amz-Meta-A", "1")
					calls["completion"].requireAttempt(1, http.StatusOK)
					calls["ACL"] = f.newCall(http.MethodPut, "/other/key?acl",
						"<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>kavrel</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant>"+
							"</AccessControlList></AccessControlPolicy>")
					calls["ACL"].requireAttempt(1, http.StatusOK)

					time.Sleep(time.Minute)
					f.Partition(f.GetMachine(2))
					time.Sleep(time.Minute)
					f.newCall(http.MethodDelete, "/other/key", "").requireAttempt(1, http.StatusNoContent)
					f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
					if isRecreated {
						f.createOtherBucket(0)
					}
					time.AfterFunc(10*time.Millisecond, f.Network.Heal)
					require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, calls[operation].sendAttempt(2).Status)
					calls[operation].requireAttempt(4, http.StatusOK)
				})
			})
		}
	}
}

func TestACLOfAnAbsentObjectHasOneResultForAllAttempts(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		newCall := func() *sdkCall {
			return f.newCall(http.MethodPut, "/bucket/key?acl", "", "X-Amz-Acl", "bucket-owner-read")
		}
		committed, refused := newCall(), newCall()
		f.putObject(f.GetMachine(0), "key", objectSize)
		committed.requireAttempt(1, http.StatusOK)
		f.newCall(http.MethodDelete, "/bucket/key", "").requireAttempt(1, http.StatusNoContent)
		committed.requireAttempt(2, http.StatusOK)
		refused.requireAttempt(2, http.StatusNotFound)
		f.putObject(f.GetMachine(0), "key", objectSize)
		refused.requireAttempt(1, http.StatusNotFound)
	})
}

func TestACLOfADeleteMarkerSetsItsHeaderOnlyOnA404(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		newCall := func() *sdkCall {
			return f.newCall(http.MethodPut, "/bucket/key?acl", "", "X-Amz-Acl", "bucket-owner-read")
		}
		f.setVersioningStatus("Enabled")
		f.putObject(f.GetMachine(0), "key", objectSize)
		committed := newCall()
		committed.requireAttempt(1, http.StatusOK)
		f.newCall(http.MethodDelete, "/bucket/key", "").requireAttempt(1, http.StatusNoContent)
		require.Empty(t, committed.requireAttempt(2, http.StatusOK).Header.Get("X-Amz-Delete-Marker"))
		require.Equal(t, "true", newCall().requireAttempt(1, http.StatusNotFound).Header.Get("X-Amz-Delete-Marker"))
	})
}
