// Package scenarios checks the promises against specific sequences of faults, on simulated clusters.
package scenarios

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	bucketName = "bucket"
	// onlyShard is the shard of every key, unless a scenario asks for more shards.
	onlyShard cluster.GroupID = 0
	onlySpace                 = chunkstore.SpaceID(onlyShard)
	// objectSize fits in one chunk.
	objectSize     = 6000
	requestTimeout = time.Minute
	// healTimeout is the bound of promise P5.
	healTimeout = 10 * time.Minute
)

type machine = simcluster.Machine

// fixture is a cluster with one shard and one bucket, and a model of the acknowledged writes.
type fixture struct {
	*simcluster.Cluster
	t      *testing.T
	client *s3client.Client
	// objects holds nil for a deleted key.
	objects map[string][]byte
	stalls  []*stall
}

func runScenario(t *testing.T, config simcluster.Config, scenario func(t *testing.T, f *fixture)) {
	t.Helper()
	config.ShardCount = cmp.Or(config.ShardCount, 1)
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		f := &fixture{Cluster: c, t: t, client: c.NewS3Client(bucketName), objects: map[string][]byte{}}
		defer f.releaseStalls()
		require.NoError(t, f.WaitHealed(time.Minute))
		scenario(t, f)
	})
}

func makeBody(size int) []byte {
	body := make([]byte, size)
	rand.Read(body)
	return body
}

// send returns status 0 if there is no complete response. It is safe for concurrent use.
func send(m *machine, method, key string, body []byte) *simcluster.Response {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	response, err := m.SendS3Request(ctx, simcluster.Request{Method: method, Target: "/" + bucketName + "/" + key, Body: body})
	if err != nil {
		return &simcluster.Response{Body: []byte(err.Error())}
	}
	return response
}

func (f *fixture) requireStatus(expected int, m *machine, method, key string, body []byte) *simcluster.Response {
	f.t.Helper()
	response := send(m, method, key, body)
	require.Equal(f.t, expected, response.Status, "%s %q on %s: %.300q", method, key, m, response.Body)
	return response
}

func (f *fixture) putObject(m *machine, key string, size int) {
	f.t.Helper()
	body := makeBody(size)
	f.requireStatus(http.StatusOK, m, http.MethodPut, key, body)
	f.objects[key] = body
}

func formatKey(index int) string { return fmt.Sprint("key", index) }

func (f *fixture) putObjects(m *machine, count int) {
	f.t.Helper()
	for index := range count {
		f.putObject(m, formatKey(index), objectSize)
	}
}

func (f *fixture) deleteObject(m *machine, key string) {
	f.t.Helper()
	f.requireStatus(http.StatusNoContent, m, http.MethodDelete, key, nil)
	f.objects[key] = nil
}

// requireObjects reads every key through each of machines.
func (f *fixture) requireObjects(machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		for _, key := range slices.Sorted(maps.Keys(f.objects)) {
			f.requireObject(m, key)
		}
	}
}

func (f *fixture) requireObject(m *machine, key string) {
	f.t.Helper()
	if expected := f.objects[key]; expected == nil {
		f.requireStatus(http.StatusNotFound, m, http.MethodGet, key, nil)
	} else {
		require.True(f.t, bytes.Equal(expected, f.requireStatus(http.StatusOK, m, http.MethodGet, key, nil).Body), "body of %q on %s", key, m)
	}
}

// requireUnavailable requires each of machines to refuse a read, a listing and a write of key.
// The write may still take effect, so it stores the key's present body.
func (f *fixture) requireUnavailable(key string, machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		f.requireStatus(http.StatusServiceUnavailable, m, http.MethodGet, key, nil)
		f.requireStatus(http.StatusServiceUnavailable, m, http.MethodGet, "?list-type=2", nil)
		f.requireStatus(http.StatusServiceUnavailable, m, http.MethodPut, key, f.objects[key])
		f.requireStatus(http.StatusServiceUnavailable, m, http.MethodDelete, "absent", nil)
	}
}

// requireHealed waits until the status is healed, and at that moment checks every voter's copies directly.
func (f *fixture) requireHealed() {
	f.t.Helper()
	require.NoError(f.t, f.WaitHealed(healTimeout))
	for _, m := range f.listVoters(onlyShard) {
		require.Zero(f.t, f.countBadCopies(m), "bad copies on %s, which is reported as complete", m)
	}
	require.NoError(f.t, f.Verify(f.t.Context()))
	f.requireObjects(f.ListRunningMachines()...)
}

