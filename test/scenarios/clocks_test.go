package scenarios

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// clockSampleDelay exceeds the interval at which the voters read each other's clocks.
	clockSampleDelay = 5 * time.Second

	enabledVersioningDocument = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	// defaultRetentionDocument and expiryDocument have periods of 30 days.
	defaultRetentionDocument = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
		"<Mode>COMPLIANCE</Mode><Days>30</Days></DefaultRetention></Rule></ObjectLockConfiguration>"
	expiryDocument = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter><Expiration><Days>30</Days></Expiration>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>30</NoncurrentDays></NoncurrentVersionExpiration>" +
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>30</DaysAfterInitiation></AbortIncompleteMultipartUpload>" +
		"</Rule></LifecycleConfiguration>"
)

func (f *fixture) configureBucket(m *machine, subresource, document string) {
	f.t.Helper()
	f.requireStatus(http.StatusOK, m, http.MethodPut, "?"+subresource, []byte(document))
}

func (f *fixture) enableDefaultRetention(m *machine) {
	f.t.Helper()
	f.configureBucket(m, "versioning", enabledVersioningDocument)
	f.configureBucket(m, "object-lock", defaultRetentionDocument)
}

// putVersion returns the key and the query that name the new version.
func (f *fixture) putVersion(m *machine, key string) string {
	f.t.Helper()
	return key + "?versionId=" + f.requireStatus(http.StatusOK, m, http.MethodPut, key, makeBody(objectSize)).Header.Get("X-Amz-Version-Id")
}

// startLifecycleScan makes m lead the shard in a new process, whose first scan is due immediately.
func (f *fixture) startLifecycleScan(m *machine) {
	f.t.Helper()
	m.Stop()
	f.startMachines(m)
	// The placement's preferred leader takes the shard back every few seconds.
	for range 40 {
		f.moveLeadership(m)
		time.Sleep(500 * time.Millisecond)
	}
}

func (f *fixture) moveLeadership(m *machine) {
	f.t.Helper()
	f.waitUntil(m.Name+" leads the shard", time.Minute, func() bool {
		leader := f.FindLeader(onlyShard)
		if leader != nil && leader != m {
			leader.GetNode().Host.GetGroup(onlyShard).TransferLeadership(m.GetNode().Host.GetGroup(onlyShard).GetStatus().ID)
		}
		return leader == m
	})
}

func setClockOffsets(offset time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.SetClockOffset(offset)
	}
	time.Sleep(clockSampleDelay)
}

func TestLifecycleExpiryNeedsTheClocksOfAMajority(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		f.configureBucket(first, "versioning", enabledVersioningDocument)
		f.configureBucket(first, "lifecycle", expiryDocument)
		noncurrent := f.putVersion(first, "key")
		f.putVersion(first, "key")
		f.requireStatus(http.StatusOK, first, http.MethodPost, "pending?uploads", nil)
		requireKept := func() {
			t.Helper()
			f.requireStatus(http.StatusOK, first, http.MethodGet, "key", nil)
			f.requireStatus(http.StatusOK, first, http.MethodGet, noncurrent, nil)
			require.Contains(t, string(f.requireStatus(http.StatusOK, first, http.MethodGet, "?uploads", nil).Body), "pending")
		}

		leader.SetClockOffset(year)
		f.startLifecycleScan(leader)
		requireKept()
		second.Kill()
		f.startLifecycleScan(leader)
		requireKept()

		first.SetClockOffset(32 * day)
		f.startLifecycleScan(leader)
		f.requireStatus(http.StatusNotFound, first, http.MethodGet, "key", nil)
		f.requireStatus(http.StatusNotFound, first, http.MethodGet, noncurrent, nil)
		require.NotContains(t, string(f.requireStatus(http.StatusOK, first, http.MethodGet, "?uploads", nil).Body), "pending")
	})
}

func TestRetentionEndsOnlyByTheClocksOfAMajority(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		f.enableDefaultRetention(leader)
		version := f.putVersion(leader, "key")
		requireLocked := func(fast *machine) {
			t.Helper()
			setClockOffsets(year, fast)
			f.requireStatus(http.StatusForbidden, fast, http.MethodDelete, version, nil)
			f.requireStatus(http.StatusForbidden, fast, http.MethodPut, version+"&retention", []byte("<Retention></Retention>"))
			setClockOffsets(0, fast)
		}
		requireLocked(leader)
		requireLocked(first)

		// The sample of an absent voter expires, because its clock may have been corrected.
		setClockOffsets(year, second)
		second.Kill()
		second.SetClockOffset(0)
		time.Sleep(time.Minute)
		requireLocked(leader)
		requireLocked(first)

		setClockOffsets(31*day, leader, first)
		f.requireStatus(http.StatusNoContent, first, http.MethodDelete, version, nil)
	})
}

