package shard

import (
	"cmp"
	"encoding/binary"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// callGenerationEpochs is the number of epochs between rotations of the call records. It is just enough for
	// object.CallWindow.Rotate not to postpone while the clients' clocks are right.
	callGenerationEpochs = 32
	// maxRenewedRecordCount bounds the work of a RenewCall. Only colliding invocation IDs give an ID several records.
	maxRenewedRecordCount = 16
)

type callRow = object.CallRecord[object.Result]

// executeCall executes the command unless another attempt of the client's call has a result.
func (t *transaction) executeCall() *object.Result {
	command, call := t.command, t.command.Call
	if call == nil || t.state.Version < cluster.Version2 {
		return t.execute()
	}
	keys, row, replaced := object.FindCallRecord(call, t.getReachedUnixMilli(), t.getCall)
	isRetry := row != nil
	result := &object.Result{}
	switch {
	case isRetry:
		*result = row.Result
		result.IsRepeated, result.IsFromOtherAttempt = true, true
		result.IsEquivalent = row.OutcomeDigest != [16]byte{} && row.OutcomeDigest == t.computeOutcomeDigest(&row.Result)
		if result.IsEquivalent && t.isDatedWrite(result) {
			if keys[len(keys)-1] == call.Key && isUnansweredFirstAttempt(call, row) {
				// The key has this data already, so the late first attempt of a recorded call would undo nothing.
				if result = t.execute(); result.Error != nil {
					return result
				}
				row.Result = *result
			} else {
				t.postponeExpiry()
			}
			row.OutcomeDigest = t.computeOutcomeDigest(result)
		}
	case t.state.Calls.IsExpired(call, command.UnixMilli):
		return newFailure(object.ErrCallExpired)
	case command.FailCall != nil:
		result.Error = command.FailCall
	case command.RenewCall == nil:
		result = t.execute()
	}
	// A request that the gateway will refuse counts as lost. Its record would refuse the next call too.
	isAmbiguous := isRetry && call.Kind != object.AttemptOfUniqueCall && result.IsFromOtherAttempt && !result.IsEquivalent
	if command.RenewCall != nil {
		for _, key := range call.ListKeys() {
			result.CallExpiryGeneration = t.renewCall(key)
		}
	} else if isFinal(result) && !isAmbiguous {
		if !isRetry {
			row = object.NewCallRecord(call, *result)
			// A retry of the replaced call will match this record too.
			if replaced == nil || replaced.OutcomeDigest != [16]byte{} && t.isSameAnswer(&replaced.Result, result) {
				row.OutcomeDigest = t.computeOutcomeDigest(result)
			}
		}
		latestSignedUnixMilli := max(cmp.Or(row.LatestSignedUnixMilli, row.LastSignedUnixMilli), call.SignedUnixMilli)
		row.AddAttempt(call, &t.state.Calls, command.UnixMilli)
		if t.state.Version >= cluster.Version5 && row.RetryUnixMilli != 0 {
			row.LatestSignedUnixMilli = latestSignedUnixMilli
		}
		for _, key := range keys {
			t.setCall(t.state.Calls.Generation, key, row)
		}
	}
	return result
}

// isDatedWrite reports whether a new call that is equal to the command, whose call has result, would renew the date of its key.
func (t *transaction) isDatedWrite(result *object.Result) bool {
	return t.state.Version >= cluster.Version5 && result.Error == nil && (t.command.Put != nil || t.command.ReplaceMetadata != nil)
}

// isUnansweredFirstAttempt reports whether call is a first attempt that was signed after every request in row. It is then a
// new call, unless its client's clock was set back before a retry.
func isUnansweredFirstAttempt(call *object.Call, row *callRow) bool {
	return call.Kind == object.FirstAttemptWithSharedID && row.LastSignedUnixMilli != 0 && row.LatestSignedUnixMilli != 0 &&
		call.SignedUnixMilli > row.LatestSignedUnixMilli
}

