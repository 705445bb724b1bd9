package shard

import (
	"github.com/cespare/xxhash/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// An upload with object.Command.UnwatchedMillis must undo no write of that period. A new version has its own date.
// A deletion or an update leaves none, so the open epochs keep the time of each.

func (t *transaction) makeChangeKey(epoch chunk.Epoch, n name) []byte {
	return tableRequest.makeKey(t.shard, uint64(epoch), xxhash.Sum64String(n.key)^uint64(n.bucket))
}

// recordChange follows a client's deletion or update of n, even of an absent key.
func (t *transaction) recordChange(n name) {
	if t.state.Version < cluster.Version5 {
		return
	}
	var previousUnixMilli int64
	key := t.makeChangeKey(t.state.Epoch, n)
	t.getInEpoch(t.state.Epoch, key, &previousUnixMilli)
	t.setInEpoch(t.state.Epoch, key, codec.Marshal(max(previousUnixMilli, t.command.UnixMilli)))
}

// mayFollowAbandonment reports whether a write at unixMilli can have followed the close of the command's client.
func (t *transaction) mayFollowAbandonment(unixMilli int64) bool {
	return t.command.UnwatchedMillis > 0 && unixMilli > t.getReachedUnixMilli()-t.command.UnwatchedMillis
}

// isKeyOvertaken reports whether a write of the command's key can have followed the close of the command's client.
func (t *transaction) isKeyOvertaken() bool {
	if t.command.UnwatchedMillis == 0 {
		return false
	}
	for epoch := t.state.OldestOpenEpoch; epoch <= t.state.Epoch; epoch++ {
		var unixMilli int64
		if t.getInEpoch(epoch, t.makeChangeKey(epoch, t.name), &unixMilli) && t.mayFollowAbandonment(unixMilli) {
			return true
		}
	}
	current := t.findCurrent(t.name)
	return current != nil && t.mayFollowAbandonment(current.GetCommitUnixMilli())
}
