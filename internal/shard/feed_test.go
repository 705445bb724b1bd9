package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func (f *fixture) getFeed() FeedReader { return FeedReader{f.store, testShard} }

// countFeed sets the feed's fields of state from the rows, and checks the counters of each queue.
func (f *fixture) countFeed(state *State) {
	queues, _, err := f.getFeed().ListQueues()
	require.NoError(f.t, err)
	state.FeedQueueCount, state.MaxFeedBytes, state.FeedTerm = len(queues), f.machine.state.MaxFeedBytes, f.machine.state.FeedTerm
	for _, value := range f.dumpRows(tableEvent.makeKey(testShard)) {
		state.FeedBytes += int64(len(value) + feedRowOverheadBytes)
	}
	for _, queue := range queues {
		var actual object.FeedQueue
		for index, event := range f.readEvents(queue.ID) {
			if index == 0 {
				require.Equal(f.t, [2]any{event.Position, event.UnixMilli}, [2]any{queue.HeadPosition, queue.HeadUnixMilli})
			}
			byteCount := int64(len(codec.Marshal(event)) + feedRowOverheadBytes)
			if actual.EventCount, actual.EventBytes = actual.EventCount+1, actual.EventBytes+byteCount; event.IsExcess {
				actual.ExcessBytes += byteCount
			}
		}
		require.Equal(f.t, [3]int64{actual.EventCount, actual.EventBytes, actual.ExcessBytes}, [3]int64{queue.EventCount, queue.EventBytes, queue.ExcessBytes})
		state.FeedBytes -= actual.ExcessBytes
	}
}

func (f *fixture) syncBucket() {
	f.bucket.Revision++
	f.run("", object.Command{SyncBucket: object.NewSyncBucket(f.bucket)})
}

// subscribeWebhook adds a rule for all events to the bucket.
func (f *fixture) subscribeWebhook(name, prefix string) object.FeedQueueID {
	f.bucket.Notifications = append(f.bucket.Notifications, cluster.NotificationRule{ID: "rule", Webhook: name, Prefix: prefix, Events: []string{
		"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:LifecycleExpiration:*", "s3:ObjectTagging:*",
	}})
	f.syncBucket()
	subscriptions := object.NewSyncBucket(f.bucket).Subscriptions
	return object.FeedQueueID{Bucket: f.bucket.ID, Target: subscriptions[len(subscriptions)-1].Target}
}

func (f *fixture) startReplication() object.FeedQueueID {
	f.bucket.Versioning, f.bucket.Replication = cluster.VersioningEnabled, &cluster.Replication{ID: 1}
	f.syncBucket()
	return object.GetReplicationQueueID(f.bucket)
}

func (f *fixture) getQueue(id object.FeedQueueID) *object.FeedQueue {
	queue, _, err := f.getFeed().ReadEvents(id, 0, 0)
	require.NoError(f.t, err)
	return queue
}

func (f *fixture) readEvents(id object.FeedQueueID) []*object.FeedEvent {
	_, events, err := f.getFeed().ReadEvents(id, 0, object.MaxPageSize)
	require.NoError(f.t, err)
	return events
}

func (f *fixture) updateFeed(operation object.UpdateFeed) {
	f.requireSuccess(&object.Command{UnixMilli: f.now.UnixMilli(), UpdateFeed: &operation})
}

// takeEvents acknowledges all events of a queue, and describes each by its name or gap reason, and its key.
func (f *fixture) takeEvents(id object.FeedQueueID) (descriptions []string) {
	update := object.UpdateFeed{Queue: id}
	for _, event := range f.readEvents(id) {
		descriptions = append(descriptions, cmp.Or(event.Kind.GetName(), string(event.GapReason), "update")+" "+event.Key)
		update.Delivered = append(update.Delivered, event.Position)
	}
	f.updateFeed(update)
	f.requireConsistentRows()
	return descriptions
}

func (f *fixture) putTags(key string, id object.VersionID) {
	f.apply(f.newCommand(key, object.Command{UpdateVersion: &object.UpdateVersion{VersionID: id, ReplacesTags: true, Tags: []object.Tag{{Key: f.newETag()}}}}))
}

func (f *fixture) writeOffVersion(key string, id object.VersionID) {
	f.apply(&object.Command{UnixMilli: f.now.UnixMilli(), WriteOff: &object.ChunkOwner{Bucket: f.bucket.ID, Key: key, Sequence: object.Sequence(id)}})
}