// requireCurrentTimestamps writes a version through gateway, and checks its time and its default retention.
func (f *fixture) requireCurrentTimestamps(gateway *machine, key string) {
	f.t.Helper()
	header := f.requireStatus(http.StatusOK, gateway, http.MethodHead, f.putVersion(gateway, key), nil).Header
	modifiedTime, err := http.ParseTime(header.Get("Last-Modified"))
	require.NoError(f.t, err)
	require.WithinDuration(f.t, time.Now(), modifiedTime, 2*time.Second)
	retentionEnd, err := time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
	require.NoError(f.t, err)
	require.WithinDuration(f.t, time.Now().Add(30*day), retentionEnd, 2*time.Second)
}

func TestOneWrongClockDoesNotDateANewVersion(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		f.enableDefaultRetention(leader)
		writeWithWrongClocks := func(prefix string) {
			for _, m := range []*machine{leader, first} {
				for _, offset := range []time.Duration{-year, year} {
					setClockOffsets(offset, m)
					f.requireCurrentTimestamps(m, prefix+m.Name+offset.String())
				}
				setClockOffsets(0, m)
			}
		}
		writeWithWrongClocks("three-voters-")
		second.Kill()
		time.Sleep(time.Minute)
		writeWithWrongClocks("two-voters-")

		// A new process has never read the clock of the absent voter.
		leader.SetClockOffset(-year)
		f.startLifecycleScan(leader)
		f.requireCurrentTimestamps(leader, "two-samples")
	})
}

// A leader reads the voters again for a write from a gateway with another time. The first answer may be the wrong clock's.
func TestClockThatIsUnderAMinuteAheadPostdatesNothingWhileAllVotersAnswer(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.enableDefaultRetention(f.GetMachine(0))
		for _, fast := range f.ListMachines() {
			setClockOffsets(50*time.Second, fast)
			for index := range 10 {
				f.requireCurrentTimestamps(fast, fmt.Sprint(fast.Name, index))
			}
			setClockOffsets(0, fast)
		}
	})
}

// With a voter down, two clocks that differ by under a minute both count. Periods start by the later and end by the earlier.
func TestTwoClocksThatNearlyAgreeShortenNoPeriod(t *testing.T) {
	const difference = 50 * time.Second
	for name, test := range map[string]func(f *fixture, leader, wrong *machine){
		"date": func(f *fixture, leader, wrong *machine) {
			f.enableDefaultRetention(leader)
			setClockOffsets(-difference, wrong)
			f.requireCurrentTimestamps(leader, "key")
		},
		"retention": func(f *fixture, leader, wrong *machine) {
			f.enableDefaultRetention(leader)
			version := f.putVersion(leader, "key")
			setClockOffsets(30*day-difference+5*time.Second, f.ListMachines()...)
			setClockOffsets(30*day+5*time.Second, wrong)
			f.requireStatus(http.StatusForbidden, leader, http.MethodDelete, version, nil)
			time.Sleep(difference)
			f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, version, nil)
		},
		"expiry": func(f *fixture, leader, wrong *machine) {
			f.configureBucket(leader, "lifecycle", expiryDocument)
			f.putObject(leader, "key", objectSize)
			offset := time.Until(time.Now().Add(31*day).Truncate(day)) - difference + 5*time.Second
			setClockOffsets(offset, f.ListMachines()...)
			wrong.SetClockOffset(offset + difference)
			f.startLifecycleScan(leader)
			f.requireObject(leader, "key")
			time.Sleep(difference)
			f.startLifecycleScan(leader)
			f.requireStatus(http.StatusNotFound, leader, http.MethodGet, "key", nil)
		},
	} {
		for _, isLeaderWrong := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " isLeaderWrong=", isLeaderWrong), func(t *testing.T) {
				runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
					leader, wrong, absent := f.getShardMachines()
					if absent.Kill(); isLeaderWrong {
						wrong = leader
					}
					test(f, leader, wrong)
				})
			})
		}
	}
}

