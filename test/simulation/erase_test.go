package simulation

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/testutil/filesearch"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// erasingScheduleRatio is the number of schedules for each one with erasures, whose truncations replace catch-ups by snapshots.
const erasingScheduleRatio = 3

// newEraseWorkload deletes an object and erases it, repeatedly. No node may have its key after a confirmation.
func newEraseWorkload(r *run) func(context.Context) {
	if r.schedule.cluster.Seed%erasingScheduleRatio != 0 {
		return func(context.Context) {}
	}
	client := newBucketClient(r, "erased", 250)
	return func(ctx context.Context) { r.eraseDeletedObjects(ctx, client) }
}

func (r *run) eraseDeletedObjects(ctx context.Context, client *bucketClient) {
	for async.Sleep(ctx, time.Second) {
		// An empty object leaves no garbage, whose collection would outlast most schedules.
		key := rand.Text()
		client.lostAttemptCount = 0
		_, putErr := client.send(http.MethodPut, key, nil, nil)
		// A lost attempt may still bring the key into a log.
		if _, err := client.send(http.MethodDelete, key, nil, nil); putErr != nil || err != nil || client.lostAttemptCount > 0 {
			continue
		}
		if erasure, err := runCommand(ctx, r, adminapi.StartErasure, adminapi.EraseRequest{IsThisSiteOnly: true}); err == nil {
			for async.Sleep(ctx, time.Second) && !r.checkErasure(ctx, erasure, key) {
			}
		}
	}
}

// checkErasure reports whether erasure is confirmed. It searches only nodes that ran throughout the call, since a restart can restore an old disk.
func (r *run) checkErasure(ctx context.Context, erasure *adminapi.Erasure, key string) bool {
	nodes := map[*simcluster.Machine]*node.Node{}
	for _, machine := range r.cluster.ListRunningMachines() {
		nodes[machine] = machine.GetNode()
	}
	if progress, err := runCommand(ctx, r, adminapi.PollErasure, adminapi.Erasure{ID: erasure.ID}); err != nil || !progress.IsConfirmed {
		return false
	}
	r.cluster.Logf("the erasure of %s is confirmed", key)
	for machine, n := range nodes {
		// A damaged table is an error, and is searched as it is stored.
		paths, _ := filesearch.FindFiles(machine.GetDisks().Metadata, simcluster.DataDirectory, key)
		if n != nil && machine.GetNode() == n && len(paths) > 0 && isMember(n) {
			r.fail("after a confirmed erasure, %s has the key %s in %v", machine, key, paths)
		}
	}
	return true
}

// isMember is false for a wiped or removed node that has yet to learn of it.
func isMember(n *node.Node) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	m, err := n.Control.SyncMap(ctx)
	return err == nil && m.Nodes[n.Endpoint.Node()] != nil && !m.IsGone(n.Endpoint.Node())
}
