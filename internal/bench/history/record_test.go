package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// recordFixture is a valid record, except that its replica's listings are not appended yet.
type recordFixture struct {
	Record
	listings      [][]s3client.Version
	completeTimes []int64
}

// newRecordFixture has the versions 1, 2 and 3 of the key "hot", of which 2 has an unknown outcome, and the removed version 4 of the key "once".
func newRecordFixture() *recordFixture {
	f := &recordFixture{Record: Record{IsVersioned: true, HasEvents: true, MaxStandardSize: 100}, completeTimes: []int64{0, 45, 100}}
	for index, operation := range []Operation{
		{Kind: KindPut, Key: "hot", ETag: "a", VersionID: "1", Outcome: OutcomeOK},
		{Kind: KindPut, Key: "hot", ETag: "b", Outcome: OutcomeUnknown, StorageClass: s3client.CodedStorageClass},
		{Kind: KindDelete, Key: "hot", VersionID: "3", Outcome: OutcomeOK},
		{Kind: KindPut, Key: "once", ETag: "c", VersionID: "4", Outcome: OutcomeOK},
		{Kind: KindRemove, Key: "once", VersionID: "4", Outcome: OutcomeOK},
		{Kind: KindPut, Key: "hot", ETag: "uncommitted", Outcome: OutcomeUnknown},
		{Kind: KindPut, Key: "hot", ETag: "refused", Outcome: OutcomeUnavailable},
	} {
		operation.Call, operation.Return = int64(10*index+10), int64(10*index+11)
		operation.CallUnixMilli, operation.ReturnUnixMilli = operation.Call, operation.Return
		f.History = append(f.History, operation)
	}
	f.Versions = []s3client.Version{{Key: "hot", VersionID: "3"}, {Key: "hot", VersionID: "2", ETag: "b", StorageClass: s3client.CodedStorageClass}, {Key: "hot", VersionID: "1", ETag: "a"}}
	f.listings = [][]s3client.Version{{f.Versions[2]}, append(slices.Clone(f.Versions), s3client.Version{Key: "once", VersionID: "4", ETag: "c"}), slices.Clone(f.Versions)}
	for index, event := range []Event{
		{Name: "ObjectCreated:Put", Key: "hot", VersionID: "1", ETag: "a"},
		{Name: "ObjectCreated:Put", Key: "hot", VersionID: "2", ETag: "b"},
		{Name: "ObjectRemoved:DeleteMarkerCreated", Key: "hot", VersionID: "3"},
		{Name: "ObjectCreated:Put", Key: "once", VersionID: "4", ETag: "c"},
		{Name: "ObjectRemoved:Delete", Key: "once", VersionID: "4"},
	} {
		event.ID, event.Sequencer, event.IsAccepted = fmt.Sprint(index), fmt.Sprint(index), true
		f.Events = append(f.Events, event)
	}
	return f
}

func TestRecordCheckFindsEachViolation(t *testing.T) {
	addVersion := func(version s3client.Version) func(*recordFixture) {
		return func(f *recordFixture) { f.Versions = append(f.Versions, version) }
	}
	for name, test := range map[string]struct {
		modify          func(*recordFixture)
		expectedMessage string
	}{
		"valid":           {func(*recordFixture) {}, ""},
		"late repetition": {func(f *recordFixture) { f.Events = append(f.Events, f.Events[0]) }, ""},
		"transition": {func(f *recordFixture) {
			f.Versions[2].StorageClass, f.Versions[2].Size = s3client.CodedStorageClass, 101
		}, ""},
		"truthful lag":          {func(f *recordFixture) { f.listings = f.listings[:1] }, ""},
		"lost version":          {func(f *recordFixture) { f.Versions = f.Versions[:2] }, `version "1" is lost`},
		"PUT applied twice":     {addVersion(s3client.Version{Key: "hot", VersionID: "0", ETag: "b", StorageClass: s3client.CodedStorageClass}), "matches no request"},
		"refused PUT applied":   {addVersion(s3client.Version{Key: "hot", VersionID: "0", ETag: "refused"}), "matches no request"},
		"undone removal":        {addVersion(s3client.Version{Key: "once", VersionID: "4", ETag: "c"}), "exists after"},
		"reused version ID":     {func(f *recordFixture) { f.History[2].VersionID = "1" }, "acknowledged twice"},
		"versions out of order": {func(f *recordFixture) { slices.Reverse(f.Versions) }, "is listed as newer"},
		"unrequested coding":    {func(f *recordFixture) { f.Versions[2].StorageClass = s3client.CodedStorageClass }, "another storage class"},
		"ignored class":         {func(f *recordFixture) { f.Versions[1].StorageClass = "STANDARD" }, "another storage class"},

		"lost event":          {func(f *recordFixture) { f.Events = f.Events[:4] }, "has no accepted event"},
		"abandoned event":     {func(f *recordFixture) { f.Events[4].IsAccepted = false }, "has no accepted event"},
		"events out of order": {func(f *recordFixture) { f.Events = slices.Insert(f.Events, 0, f.Events[1]) }, "arrived before the acceptance"},
		"uncommitted event": {func(f *recordFixture) {
			f.Events = append(f.Events, Event{Name: "ObjectCreated:Put", Key: "hot", VersionID: "5", ETag: "uncommitted"})
		}, "names no committed change"},
		"gap":                  {func(f *recordFixture) { f.Events = append(f.Events, Event{Name: "kavrel:Gap overflow"}) }, "names no committed change"},
		"decreasing sequencer": {func(f *recordFixture) { f.Events[0].Sequencer = "9" }, "no larger sequencer"},
		"repetition with a new ID": {func(f *recordFixture) {
			f.Events = append(f.Events, f.Events[0])
			f.Events[0].ID = "other"
		}, "another ID"},

		"lag too low":          {func(f *recordFixture) { f.completeTimes[0] = 31 }, "before its complete time"},
		"unreplicated removal": {func(f *recordFixture) { f.listings[2] = f.listings[1] }, "before its complete time"},
		"uncommitted at the replica": {func(f *recordFixture) {
			f.listings[2] = append(f.listings[2], s3client.Version{Key: "hot", VersionID: "5", ETag: "uncommitted"})
		}, "was not committed"},
		"deleted at the replica":      {func(f *recordFixture) { f.listings[2] = f.listings[2][:2] }, "disappeared without a removal"},
		"deleted before its removal":  {func(f *recordFixture) { f.History[4].CallUnixMilli = 200 }, "disappeared without a removal"},
		"intermittent at the replica": {func(f *recordFixture) { f.listings[1] = f.Versions[:2] }, "absent from a listing"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRecordFixture()
			test.modify(f)
			f.Replica = &ReplicaLog{}
			for index, versions := range f.listings {
				f.Replica.Append(ReplicaListing{CompleteUnixMilli: f.completeTimes[index], EndUnixMilli: f.completeTimes[index] + 1}, versions)
			}
			// The command check reads the record from a file.
			document, err := json.Marshal(f.Record)
			require.NoError(t, err)
			var record Record
			require.NoError(t, json.Unmarshal(document, &record))
			if err := record.Check(0); test.expectedMessage == "" {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrViolation)
				require.ErrorContains(t, err, test.expectedMessage)
			}
		})
	}
}