func TestStatusNamesTheNodeWithASkewedClock(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		skewed := f.GetMachine(1)
		for offset, expected := range map[time.Duration]string{year: "ahead of", -time.Minute: "1m0s behind", 0: ""} {
			skewed.SetClockOffset(offset)
			for _, asked := range f.ListMachines() {
				status := requireAdminCall(t, asked, adminapi.GetStatus, adminapi.Empty{})
				problems := slices.DeleteFunc(status.Problems, func(problem adminapi.Problem) bool { return problem.Code != "clock_skew" })
				if offset == 0 {
					require.Empty(t, problems)
					continue
				}
				require.Len(t, problems, 1)
				require.Contains(t, problems[0].Message, "The clock of "+skewed.Name)
				require.Contains(t, problems[0].Message, expected)
			}
		}
	})
}

func TestShardDecidesWhetherARetentionDateIsInThePast(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		gateway := f.waitForLeader(onlyShard)
		f.enableDefaultRetention(gateway)
		setClockOffsets(year, gateway)
		for period, expected := range map[time.Duration]int{day: http.StatusOK, -time.Minute: http.StatusBadRequest, -40 * year: http.StatusBadRequest} {
			header := http.Header{"X-Amz-Object-Lock-Mode": {"COMPLIANCE"}}
			header.Set("X-Amz-Object-Lock-Retain-Until-Date", time.Now().Add(period).UTC().Format(time.RFC3339))
			response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/" + bucketName + "/key", Header: header})
			require.NoError(t, err)
			require.Equal(t, expected, response.Status, "period %v: %s", period, response.Body)
		}
	})
}

func TestSlowClockDoesNotBackdateTheDeleteMarkerOfAnExpiry(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, slow, absent := f.getShardMachines()
		f.configureBucket(leader, "versioning", enabledVersioningDocument)
		version := f.putVersion(leader, "key")
		setClockOffsets(year, leader, absent)
		setClockOffsets(year-50*time.Second, slow)
		absent.Kill()
		time.Sleep(time.Minute)
		ruleTime := leader.ReadClock()
		f.configureBucket(leader, "lifecycle", expiryDocument)
		f.startLifecycleScan(leader)
		f.requireStatus(http.StatusNotFound, leader, http.MethodGet, "key", nil)
		var listing struct {
			DeleteMarker struct{ LastModified time.Time }
		}
		require.NoError(t, xml.Unmarshal(f.requireStatus(http.StatusOK, leader, http.MethodGet, "?versions", nil).Body, &listing))
		require.WithinRange(t, listing.DeleteMarker.LastModified, ruleTime.Truncate(time.Second), leader.ReadClock())

		// The version has been noncurrent for seconds, and the rule keeps it for 30 days.
		f.startMachines(absent)
		f.startLifecycleScan(leader)
		f.requireStatus(http.StatusOK, leader, http.MethodGet, version, nil)
	})
}

func TestFastClockPostdatesNoVersionAfterRestartsDuringAnAbsence(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, fast, absent := f.getShardMachines()
		f.enableDefaultRetention(leader)
		setClockOffsets(year, fast)
		absent.Kill()
		f.startLifecycleScan(leader)
		f.requireCurrentTimestamps(leader, "restarted")

		// No process has a sample of the absent voter any more.
		leader.Stop()
		fast.Stop()
		f.startMachines(leader, fast)
		f.waitForLeader(onlyShard)
		f.requireCurrentTimestamps(leader, "both-restarted")
		f.requireCurrentTimestamps(fast, "fast-gateway")
	})
}

func TestTwoClocksThatDisagreeRefuseWritesAndEndNoSignature(t *testing.T) {
	for _, offset := range []time.Duration{-year, -10 * time.Minute, 2 * time.Minute, year} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			leader, wrong, absent := f.getShardMachines()
			f.enableDefaultRetention(leader)
			version := f.putVersion(leader, "key")
			absent.Kill()
			setClockOffsets(offset, wrong)
			for _, gateway := range []*machine{leader, wrong} {
				require.Contains(t, string(f.requireStatus(http.StatusServiceUnavailable, gateway, http.MethodPut, "refused", nil).Body), "clocks")
				f.requireStatus(http.StatusServiceUnavailable, gateway, http.MethodDelete, version, nil)
				expected := http.StatusOK
				if offset == year {
					expected = http.StatusServiceUnavailable
				}
				f.requireStatus(expected, gateway, http.MethodGet, version, nil)
				response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/bucket/key", SignedTime: time.Now().Add(-16 * time.Minute)})
				require.NoError(t, err)
				require.Equal(t, http.StatusServiceUnavailable, response.Status)
			}
			setClockOffsets(0, wrong)
			f.requireCurrentTimestamps(leader, "corrected")
		})
	}
}

