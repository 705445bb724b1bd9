package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// accessChangeCount is about the number of ACL changes in a schedule.
const accessChangeCount = 6

const deniedTarget = "/public-read"

// publicTargets holds, for each bucket ACL, the targets that it leaves open to everyone. An object's key is its ACL.
var publicTargets = map[string][]string{
	"private":             {"/public-read"},
	"public-list":         {"/public-read", ""},
	"public-read-objects": {"/public-read", "", "/bucket-owner-read"},
}

// accessWorkload checks that every node answers anonymous requests by the bucket's latest acknowledged ACL and policy.
type accessWorkload struct {
	*run
	// bucket is empty after a change with an unknown outcome, which may take effect at any later time.
	bucket, acl string
	// hasDeny means that the bucket's policy denies reading deniedTarget, which every ACL leaves open.
	hasDeny bool
	err     error
}

// fetchStatus returns zero without an answer.
func (w *accessWorkload) fetchStatus(request simcluster.Request) int {
	machine, err := w.cluster.SelectRunningMachine()
	if err != nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	request.Header.Set("Connection", "close")
	response, err := machine.SendS3Request(ctx, request)
	if err != nil {
		return 0
	}
	w.cluster.Logf("%s %s with ACL %q on %s: status %d", request.Method, request.Target, request.Header.Get("X-Amz-Acl"), machine, response.Status)
	return response.Status
}

func (w *accessWorkload) putWithACL(target, acl string) (isAcknowledged bool) {
	return w.fetchStatus(simcluster.Request{Method: http.MethodPut, Target: target, Header: http.Header{"X-Amz-Acl": {acl}}}) == http.StatusOK
}

func (w *accessWorkload) runClient(ctx context.Context) {
	random, policyRandom := rand.New(rand.NewPCG(w.schedule.cluster.Seed, 120)), rand.New(rand.NewPCG(w.schedule.cluster.Seed, 231))
	startTime, objectACLs := time.Now(), []string{"public-read", "bucket-owner-read", "private"}
	for index, s := range w.schedule.steps {
		if name := fmt.Sprint("/access-", index); w.bucket == "" && ctx.Err() == nil && w.putWithACL(name, "private") &&
			!slices.ContainsFunc(objectACLs, func(acl string) bool { return !w.putWithACL(name+"/"+acl, acl) }) {
			w.bucket, w.acl, w.hasDeny = name, "private", false
		}
		// A change begins together with a fault.
		if !async.Sleep(ctx, time.Until(startTime.Add(s.start))) || w.bucket == "" {
			continue
		}
		if random.IntN(len(w.schedule.steps)) < accessChangeCount {
			if w.acl = []string{"private", "public-list", "public-read-objects"}[random.IntN(3)]; !w.putWithACL(w.bucket+"?acl", w.acl) {
				w.bucket = ""
			}
		}
		w.readAnonymously()
		if w.bucket != "" && policyRandom.IntN(len(w.schedule.steps)) < accessChangeCount/2 {
			w.toggleDeny()
			w.readAnonymously()
		}
	}
}

func (w *accessWorkload) toggleDeny() {
	request := simcluster.Request{Method: http.MethodDelete, Target: w.bucket + "?policy", Header: http.Header{}}
	if !w.hasDeny {
		request.Method = http.MethodPut
		request.Body = fmt.Appendf(nil, `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::%s"}}`, w.bucket[1:]+deniedTarget)
	}
	switch w.fetchStatus(request) {
	case http.StatusNoContent:
		w.hasDeny = !w.hasDeny
	case http.StatusNotImplemented:
		// The cluster has version 3, and has stored nothing.
	default:
		w.bucket = ""
	}
}

// checkAccess reads once more, and returns all wrong answers.
func (w *accessWorkload) checkAccess() error {
	w.readAnonymously()
	return w.err
}

func (w *accessWorkload) readAnonymously() {
	if w.bucket == "" {
		return
	}
	targets := []string{"", "/public-read", "/bucket-owner-read", "/private"}
	for index, status := range async.Map(targets, func(target string) int {
		return w.fetchStatus(simcluster.Request{Method: http.MethodGet, Target: w.bucket + target, Header: http.Header{}, IsAnonymous: true})
	}) {
		expected := http.StatusForbidden
		if slices.Contains(publicTargets[w.acl], targets[index]) && (!w.hasDeny || targets[index] != deniedTarget) {
			expected = http.StatusOK
		}
		if status != expected && status != 0 && status != http.StatusServiceUnavailable {
			w.err = errors.Join(w.err, fmt.Errorf("under the ACL %s and hasDeny %t, anonymous GET %s%s has status %d, expected %d",
				w.acl, w.hasDeny, w.bucket, targets[index], status, expected))
		}
	}
}
