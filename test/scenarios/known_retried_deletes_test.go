package scenarios

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// repeatDeleteWithFullFollowers leaves both followers under half of their ballast, and sends one DeleteObjects attemptCount times.
func (f *fixture) repeatDeleteWithFullFollowers(keyCount, attemptCount int) (leader, first, second *machine) {
	leader, first, second = f.getShardMachines()
	f.putObjects(leader, 3)
	f.requireHealed()
	time.Sleep(5 * time.Second)
	for _, m := range []*machine{first, second} {
		m.FillMetadataVolume(-m.GetNode().Space.GetStatus().BallastBytes * 5 / 8)
	}
	time.Sleep(5 * time.Second)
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
	return leader, first, second
}

func TestKnownIssueRetriedDeletesAccumulateOnTheLeader(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, _, _ := f.repeatDeleteWithFullFollowers(200, 30)
		outline, err := leader.GetNode().Host.GetGroup(onlyShard).GetLogOutline(t.Context())
		require.NoError(t, err)
		var violation error
		if entryCount := outline.GetLast().Index - outline.GetApplied().Index; entryCount > 15 {
			violation = fmt.Errorf("the leader has %d unapplied entries after 30 attempts of one delete", entryCount)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

func TestKnownIssueLargeDeleteExhaustsFullFollowers(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		_, first, second := f.repeatDeleteWithFullFollowers(1000, 20)
		knownissues.ExpectFailure(t, errors.Join(first.GetExitError(), second.GetExitError()))
	})
}
