package recording

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/bench/history"
)

// Receiver is a webhook that keeps the gaps, and the events of the current recording. The zero value is ready for use.
type Receiver struct {
	// RefusalPercent of the requests get 503.
	RefusalPercent atomic.Int32

	mutex  sync.Mutex
	prefix string
	events []history.Event
}

func (r *Receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var document struct {
		Event, Reason string
		Records       []struct {
			EventName string
			S3        struct {
				Object struct{ Key, VersionID, ETag, Sequencer string }
			}
		}
	}
	// The sender may be killed in the middle of a request.
	if json.NewDecoder(request.Body).Decode(&document) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	event := history.Event{Name: document.Event + " " + document.Reason, ID: request.Header.Get("Webhook-Id"), IsAccepted: rand.Int32N(100) >= r.RefusalPercent.Load()}
	if len(document.Records) == 1 {
		// The keys of a recording have no character that an event encodes.
		object := document.Records[0].S3.Object
		event.Name, event.Key, event.VersionID, event.ETag, event.Sequencer = document.Records[0].EventName, object.Key, object.VersionID, object.ETag, object.Sequencer
	}
	if !event.IsAccepted {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if event.Key == "" || strings.HasPrefix(event.Key, r.prefix+"/") {
		r.events = append(r.events, event)
	}
}

// swapPrefix returns the events since the previous call, and keeps only those of prefix from now on.
func (r *Receiver) swapPrefix(prefix string) (events []history.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events, r.events, r.prefix = r.events, nil, prefix
	return events
}
