package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// bucketRaceCount is about the number of buckets that a schedule creates.
const bucketRaceCount = 4

// bucketRace is a new bucket to which a PUT and a DeleteBucket were sent concurrently. A status is zero without an answer.
type bucketRace struct {
	name                    string
	putStatus, deleteStatus int
}

// bucketWorkload checks that deleting a bucket never drops an acknowledged object and never leaves a shard sealed.
type bucketWorkload struct {
	*run
	races []bucketRace
}

func (w *bucketWorkload) fetchStatus(method, target string) int {
	machine, err := w.cluster.SelectRunningMachine()
	if err != nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	response, err := machine.SendS3Request(ctx, simcluster.Request{Method: method, Target: target, Header: http.Header{"Connection": {"close"}}})
	if err != nil {
		return 0
	}
	w.cluster.Logf("%s %s on %s: status %d", method, target, machine, response.Status)
	return response.Status
}

func (w *bucketWorkload) runClient(ctx context.Context) {
	random := rand.New(rand.NewPCG(w.schedule.cluster.Seed, 3))
	startTime := time.Now()
	for index, s := range w.schedule.steps {
		// A race begins together with a fault.
		if random.IntN(len(w.schedule.steps)) >= bucketRaceCount || !async.Sleep(ctx, time.Until(startTime.Add(s.start-2*w.schedule.diskLatency))) {
			continue
		}
		race := bucketRace{name: fmt.Sprint("/race-", index)}
		if w.fetchStatus(http.MethodPut, race.name) != http.StatusOK {
			continue
		}
		var requests sync.WaitGroup
		requests.Go(func() { race.deleteStatus = w.fetchStatus(http.MethodDelete, race.name) })
		time.Sleep(drawDuration(random, time.Millisecond, 50*time.Millisecond))
		race.putStatus = w.fetchStatus(http.MethodPut, race.name+"/key")
		requests.Wait()
		w.races = append(w.races, race)
	}
}

// checkBuckets gives the control leader time to finish or undo an interrupted deletion.
func (w *bucketWorkload) checkBuckets() (err error) {
	ctx, cancel := context.WithTimeout(w.ctx, healTimeout)
	defer cancel()
	for _, race := range w.races {
		var getStatus, putStatus int
		simcluster.WaitUntil(ctx, time.Second, func() bool {
			if getStatus != http.StatusOK && getStatus != http.StatusNotFound {
				getStatus = w.fetchStatus(http.MethodGet, race.name+"/key")
			}
			putStatus = w.fetchStatus(http.MethodPut, race.name+"/other")
			return (getStatus == http.StatusOK || getStatus == http.StatusNotFound) && (putStatus == http.StatusOK || putStatus == http.StatusNotFound)
		})
		isWritten, isDeleted := race.putStatus == http.StatusOK, race.deleteStatus == http.StatusNoContent
		exists := putStatus == http.StatusOK
		if ctx.Err() != nil || isWritten && (isDeleted || !exists || getStatus != http.StatusOK) || isDeleted && exists {
			err = errors.Join(err, fmt.Errorf("after %+v, GET has status %d and PUT has status %d", race, getStatus, putStatus))
		}
	}
	return err
}
