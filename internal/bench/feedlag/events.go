package feedlag

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const pollInterval = 50 * time.Millisecond

// receiver is a webhook that records the first arrival of each write. An event may precede its acknowledgement.
type receiver struct {
	isDown atomic.Bool

	mutex                              sync.Mutex
	acknowledgementTimes, arrivalTimes map[write]time.Time
	repeatedCount                      int
}

func (e *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var document struct {
		Records []struct {
			S3 struct {
				Object struct{ Key, VersionID string }
			}
		}
	}
	if e.isDown.Load() || json.NewDecoder(request.Body).Decode(&document) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, record := range document.Records {
		if written := (write{record.S3.Object.Key, record.S3.Object.VersionID}); e.arrivalTimes[written].IsZero() {
			e.arrivalTimes[written] = time.Now()
		} else {
			e.repeatedCount++
		}
	}
}

func (e *receiver) recordWrite(written write) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.acknowledgementTimes[written] = time.Now()
}

func (e *receiver) summarize() (delays stats.Histogram, missingCount, repeatedCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for written, acknowledgementTime := range e.acknowledgementTimes {
		if arrivalTime, hasArrived := e.arrivalTimes[written]; hasArrived {
			delays.Record(max(arrivalTime.Sub(acknowledgementTime), 0))
		} else {
			missingCount++
		}
	}
	return delays, missingCount, e.repeatedCount
}

func (r *run) measureEvents(ctx context.Context) error {
	return r.runWithReceiver(ctx, func(*receiver) error { return nil })
}

// measureEventsUnderFaults kills one node and wipes another, both with and without a backlog.
func (r *run) measureEventsUnderFaults(ctx context.Context) error {
	return r.runWithReceiver(ctx, func(e *receiver) error {
		restartNodes := func() error {
			return errors.Join(r.restartNode(ctx, r.source, 1, false), r.restartNode(ctx, r.source, 2, true))
		}
		err := restartNodes()
		e.isDown.Store(true)
		defer e.isDown.Store(false)
		endTime := time.Now().Add(r.config.Outage)
		return errors.Join(err, restartNodes(), s3client.Sleep(ctx, time.Until(endTime)))
	})
}

func (r *run) runWithReceiver(ctx context.Context, injectFaults func(*receiver) error) error {
	e := &receiver{acknowledgementTimes: map[write]time.Time{}, arrivalTimes: map[write]time.Time{}}
	server := httptest.NewServer(e)
	defer server.Close()
	if err := r.compareLoads(ctx, func() error {
		if _, err := r.source.RunAdminCommand(ctx, "webhook", "add", "bench", "--url", server.URL); err != nil {
			return err
		}
		defer r.onWrite.Store(new(e.recordWrite))
		return r.configureBucket(ctx, "notification", "<NotificationConfiguration><QueueConfiguration><Queue>"+cluster.FormatWebhookARN("bench")+
			"</Queue><Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>")
	}, func() error { return injectFaults(e) }); err != nil {
		return err
	}
	endTime := time.Now()
	delays, missingCount, repeatedCount := e.summarize()
	for missingCount > 0 && time.Since(endTime) < r.config.Testbed.HealTimeout && s3client.Sleep(ctx, pollInterval) == nil {
		delays, missingCount, repeatedCount = e.summarize()
	}
	r.addPercentiles("delay", &delays)
	r.addFigure("drain_seconds", time.Since(endTime).Seconds())
	r.addFigure("events", float64(len(e.acknowledgementTimes)))
	r.addFigure("repeated_events", float64(repeatedCount))
	if r.addFigure("lost_events", float64(missingCount)); missingCount > 0 {
		return fmt.Errorf("%d acknowledged writes have no event", missingCount)
	}
	return nil
}
