package control

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// attemptsPerRotation is the least number of recorded attempts between rotations of the call records.
const attemptsPerRotation = 16384

// CallResult is the outcome of an SDK's call on a bucket.
type CallResult struct {
	Error *object.Error `cbor:"1,keyasint,omitempty"`
	// Bucket is the only bucket that a DeleteBucket call may delete.
	Bucket cluster.BucketID `cbor:"2,keyasint,omitempty"`
	// DeletionAttempt, unless zero, is the only one that the call may run under this record.
	DeletionAttempt uint64 `cbor:"3,keyasint,omitempty"`
	// Predecessors is the only field in a record of trackPredecessors.
	Predecessors []cluster.Predecessor `cbor:"4,keyasint,omitempty"`
	// FollowsSuccess means that an earlier call with the same shared ID may have had an effect, so no failure is right for its retry.
	FollowsSuccess bool `cbor:"110,keyasint,omitempty" since:"4"`
}

type callRow = object.CallRecord[CallResult]

type callWindowRow struct {
	Window       object.CallWindow `cbor:"1,keyasint,omitempty"`
	AttemptCount uint64            `cbor:"2,keyasint,omitempty"`
	// StartUnixMilli is not before the start of Window.Generation. It is zero below cluster.Version5.
	StartUnixMilli int64 `cbor:"110,keyasint,omitempty"`
}

// RecordCall makes result the outcome of call, or returns ErrCallRepeated or ErrCallExpired.
func (c *Client) RecordCall(ctx context.Context, call *object.Call, result CallResult) error {
	return c.execute(ctx, &command{Call: call, RecordCall: &result})
}

// GetFirstResult returns the outcome of the earlier attempt if err is ErrCallRepeated, and otherwise nil.
func GetFirstResult(err error) *CallResult {
	if refused, isRefusal := errors.AsType[*refusal](err); isRefusal {
		return refused.FirstResult
	}
	return nil
}

func makeCallWindowKey() []byte { return metastore.SpaceState.MakeGroupKey(cluster.ControlGroup, 'w') }

func makeCallPrefix(generation uint64) []byte {
	return binary.BigEndian.AppendUint64(metastore.SpaceState.MakeGroupKey(cluster.ControlGroup, 'v'), generation)
}

func makeCallKey(generation uint64, key object.CallKey) []byte {
	return append(makeCallPrefix(generation), key.ID[:]...)
}

// computeDeltaOnce is computeDelta that refuses a duplicate of the command's call, and records the call in batch.
func (c *command) computeDeltaOnce(batch *pebble.Batch, m *cluster.Map) (change *delta, refused *refusal, err error) {
	if refused := c.checkCaller(m); refused != nil {
		return nil, refused, nil
	}
	if c.Call == nil || c.checkSupported(m) != nil {
		change, refused = c.computeDelta(m)
		return change, refused, nil
	}
	var state callWindowRow
	// The client's time keeps one wrong clock of a leader from moving the fence.
	earliestUnixMilli, latestUnixMilli := min(c.UnixMilli, c.Call.SignedUnixMilli), max(c.UnixMilli, c.Call.SignedUnixMilli)
	_, err = metastore.GetRow(batch, makeCallWindowKey(), &state)
	keys, row, replaced := object.FindCallRecord(c.Call, earliestUnixMilli, func(key object.CallKey, row *callRow) (isFound bool) {
		if err == nil {
			isFound, err = state.getCall(batch, key, row)
		}
		return isFound
	})
	switch {
	case err != nil:
		return nil, nil, err
	case row != nil:
		refused = &refusal{Code: ErrCallRepeated, FirstResult: &row.Result}
	case state.Window.IsExpired(c.Call, latestUnixMilli):
		return nil, newRefusal(ErrCallExpired, "attempt %d", c.Call.AttemptNumber), nil
	case c.RecordCall != nil:
		row = object.NewCallRecord(c.Call, *c.RecordCall)
	default:
		// A refusal is not the call's outcome yet: the gateway repeats a compare-and-swap.
		if change, refused = c.computeDelta(m); refused != nil {
			return nil, refused, nil
		}
		row = object.NewCallRecord(c.Call, CallResult{})
	}
	if replaced != nil && c.Call.Kind != object.AttemptOfUniqueCall {
		row.Result.FollowsSuccess = replaced.Result.Error == nil || replaced.Result.FollowsSuccess
	}
	row.AddAttempt(c.Call, &state.Window, latestUnixMilli)
	return change, refused, state.storeCall(batch, m, c, keys, row, earliestUnixMilli)
}

func (s *callWindowRow) getCall(batch *pebble.Batch, key object.CallKey, row *callRow) (isFound bool, err error) {
	for _, generation := range s.Window.ListGenerations() {
		if err == nil && !isFound {
			isFound, err = metastore.GetRow(batch, makeCallKey(generation, key), row)
		}
	}
	return isFound, err
}

// storeCall records row, which c has caused, under keys. version4UnixMilli decides the rotation below cluster.Version5.
func (s *callWindowRow) storeCall(batch *pebble.Batch, m *cluster.Map, c *command, keys []object.CallKey, row *callRow, version4UnixMilli int64) (err error) {
	for _, key := range keys {
		err = errors.Join(err, batch.Set(makeCallKey(s.Window.Generation, key), codec.Marshal(row), nil))
	}
	var dropped uint64
	var isRotated bool
	if s.AttemptCount++; m.ClusterVersion >= cluster.Version5 {
		dropped, isRotated = s.rotateByAge(c)
	} else if s.AttemptCount%attemptsPerRotation == 0 {
		dropped, isRotated = s.Window.Rotate(version4UnixMilli)
	}
	if isRotated {
		prefix := makeCallPrefix(dropped)
		err = errors.Join(err, batch.DeleteRange(prefix, metastore.GetPrefixEnd(prefix), nil))
	}
	return errors.Join(err, batch.Set(makeCallWindowKey(), codec.Marshal(s), nil))
}

// rotateByAge drops the previous generation only object.GenerationRetention after its end, whatever the rate of calls.
func (s *callWindowRow) rotateByAge(c *command) (droppedGeneration uint64, isRotated bool) {
	// A start in the future came from a wrong clock, and would prevent every rotation.
	s.StartUnixMilli = min(cmp.Or(s.StartUnixMilli, c.UnixMilli), c.UnixMilli)
	if s.AttemptCount%attemptsPerRotation != 0 || c.EarliestUnixMilli < s.StartUnixMilli+object.GenerationRetention.Milliseconds() {
		return 0, false
	}
	s.StartUnixMilli = c.UnixMilli
	return s.Window.DropOldGeneration(c.EarliestUnixMilli), true
}
