package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueLeaderServesWrongRowsUntilACheck(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader := f.waitForLeader(onlyShard)
		f.putObjects(leader, 1)
		f.loseObjectRows(leader)
		if status := send(leader, http.MethodGet, formatKey(0), nil).Status; status == http.StatusNotFound {
			violation = fmt.Errorf("the read of an object that two voters have has status %d, expected 200 or 503", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

func TestKnownIssueNoCheckFindsAWrongLocalCopyOfTheMap(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		wrong := excludeMachines(f.ListMachines(), f.listVoters(cluster.ControlGroup)...)[0]
		f.putObjects(wrong, 1)
		// The layout is that of package control: the prefix of the local map, the tag of buckets and the encoded name.
		rowKey := slices.Concat(metastore.SpaceControl.MakeNamedKey("m"), []byte{'b'}, codec.Marshal(bucketName))
		isFound, err := metastore.GetRow(wrong.GetNode().Metadata, rowKey, nil)
		require.NoError(t, err)
		require.True(t, isFound)
		require.NoError(t, metastore.DeletePrefix(wrong.GetNode().Metadata, rowKey))
		wrong.Stop()
		f.startMachines(wrong)
		time.Sleep(scrubInterval)
		verification, err := f.RunVerification(t.Context())
		require.NoError(t, err)
		if status := send(wrong, http.MethodGet, formatKey(0), nil).Status; status == http.StatusNotFound && verification.IsClean() {
			violation = fmt.Errorf("after a scrub and a clean verification, the read of an acknowledged object has status %d, expected 200 or 503", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
