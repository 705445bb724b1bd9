package replica

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/shard"
)

// intentTable joins the open intents of a replica with what it has decided as their proposer. It is safe for
// concurrent use.
//
// Only the owner of an intent, the table that proposed it, acknowledges it, and an owner decides once. So an owner may
// abort without asking anyone. An open intent without an owner in this table is inherited, and may have been acknowledged.
type intentTable struct {
	// opened signals that intents are open, and demand that a request waits for their decisions.
	opened, demand chan struct{}
	// undecided is from the latest failed round of a recovery that still runs.
	undecided atomic.Pointer[UndecidedWrite]

	mutex sync.Mutex
	// open is the immutable list of the latest batch that is visible to readers.
	open []*shard.OpenIntent
	// changed, unless nil, is closed when open is replaced.
	changed chan struct{}
	// owned has at most shard.MaxOpenIntents elements, oldest first.
	owned []*ownedIntent
	// earlyReceipts are the latest ones that matched no owned intent. They may have overtaken their ProposeIntent.
	earlyReceipts []*IntentReceipts
	// knownWitnesses are those of the latest receipts.
	knownWitnesses map[cluster.ReplicaID]object.Witness
}

// ownedIntent is an intent from before its proposal until it is closed or disowned.
type ownedIntent struct {
	command   *object.Command
	startTime time.Time
	// wakeup signals that witnesses have arrived or that the intent is aborted.
	wakeup chan struct{}

	// intentTable.mutex guards the remaining fields.
	witnesses []object.Witness
	// wasOpen means that intentTable.open has had the intent.
	wasOpen    bool
	prediction *shard.Prediction
	// isDecided with receipts means acknowledged, and without receipts aborted.
	isDecided bool
	receipts  []cluster.ReplicaID
	// isSent means that a proposal has carried the decision.
	isSent bool
}

// intentOutcome is the result of an entry that opens an owned intent.
type intentOutcome struct {
	membership cluster.Membership
	prediction *shard.Prediction
}

func newIntentTable() *intentTable {
	return &intentTable{opened: make(chan struct{}, 1), demand: make(chan struct{}, 1), knownWitnesses: map[cluster.ReplicaID]object.Witness{}}
}

func (t *intentTable) publishOpenIntents(open []*shard.OpenIntent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.open = open
	t.owned = slices.DeleteFunc(t.owned, func(owned *ownedIntent) bool {
		isOpen := shard.FindIntent(open, owned.command.Intent.ID) != nil
		owned.wasOpen = owned.wasOpen || isOpen
		return owned.wasOpen && !isOpen
	})
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
	if len(open) > 0 {
		async.Signal(t.opened)
	}
}

// watchIntents returns nil if none of intents is open, and otherwise a channel that is closed when that may have changed.
func (t *intentTable) watchIntents(intents ...*shard.OpenIntent) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.ContainsFunc(intents, func(intent *shard.OpenIntent) bool { return shard.FindIntent(t.open, intent.GetID()) != nil }) {
		return nil
	}
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.changed
}

// findOwned requires t.mutex.
func (t *intentTable) findOwned(id object.IntentID) *ownedIntent {
	if index := slices.IndexFunc(t.owned, func(owned *ownedIntent) bool { return owned.command.Intent.ID == id }); index >= 0 {
		return t.owned[index]
	}
	return nil
}

func (t *intentTable) isOwned(id object.IntentID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findOwned(id) != nil
}

// addIntent makes command an intent, whose witnesses are the known ledgers of the available voters. It returns nil if
// those are no quorum, or if the intent would have to abort another one.
func (t *intentTable) addIntent(command *object.Command, membership cluster.Membership, isAvailable func(cluster.NodeID) bool) *ownedIntent {
	intent := &object.Intent{ID: object.IntentID(rand.Uint64())}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.knownWitnesses, func(replica cluster.ReplicaID, _ object.Witness) bool {
		return !membership.IsVoter(replica) || !isAvailable(replica.Node())
	})
	intent.Witnesses = slices.Collect(maps.Values(t.knownWitnesses))
	if len(t.owned) >= shard.MaxOpenIntents || !membership.HasQuorum(listReplicas(intent.Witnesses)) ||
		slices.ContainsFunc(t.owned, func(owned *ownedIntent) bool { return !owned.isDecided && shard.IsConflicting(owned.command, command) }) {
		return nil
	}
	command.Intent = intent
	owned := &ownedIntent{command: command, startTime: time.Now(), wakeup: make(chan struct{}, 1)}
	t.owned = append(t.owned, owned)
	t.earlyReceipts = slices.DeleteFunc(t.earlyReceipts, owned.acceptReceipts)
	return owned
}

