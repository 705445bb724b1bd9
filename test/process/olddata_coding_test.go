package process

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/bench/testbed"
)

// maxStripeDelay is how long a chunk may wait for others to fill its stripe.
const maxStripeDelay = 2 * time.Minute

const transitionRules = `<LifecycleConfiguration><Rule><ID>code</ID><Status>Enabled</Status><Filter/>
<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition>
<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><StorageClass>STANDARD_IA</StorageClass></NoncurrentVersionTransition>
</Rule></LifecycleConfiguration>`

// codeAllObjects transitions every version of the archive and of the testbed's bucket, and waits until none has full copies.
func (a *archive) codeAllObjects() error {
	a.bed.Logf("coding every object")
	if _, err := a.bed.RunAdminCommand(a.ctx, "config", "set", "erasure-code", "2+1"); err != nil {
		return err
	}
	buckets, previousRules := append([]string{testbed.BucketName}, a.buckets...), map[string]response{}
	for _, bucket := range buckets {
		var err error
		if previousRules[bucket], err = a.roundTrip(a.root, http.MethodGet, bucket+"?lifecycle", nil, nil); err != nil {
			return err
		}
		a.put(bucket+"?lifecycle", transitionRules)
	}
	for _, bucket := range buckets {
		if err := a.waitForTransition(bucket); err != nil {
			return err
		}
		if previous := previousRules[bucket]; previous.status == http.StatusOK {
			a.put(bucket+"?lifecycle", string(previous.body))
		} else {
			a.sendAs(a.root, http.StatusNoContent, http.MethodDelete, bucket+"?lifecycle", nil)
		}
	}
	a.isTransitioned = true
	return errors.Join(waitWithTimeout(maxStripeDelay+healTimeout, "no version is queued for coding", func() (bool, error) {
		status, err := readStatus(a.ctx, a.bed)
		return status.Coding != nil && status.Coding.ChunkCount > 0 && status.Coding.QueuedObjectCount == 0, err
	}), a.err, a.bed.WaitHealed(a.ctx, healTimeout))
}

// waitForTransition checks the first page of the versions of bucket, which has some of every shard.
func (a *archive) waitForTransition(bucket string) error {
	return waitUntil("the versions of "+bucket+" have the class STANDARD_IA", func() (bool, error) {
		listing := a.getAs(a.root, http.StatusOK, bucket+"?versions").body
		return bytes.Contains(listing, []byte(">STANDARD_IA<")) && !bytes.Contains(listing, []byte(">STANDARD<")), a.err
	})
}
