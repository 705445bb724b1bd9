package scenarios

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// repeatDeleteWithFullFollowers leaves both followers under half of their ballast, and sends one DeleteObjects attemptCount times.
func (f *fixture) repeatDeleteWithFullFollowers(keyCount, attemptCount int) (leader, first, second *machine) {
	leader, first, second = f.getShardMachines()
	f.repeatDelete(leader, []*machine{first, second}, keyCount, attemptCount)
	return leader, first, second
}

func (f *fixture) repeatDelete(leader *machine, fullFollowers []*machine, keyCount, attemptCount int) {
	f.putObjects(leader, 3)
	f.requireHealed()
	time.Sleep(5 * time.Second)
	for _, m := range fullFollowers {
		m.FillMetadataVolume(-m.GetNode().Space.GetStatus().BallastBytes * 5 / 8)
	}
	// Only a write makes a node release the ballast that the other program has taken. No real volume is overcommitted.
	require.Equal(f.t, http.StatusOK, f.putEmptyObject(leader, 0))
	time.Sleep(5 * time.Second)
	for _, m := range fullFollowers {
		require.EqualValues(f.t, freespace.BallastFileBytes, m.GetNode().Space.GetStatus().BallastBytes)
	}
	document := "<Delete><Quiet>true</Quiet>"
	for range keyCount {
		document += "<Object><Key>" + hex.EncodeToString(makeBody(500)) + "</Key></Object>"
	}
	body := []byte(document + "</Delete>")
	digest := md5.Sum(body)
	request := simcluster.Request{
		Method: http.MethodPost, Target: "/" + bucketName + "?delete", Body: body,
		Header: http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(digest[:])}},
	}
	for range attemptCount {
		_, err := leader.SendS3Request(f.t.Context(), request)
		require.NoError(f.t, err)
		time.Sleep(time.Second)
	}
}

// countUnappliedEntries returns the highest count of any replica.
func (f *fixture) countUnappliedEntries() (entryCount uint64) {
	for _, m := range f.ListMachines() {
		outline, err := m.GetNode().Host.GetGroup(onlyShard).GetLogOutline(f.t.Context())
		require.NoError(f.t, err)
		entryCount = max(entryCount, outline.GetLast().Index-outline.GetApplied().Index)
	}
	return entryCount
}

func TestRetriedDeletesDoNotAccumulateOnTheLeader(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.repeatDeleteWithFullFollowers(200, 30)
		require.LessOrEqual(t, f.countUnappliedEntries(), uint64(15), "unapplied entries after 30 attempts of one delete")
	})
}

func TestLargeDeleteExhaustsNoFullFollower(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		_, first, second := f.repeatDeleteWithFullFollowers(1000, 20)
		require.NoError(t, errors.Join(first.GetExitError(), second.GetExitError()))
	})
}

// The other follower and the leader are a quorum, so the leader admits the delete.
func TestLargeDeleteExhaustsNoFollowerOutsideItsQuorum(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, full, _ := f.getShardMachines()
		f.repeatDelete(leader, []*machine{full}, 1000, 5)
		require.NoError(t, full.GetExitError())
		full.ClearMetadataVolume()
		f.requireHealed()
	})
}

func TestExpiryWaitsForTheSpaceThatDeletesNeed(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, _, _ := f.getShardMachines()
		f.configureBucket(leader, "lifecycle", expiryDocument)
		f.requireStatus(http.StatusOK, leader, http.MethodPut, "key", nil)
		time.Sleep(5 * time.Second)
		for _, m := range f.ListMachines() {
			m.FillMetadataVolume(-m.GetNode().Space.GetStatus().BallastBytes * 13 / 16)
			m.SetClockOffset(32 * day)
		}
		// The next scan of versions is due after an hour.
		time.Sleep(70 * time.Minute)
		require.Negative(t, leader.GetNode().Space.GetDeleteBudget())
		f.requireStatus(http.StatusOK, leader, http.MethodGet, "key", nil)
		// The followers would refuse the entry too, but it would then block the log.
		require.Zero(t, f.countUnappliedEntries())
		for _, m := range f.ListMachines() {
			m.ClearMetadataVolume()
		}
		f.waitUntil("the object has expired", time.Minute, func() bool { return send(leader, http.MethodGet, "key", nil).Status == http.StatusNotFound })
	})
}
