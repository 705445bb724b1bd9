package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	codedBucket = "coded"
	// transitionDocument codes every version at the next scan. Sending it again starts a scan.
	transitionDocument = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>" +
		"<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition>" +
		"<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><StorageClass>STANDARD_IA</StorageClass></NoncurrentVersionTransition>" +
		"</Rule></LifecycleConfiguration>"
	codedOperationCount = 40
)

// TestCodingSchedules is TestSchedules with erasure coding. It runs a third of -simulation.count.
func TestCodingSchedules(t *testing.T) {
	if *scheduleCount == 1 {
		executeSchedule(t, generateCodingSchedule(*firstSeed))
		return
	}
	runSchedules(t, max(*scheduleCount/3, 2), generateCodingSchedule)
}

// generateCodingSchedule selects a code that fits the cluster, with or without a spare node.
func generateCodingSchedule(seed uint64) *schedule {
	s, random := generateSchedule(seed), rand.New(rand.NewPCG(seed, 1))
	s.cluster.NodeCount += random.IntN(3)
	s.codes = []string{"2+1", "2+2", "3+2", "4+2"}[:min(s.cluster.NodeCount-2, 4)]
	return s
}

// codedWorkload writes and deletes objects of STANDARD_IA that live long enough to be coded, and has the other
// workloads' versions coded by lifecycle rules. It does nothing in a schedule without codes.
type codedWorkload struct {
	*bucketClient
	// digests has each object that was acknowledged and has no delete. deletedKeys have an acknowledged one.
	digests     map[string]string
	keys        []string
	deletedKeys []string
}

func newCodedWorkload(r *run) *codedWorkload {
	if len(r.schedule.codes) == 0 {
		return nil
	}
	w := &codedWorkload{bucketClient: newBucketClient(r, codedBucket, 200), digests: map[string]string{}}
	if w.configureCoding() == nil {
		for range codedOperationCount / 4 {
			w.putObject()
		}
	}
	return w
}

// configureCoding fails until the cluster has version 5. It may change the code.
func (w *codedWorkload) configureCoding() error {
	_, err := runCommand(w.ctx, w.run, adminapi.UpdateSettings, adminapi.Settings{ErasureCode: new(choose(w.random, w.schedule.codes...))})
	for _, bucket := range []string{registerBucket, versionBucket} {
		client := bucketClient{run: w.run, bucket: bucket, random: w.random}
		_, ruleErr := client.send(http.MethodPut, "?lifecycle", nil, []byte(transitionDocument))
		err = errors.Join(err, ruleErr)
	}
	return err
}

func (w *codedWorkload) putObject() {
	key, body := fmt.Sprintf("%016x", w.random.Uint64()), w.generateBody()
	if _, err := w.send(http.MethodPut, key, http.Header{"X-Amz-Storage-Class": {"STANDARD_IA"}}, body); err == nil {
		w.digests[key], w.keys = digestBody(body), append(w.keys, key)
	}
}

// checkObject accepts an unavailable object only if isFaulty.
func (w *codedWorkload) checkObject(key string, isFaulty bool) error {
	response, err := w.send(http.MethodGet, key, nil, nil)
	switch {
	case isFaulty && errors.Is(err, errUnavailable):
		return nil
	case err != nil:
		return err
	case digestBody(response.Body) != w.digests[key] || response.Header.Get("X-Amz-Storage-Class") != "STANDARD_IA":
		return fmt.Errorf("coded object %s is %s with the headers %v, expected %s", key, digestBody(response.Body), response.Header, w.digests[key])
	}
	return nil
}

func (w *codedWorkload) runClient(ctx context.Context) {
	for w != nil && async.Sleep(ctx, w.schedule.duration/codedOperationCount) {
		switch action := w.random.IntN(8); {
		case action == 0:
			// Faults and an unfinished upgrade may refuse it.
			_ = w.configureCoding()
		case action < 3 || len(w.keys) == 0:
			w.putObject()
		case action == 3:
			key := w.keys[0]
			w.keys = w.keys[1:]
			if _, err := w.send(http.MethodDelete, key, nil, nil); err == nil {
				w.deletedKeys = append(w.deletedKeys, key)
			}
		default:
			if err := w.checkObject(choose(w.random, w.keys...), true); err != nil {
				w.fail("coded objects: %v", err)
			}
		}
	}
}