func (f *fixture) getReplicationStatus(key string, id object.VersionID) object.ReplicationStatus {
	return f.query(key, object.Query{BucketRevision: f.bucket.Revision, Get: &object.GetQuery{VersionID: id, IsHead: true}}).ReplicationStatus
}

func TestBucketWithoutSubscriptionHasNoFeedRows(t *testing.T) {
	f := newFixture(t)
	f.syncBucket()
	f.put("key", 1)
	require.Empty(t, f.dumpRows(tableQueue.makeKey(testShard)))
	id := f.subscribeWebhook("hook", "")
	f.bucket = &cluster.Bucket{ID: 3, Name: "other", Revision: 1}
	f.put("key", 1)
	require.Empty(t, f.takeEvents(id))
}

func TestEachCommittedChangeIsOneEvent(t *testing.T) {
	f := newFixture(t)
	id := f.subscribeWebhook("hook", "a")
	command := f.newPut("a", 1)
	f.requireSuccess(command)
	f.requireSuccess(command)
	f.put("a", 1)
	f.put("b", 1)
	refused := f.newPut("a", 1)
	refused.Put.Conditions.IfNoneMatch = "*"
	f.requireFailure(refused, object.ErrPreconditionFailed)
	f.delete("a", 0)
	f.delete("a", 0)
	require.Equal(t, []string{"ObjectCreated:Put a", "ObjectCreated:Put a", "ObjectRemoved:Delete a"}, f.takeEvents(id))

	f.setVersioning(cluster.VersioningEnabled)
	upload := f.createUpload("a")
	first := f.requireSuccess(f.newComplete("a", upload, f.putPart("a", upload, 1, f.newContent(1)))).VersionID
	f.putTags("a", first)
	f.delete("a", f.delete("a", 0).VersionID)
	f.writeOffVersion("a", f.put("a", 1).VersionID)
	f.setRule(cluster.LifecycleRule{ExpirationDays: 1, NoncurrentDays: 1, Prefix: "a"})
	for range 2 {
		f.now = f.now.Add(3 * day)
		f.runMaintenance()
	}
	require.Equal(t, []string{
		"ObjectCreated:CompleteMultipartUpload a", "ObjectTagging:Put a", "ObjectRemoved:DeleteMarkerCreated a", "ObjectRemoved:Delete a",
		"ObjectCreated:Put a", "write-off a", "LifecycleExpiration:DeleteMarkerCreated a", "LifecycleExpiration:Delete a",
	}, f.takeEvents(id))
}

func TestFullQueueGetsOneGapAndSparesTheOthers(t *testing.T) {
	f := newFixture(t)
	const maxBytes = 4000
	dead, live := f.subscribeWebhook("dead", ""), f.subscribeWebhook("live", "")
	f.updateFeed(object.UpdateFeed{MaxBytes: maxBytes})
	var deliveredGap *object.FeedEvent
	for index := range 100 {
		f.now = f.now.Add(time.Second)
		f.put("key", 1)
		require.Len(t, f.takeEvents(live), 1)
		if events := f.readEvents(dead); index == 98 {
			deliveredGap = events[len(events)-1]
		}
	}
	require.Less(t, f.machine.GetState().FeedBytes, int64(maxBytes))
	// The acknowledgement of a gap must not cover its later extension.
	f.updateFeed(object.UpdateFeed{Queue: dead, Delivered: []uint64{deliveredGap.Position}})
	events := f.readEvents(dead)
	gap := events[len(events)-1]
	require.Equal(t, object.GapOverflow, gap.GapReason)
	require.Equal(t, [2]int64{deliveredGap.UnixMilli, f.now.UnixMilli()}, [2]int64{gap.UnixMilli, gap.GapEndUnixMilli})
	creationCount := len(slices.DeleteFunc(events, func(event *object.FeedEvent) bool { return event.Kind == cluster.EventGap }))
	require.EqualValues(t, 100-creationCount, f.getQueue(dead).DroppedCount)
}

