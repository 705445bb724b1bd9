package simulation

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	quotaBucket, quotaPrefix = "quota", "alice/"
	quotaBytes               = 1000
)

// quotaWorkload checks that a quota refuses only uploads that may not fit, and that usage stays exact.
type quotaWorkload struct {
	*run
	hasBucket, hasQuota bool
	// maxUsedBytes includes every upload that is neither refused nor known to be deleted.
	maxUsedBytes int
	err          error
}

// send returns a response with status zero if there is no answer.
func (w *quotaWorkload) send(method, target string, size int) *simcluster.Response {
	machine, err := w.cluster.SelectRunningMachine()
	if err != nil {
		return &simcluster.Response{}
	}
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	request := simcluster.Request{Method: method, Target: "/" + quotaBucket + target, Header: http.Header{"Connection": {"close"}}, Body: make([]byte, size)}
	response, err := machine.SendS3Request(ctx, request)
	if err != nil {
		return &simcluster.Response{}
	}
	w.cluster.Logf("%s %s of %d bytes on %s: status %d", method, request.Target, size, machine, response.Status)
	return response
}

func isQuotaRefusal(response *simcluster.Response) bool {
	return bytes.Contains(response.Body, []byte("<Code>QuotaExceeded<"))
}

func (w *quotaWorkload) setQuota(ctx context.Context) {
	if w.hasBucket && !w.hasQuota {
		_, err := runCommand(ctx, w.run, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: quotaBucket, PrefixBytes: new(int64(quotaBytes))})
		w.hasQuota = err == nil
	}
}

func (w *quotaWorkload) runClient(ctx context.Context) {
	random := rand.New(rand.NewPCG(w.schedule.cluster.Seed, 230))
	startTime, storedSizes := time.Now(), map[int]int{}
	for index, s := range w.schedule.steps {
		w.hasBucket = w.hasBucket || ctx.Err() == nil && w.send(http.MethodPut, "", 0).Status == http.StatusOK
		// An upload begins together with a fault.
		if !async.Sleep(ctx, time.Until(startTime.Add(s.start))) || !w.hasBucket {
			continue
		}
		size := 1 + random.IntN(quotaBytes/2)
		switch response := w.send(http.MethodPut, fmt.Sprint("/", quotaPrefix, index), size); {
		case response.Status == http.StatusOK:
			storedSizes[index], w.maxUsedBytes = size, w.maxUsedBytes+size
		case !isQuotaRefusal(response):
			w.maxUsedBytes += size
		case w.maxUsedBytes+size <= quotaBytes:
			w.err = errors.Join(w.err, fmt.Errorf("with at most %d bytes used, an upload of %d is refused: %s", w.maxUsedBytes, size, response.Body))
		}
		if earlier := random.IntN(index + 1); storedSizes[earlier] != 0 {
			switch response := w.send(http.MethodDelete, fmt.Sprint("/", quotaPrefix, earlier), 0); {
			case response.Status == http.StatusNoContent:
				w.maxUsedBytes, storedSizes[earlier] = w.maxUsedBytes-storedSizes[earlier], 0
			case isQuotaRefusal(response):
				w.err = errors.Join(w.err, fmt.Errorf("a delete is refused: %s", response.Body))
			}
		}
		// The count begins after the first upload, during a fault.
		w.setQuota(ctx)
	}
}

// checkQuota returns all wrong answers. It repeats its comparison, because a request without an answer may commit during it.
func (w *quotaWorkload) checkQuota() error {
	ctx, cancel := context.WithTimeout(w.ctx, healTimeout)
	defer cancel()
	var err error
	simcluster.WaitUntil(ctx, time.Second, func() bool {
		if w.setQuota(ctx); w.hasBucket {
			err = w.compareUsage(ctx)
		}
		return err == nil
	})
	return errors.Join(w.err, err)
}

func (w *quotaWorkload) compareUsage(ctx context.Context) error {
	var listing struct {
		XMLName xml.Name `xml:"ListBucketResult"`
		Sizes   []int64  `xml:"Contents>Size"`
	}
	usage, err := runCommand(ctx, w.run, adminapi.GetUsage, adminapi.UsageRequest{Bucket: quotaBucket, Prefix: quotaPrefix})
	if err = errors.Join(err, xml.Unmarshal(w.send(http.MethodGet, "", 0).Body, &listing)); err != nil {
		return err
	}
	var listedBytes int64
	for _, size := range listing.Sizes {
		listedBytes += size
	}
	if usage.Bytes != listedBytes || usage.VersionCount != int64(len(listing.Sizes)) {
		return fmt.Errorf("the usage is %+v, and the listing has the sizes %v", usage, listing.Sizes)
	}
	// This upload is larger than the 1% that the nodes may admit by an outdated reading.
	size := int(max(quotaBytes-listedBytes, 0)) + quotaBytes/10
	response := w.send(http.MethodPut, "/"+quotaPrefix+"excess", size)
	if response.Status == http.StatusOK {
		w.err = errors.Join(w.err, fmt.Errorf("with %d bytes used, the healed cluster admits an upload of %d", listedBytes, size))
	} else if !isQuotaRefusal(response) {
		return fmt.Errorf("with %d bytes used, an upload of %d has status %d, expected QuotaExceeded", listedBytes, size, response.Status)
	}
	return nil
}
