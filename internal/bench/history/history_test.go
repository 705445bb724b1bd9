package history

import (
	"context"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/s3mock"
)

func newOperation(kind Kind, etag string, outcome Outcome, call, returnTime int64) Operation {
	return Operation{Kind: kind, Key: "directory/key", ETag: etag, Outcome: outcome, Call: call, Return: returnTime}
}

func newConditionalPut(etag, ifMatch string, outcome Outcome, call, returnTime int64) Operation {
	operation := newOperation(KindPut, etag, outcome, call, returnTime)
	operation.Condition = s3client.Condition{IfMatch: ifMatch, IfAbsent: ifMatch == ""}
	return operation
}

func newListing(call, returnTime int64, entries ...s3client.Entry) Operation {
	return Operation{Kind: KindList, Key: "directory/", Entries: entries, Outcome: OutcomeOK, Call: call, Return: returnTime}
}

func TestCheck(t *testing.T) {
	putA, entryA := newOperation(KindPut, "a", OutcomeOK, 1, 2), s3client.Entry{Key: "directory/key", ETag: "a"}
	putB, unknownPutB := newOperation(KindPut, "b", OutcomeOK, 3, 4), newOperation(KindPut, "b", OutcomeUnknown, 3, 4)
	newGet := func(etag string, call int64) Operation { return newOperation(KindGet, etag, OutcomeOK, call, call+1) }
	for name, test := range map[string]struct {
		history  History
		expected error
	}{
		"concurrent read of the old value": {History{putA, newOperation(KindPut, "b", OutcomeOK, 3, 6), newGet("a", 4)}, nil},
		"unknown write applied late":       {History{putA, unknownPutB, newGet("a", 5), newGet("b", 7)}, nil},
		"unknown write never applied":      {History{putA, unknownPutB, newGet("a", 5)}, nil},
		"one conditional winner":           {History{putA, newConditionalPut("b", "a", OutcomeConditionFailed, 3, 6), newConditionalPut("c", "a", OutcomeOK, 4, 5)}, nil},
		"complete listing":                 {History{putA, newListing(3, 4, entryA)}, nil},
		"stale read":                       {History{putA, putB, newGet("a", 5)}, ErrViolation},
		"lost write":                       {History{putA, newGet("", 3)}, ErrViolation},
		"undone deletion":                  {History{putA, newOperation(KindDelete, "", OutcomeOK, 3, 4), newGet("a", 5)}, ErrViolation},
		"unknown write undone":             {History{putA, unknownPutB, newGet("b", 5), newGet("a", 7)}, ErrViolation},
		"unsent write applied":             {History{putA, newOperation(KindPut, "b", OutcomeUnavailable, 3, 4), newGet("b", 5)}, ErrViolation},
		"two If-Match winners":             {History{putA, newConditionalPut("b", "a", OutcomeOK, 3, 6), newConditionalPut("c", "a", OutcomeOK, 4, 5)}, ErrViolation},
		"two If-None-Match winners":        {History{newConditionalPut("a", "", OutcomeOK, 1, 4), newConditionalPut("b", "", OutcomeOK, 2, 3)}, ErrViolation},
		"true condition refused":           {History{putA, newConditionalPut("b", "a", OutcomeConditionFailed, 3, 4)}, ErrViolation},
		"short listing":                    {History{putA, newListing(3, 4)}, ErrViolation},
		"stale listing":                    {History{putA, putB, newListing(5, 6, entryA)}, ErrViolation},
		"repeated key in a listing":        {History{putA, newListing(3, 4, entryA, entryA)}, ErrViolation},
		"unwritten key in a listing":       {History{putA, newListing(3, 4, entryA, s3client.Entry{Key: "directory/other", ETag: "x"})}, ErrViolation},
		"wrong bytes":                      {History{putA, newOperation(KindGet, "", OutcomeWrong, 3, 4)}, ErrViolation},
		"no acknowledged write":            {History{unknownPutB}, ErrInconclusive},
	} {
		t.Run(name, func(t *testing.T) { require.ErrorIs(t, Check(test.history, 0), test.expected) })
	}
}

// delayedRoundTripper makes requests overlap in simulated time.
type delayedRoundTripper struct{ http.RoundTripper }

func (d delayedRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(rand.N(5 * time.Millisecond))
	defer time.Sleep(rand.N(5 * time.Millisecond))
	return d.RoundTripper.RoundTrip(request)
}

func TestRecordedHistoryExposesEachDefect(t *testing.T) {
	for defect, expected := range map[s3mock.Defect]error{
		s3mock.DefectNone: nil, s3mock.DefectUnknownOutcome: nil,
		s3mock.DefectStaleRead: ErrViolation, s3mock.DefectLostWrite: ErrViolation, s3mock.DefectIgnoredCondition: ErrViolation,
		s3mock.DefectShortListing: ErrViolation, s3mock.DefectCorruptBody: ErrViolation, s3mock.DefectWrongETag: ErrViolation,
	} {
		t.Run(string(defect), func(t *testing.T) {
			var recorded History
			synctest.Test(t, func(t *testing.T) {
				client, err := s3client.New(s3client.Config{Endpoints: []string{"a:1", "b:1"}, Bucket: "bucket", RoundTripper: delayedRoundTripper{s3mock.NewServer(defect)}})
				require.NoError(t, err)
				recorder, err := NewRecorder(client, Config{Prefix: "test", Seed: 1, MaxSize: 256})
				require.NoError(t, err)
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				recorder.Run(ctx)
				if err := recorder.ReadBack(t.Context()); expected == nil {
					require.NoError(t, err)
				}
				recorded = recorder.GetHistory()
			})
			require.ErrorIs(t, Check(recorded, 0), expected)
			require.Equal(t, defect == s3mock.DefectUnknownOutcome, recorded.CountOutcomes()[OutcomeUnknown] > 0)
		})
	}
}