func TestUnsubscribedWebhookKeepsItsEvents(t *testing.T) {
	f := newFixture(t)
	id, stale := f.subscribeWebhook("hook", ""), f.newCommand("", object.Command{SyncBucket: object.NewSyncBucket(f.bucket)})
	f.put("first", 1)
	f.bucket.Notifications = nil
	f.syncBucket()
	f.requireSuccess(stale)
	f.put("second", 1)
	require.Equal(t, []string{"ObjectCreated:Put first"}, f.takeEvents(id))
	require.Empty(t, f.dumpRows(tableQueue.makeKey(testShard)))
}

func TestRecoveryAndLostSubscriptionAreGaps(t *testing.T) {
	f := newFixture(t)
	replication, webhook := f.startReplication(), f.subscribeWebhook("hook", "")
	newReplicaModel(f, replication).drain()
	// Neither elections nor membership changes are a recovery.
	f.membership.Generation += 100
	f.machine.SetTerm(100)
	f.put("before", 1)
	f.machine.SetTerm(f.machine.feed.term + cluster.RecoveryTermGap)
	f.put("after", 1)
	require.Equal(t, []string{"ObjectCreated:Put before", "recovery ", "ObjectCreated:Put after"}, f.takeEvents(webhook))
	require.Zero(t, f.getQueue(replication).GetCompleteUnixMilli(f.now.UnixMilli()))

	require.NoError(t, RebuildDerivedRows(f.store, testShard))
	require.NoError(t, f.machine.Load(f.store))
	require.Equal(t, object.ReplicationPending, f.getReplicationStatus("after", 0))
	operation := object.NewSyncBucket(f.bucket)
	operation.IsRepair = true
	f.run("", object.Command{SyncBucket: operation})
	require.Equal(t, object.GapLostShard, f.readEvents(webhook)[0].GapReason)
	require.False(t, f.getQueue(replication).HasDelivered(0))
}

func TestOnlyDeleteAndExpireMakeADeletion(t *testing.T) {
	f := newFixture(t)
	id := f.startReplication()
	ids := f.putVersions("key", 3)
	newReplicaModel(f, id).drain()
	f.writeOffVersion("key", ids[0])
	f.run("", object.Command{Delete: &object.Delete{IsPurge: true, Items: []object.DeleteItem{{Key: "key", VersionID: ids[1]}}}})
	require.Empty(t, f.takeEvents(id))
	f.delete("key", ids[2])
	require.Equal(t, []string{"ObjectRemoved:Delete key"}, f.takeEvents(id))
}

func TestNothingExpiresBeforeItIsSent(t *testing.T) {
	f := newFixture(t)
	f.put("key", 1)
	id := f.startReplication()
	ids := append(f.putVersions("key", 2), object.NullVersionID)
	f.setRule(cluster.LifecycleRule{NoncurrentDays: 1})
	f.now = f.now.Add(3 * day)
	f.runMaintenance()
	for _, versionID := range ids {
		require.Equal(t, object.ReplicationPending, f.getReplicationStatus("key", versionID))
	}
	newReplicaModel(f, id).drain()
	require.Equal(t, object.ReplicationCompleted, f.getReplicationStatus("key", ids[0]))
	f.runMaintenance()
	require.Equal(t, []string{"LifecycleExpiration:Delete key", "LifecycleExpiration:Delete key"}, f.takeEvents(id))
}

func TestScanPagesCoverEachVersionOnceOldestFirst(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	for index, key := range []string{"a", "a\x00", "b", "c", "d"} {
		f.putVersions(key, []int{1, ScanPageSize - 1, 2*ScanPageSize + 5, 0, 3}[index])
		if index%2 == 1 {
			f.delete(key, 0)
		}
	}
	model := newReplicaModel(f, f.startReplication())
	model.drain()
	require.Len(t, model.versions, 3*ScanPageSize+10)
	require.Equal(t, len(model.versions), model.sentCount)
	f.updateFeed(object.UpdateFeed{Queue: model.id, StartsScan: true})
	require.Equal(t, f.now.UnixMilli(), f.getQueue(model.id).GetCompleteUnixMilli(f.now.UnixMilli()))
	delete(model.versions, object.VersionName{Key: "d", Sequence: f.get("d", 0).Version.Sequence})
	model.sentCount = 0
	model.drain()
	require.Equal(t, 1, model.sentCount)
}