// finishCoding waits until nothing is queued and the cluster has converged again. The smallest code fits every cluster.
func (w *codedWorkload) finishCoding() error {
	if w == nil {
		return nil
	}
	w.putObject()
	if _, err := runCommand(w.ctx, w.run, adminapi.UpdateSettings, adminapi.Settings{ErasureCode: &w.schedule.codes[0]}); err != nil {
		return err
	}
	return w.cluster.WaitForStatus(healTimeout, func(status *adminapi.Status) bool {
		// A pause between the rounds keeps the wait for incomplete stripes cheap.
		async.Sleep(w.ctx, 5*time.Second)
		return w.isConverged(status) && (status.Coding == nil || status.Coding.QueuedObjectCount == 0 || status.Coding.Code == "")
	})
}

func (w *codedWorkload) checkAllObjects() (err error) {
	if w == nil {
		return nil
	}
	for _, key := range w.keys {
		err = errors.Join(err, w.checkObject(key, false))
	}
	for _, key := range w.deletedKeys {
		_, readErr := w.send(http.MethodGet, key, nil, nil)
		err = errors.Join(err, checkRefusal("read of the deleted "+key, readErr, "NoSuchKey"))
	}
	return err
}

func readStripes(n *node.Node, group cluster.GroupID) (stripes []*object.Stripe, err error) {
	err = shard.ReadStripes(n.Metadata, group, func(r shard.StripeReader) { stripes = r.ListStripes(chunk.ID{}, -1) })
	return stripes, err
}

// checkFragments checks that each stripe of replica has a spare fragment on nodes, or enough if its code has only one.
// Each of assumedCount other machines counts as having one.
func checkFragments(m *cluster.Map, replica replicaSample, nodes []*node.Node, assumedCount int) error {
	stripes, err := readStripes(replica.node, replica.group)
	for _, stripe := range stripes {
		missingCount := -assumedCount
		for slot, fragment := range stripe.Fragments {
			// The search starts at the slot's holder, because a lookup on every node took a third of a schedule's CPU time.
			holder := m.GetSlot(replica.group, stripe.Code, slot).Holder
			firstIndex := max(slices.IndexFunc(nodes, func(n *node.Node) bool { return n.Endpoint.Node() == holder }), 0)
			isPresent := fragment.Size == 0
			for offset := 0; offset < len(nodes) && !isPresent; offset++ {
				hasBody, readErr := hasInheritableBody(nodes[(firstIndex+offset)%len(nodes)], m, replica.group, chunkstore.GetFragmentSpace, stripe.ID.GetFragmentID(slot))
				isPresent, err = hasBody, errors.Join(err, readErr)
			}
			if !isPresent {
				missingCount++
			}
		}
		if missingCount > max(stripe.Code.GetParityCount()-1, 1) {
			return fmt.Errorf("stripe %s of shard %s with code %s lacks %d fragments beyond %d assumed ones", stripe.ID, replica.group, stripe.Code, missingCount, assumedCount)
		}
	}
	return err
}

// sumHeldBytes returns the size of the fragments that the map gives to n.
func sumHeldBytes(c *simcluster.Cluster, n *node.Node) (byteCount int64, err error) {
	for index, placement := range n.Control.GetMap().Shards {
		slots := placement.GetSlotsOf(n.Endpoint.Node())
		if len(slots) == 0 {
			continue
		}
		leader := c.FindLeader(cluster.GroupID(index))
		if leader == nil {
			return 0, fmt.Errorf("shard %d has no leader", index)
		}
		stripes, readErr := readStripes(leader.GetNode(), cluster.GroupID(index))
		err = errors.Join(err, readErr)
		for _, stripe := range stripes {
			if slot, isHeld := slots[stripe.Code]; isHeld {
				byteCount += int64(stripe.Fragments[slot].Size)
			}
		}
	}
	return byteCount, err
}

// sumCodedBytes returns the content of the coded chunks of a replica.
func sumCodedBytes(n *node.Node, group cluster.GroupID) (byteCount int64, err error) {
	err = shard.ReadStripes(n.Metadata, group, func(r shard.StripeReader) {
		for _, usage := range r.GetUsage() {
			byteCount += usage.ChunkBytes
		}
	})
	return byteCount, err
}
