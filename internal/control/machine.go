package control

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// maxOutcomeCount is how many later requests may be applied before a retry is refused with ErrRequestExpired.
const maxOutcomeCount = 8192

// outcome is the result of applying a command.
type outcome struct {
	RequestID uint64   `cbor:"1,keyasint,omitempty"`
	Refusal   *refusal `cbor:"2,keyasint,omitempty"`
}

// machine is the state machine of the control group. Other goroutines read only history and minIndex. It publishes a map
// during Apply, which is safe because the entry is committed whether or not this node keeps its batch.
type machine struct {
	history  *history
	onChange func()
	// outcomes is keyed by log index, and outcomeIndexes lists its keys in order.
	outcomes       map[uint64]*outcome
	outcomeIndexes []uint64
	requestIndexes map[uint64]uint64
	// minIndex follows the last of outcomeIndexes. It is a valid command.MinIndex for each request that has not been sent yet.
	minIndex atomic.Uint64
}

func newMachine(onChange func()) *machine { return &machine{history: newHistory(), onChange: onChange} }

func makeOutcomePrefix() []byte { return metastore.SpaceState.MakeGroupKey(cluster.ControlGroup, 'o') }

// Load implements multiraft.StateMachine.
func (s *machine) Load(reader pebble.Reader) error {
	b, err := readBranch(reader, makeReplicatedMapPrefix())
	if err != nil {
		return err
	}
	s.outcomes, s.requestIndexes = map[uint64]*outcome{}, map[uint64]uint64{}
	if err := readRecords(reader, makeOutcomePrefix(), s.outcomes); err != nil {
		return fmt.Errorf("read request outcomes: %w", err)
	}
	s.outcomeIndexes = slices.Sorted(maps.Keys(s.outcomes))
	minIndex := uint64(1)
	for _, index := range s.outcomeIndexes {
		s.requestIndexes[s.outcomes[index].RequestID], minIndex = index, index+1
	}
	s.minIndex.Store(minIndex)
	s.history.publish(b, nil)
	s.onChange()
	return nil
}

// Apply implements multiraft.StateMachine. Its result is an *outcome.
func (s *machine) Apply(batch *pebble.Batch, entry multiraft.Entry) (any, error) {
	b := s.history.getBranch()
	m := b.Map
	if m != nil && m.ClusterVersion > cluster.SupportedVersion {
		return nil, fmt.Errorf("apply control entry %d at cluster version %d: %w", entry.Index, m.ClusterVersion, ErrReleaseTooOld)
	}
	var request command
	if err := codec.Unmarshal(entry.Data, &request); err != nil {
		return &outcome{Refusal: newRefusal(ErrInvalidArgument, "the command is malformed")}, nil
	}
	if index, isRetry := s.requestIndexes[request.RequestID]; isRetry {
		return s.outcomes[index], nil
	}
	if request.MinIndex != 0 && len(s.outcomeIndexes) == maxOutcomeCount && request.MinIndex < s.outcomeIndexes[0] {
		return &outcome{Refusal: newRefusal(ErrRequestExpired, "%d other requests have been applied since it was first sent", maxOutcomeCount)}, nil
	}
	change, refused, err := request.computeDeltaOnce(batch, m)
	if err != nil {
		return nil, err
	}
	if change != nil {
		if request.Epoch.ID != 0 && !change.isFull() && change.Header.ClusterVersion < cluster.Version4 {
			change.trackHistory(m, request.Epoch)
		}
		if err := request.trackPredecessors(batch, m, change); err != nil {
			return nil, err
		}
		if m != nil && change.Header.ClusterVersion >= cluster.Version4 {
			change = b.appendHash(change, entry.Data)
		}
		next := b.applyDelta(change)
		if next.Map.ClusterVersion >= cluster.Version5 {
			next.Chain = next.Chain.dropExcessLinks()
		}
		if err := writeBranch(batch, makeReplicatedMapPrefix(), b, next, change); err != nil {
			return nil, err
		}
		s.history.publish(next, change)
	}
	result := &outcome{RequestID: request.RequestID, Refusal: refused}
	if request.RequestID == 0 {
		return result, nil
	}
	return result, s.rememberOutcome(batch, entry.Index, result)
}

func (s *machine) rememberOutcome(batch *pebble.Batch, index uint64, result *outcome) error {
	rows := map[uint64]*outcome{index: result}
	s.outcomes[index], s.requestIndexes[result.RequestID] = result, index
	s.outcomeIndexes = append(s.outcomeIndexes, index)
	s.minIndex.Store(index + 1)
	if len(s.outcomeIndexes) > maxOutcomeCount {
		oldest := s.outcomeIndexes[0]
		s.outcomeIndexes, rows[oldest] = s.outcomeIndexes[1:], nil
		delete(s.requestIndexes, s.outcomes[oldest].RequestID)
		delete(s.outcomes, oldest)
	}
	return writeRecords(batch, makeOutcomePrefix(), rows)
}

// NotifyCommitted implements multiraft.StateMachine.
func (s *machine) NotifyCommitted() { s.onChange() }