// replicaModel is a destination and its sender.
type replicaModel struct {
	f  *fixture
	id object.FeedQueueID
	// versions has the tags of each version.
	versions  map[object.VersionName]string
	sentCount int
	// step has been compared, but not applied.
	step *object.FeedScanStep
}

func newReplicaModel(f *fixture, id object.FeedQueueID) *replicaModel {
	return &replicaModel{f: f, id: id, versions: map[object.VersionName]string{}}
}

func (m *replicaModel) sendEvents(limit int) {
	update, events := object.UpdateFeed{Queue: m.id}, m.f.readEvents(m.id)
	for _, event := range events[:min(limit, len(events))] {
		target := object.VersionName{Key: event.Key, Sequence: event.Sequence}
		version, _, err := m.f.getFeed().ReadVersion(m.id, target)
		require.NoError(m.f.t, err)
		if _, isKnown := m.versions[target]; version != nil && !isKnown {
			for other := range m.versions {
				require.False(m.f.t, other.Key == target.Key && other.Sequence > target.Sequence, "%v arrives after %v", target, other)
			}
		}
		if version != nil {
			m.versions[target] = fmt.Sprint(version.Attributes.Tags)
			m.sentCount++
		} else if event.Kind.IsDeletion() {
			delete(m.versions, target)
		}
		update.Delivered = append(update.Delivered, event.Position)
	}
	m.f.updateFeed(update)
}

// advanceScan alternates between the comparison of a page and its step, so that other changes can come between them.
func (m *replicaModel) advanceScan() {
	if m.step != nil {
		m.f.updateFeed(object.UpdateFeed{Queue: m.id, ScanStep: m.step})
		m.step = nil
		return
	}
	step, versions, err := m.f.getFeed().ReadScanPage(m.id)
	require.NoError(m.f.t, err)
	for _, version := range versions {
		if target := (object.VersionName{Key: version.Key, Sequence: version.Sequence}); m.versions[target] == fmt.Sprint(version.Attributes.Tags) {
			step.EqualVersions = append(step.EqualVersions, target)
		}
	}
	m.step = step
}

func (m *replicaModel) drain() {
	for queue := m.f.getQueue(m.id); queue.Scan.IsRunning || queue.EventCount > 0; queue = m.f.getQueue(m.id) {
		m.sendEvents(object.MaxPageSize)
		m.advanceScan()
	}
}

func TestDestinationHasWhatTheQueueReportsAsComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		keys := rapid.SampledFrom([]string{"a", "b", "c"})
		changeTimes, writtenOff := map[object.VersionName]int64{}, map[object.VersionName]bool{}
		put := func(t *rapid.T) {
			key := keys.Draw(t, "key")
			f.put(key, 1)
			changeTimes[object.VersionName{Key: key, Sequence: f.get(key, 0).Version.Sequence}] = f.now.UnixMilli()
		}
		f.setVersioning(cluster.VersioningEnabled)
		for range rapid.IntRange(0, 3).Draw(t, "existing") {
			put(t)
		}
		model := newReplicaModel(f, f.startReplication())
		f.updateFeed(object.UpdateFeed{MaxBytes: rapid.SampledFrom([]int64{1, 400, 1 << 20}).Draw(t, "limit")})
		withVersion := func(action func(object.VersionName, object.VersionID)) func(*rapid.T) {
			return func(t *rapid.T) {
				names := slices.SortedFunc(maps.Keys(changeTimes), func(a, b object.VersionName) int { return cmp.Compare(a.Sequence, b.Sequence) })
				if len(names) > 0 {
					target := rapid.SampledFrom(names).Draw(t, "version")
					action(target, object.VersionID(target.Sequence))
				}
			}
		}
		checkVersions := func(*rapid.T) {
			f.now = f.now.Add(time.Second)
			completeUnixMilli := f.getQueue(model.id).GetCompleteUnixMilli(f.now.UnixMilli())
			for target, unixMilli := range changeTimes {
				id := object.VersionID(target.Sequence)
				if unixMilli < completeUnixMilli || f.getReplicationStatus(target.Key, id) == object.ReplicationCompleted {
					require.Equal(t, fmt.Sprint(f.get(target.Key, id).Version.Attributes.Tags), model.versions[target], "%v", target)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"":    checkVersions,
			"put": put,
			"tag": withVersion(func(target object.VersionName, id object.VersionID) {
				f.putTags(target.Key, id)
				changeTimes[target] = f.now.UnixMilli()
			}),
			"delete": withVersion(func(target object.VersionName, id object.VersionID) {
				f.delete(target.Key, id)
				delete(changeTimes, target)
			}),
			"write off": withVersion(func(target object.VersionName, id object.VersionID) {
				f.writeOffVersion(target.Key, id)
				delete(changeTimes, target)
				if model.versions[target] != "" {
					writtenOff[target] = true
				}
			}),
			"send":    func(t *rapid.T) { model.sendEvents(rapid.IntRange(1, 3).Draw(t, "count")) },
			"scan":    func(*rapid.T) { model.advanceScan() },
			"recover": func(*rapid.T) { f.machine.SetTerm(f.machine.feed.term + cluster.RecoveryTermGap); f.advanceEpochs(1) },
		})
		model.drain()
		checkVersions(t)
		queue := f.getQueue(model.id)
		require.Equal(t, f.now.UnixMilli(), queue.GetCompleteUnixMilli(f.now.UnixMilli()))
		require.Subset(t, slices.Collect(maps.Keys(model.versions)), slices.Collect(maps.Keys(writtenOff)))
		require.LessOrEqual(t, len(model.versions), len(changeTimes)+len(writtenOff))
		f.requireConsistentRows()
	})
}