// postponeExpiry makes lifecycle rules count the age of the key's current version from today, as they would after a new call.
// A later expiry is right for a retry too, and the version keeps its Last-Modified.
func (t *transaction) postponeExpiry() {
	row := t.findObject(t.name)
	if row == nil || object.AddLifecycleDays(row.GetCommitUnixMilli(), 0) >= object.AddLifecycleDays(t.command.UnixMilli, 0) {
		return
	}
	previous := *row
	row.CompletedUnixMilli, row.Revision = t.command.UnixMilli, row.Revision+1
	t.changeVersion(versionChange{name: t.name, before: &previous, after: row, isSilent: true})
}

// renewCall moves the records with the ID of key into the current generation, whatever their content, and returns
// the generation that drops them.
func (t *transaction) renewCall(key object.CallKey) (expiryGeneration uint64) {
	prefix, recordCount := t.makeCallPrefix(t.state.Calls.Generation-1, key), 0
	for rowKey := range t.scan(prefix, nil) {
		if recordCount++; recordCount > maxRenewedRecordCount {
			if t.state.Version >= cluster.Version5 {
				// The next rotation drops this record, which may be that of the renewed call.
				return t.state.Calls.Generation + 1
			}
			break
		}
		var row callRow
		if key.Content = binary.BigEndian.Uint64(rowKey[len(prefix):]); t.getCall(key, &row) {
			t.setCall(t.state.Calls.Generation, key, &row)
		}
	}
	return t.state.Calls.Generation + 2
}

// addCopyDigests adds to result what the retry of a copy cannot compute again, because its source may have changed.
func (t *transaction) addCopyDigests(result *object.Result, etag string, checksum object.Checksum) *object.Result {
	if call := t.command.Call; call != nil && call.Key.Content == 0 && t.state.Version >= cluster.Version2 {
		result.ETag, result.Checksum, result.SourceVersionID = etag, checksum, t.command.SourceVersionID
	}
	return result
}

func (v *view) makeCallPrefix(generation uint64, key object.CallKey) []byte {
	return append(tableCall.makeKey(v.shard, generation), key.ID[:]...)
}

func (t *transaction) getCall(key object.CallKey, row *callRow) bool {
	generations := t.state.Calls.ListGenerations()
	return t.getCallIn(generations[0], key, row) || t.getCallIn(generations[1], key, row)
}

func (t *transaction) getCallIn(generation uint64, key object.CallKey, row *callRow) bool {
	rowKey := appendNumbers(t.makeCallPrefix(generation, key), key.Content)
	return t.callFilters[generation].mayContain(rowKey) && t.get(rowKey, row)
}

func (t *transaction) setCall(generation uint64, key object.CallKey, row *callRow) {
	rowKey := appendNumbers(t.makeCallPrefix(generation, key), key.Content)
	t.callFilters[generation].add(rowKey)
	t.set(rowKey, row)
}

// rotateCalls runs at the start of each epoch.
func (t *transaction) rotateCalls() {
	// The epochs that a write-off skips take no time.
	epoch := t.state.Epoch
	if t.state.Version >= cluster.Version5 {
		epoch -= t.state.SkippedEpochs
	}
	if t.state.Version < cluster.Version2 || epoch%callGenerationEpochs != 0 {
		return
	}
	if t.state.Version >= cluster.Version3 && t.command.WriteOff != nil {
		return
	}
	if dropped, isRotated := t.state.Calls.Rotate(t.command.UnixMilli); isRotated {
		t.deletePrefix(tableCall.makeKey(t.shard, dropped))
		delete(t.callFilters, dropped)
		t.callFilters[t.state.Calls.Generation] = &keyFilter{}
	}
}

// callFilters has a filter for each generation of call records of which the machine has seen every row.
type callFilters map[uint64]*keyFilter

// loadCallFilters returns filters for the generations that have no rows yet.
func (v *view) loadCallFilters(window *object.CallWindow) callFilters {
	filters := callFilters{}
	for _, generation := range window.ListGenerations() {
		if !v.getFirst(tableCall.makeKey(v.shard, generation), nil, nil) {
			filters[generation] = &keyFilter{}
		}
	}
	return filters
}
