package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// Record is a history with what else was observed of its keys.
type Record struct {
	History History `json:"history"`
	// IsVersioned means that Versions is the listing of all versions after the last operation. It shows which
	// mutations have committed and in which order, and so is the reference for Events and Replica.
	IsVersioned bool               `json:"versioned,omitempty"`
	Versions    []s3client.Version `json:"versions,omitempty"`
	// MaxStandardSize, unless zero, is the size above which a lifecycle rule transitions versions.
	MaxStandardSize int64 `json:"max_standard_size,omitempty"`
	// HasEvents means that Events has each request of a webhook, in the order of arrival, until its backlog was empty.
	HasEvents bool        `json:"has_events,omitempty"`
	Events    []Event     `json:"events,omitempty"`
	Replica   *ReplicaLog `json:"replica,omitempty"`
}

// Check runs each check for which the record has the input. timeoutPerKey is that of the function Check.
func (r *Record) Check(timeoutPerKey time.Duration) error {
	err := Check(r.History, timeoutPerKey)
	if !r.IsVersioned {
		return err
	}
	var versions, events, replica violations
	changesByKey := r.checkVersions(&versions)
	if r.HasEvents {
		checkEvents(changesByKey, r.Events, &events)
	}
	if r.Replica != nil {
		r.Replica.check(r.History, changesByKey, &replica)
	}
	return errors.Join(err, versions.join("versions"), events.join("events"), replica.join("replica"))
}

// violations keeps the first few of its messages, and counts all.
type violations struct {
	messages []string
	count    int
}

func (v *violations) add(format string, arguments ...any) {
	if v.count++; v.count <= maxReportedViolations {
		v.messages = append(v.messages, fmt.Sprintf(format, arguments...))
	}
}

func (v *violations) join(subject string) (err error) {
	for index, message := range v.messages {
		err = errors.Join(err, fmt.Errorf("%w: %s, %d of %d: %s", ErrViolation, subject, index+1, v.count, message))
	}
	return err
}

// AddCounts adds the sizes of the record's parts to counts. They show how much each check has covered.
func (r *Record) AddCounts(counts map[string]int) {
	counts["operations"] += len(r.History)
	outcomeCounts := r.History.CountOutcomes()
	for _, outcome := range []Outcome{OutcomeOK, OutcomeConditionFailed, OutcomeUnknown, OutcomeUnavailable, OutcomeWrong} {
		counts["outcome_"+string(outcome)] += outcomeCounts[outcome]
	}
	for _, version := range r.Versions {
		if counts["versions"]++; version.StorageClass == s3client.CodedStorageClass {
			counts["versions_standard_ia"]++
		}
	}
	isAccepted := map[string]bool{}
	for _, event := range r.Events {
		switch {
		case !event.IsAccepted:
			counts["events_refused"]++
		case isAccepted[event.ID]:
			counts["events_repeated"]++
		default:
			counts["events"]++
			isAccepted[event.ID] = true
		}
	}
	if r.Replica != nil {
		counts["replica_listings"] += len(r.Replica.Listings)
		counts["replica_versions"] += len(r.Replica.Versions)
	}
}

// FormatCounts returns one "name value" line for each count.
func FormatCounts(counts map[string]int) (text string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("%s %d\n", name, counts[name])
	}
	return text
}
