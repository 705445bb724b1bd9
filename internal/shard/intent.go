package shard

import (
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// MaxOpenIntents bounds the open intents of a shard. A further one is refused.
const MaxOpenIntents = 128

// OpenIntent is the immutable row of an undecided intent. While it exists, Apply refuses every command that could
// change the intent's result, so its Decision executes it as if at the intent's own log index.
type OpenIntent struct {
	// Command has an Intent and no Decisions.
	Command object.Command `cbor:"1,keyasint"`
	// Membership, LastSequence and DeletedUnixMilli are the values at the intent's log index.
	Membership       cluster.Membership `cbor:"2,keyasint"`
	LastSequence     uint64             `cbor:"3,keyasint,omitempty"`
	DeletedUnixMilli int64              `cbor:"4,keyasint,omitempty"`
	// Slot is the lowest that was free. Reused keys leave no tombstones in Pebble's tables.
	Slot uint64 `cbor:"5,keyasint,omitempty"`
}

// GetID returns the ID that a Decision names.
func (i *OpenIntent) GetID() object.IntentID { return i.Command.Intent.ID }

// GetReference returns the reference of the intent's chunk.
func (i *OpenIntent) GetReference() chunk.Reference { return i.Command.Put.Content.Chunks[0].Reference }

// IsConflicting reports whether the order of put and command may matter to the result of either.
func IsConflicting(put, command *object.Command) bool {
	switch {
	case command.DecideIntents != nil:
		return false
	case command.Bucket.ID == 0, command.WriteOff != nil, command.AdvanceEpoch != nil:
		return true
	case command.Bucket.ID != put.Bucket.ID:
		return false
	case command.Bucket != put.Bucket:
		return true
	case command.Delete != nil:
		return slices.ContainsFunc(command.Delete.Items, func(item object.DeleteItem) bool { return item.Key == put.Key })
	}
	return command.Key == "" || command.Key == put.Key
}

// IsVisibleTo reports whether the intent's execution may change the result of query.
func (i *OpenIntent) IsVisibleTo(query *object.Query) bool {
	switch {
	case query.ChunkOwner != nil:
		return true
	case query.Extents != nil || query.Bucket != i.Command.Bucket.ID:
		return false
	case query.List != nil:
		return strings.HasPrefix(i.Command.Key, query.List.Prefix)
	}
	return query.Key == i.Command.Key
}

func (i *OpenIntent) hasSameSlot(other *OpenIntent) bool { return i.Slot == other.Slot }

func (v *view) loadIntents() (intents []*OpenIntent) {
	for _, value := range v.scan(tableIntent.makeKey(v.shard), nil) {
		if intent := new(OpenIntent); v.decode(value, intent) {
			intents = append(intents, intent)
		}
	}
	return intents
}

// ListOpenIntents returns the immutable list of the intents that are open after the latest Apply or Load.
func (m *Machine) ListOpenIntents() []*OpenIntent { return m.intents }

// FindIntent returns the element of intents with the given ID, or nil.
func FindIntent(intents []*OpenIntent, id object.IntentID) *OpenIntent {
	if index := slices.IndexFunc(intents, func(intent *OpenIntent) bool { return intent.GetID() == id }); index >= 0 {
		return intents[index]
	}
	return nil
}

// executeEntry applies the decisions of the command, and then the command unless an open intent conflicts with it.
func (t *transaction) executeEntry() *object.Result {
	// This precedes the search for a remembered result, which is incomplete for a position that the shard has given up.
	if t.command.Split == nil && !t.state.Split.Admits(t.command.Position) {
		return newFailure(object.ErrWrongShard)
	}
	if t.state.Version < cluster.Version2 {
		return t.executeOnce()
	}
	for _, decision := range t.command.Decisions {
		t.applyDecision(decision)
	}
	switch {
	case t.command.DecideIntents != nil:
		return &object.Result{}
	case slices.ContainsFunc(t.intents, func(intent *OpenIntent) bool { return IsConflicting(&intent.Command, t.command) }):
		return newFailure(object.ErrIntentOpen)
	case t.command.Intent != nil:
		return t.openIntent()
	}
	return t.executeOnce()
}

func (t *transaction) openIntent() *object.Result {
	if !t.command.CanBeIntent() {
		return newFailure(object.ErrInvalidRequest.WithMessage("The intent is not a Put of one chunk."))
	}
	if len(t.intents) >= MaxOpenIntents || FindIntent(t.intents, t.command.Intent.ID) != nil {
		return newFailure(object.ErrIntentOpen)
	}
	// The entry adopts its state of the bucket, as a Put does.
	t.loadBucket()
	intent := &OpenIntent{Command: *t.command, Membership: t.membership, LastSequence: t.lastSequence, DeletedUnixMilli: t.state.DeletedUnixMilli}
	intent.Command.Decisions = nil
	for slices.ContainsFunc(t.intents, intent.hasSameSlot) {
		intent.Slot++
	}
	t.set(tableIntent.makeKey(t.shard, intent.Slot), intent)
	t.intents = append(slices.Clip(t.intents), intent)
	return &object.Result{}
}

func (t *transaction) applyDecision(decision object.Decision) {
	intent := FindIntent(t.intents, decision.Intent)
	if intent == nil {
		return
	}
	if len(decision.Receipts) > 0 {
		if !t.membership.HasQuorum(decision.Receipts) {
			return
		}
		t.executeIntent(intent, decision)
	}
	t.intents = slices.DeleteFunc(slices.Clone(t.intents), func(other *OpenIntent) bool { return other == intent })
}

// deleteIntentRows deletes the rows of previous whose slots are free now.
func (t *transaction) deleteIntentRows(previous []*OpenIntent) {
	for _, intent := range previous {
		if !slices.ContainsFunc(t.intents, intent.hasSameSlot) {
			t.delete(tableIntent.makeKey(t.shard, intent.Slot))
		}
	}
}

func (t *transaction) executeIntent(intent *OpenIntent, decision object.Decision) {
	command, put := intent.Command, *intent.Command.Put
	command.Put, put.Content.Chunks = &put, []chunk.Stored{{Reference: intent.GetReference(), Receipts: decision.Receipts}}
	nested := *t
	nested.command, nested.name = &command, name{command.Bucket.ID, command.Key}
	nested.lastSequence = intent.LastSequence
	nested.state.DeletedUnixMilli = intent.DeletedUnixMilli
	nested.isNewKey = decision.IsNewKey
	nested.executeOnce()
	nested.state.DeletedUnixMilli = t.state.DeletedUnixMilli
	t.state, t.changes, t.err = nested.state, nested.changes, nested.err
}
