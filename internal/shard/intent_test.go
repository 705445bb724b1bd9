package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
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
	predictions map[object.IntentID]*intentEffect
	history     []*object.Command
}

// intentEffect is what an intent does if its decision is the next entry.
type intentEffect struct {
	repeatedResult *object.Result
	get            *object.QueryResult
	isNewKey       bool
}

func repeatIntent(intent *OpenIntent) *object.Command {
	repetition := intent.Command
	repetition.Intent = nil
	return &repetition
}

// predictEffect executes intent in a batch that it discards.
func (m *intentModel) predictEffect(t *rapid.T, intent *OpenIntent) *intentEffect {
	machine, batch := NewMachine(testShard), m.store.NewIndexedBatch()
	defer batch.Close()
	require.NoError(t, machine.Load(batch))
	effect := &intentEffect{isNewKey: machine.newTransaction(batch, m.membership).findCurrent(name{m.bucket.ID, intent.Command.Key}) == nil}
	command := repeatIntent(intent)
	command.Decisions = []object.Decision{{Intent: intent.GetID(), Receipts: m.membership.Voters}}
	var err error
	effect.repeatedResult, _, err = machine.Apply(batch, m.index+1, m.membership, command)
	require.NoError(t, err)
	effect.get, err = Query(batch, testShard, &object.Query{Bucket: m.bucket.ID, Key: command.Key, Get: &object.GetQuery{}})
	require.NoError(t, err)
	if result := effect.repeatedResult; result.Error != nil || result.IsFromOtherAttempt {
		// Only an intent that adds a version can have been acknowledged.
		return nil
	}
	return effect
}

func drawIntentKey(t *rapid.T) string {
	return rapid.SampledFrom([]string{"a", "ab", "c"}).Draw(t, "key")
}

func (m *intentModel) drawPut(t *rapid.T) *object.Command {
	command := m.newPut(drawIntentKey(t), 1+int(m.counter))
	command.Put.Conditions.IsOverwriteDenied = rapid.IntRange(0, 3).Draw(t, "condition") == 3
	if rapid.Bool().Draw(t, "has call") {
		command.Call = &object.Call{Version3Attempt: object.Version3Attempt{AttemptNumber: rapid.Uint32Range(1, 2).Draw(t, "attempt")}, SignedUnixMilli: m.now.UnixMilli()}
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
		m.predictions[command.Intent.ID] = m.predictEffect(t, FindIntent(m.machine.ListOpenIntents(), command.Intent.ID))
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
		expected = prediction.get
	}
	decision := object.Decision{Intent: intent.GetID(), Receipts: receipts, IsNewKey: prediction != nil && prediction.isNewKey}
	m.requireSuccess(&object.Command{DecideIntents: &object.DecideIntents{}, Decisions: []object.Decision{decision}})
	require.Equal(t, expected, m.get(query.Key, 0))
	for query, result := range unaffected {
		require.Equal(t, result, m.query(query.Key, *query))
	}
	if prediction != nil {
		require.Equal(t, prediction.repeatedResult, m.apply(repeatIntent(intent)))
	}
}

func (m *intentModel) Check(t *rapid.T) {
	m.now = m.now.Add(time.Second)
	prefix := metastore.SpaceState.MakeGroupKey(testShard)
	require.Equal(t, m.replica.dumpRows(prefix), m.dumpRows(prefix))
}

func TestIntentHasItsPredictedEffectWhateverPrecedesItsDecision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &intentModel{fixture: newFixture(t), replica: newFixture(t), predictions: map[object.IntentID]*intentEffect{}}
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

func TestIntentHasTheVersionIDOfItsOwnLogIndex(t *testing.T) {
	ordinary, f := newFixture(t), newFixture(t)
	ordinary.setVersioning(cluster.VersioningEnabled)
	f.setVersioning(cluster.VersioningEnabled)
	command := f.makeIntent(f.newPut("key", 1))
	f.requireSuccess(command)
	f.put("other", 1)
	f.decideIntent(command.Intent.ID, f.membership.Voters...)
	require.Equal(t, ordinary.put("key", 1).VersionID, f.get("key", 0).Version.GetVersionID())
}
