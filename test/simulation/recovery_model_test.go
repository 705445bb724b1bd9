package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// expectation is the answer that an acknowledged change requires for a GET.
type expectation struct {
	request simcluster.Request
	status  int
	// body is empty if any is accepted.
	body string
	// mayLackBucket also accepts status 404.
	mayLackBucket bool
	// host acknowledged the change at time.
	host *host
	time time.Time
}

// recoveryModel has one expectation for each object, access key and bucket whose last change was acknowledged.
type recoveryModel struct {
	*run
	// objectMutex is held during each write of an object, so that its holder suspends those writes.
	objectMutex chan struct{}

	mutex        sync.Mutex
	expectations map[string]*expectation
	// servingHosts are those to which the proxy sends requests.
	servingHosts []*host
}

func (m *recoveryModel) setServingHosts(hosts []*host) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.servingHosts = hosts
}

func (m *recoveryModel) selectHost(random *rand.Rand) *host {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return choose(random, m.servingHosts...)
}

// setExpectation deletes the expectation for subject if e is nil.
func (m *recoveryModel) setExpectation(subject string, h *host, e *expectation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delete(m.expectations, subject); e != nil {
		e.request.Method, e.host, e.time = http.MethodGet, h, time.Now()
		m.expectations[subject] = e
		m.cluster.Logf("%s has acknowledged a change of %s, which requires status %d", h, subject, e.status)
	}
}

// dropExpectations forgets the changes that a recovery may lose.
func (m *recoveryModel) dropExpectations(mayBeLost func(*expectation) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.expectations, func(_ string, e *expectation) bool { return mayBeLost(e) })
}

// send returns status 0 without an answer.
func (m *recoveryModel) send(h *host, request simcluster.Request) *simcluster.Response {
	ctx, cancel := context.WithTimeout(m.ctx, requestTimeout)
	defer cancel()
	request.Header = maps.Collect(maps.All(request.Header))
	request.Header.Set("Connection", "close")
	response, err := h.SendS3Request(ctx, request)
	if err != nil {
		return &simcluster.Response{Body: []byte(err.Error())}
	}
	return response
}

func (m *recoveryModel) writeObjects(ctx context.Context) {
	random := rand.New(rand.NewPCG(m.schedule.cluster.Seed, 1))
	for index := 0; async.Sleep(ctx, drawDuration(random, 200*time.Millisecond, 10*time.Second)); index++ {
		select {
		case <-ctx.Done():
			return
		case m.objectMutex <- struct{}{}:
		}
		h, target := m.selectHost(random), fmt.Sprint("/", registerBucket, "/", index)
		if m.send(h, simcluster.Request{Method: http.MethodPut, Target: target, Body: []byte(target)}).Status == http.StatusOK {
			m.setExpectation(target, h, &expectation{request: simcluster.Request{Target: target}, status: http.StatusOK, body: target})
		}
		<-m.objectMutex
	}
}

// changeMap creates keys and public buckets, and later revokes or closes some of them.
func (m *recoveryModel) changeMap(ctx context.Context) {
	random := rand.New(rand.NewPCG(m.schedule.cluster.Seed, 2))
	var keys []*adminapi.Key
	var buckets []string
	putACL := func(h *host, target, acl string) bool {
		return m.send(h, simcluster.Request{Method: http.MethodPut, Target: target, Header: http.Header{"X-Amz-Acl": {acl}}}).Status == http.StatusOK
	}
	for index := 0; async.Sleep(ctx, drawDuration(random, 200*time.Millisecond, 15*time.Second)); index++ {
		switch h, kind := m.selectHost(random), random.IntN(6); {
		case kind == 0 && len(keys) > 0:
			key := keys[0]
			keys = keys[1:]
			m.setExpectation(key.AccessKey, h, nil)
			if _, err := runCommandOn(m.ctx, m.run, h.Machine, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: key.AccessKey}); err == nil {
				m.setExpectation(key.AccessKey, h, &expectation{request: simcluster.Request{Target: "/" + registerBucket, Key: key}, status: http.StatusForbidden})
			}
		case kind == 1 && len(buckets) > 0:
			bucket := buckets[0]
			buckets = buckets[1:]
			m.setExpectation(bucket, h, nil)
			if putACL(h, bucket+"?acl", "private") {
				m.setExpectation(bucket, h, &expectation{request: simcluster.Request{Target: bucket, IsAnonymous: true}, status: http.StatusForbidden})
			}
		case kind == 2:
			if bucket := fmt.Sprint("/bucket-", index); putACL(h, bucket, "public-read-objects") {
				buckets = append(buckets, bucket)
				m.setExpectation(bucket, h, &expectation{request: simcluster.Request{Target: bucket, IsAnonymous: true}, status: http.StatusOK})
			}
		default:
			if key, err := runCommandOn(m.ctx, m.run, h.Machine, adminapi.CreateKey, adminapi.Key{Name: fmt.Sprint("key", index)}); err == nil {
				keys = append(keys, key)
				m.setExpectation(key.AccessKey, h, &expectation{request: simcluster.Request{Target: "/" + registerBucket, Key: key}, status: http.StatusOK})
			}
		}
	}
}

// checkExpectations sends each request to one of hosts. The clients must have ended.
func (m *recoveryModel) checkExpectations(hosts []*host) (err error) {
	for index, subject := range slices.Sorted(maps.Keys(m.expectations)) {
		e, h := m.expectations[subject], hosts[index%len(hosts)]
		response := m.send(h, e.request)
		if e.mayLackBucket && response.Status == http.StatusNotFound {
			continue
		}
		if response.Status != e.status || e.body != "" && e.body != string(response.Body) {
			err = errors.Join(err, fmt.Errorf("%s, which %s acknowledged at %s, has status %d on %s, expected %d: %.200q",
				subject, e.host, e.time.Format(time.TimeOnly), response.Status, h, e.status, response.Body))
		}
	}
	return err
}