func TestNewVersionWaitsForTheScanOfItsKey(t *testing.T) {
	f := newFixture(t)
	f.put("old", 1)
	model := newReplicaModel(f, f.startReplication())
	f.put("old", 1)
	f.put("new", 1)
	model.sendEvents(object.MaxPageSize)
	require.Equal(t, object.ReplicationCompleted, f.getReplicationStatus("new", 0))
	require.Equal(t, object.ReplicationPending, f.getReplicationStatus("old", 0))
	model.drain()
	require.Len(t, model.versions, 3)
}

func TestDiscardedReplicationLeavesNothingBehind(t *testing.T) {
	f := newFixture(t)
	id := f.startReplication()
	f.put("key", 1)
	f.updateFeed(object.UpdateFeed{Queue: id, IsDiscarded: true})
	f.put("key", 1)
	require.Empty(t, f.getReplicationStatus("key", 0))
	require.Empty(t, f.dumpRows(tableQueue.makeKey(testShard)))
	require.Empty(t, f.dumpRows(tableEvent.makeKey(testShard)))
	f.requireConsistentRows()
}

func TestFullQueueKeepsEachDeletionThatTheDestinationNeeds(t *testing.T) {
	f := newFixture(t)
	model := newReplicaModel(f, f.startReplication())
	ids := f.putVersions("sent", 50)
	model.drain()
	webhook := f.subscribeWebhook("live", "live")
	f.updateFeed(object.UpdateFeed{MaxBytes: 1000})
	for _, id := range ids {
		f.putTags("sent", id)
		f.delete("sent", id)
	}
	full := f.getQueue(model.id)
	require.Greater(t, full.ExcessBytes, int64(1000))
	for range 50 {
		f.delete("temporary", f.put("temporary", 1).VersionID)
	}
	require.Equal(t, full.EventBytes, f.getQueue(model.id).EventBytes, "a version that was never queued needs no deletion")
	f.put("live", 1)
	require.Equal(t, []string{"ObjectCreated:Put live"}, f.takeEvents(webhook))
	model.drain()
	require.Len(t, model.versions, 1)
	require.Empty(t, f.getQueue(model.id).GapReason)
	require.Zero(t, f.machine.GetState().FeedBytes)
}

// A destination that orders by arrival gets that version after a deletion. An unqueued one may vanish without an event.
func TestNewestVersionOfAKeyOmitsUnqueuedOnes(t *testing.T) {
	f := newFixture(t)
	model := newReplicaModel(f, f.startReplication())
	sent := f.put("key", 1).VersionID
	model.drain()
	f.updateFeed(object.UpdateFeed{MaxBytes: 1})
	f.put("other", 1)
	unqueued := f.putVersions("key", 2)
	for _, expected := range []object.VersionID{sent, unqueued[1]} {
		newest, _, err := f.getFeed().ReadVersion(model.id, object.VersionName{Key: "key"})
		require.NoError(t, err)
		require.Equal(t, expected, newest.GetVersionID())
		model.drain()
	}
}
