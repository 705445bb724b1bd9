package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/object"
)

// makeIntent turns a Put into an intent.
func (f *fixture) makeIntent(command *object.Command) *object.Command {
	f.counter++
	command.Intent, command.Put.Content.Chunks[0].Receipts = &object.Intent{ID: object.IntentID(f.counter)}, nil
	return command
}

func (f *fixture) decideIntent(id object.IntentID, receipts ...cluster.ReplicaID) {
	f.requireSuccess(&object.Command{DecideIntents: &object.DecideIntents{}, Decisions: []object.Decision{{Intent: id, Receipts: receipts}}})
}

func TestIntentTakesEffectOnlyWithReceiptsFromTheCurrentVoters(t *testing.T) {
	f := newFixture(t)
	command, formerVoters := f.makeIntent(f.newPut("key", 5)), f.membership.Voters
	f.requireSuccess(command)
	f.membership = cluster.NewMembership([]cluster.NodeID{1, 3, 4})
	f.decideIntent(command.Intent.ID, formerVoters[:2]...)
	require.ErrorIs(t, f.get("key", 0).Error, object.ErrNoSuchKey)
	require.Empty(t, f.readChunkTable())
	require.NoError(t, f.machine.Load(f.store))
	f.requireFailure(f.newPut("key", 6), object.ErrIntentOpen)
	f.decideIntent(command.Intent.ID, f.membership.Voters[1:]...)
	require.EqualValues(t, 5, f.get("key", 0).Version.Size)
	require.True(t, f.requireSuccess(new(object.Command{RequestID: command.RequestID})).IsRepeated)
}

func TestIntentTakesTheSlotThatItsEntryFrees(t *testing.T) {
	f := newFixture(t)
	first, second := f.makeIntent(f.newPut("key", 1)), f.makeIntent(f.newPut("key", 2))
	second.Decisions = []object.Decision{{Intent: first.Intent.ID, Receipts: f.membership.Voters}}
	f.requireSuccess(first)
	f.requireSuccess(second)
	require.NoError(t, f.machine.Load(f.store))
	require.Len(t, f.machine.ListOpenIntents(), 1)
	require.Zero(t, FindIntent(f.machine.ListOpenIntents(), second.Intent.ID).Slot)
}

func TestOpenIntentsAreBounded(t *testing.T) {
	f := newFixture(t)
	for index := range MaxOpenIntents {
		f.requireSuccess(f.makeIntent(f.newPut(fmt.Sprint(index), 1)))
	}
	f.requireFailure(f.makeIntent(f.newPut("key", 1)), object.ErrIntentOpen)
	f.put("key", 1)
}

// intentModel applies random commands around intents. replica applies the same log, and predicts nothing.
type intentModel struct {
	*fixture
	replica     *fixture
	predictions map[object.IntentID]*Prediction
	history     []*object.Command
}

func drawIntentKey(t *rapid.T) string {
	return rapid.SampledFrom([]string{"a", "ab", "c"}).Draw(t, "key")
}

func (m *intentModel) drawPut(t *rapid.T) *object.Command {
	command := m.newPut(drawIntentKey(t), 1+int(m.counter))
	command.Put.Conditions.IsOverwriteDenied = rapid.IntRange(0, 3).Draw(t, "condition") == 3
	if rapid.Bool().Draw(t, "has call") {
		command.Call = &object.Call{AttemptNumber: rapid.Uint32Range(1, 2).Draw(t, "attempt"), SignedUnixMilli: m.now.UnixMilli()}
		copy(command.Call.Key.ID[:], command.Key)
	}
	return command
}

func (m *intentModel) OpenIntent(t *rapid.T) {
	command := m.drawPut(t)
	ordinary := *command
	ordinary.Put = &object.Put{Content: m.newContent(1)}
	m.history = append(m.history, &ordinary)
	if m.apply(m.makeIntent(command)).Error == nil {
		prediction, err := m.machine.PredictIntent(m.store, FindIntent(m.machine.ListOpenIntents(), command.Intent.ID))
		require.NoError(t, err)
		m.predictions[command.Intent.ID] = prediction
	}
}

func (m *intentModel) Put(t *rapid.T) { m.apply(m.drawPut(t)) }