func (t *intentTable) forgetLedger(node cluster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.knownWitnesses, func(replica cluster.ReplicaID, _ object.Witness) bool { return replica.Node() == node })
}

func listReplicas(witnesses []object.Witness) []cluster.ReplicaID {
	replicas := make([]cluster.ReplicaID, len(witnesses))
	for index, witness := range witnesses {
		replicas[index] = witness.Replica
	}
	return replicas
}

// acceptReceipts reports whether receipts are for the intent's chunk. It requires intentTable.mutex.
func (o *ownedIntent) acceptReceipts(receipts *IntentReceipts) bool {
	if receipts.ID != o.command.Put.Content.Chunks[0].Reference.ID {
		return false
	}
	o.witnesses = receipts.Witnesses
	async.Signal(o.wakeup)
	return true
}

func (t *intentTable) addReceipts(receipts *IntentReceipts) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, witness := range receipts.Witnesses {
		t.knownWitnesses[witness.Replica] = witness
	}
	if !slices.ContainsFunc(t.owned, func(owned *ownedIntent) bool { return owned.acceptReceipts(receipts) }) {
		t.earlyReceipts = append(t.earlyReceipts[max(len(t.earlyReceipts)+1-shard.MaxOpenIntents, 0):], receipts)
	}
}

// decideIntent returns the result of owned if its receipts oblige every later leader to execute it. Otherwise it aborts
// the intent and returns nil.
func (t *intentTable) decideIntent(owned *ownedIntent, outcome intentOutcome, getMembership func() cluster.Membership) *object.Result {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if owned.isDecided {
		return nil
	}
	owned.isDecided = true
	receipts := listReplicas(slices.DeleteFunc(owned.witnesses, func(witness object.Witness) bool {
		return !slices.Contains(owned.command.Intent.Witnesses, witness)
	}))
	if outcome.prediction == nil || !outcome.membership.HasQuorum(receipts) {
		return nil
	}
	// Under the mutex, so that a report on a later membership either waits for this intent or precedes this check.
	if !getMembership().HasQuorum(receipts) {
		return nil
	}
	owned.receipts, owned.prediction = receipts, outcome.prediction
	return outcome.prediction.Result
}

// takeDecisions returns the unsent decisions, and those of the owned intents that isDue selects. It aborts the
// selected intents that are undecided.
func (t *intentTable) takeDecisions(isDue func(*ownedIntent) bool) (decisions []object.Decision) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, owned := range t.owned {
		if owned.isDecided && !owned.isSent || isDue(owned) {
			owned.isDecided, owned.isSent = true, true
			async.Signal(owned.wakeup)
			isNewKey := owned.prediction != nil && owned.prediction.IsNewKey
			decisions = append(decisions, object.Decision{Intent: owned.command.Intent.ID, Receipts: owned.receipts, IsNewKey: isNewKey})
		}
	}
	return decisions
}

// disownIntents leaves the intents that the applied decisions have not closed to recovery.
func (t *intentTable) disownIntents(decisions []object.Decision) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.owned = slices.DeleteFunc(t.owned, func(owned *ownedIntent) bool {
		return slices.ContainsFunc(decisions, func(decision object.Decision) bool { return decision.Intent == owned.command.Intent.ID })
	})
}

// getOldestStartTime returns the zero time if no intent is owned.
func (t *intentTable) getOldestStartTime() (startTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.owned) > 0 {
		startTime = t.owned[0].startTime
	}
	return startTime
}

func (t *intentTable) listOpenIntents() []*shard.OpenIntent {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.open
}

// listPossiblyAcknowledged returns the open intents that isSelected accepts and that are acknowledged or inherited.
// prediction is that of the last one, if it is owned.
func (t *intentTable) listPossiblyAcknowledged(isSelected func(*shard.OpenIntent) bool) (intents []*shard.OpenIntent, prediction *shard.Prediction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, intent := range t.open {
		if !isSelected(intent) {
			continue
		}
		if owned := t.findOwned(intent.GetID()); owned == nil {
			intents, prediction = append(intents, intent), nil
		} else if len(owned.receipts) > 0 {
			intents, prediction = append(intents, intent), owned.prediction
		}
	}
	return intents, prediction
}
