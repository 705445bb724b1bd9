package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	invocationIDHeader = "Amz-Sdk-Invocation-Id"
	attemptHeader      = "Amz-Sdk-Request"
	attemptFormat      = "attempt=%d"
	// uniqueIDAgent is an SDK whose invocation IDs never repeat. A request with another agent may share its ID.
	uniqueIDAgent = "Botocore/1"
)

// attemptFaults holds the active faults that affect the clients' mutations.
type attemptFaults struct {
	collisionCount atomic.Int32

	mutex        sync.Mutex
	duplications []*duplication
	// lastDeliveryTime is the latest end of a duplication.
	lastDeliveryTime time.Time
}

// getEffectDeadline returns the time until which an attempt of an earlier call can take effect: a sender waits
// for requestTimeout, and a gateway continues for at most as long.
func (a *attemptFaults) getEffectDeadline() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Now().Add(max(time.Until(a.lastDeliveryTime), 0) + 2*requestTimeout)
}

// duplication is a fault that adds an attempt to each mutation, and has delivered all of them when it ends.
type duplication struct {
	*fault
	deliveries sync.WaitGroup
}

// collideInvocationIDs gives one ID and the attempt number 1 to each mutation without an ID, as forked SDKs do.
func (f *fault) collideInvocationIDs() {
	defer increment(&f.attempts.collisionCount)()
	f.wait()
}

func (f *fault) duplicateRequests() {
	defer f.startDuplication()()
	f.wait()
}

// pauseHostWithAttempts adds the attempts that a paused node would find in its sockets.
func (f *fault) pauseHostWithAttempts() {
	defer f.startDuplication()()
	f.pauseHost()
}

func (f *fault) startDuplication() (finish func()) {
	d, faults := &duplication{fault: f}, &f.attempts
	faults.mutex.Lock()
	defer faults.mutex.Unlock()
	faults.duplications = append(faults.duplications, d)
	if deadline, _ := f.ctx.Deadline(); deadline.After(faults.lastDeliveryTime) {
		faults.lastDeliveryTime = deadline
	}
	return func() {
		faults.mutex.Lock()
		faults.duplications = slices.DeleteFunc(faults.duplications, func(other *duplication) bool { return other == d })
		faults.mutex.Unlock()
		d.deliveries.Wait()
	}
}

// interceptRequest applies the attempt faults. The workloads do not know of them, so their checks expect one effect.
func (r *run) interceptRequest(next http.RoundTripper, request *http.Request) (*http.Response, error) {
	isS3 := slices.ContainsFunc(r.cluster.ListMachines(), func(m *simcluster.Machine) bool { return m.GetS3Address() == request.URL.Host })
	if !isS3 || request.Method == http.MethodGet || request.Method == http.MethodHead {
		return next.RoundTrip(request)
	}
	if r.attempts.collisionCount.Load() > 0 && request.Header.Get(invocationIDHeader) == "" {
		request.Header.Set(invocationIDHeader, "forked")
		request.Header.Set(attemptHeader, fmt.Sprintf(attemptFormat, 1))
	}
	if d := r.attempts.joinDuplication(); d != nil {
		defer d.deliveries.Done()
		return d.sendTwice(next, request)
	}
	return next.RoundTrip(request)
}

// joinDuplication returns nil, or an active duplication that cannot end before a call of its deliveries.Done.
func (a *attemptFaults) joinDuplication() *duplication {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.duplications) == 0 {
		return nil
	}
	d := a.duplications[rand.N(len(a.duplications))]
	d.deliveries.Add(1)
	return d
}

// sendTwice sends request and an attempt whose response is lost. That one arrives first, at the same time, later,
// or when the fault ends.
func (d *duplication) sendTwice(next http.RoundTripper, request *http.Request) (*http.Response, error) {
	if request.Header.Get(invocationIDHeader) == "" {
		request.Header.Set(invocationIDHeader, fmt.Sprint(rand.Uint64()))
		if rand.N(2) == 0 {
			request.Header.Set("User-Agent", uniqueIDAgent)
		}
		request.Header.Set(attemptHeader, fmt.Sprintf(attemptFormat, 1))
	}
	duplicate, err := d.newDuplicate(request)
	if err != nil {
		d.fail("duplicate %s %s: %v", request.Method, request.URL, err)
		return nil, err
	}
	deadline, _ := d.ctx.Deadline()
	remaining := max(time.Until(deadline), 1)
	if variant := rand.N(4); variant == 3 {
		d.deliverDuplicate(next, duplicate)
	} else {
		d.deliveries.Go(func() {
			async.Sleep(d.ctx, [...]time.Duration{0, rand.N(remaining), remaining}[variant])
			d.deliverDuplicate(next, duplicate)
		})
	}
	response, err := next.RoundTrip(request)
	if errors.Is(err, s3client.ErrNotSent) {
		err = errors.New("only the duplicate was sent")
	}
	return response, err
}

// newDuplicate returns another attempt of request for the fault's target, signed now.
func (d *duplication) newDuplicate(request *http.Request) (*http.Request, error) {
	duplicate := request.Clone(d.run.ctx)
	duplicate.Host, duplicate.URL.Host = d.target.GetS3Address(), d.target.GetS3Address()
	var readError error
	if request.Body != nil {
		var body []byte
		body, readError = io.ReadAll(request.Body)
		request.Body, duplicate.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	}
	var number int
	_, numberError := fmt.Sscanf(request.Header.Get(attemptHeader), attemptFormat, &number)
	[...]*http.Request{request, duplicate}[rand.N(2)].Header.Set(attemptHeader, fmt.Sprintf(attemptFormat, number+maxAttemptCount))
	signer := sigv4.Signer{AccessKeyID: simcluster.AccessKey, Secret: simcluster.SecretKey}
	return duplicate, errors.Join(readError, numberError, signer.Sign(duplicate, request.Header.Get(sigv4.PayloadHashHeader), d.target.ReadS3Clock()))
}

func (d *duplication) deliverDuplicate(next http.RoundTripper, duplicate *http.Request) {
	ctx, cancel := context.WithTimeout(d.run.ctx, requestTimeout)
	defer cancel()
	if response, err := next.RoundTrip(duplicate.WithContext(ctx)); err == nil {
		d.cluster.Logf("duplicate of %s %s: status %d", duplicate.Method, duplicate.URL, response.StatusCode)
		response.Body.Close()
	}
}
