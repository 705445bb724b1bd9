package shard

import (
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// executeOnce executes the command unless its request has a remembered result.
//
// A result is remembered at least until the command's epoch closes, and from then on the command is refused.
// So a request takes effect at most once, however late a duplicate arrives.
func (t *transaction) executeOnce() *object.Result {
	command := t.command
	if command.RequestID == (object.RequestID{}) {
		return t.executeCall()
	}
	if !t.state.IsEpochOpen(command.Epoch) {
		return newFailure(object.ErrRequestEpoch)
	}
	oldestEpoch, newestEpoch := command.Epoch, command.Epoch
	if command.IsRequestIDDerived {
		oldestEpoch, newestEpoch = t.state.OldestOpenEpoch, t.state.Epoch
	}
	var remembered object.Result
	for offset := range newestEpoch - oldestEpoch + 1 {
		if epoch := newestEpoch - offset; t.getInEpoch(epoch, t.makeRequestKey(epoch), &remembered) {
			remembered.IsRepeated = true
			return &remembered
		}
	}
	result := t.executeCall()
	if isFinal(result) {
		t.setInEpoch(newestEpoch, t.makeRequestKey(newestEpoch), codec.Marshal(result))
	}
	return result
}

func isFinal(result *object.Result) bool { return result.Error == nil || !result.Error.IsRetryable() }

func (t *transaction) makeRequestKey(epoch chunk.Epoch) []byte {
	return append(tableRequest.makeKey(t.shard, uint64(epoch)), t.command.RequestID[:]...)
}

func (t *transaction) deletePrefix(prefix []byte) {
	// A range tombstone slows the reads of every shard on the node, so an idle shard writes none.
	if t.getFirst(prefix, nil, nil) {
		t.check(t.batch.DeleteRange(prefix, metastore.GetPrefixEnd(prefix), nil))
	}
}
