package history

import "slices"

// Event is one request that a webhook has received.
type Event struct {
	// Name is S3's name of the event, or that of a gap.
	Name      string `json:"name"`
	Key       string `json:"key,omitempty"`
	VersionID string `json:"version_id,omitempty"`
	ETag      string `json:"etag,omitempty"`
	Sequencer string `json:"sequencer,omitempty"`
	// ID is the header Webhook-Id.
	ID string `json:"id"`
	// IsAccepted means that the webhook has answered with 200.
	IsAccepted bool `json:"accepted"`
}

var kindsByEventName = map[string]Kind{"ObjectCreated:Put": KindPut, "ObjectRemoved:DeleteMarkerCreated": KindDelete, "ObjectRemoved:Delete": KindRemove}

// checkEvents requires an accepted event for each committed change, none for another, and none before the previous
// change of its key was accepted. A gap is a violation too, because a recording has none of its documented causes.
func checkEvents(changesByKey map[string][]change, events []Event, failures *violations) {
	acceptedByKey := map[string][]Event{}
	for _, event := range events {
		accepted := acceptedByKey[event.Key]
		switch index := slices.Index(changesByKey[event.Key], change{kindsByEventName[event.Name], event.VersionID, event.ETag}); {
		case index < 0:
			failures.add("%+v names no committed change", event)
		case index > len(accepted):
			failures.add("%+v arrived before the acceptance of %+v", event, changesByKey[event.Key][len(accepted)])
		case index < len(accepted):
			if first := accepted[index]; event.ID != first.ID || event.Sequencer != first.Sequencer {
				failures.add("%+v repeats %+v with another ID or sequencer", event, first)
			}
		case event.IsAccepted:
			if index > 0 && event.Sequencer <= accepted[index-1].Sequencer {
				failures.add("%+v has no larger sequencer than %+v", event, accepted[index-1])
			}
			acceptedByKey[event.Key] = append(accepted, event)
		}
	}
	for key, changes := range changesByKey {
		if acceptedCount := len(acceptedByKey[key]); acceptedCount < len(changes) {
			failures.add("%+v of key %q has no accepted event", changes[acceptedCount], key)
		}
	}
}
