package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
)

// intentTable has the open intents of a replica, each of which may have been acknowledged. It is safe for concurrent use.
type intentTable struct {
	// opened signals that intents are open.
	opened chan struct{}
	// undecided is from the latest failed round of a recovery that still runs.
	undecided atomic.Pointer[UndecidedWrite]

	mutex sync.Mutex
	// open is the immutable list of the latest batch that is visible to readers.
	open []*shard.OpenIntent
	// changed, unless nil, is closed when open is replaced.
	changed chan struct{}
}

func newIntentTable() *intentTable { return &intentTable{opened: make(chan struct{}, 1)} }

func (t *intentTable) publishOpenIntents(open []*shard.OpenIntent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.open = open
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

func listReplicas(witnesses []object.Witness) []cluster.ReplicaID {
	replicas := make([]cluster.ReplicaID, len(witnesses))
	for index, witness := range witnesses {
		replicas[index] = witness.Replica
	}
	return replicas
}

func (t *intentTable) listOpenIntents() []*shard.OpenIntent {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.open
}

// selectIntents returns the open intents that isSelected accepts.
func (t *intentTable) selectIntents(isSelected func(*shard.OpenIntent) bool) []*shard.OpenIntent {
	return slices.DeleteFunc(slices.Clone(t.listOpenIntents()), func(intent *shard.OpenIntent) bool { return !isSelected(intent) })
}
