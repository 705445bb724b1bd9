package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestLookupAcrossGapsEqualsAScan(t *testing.T) {
	f, n := newFixture(t), name{1, "key"}
	for seed := range uint64(200) {
		random, batch := rand.New(rand.NewPCG(seed, 0)), f.beginBatch()
		tx := f.machine.newTransaction(batch, f.membership)
		tx.batch, tx.historyGaps = batch, historyGaps{}
		scanning := view{reader: batch, shard: tx.shard}
		for range 200 {
			row := &versionRow{}
			row.Sequence, row.IsNoncurrent, row.HasVersionID = object.Sequence(random.IntN(40)), true, true
			switch choice := random.IntN(10); {
			case choice == 0:
				tx.storeVersion(n, row)
			case choice < 4:
				tx.unlinkVersion(n, row)
			default:
				require.Equal(t, scanning.findInHistory(n, row.Sequence), tx.findInHistory(n, row.Sequence), "seed %d", seed)
			}
		}
		require.NoError(t, tx.err)
		require.NoError(t, batch.Close())
	}
}

// scanCounter counts the iterators that can reach key.
type scanCounter struct {
	pebble.Reader
	key   []byte
	count int
}

func (c *scanCounter) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if slices.Compare(options.LowerBound, c.key) <= 0 && slices.Compare(c.key, options.UpperBound) < 0 {
		c.count++
	}
	return c.Reader.NewIter(options)
}

func TestOneDeleteScansTheDeletedVersionsOfAKeyOnce(t *testing.T) {
	conditional := object.DeleteItem{Key: "key", Conditions: object.Conditions{IfMatch: "other"}}
	for _, items := range [][]object.DeleteItem{{conditional}, {{Key: "key"}, {Key: "key", VersionID: object.NullVersionID}}} {
		f := newFixture(t)
		f.setVersioning(cluster.VersioningEnabled)
		deleted := f.put("key", 1).VersionID
		require.Nil(t, f.delete("key", deleted).Error)
		f.setVersioning(cluster.VersioningSuspended)

		command, batch := f.newCommand("", object.Command{Delete: &object.Delete{Items: slices.Repeat(items, 100)}}), f.beginBatch()
		counter := &scanCounter{Reader: batch, key: makeHistoryKey(testShard, name{command.Bucket.ID, "key"}, object.Sequence(deleted))}
		tx := f.machine.newTransaction(counter, f.membership)
		tx.batch, tx.command, tx.name, tx.lastSequence = batch, command, name{bucket: command.Bucket.ID}, 2*uint64(deleted)
		require.Len(t, tx.executeEntry().Deleted, len(command.Delete.Items))
		require.Equal(t, 1, counter.count)
		require.NoError(t, batch.Close())
	}
}