// To a machine whose wall and monotonic clocks have both stood still, all other clocks seem to have stepped ahead.
func TestLeaderWhoseClocksStoodStillBackdatesNothingWhileAVoterIsDown(t *testing.T) {
	for nodeCount, pause := range map[int]time.Duration{3: 15 * time.Second, 4: 4 * time.Minute} {
		runScenario(t, simcluster.Config{NodeCount: nodeCount}, func(t *testing.T, f *fixture) {
			leader, follower, absent := f.getShardMachines()
			absent.Kill()
			for index, request := range []struct {
				gateway *machine
				header  http.Header
			}{{follower, nil}, {leader, nil}, {leader, http.Header{"Amz-Sdk-Invocation-Id": {"call"}, "Amz-Sdk-Request": {"attempt=1"}}}} {
				time.Sleep(time.Minute + time.Second)
				for _, m := range excludeMachines(f.ListMachines(), leader) {
					m.SetClockOffset(time.Duration(index+1) * pause)
				}
				trueTime := follower.ReadClock()
				response, err := request.gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket/key", Header: request.header, SignedTime: trueTime})
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
				date, err := http.ParseTime(f.requireStatus(http.StatusOK, follower, http.MethodHead, "key", nil).Header.Get("Last-Modified"))
				require.NoError(t, err)
				require.WithinDuration(t, trueTime, date, 2*time.Second, "request %d", index)
			}
		})
	}
}

func TestGatewayWithASlowClockRefusesExpiredSignaturesAndKeys(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, gateway, absent := f.getShardMachines()
		f.putObject(leader, "key", objectSize)
		startTime := time.Now()
		key := requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{ExpiresUnixMilli: startTime.Add(15 * time.Minute).UnixMilli()})
		time.Sleep(16 * time.Minute)
		readObject := func(key *adminapi.Key, signedTime time.Time) int {
			response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/bucket/key", Key: key, SignedTime: signedTime})
			require.NoError(t, err)
			return response.Status
		}
		restartGateway := func() {
			gateway.Stop()
			f.startMachines(gateway)
		}
		for step, change := range []func(){func() { gateway.SetClockOffset(-10 * time.Minute) }, restartGateway, f.requireHealed, absent.Kill, restartGateway} {
			change()
			require.Equal(t, http.StatusForbidden, readObject(nil, startTime), "step %d", step)
			require.Equal(t, http.StatusForbidden, readObject(key, time.Now()), "step %d", step)
			require.Equal(t, http.StatusOK, readObject(nil, time.Now()), "step %d", step)
		}
	})
}

func TestGatewayWithoutAMapDoesNotTrustItsSlowClock(t *testing.T) {
	for age, expectedStatus := range map[time.Duration]int{0: http.StatusOK, day: http.StatusForbidden} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			leader, gateway, _ := f.getShardMachines()
			f.putObject(leader, "key", objectSize)
			gateway.Wipe()
			gateway.SetClockOffset(-day)
			f.startMachines(gateway)
			response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/bucket/key", SignedTime: time.Now().Add(-age)})
			require.NoError(t, err)
			require.Equal(t, expectedStatus, response.Status, "signature of age %s", age)
		})
	}
}

func TestOldSampleOfAFastClockExpiresNothing(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(_ *testing.T, f *fixture) {
		leader, correct, absent := f.getShardMachines()
		f.configureBucket(correct, "lifecycle", expiryDocument)
		f.putObject(correct, "key", objectSize)
		setClockOffsets(year, absent)
		time.Sleep(clockSampleDelay)
		absent.Kill()
		absent.SetClockOffset(0)
		time.Sleep(time.Minute)
		leader.SetClockOffset(year)
		f.startLifecycleScan(leader)
		f.requireObject(leader, "key")
	})
}

func TestKeyThatExpiresDuringABucketCallIsRefusedByASlowGateway(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		setClockOffsets(-10*time.Minute, gateway)
		expiry := time.Now().Add(time.Minute)
		key := requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{CanConfigure: true, ExpiresUnixMilli: expiry.UnixMilli()})
		// The partition delays the call from before the expiry until after it.
		time.Sleep(time.Until(expiry) - 100*time.Millisecond)
		f.Partition(gateway)
		time.AfterFunc(200*time.Millisecond, f.Network.Heal)
		response, err := gateway.SendS3Request(t.Context(), simcluster.Request{
			Method: http.MethodPut, Target: "/bucket?acl", Header: http.Header{"X-Amz-Acl": {"public-read"}}, Key: key, SignedTime: time.Now(),
		})
		require.NoError(t, err)
		require.Equal(t, http.StatusForbidden, response.Status, "%s", response.Body)
		require.False(t, f.GetMap().Buckets[bucketName].IsListable())
	})
}