// requireNotHealed requires `wait-healed` to fail repeatedly for duration.
func (f *fixture) requireNotHealed(m *machine, duration time.Duration) {
	f.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(duration / 30) {
		summary, err := simcluster.CallAdmin(f.t.Context(), m, adminapi.WaitHealed, &adminapi.WaitRequest{MaxWaitMillis: 500})
		require.NoError(f.t, err)
		require.False(f.t, summary.IsHealed, "the cluster is reported as healed")
	}
}

func (f *fixture) waitUntil(description string, timeout time.Duration, condition func() bool) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	isMet := simcluster.WaitUntil(ctx, timeout/600, func() bool {
		// The nodes stay blocked until condition blocks, so none crashes while it is being inspected.
		synctest.Wait()
		return condition()
	})
	require.True(f.t, isMet, "timeout of %s waiting until %s", timeout, description)
}

func (f *fixture) startMachines(machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		require.NoError(f.t, m.Start())
	}
	// Requests are not repeated, so none may use a connection to an earlier process.
	f.client.Close()
}

func (f *fixture) waitForLeader(group cluster.GroupID) (leader *machine) {
	f.t.Helper()
	f.waitUntil("the group has a leader", time.Minute, func() bool { leader = f.FindLeader(group); return leader != nil })
	return leader
}

func (f *fixture) getMembership(group cluster.GroupID) cluster.Membership {
	return f.waitForLeader(group).GetNode().Host.GetGroup(group).GetStatus().Membership
}

// findMachine returns the machine whose present or earlier incarnation hosts replica.
func (f *fixture) findMachine(replica cluster.ReplicaID) *machine {
	name := f.GetMap().Nodes[replica.Node()].Name
	machines := f.ListMachines()
	return machines[slices.IndexFunc(machines, func(m *machine) bool { return m.Name == name })]
}

func (f *fixture) listVoters(group cluster.GroupID) (voters []*machine) {
	for _, voter := range f.getMembership(group).Voters {
		voters = append(voters, f.findMachine(voter))
	}
	return voters
}

// getShardMachines returns the shard's leader and its two followers.
func (f *fixture) getShardMachines() (leader, firstFollower, secondFollower *machine) {
	leader = f.waitForLeader(onlyShard)
	followers := excludeMachines(f.listVoters(onlyShard), leader)
	return leader, followers[0], followers[1]
}

func excludeMachines(machines []*machine, excluded ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}

// visitRows passes the rows under prefix, whose keys end with a chunk ID, to visit.
func (f *fixture) visitRows(m *machine, prefix []byte, visit func(id chunk.ID, value []byte)) {
	iterator, err := metastore.NewPrefixIterator(m.GetNode().Metadata, prefix)
	require.NoError(f.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		visit(metastore.ParseChunkID(iterator.Key()), iterator.Value())
	}
	require.NoError(f.t, errors.Join(iterator.Error(), iterator.Close()))
}

// listChunks returns the references of the replica on m, oldest first.
func (f *fixture) listChunks(m *machine) (chunks []shard.ChunkRow) {
	f.visitRows(m, shard.MakeChunkTablePrefix(onlyShard), func(id chunk.ID, value []byte) {
		row, err := shard.ParseChunkRow(id, value)
		require.NoError(f.t, err)
		chunks = append(chunks, row)
	})
	return chunks
}

func (f *fixture) listBodies(m *machine) (ids []chunk.ID) {
	f.visitRows(m, metastore.SpaceBodyIndex.MakeGroupKey(onlyShard), func(id chunk.ID, _ []byte) { ids = append(ids, id) })
	return ids
}

// countBadCopies counts the references on m whose body is absent or wrong. The node learns nothing from it.
func (f *fixture) countBadCopies(m *machine) (count int) {
	for _, row := range f.listChunks(m) {
		body, err := m.GetNode().Bodies.Get(f.t.Context(), chunkstore.ClassRepair, onlySpace, row.ID)
		if err != nil || row.Verify(body.Bytes()) != nil {
			count++
		}
		body.Release()
	}
	return count
}

func (f *fixture) getMetric(m *machine, name string) int {
	families, err := m.GetNode().Registry.Gather()
	require.NoError(f.t, err)
	metrics := localcluster.Metrics{}
	for _, family := range families {
		metrics[family.GetName()] = family
	}
	require.Contains(f.t, metrics, name)
	return int(metrics.GetSum(name))
}

func hasProblem(code string) func(*adminapi.Status) bool {
	return func(status *adminapi.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem adminapi.Problem) bool { return problem.Code == code })
	}
}

func requireAdminCall[Input, Output any](t *testing.T, m *machine, operation adminapi.Operation[Input, Output], input Input) *Output {
	t.Helper()
	output, err := simcluster.CallAdmin(t.Context(), m, operation, &input)
	require.NoError(t, err)
	return output
}
