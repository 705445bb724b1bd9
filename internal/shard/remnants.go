package shard

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Remnant is a set of rows, other than garbage, that may have the name of a deleted version.
type Remnant struct {
	// Description is for an operator, and has no object key.
	Description string
	// text is the value of a cursor or an error. The positions are those of an event queue.
	text                       string
	headPosition, lastPosition uint64
}

// IsAmong reports whether a later result of ListRemnants still has a row of r.
func (r Remnant) IsAmong(remnants []Remnant) bool {
	return slices.ContainsFunc(remnants, func(later Remnant) bool {
		return later.Description == r.Description && later.text == r.text && later.headPosition <= r.lastPosition
	})
}

// ListRemnants returns the hidden versions, undelivered events and cursors of shard. Their removal can add garbage.
func ListRemnants(reader pebble.Reader, shard cluster.GroupID) (remnants []Remnant, err error) {
	addText := func(text, description string) {
		if text != "" {
			remnants = append(remnants, Remnant{Description: description, text: text})
		}
	}
	err = readConsistently(reader, shard, func(v *view) {
		if v.getFirst(tableHidden.makeKey(shard), nil, nil) {
			remnants = append(remnants, Remnant{Description: "a replica bucket keeps hidden versions for its undelete period"})
		}
		for queue := range v.scanQueues(0) {
			consumer := fmt.Sprintf("the webhook %s of bucket %s", queue.Webhook, queue.BucketName)
			if queue.IsPaused {
				consumer = "the future failback of bucket " + queue.BucketName
			} else if queue.ID.IsReplication() {
				consumer = "the replication of bucket " + queue.BucketName
			}
			if queue.EventCount > 0 {
				remnants = append(remnants, Remnant{Description: consumer + " has undelivered events", headPosition: queue.HeadPosition, lastPosition: queue.LastPosition})
			}
			addText(queue.Scan.Cursor.Key, consumer+" is scanning")
			addText(queue.Error, consumer+" is failing")
		}
		if v.getState().Split.HasForeignRows() {
			remnants = append(remnants, Remnant{Description: "a shard has rows of the other side of its split"})
		}
		addText(v.getState().UsageCursor, "a shard is counting its usage")
		for _, count := range v.scanCountRows(tablePrefixUsage.makeKey(shard)) {
			addText(count.Cursor, "a shard is counting the prefixes of a bucket")
		}
	})
	return remnants, err
}

// FindLastGarbage returns the key of the last garbage row that belongs to a removed version, or nil.
func FindLastGarbage(reader pebble.Reader, shard cluster.GroupID) (lastKey []byte, err error) {
	err = readConsistently(reader, shard, func(v *view) {
		for key, value := range v.scan(tableGarbage.makeKey(shard), nil) {
			if row := new(garbageRow); v.decode(value, row) && !v.isCompletionOfStoredVersion(row) {
				lastKey = append(lastKey[:0], key...)
			}
		}
	})
	return lastKey, err
}

func (v *view) isCompletionOfStoredVersion(row *garbageRow) bool {
	var result object.Result
	key := append(tableCompletion.makeKey(v.shard), row.CompletionKey...)
	if len(row.CompletionKey) == 0 || !v.get(key, &result) {
		return false
	}
	version := v.findByID(parseName(key), result.VersionID)
	return version != nil && version.ETag == result.ETag
}

// GetCollectionDelay estimates the time until the garbage through lastKey is collected. It returns zero only once it is.
func GetCollectionDelay(reader pebble.Reader, shard cluster.GroupID, lastKey []byte) (delay time.Duration, err error) {
	err = readConsistently(reader, shard, func(v *view) {
		state := v.getState()
		for key := range v.scan(tableGarbage.makeKey(shard), tableGarbage.makeKey(shard, state.GarbageEpoch, state.GarbageSequence)) {
			if bytes.Compare(key, lastKey) <= 0 {
				delay = time.Duration(max(int64(parseNumber(lastKey, 0))-int64(state.Epoch-state.SkippedEpochs), 1)) * EpochDuration
			}
			return
		}
	})
	return delay, err
}
