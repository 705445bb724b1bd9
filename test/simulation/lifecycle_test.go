package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// lifecycleOperationCount is about the number of mutations that the client attempts in a schedule.
	lifecycleOperationCount = 20
	selectedPrefix          = "selected-"
	selectedTag             = "expire"
	// lifecycleDocument has a date before the start of the simulated clock, so a selected object is due immediately.
	lifecycleDocument = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><And><Prefix>" + selectedPrefix +
		"</Prefix><Tag><Key>name</Key><Value>" + selectedTag + "</Value></Tag></And></Filter>" +
		"<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"
	// One schedule in expiryCheckRatio ends with a restart of all nodes, which starts the hourly scan of each shard.
	expiryCheckRatio = 4
	expiryTimeout    = time.Minute
)

// expiringKey is the model of a key of an unversioned bucket.
type expiringKey struct {
	prefix, name string
	// contents holds the digests that the key may have, of which the empty one stands for its absence.
	contents []string
	// isDue means that the rule is known to select the object.
	isDue bool
}

// lifecycleWorkload moves objects into and out of the filter of a lifecycle rule, by overwriting and tagging them.
// A replica scans for expired objects when it first leads after its start, so faults make the scans race with the client.
type lifecycleWorkload struct {
	*bucketClient
	keys []*expiringKey
}

func newLifecycleWorkload(r *run) *lifecycleWorkload {
	w := &lifecycleWorkload{bucketClient: newBucketClient(r, "lifecycle", 4)}
	_, err := w.send(http.MethodPut, "?lifecycle", nil, []byte(lifecycleDocument))
	require.NoError(r.t, err)
	return w
}

func (w *lifecycleWorkload) runClient(ctx context.Context) {
	var key *expiringKey
	for async.Sleep(ctx, time.Duration(w.random.Int64N(int64(2*w.schedule.duration/lifecycleOperationCount)))) {
		if key == nil || w.random.IntN(3) == 0 {
			prefix := choose(w.random, selectedPrefix, selectedPrefix, "other-")
			key = &expiringKey{prefix: prefix, name: fmt.Sprint(prefix, len(w.keys)), contents: []string{""}}
			w.keys = append(w.keys, key)
		}
		if err := w.mutateKey(key); errors.Is(err, errUnavailable) {
			key = nil
		} else if err != nil {
			w.fail("lifecycle workload: %v", err)
		}
	}
}

func (w *lifecycleWorkload) mutateKey(key *expiringKey) (err error) {
	tag, content := choose(w.random, selectedTag, "keep"), key.contents[0]
	if content != "" && w.random.IntN(2) == 0 {
		_, err = w.send(http.MethodPut, key.name+"?tagging", nil, encodeTagging(tag))
	} else {
		body := w.generateBody()
		content = digestBody(body)
		_, err = w.send(http.MethodPut, key.name, http.Header{"X-Amz-Tagging": {"name=" + tag}}, body)
	}
	w.cluster.Logf("write %s with content %s and tag %s: failed %t", key.name, content, tag, err != nil)
	if hasErrorCode(err, "NoSuchKey") && key.isDue {
		key.contents = []string{""}
		return nil
	}
	if err == nil {
		key.contents = nil
	}
	isSelected := key.prefix == selectedPrefix && tag == selectedTag
	if key.contents = append(key.contents, content); isSelected {
		key.contents = append(key.contents, "")
	}
	key.isDue = isSelected && err == nil
	return err
}

// checkKeys also expects the absence of the due objects if isScanned.
func (w *lifecycleWorkload) checkKeys(isScanned bool) error {
	for _, key := range w.keys {
		var content string
		if response, err := w.send(http.MethodGet, key.name, nil, nil); err == nil {
			content = digestBody(response.Body)
		} else if !hasErrorCode(err, "NoSuchKey") {
			return err
		}
		if !slices.Contains(key.contents, content) || isScanned && key.isDue && content != "" {
			return fmt.Errorf("key has content %q, expected %+v", content, *key)
		}
	}
	return nil
}

// checkExpiry may restart all nodes.
func (w *lifecycleWorkload) checkExpiry() error {
	err := w.checkKeys(false)
	if err != nil || w.schedule.cluster.Seed%expiryCheckRatio != 1 {
		return err
	}
	for _, h := range w.listHosts() {
		h.Kill()
	}
	ctx, cancel := context.WithTimeout(w.ctx, expiryTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, time.Second, func() bool {
		err = w.checkKeys(true)
		return err == nil
	})
	return err
}