func (m *intentModel) Delete(t *rapid.T) {
	m.apply(m.newCommand("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "other"}, {Key: drawIntentKey(t)}}}}))
}

func (m *intentModel) RepeatRequest(t *rapid.T) {
	if len(m.history) > 0 {
		m.apply(rapid.SampledFrom(m.history).Draw(t, "command"))
	}
}

func (m *intentModel) ChangeVersioning(t *rapid.T) {
	m.setVersioning(rapid.SampledFrom([]cluster.Versioning{m.bucket.Versioning, cluster.VersioningEnabled, cluster.VersioningSuspended}).Draw(t, "mode"))
}

func (m *intentModel) SyncBucket(*rapid.T) {
	m.apply(m.newCommand("", object.Command{SyncBucket: &object.SyncBucket{}}))
}

func (m *intentModel) CloseEpochs(*rapid.T) {
	for range OpenEpochCount {
		m.apply(&object.Command{UnixMilli: m.now.UnixMilli(), AdvanceEpoch: &object.AdvanceEpoch{From: m.machine.GetState().Epoch}})
	}
	m.apply(&object.Command{CollectGarbage: &object.CollectGarbage{}})
}

func (m *intentModel) Restart(t *rapid.T) { require.NoError(t, m.machine.Load(m.store)) }

func (m *intentModel) DecideIntent(t *rapid.T) {
	if len(m.machine.ListOpenIntents()) == 0 {
		return
	}
	intent := rapid.SampledFrom(m.machine.ListOpenIntents()).Draw(t, "intent")
	unaffected := map[*object.Query]*object.QueryResult{}
	for _, key := range []string{"a", "ab", "c"} {
		for _, query := range []*object.Query{{Key: key, Get: &object.GetQuery{}}, {List: &object.ListQuery{Kind: object.ListVersions, Prefix: key, Limit: 1000}}} {
			if query.Bucket = m.bucket.ID; !intent.IsVisibleTo(query) {
				unaffected[query] = m.query(query.Key, *query)
			}
		}
	}
	prediction, query := m.predictions[intent.GetID()], &object.Query{Bucket: m.bucket.ID, Key: intent.Command.Key, Get: &object.GetQuery{}}
	expected, receipts := m.get(query.Key, 0), m.membership.Voters
	if rapid.IntRange(0, 3).Draw(t, "decision") == 3 {
		prediction, receipts = nil, nil
	}
	if prediction != nil {
		var err error
		expected, err = QueryPrediction(m.store, testShard, query, prediction)
		require.NoError(t, err)
	}
	decision := object.Decision{Intent: intent.GetID(), Receipts: receipts, IsNewKey: prediction != nil && prediction.IsNewKey}
	m.requireSuccess(&object.Command{DecideIntents: &object.DecideIntents{}, Decisions: []object.Decision{decision}})
	require.Equal(t, expected, m.get(query.Key, 0))
	for query, result := range unaffected {
		require.Equal(t, result, m.query(query.Key, *query))
	}
	if prediction != nil {
		repetition := intent.Command
		repetition.Intent, prediction.Result.IsRepeated = nil, true
		require.Equal(t, prediction.Result, m.apply(&repetition))
	}
}

func (m *intentModel) Check(t *rapid.T) {
	m.now = m.now.Add(time.Second)
	prefix := metastore.SpaceState.MakeGroupKey(testShard)
	require.Equal(t, m.replica.dumpRows(prefix), m.dumpRows(prefix))
}

func TestIntentHasItsPredictedEffectWhateverPrecedesItsDecision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &intentModel{fixture: newFixture(t), replica: newFixture(t), predictions: map[object.IntentID]*Prediction{}}
		m.onApply = func(command *object.Command, result *object.Result, _ ChunkChanges) {
			require.Equal(t, result, m.replica.apply(command))
		}
		t.Repeat(rapid.StateMachineActions(m))
		m.requireConsistentRows()
	})
}

func TestBucketWithAnOpenIntentIsNotSealed(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.makeIntent(f.newPut("key", 1)))
	f.requireFailure(f.newCommand("", object.Command{SealBucket: &object.SealBucket{Attempt: 1}}), object.ErrIntentOpen)
}

func TestPredictionOfAClosedIntentHidesNoLaterVersion(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.makeIntent(f.newPut("key", 1)))
	intent := f.machine.ListOpenIntents()[0]
	prediction, err := f.machine.PredictIntent(f.store, intent)
	require.NoError(t, err)
	f.decideIntent(intent.GetID(), f.membership.Voters...)
	f.put("key", 2)
	f.requireSuccess(f.makeIntent(f.newPut("other", 3)))
	result, err := QueryPrediction(f.store, testShard, &object.Query{Bucket: f.bucket.ID, Key: "key", Get: &object.GetQuery{}}, prediction)
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Version.Size)
}
