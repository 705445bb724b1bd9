package control

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A map is stored as one row per record, under the key (prefix, tag, CBOR of the record's key).
// The state machine and the node's own copy use the same layout with different prefixes.
const (
	tagHeader     = 'h'
	tagNode       = 'n'
	tagPlacement  = 'p'
	tagBucket     = 'b'
	tagAccessKey  = 'k'
	tagEpoch      = 'e'
	tagChange     = 'c'
	tagRecovery   = 'r'
	tagRevocation = 'v'
	tagWebhook    = 'w'
	tagRemote     = 'o'
	// tagLink rows map a version to its hash. They are stored with the map, but are no part of it.
	tagLink = 'l'
)

func makeLocalMapPrefix() []byte { return metastore.SpaceControl.MakeNamedKey("m") }

func makeReplicatedMapPrefix() []byte {
	return metastore.SpaceState.MakeGroupKey(cluster.ControlGroup, 'm')
}

func appendTag(prefix []byte, tag byte) []byte { return append(slices.Clip(prefix), tag) }

// writeDelta updates the map stored under prefix.
func writeDelta(batch *pebble.Batch, prefix []byte, change *delta) error {
	if change.isFull() {
		if err := batch.DeleteRange(prefix, metastore.GetPrefixEnd(prefix), nil); err != nil {
			return fmt.Errorf("delete the stored map: %w", err)
		}
	}
	return errors.Join(
		batch.Set(appendTag(prefix, tagHeader), codec.Marshal(change.Header), nil),
		writeRecords(batch, appendTag(prefix, tagNode), change.Nodes),
		writeRecords(batch, appendTag(prefix, tagPlacement), change.Placements),
		writeRecords(batch, appendTag(prefix, tagBucket), change.Buckets),
		writeRecords(batch, appendTag(prefix, tagAccessKey), change.AccessKeys),
		writeRecords(batch, appendTag(prefix, tagEpoch), change.Epochs),
		writeRecords(batch, appendTag(prefix, tagChange), change.Changes),
		writeRecords(batch, appendTag(prefix, tagRecovery), change.Recoveries),
		writeRecords(batch, appendTag(prefix, tagRevocation), change.Revocations),
		writeRecords(batch, appendTag(prefix, tagWebhook), change.Webhooks),
		writeRecords(batch, appendTag(prefix, tagRemote), change.Remotes),
	)
}

// writeBranch stores next under prefix. It is the result of change on previous, possibly with fewer of its oldest links.
func writeBranch(batch *pebble.Batch, prefix []byte, previous, next Branch, change *delta) error {
	links, added := map[uint64]*uint64{}, next.Chain
	if !change.isFull() && len(previous.Chain) > 0 && len(next.Chain) > 0 {
		for _, link := range previous.Chain {
			if link.Version >= next.Chain[0].Version {
				break
			}
			links[link.Version] = nil
		}
		added = next.Chain[next.Chain.findIndex(previous.Map.Version)+1:]
	}
	for _, link := range added {
		links[link.Version] = &link.Hash
	}
	return errors.Join(writeDelta(batch, prefix, change), writeRecords(batch, appendTag(prefix, tagLink), links))
}

// readBranch returns the map and the chain stored under prefix. The map is nil if there is none.
func readBranch(reader pebble.Reader, prefix []byte) (b Branch, err error) {
	if b.Map, err = readMap(reader, prefix); err != nil || b.Map == nil || b.Map.Hash == 0 {
		return b, err
	}
	// The encoding of a version sorts as the number does.
	linkPrefix := appendTag(prefix, tagLink)
	err = metastore.ScanPrefix(reader, linkPrefix, func(key, value []byte) error {
		b.Chain = append(b.Chain, cluster.MapLink{})
		link := &b.Chain[len(b.Chain)-1]
		return errors.Join(codec.Unmarshal(key[len(linkPrefix):], &link.Version), codec.Unmarshal(value, &link.Hash))
	})
	if len(b.Chain) == 0 || b.Chain[len(b.Chain)-1].Hash != b.Map.Hash {
		// A replica that has lost rows must still start, so that its digest can report that.
		b.Chain = chain{b.Map.GetPosition().GetLink()}
	}
	return b, err
}

func writeRecords[Key comparable, Record any](batch *pebble.Batch, prefix []byte, records map[Key]*Record) error {
	for key, record := range records {
		rowKey := slices.Concat(prefix, codec.Marshal(key))
		var err error
		if record == nil {
			err = batch.Delete(rowKey, nil)
		} else {
			err = batch.Set(rowKey, codec.Marshal(record), nil)
		}
		if err != nil {
			return fmt.Errorf("write row %x: %w", rowKey, err)
		}
	}
	return nil
}

// readMap returns the map stored under prefix, or nil if there is none.
func readMap(reader pebble.Reader, prefix []byte) (*cluster.Map, error) {
	full := newDelta(0, header{})
	isFound, err := metastore.GetRow(reader, appendTag(prefix, tagHeader), &full.Header)
	if err != nil || !isFound {
		return nil, err
	}
	err = errors.Join(
		readRecords(reader, appendTag(prefix, tagNode), full.Nodes),
		readRecords(reader, appendTag(prefix, tagPlacement), full.Placements),
		readRecords(reader, appendTag(prefix, tagBucket), full.Buckets),
		readRecords(reader, appendTag(prefix, tagAccessKey), full.AccessKeys),
		readRecords(reader, appendTag(prefix, tagEpoch), full.Epochs),
		readRecords(reader, appendTag(prefix, tagChange), full.Changes),
		readRecords(reader, appendTag(prefix, tagRecovery), full.Recoveries),
		readRecords(reader, appendTag(prefix, tagRevocation), full.Revocations),
		readRecords(reader, appendTag(prefix, tagWebhook), full.Webhooks),
		readRecords(reader, appendTag(prefix, tagRemote), full.Remotes),
	)
	if err != nil {
		return nil, fmt.Errorf("read map version %d: %w", full.Header.Version, err)
	}
	return full.applyTo(nil), nil
}

func readRecords[Key comparable, Record any](reader pebble.Reader, prefix []byte, records map[Key]*Record) error {
	return metastore.ScanPrefix(reader, prefix, func(rowKey, value []byte) error {
		var key Key
		record := new(Record)
		err := errors.Join(codec.Unmarshal(rowKey[len(prefix):], &key), codec.Unmarshal(value, record))
		records[key] = record
		return err
	})
}

// ReadLocalMap returns the node's copy of the map, or nil.
func ReadLocalMap(store *metastore.Store) (*cluster.Map, error) {
	return readMap(store, makeLocalMapPrefix())
}

// ReadLocalBranch is ReadLocalMap with the map's ancestors.
func ReadLocalBranch(store *metastore.Store) (Branch, error) {
	return readBranch(store, makeLocalMapPrefix())
}

// RestoreLocalMap replaces the node's copy of the map with that of its control replica, if it has one.
// It is for a salvage that has lost the copy, because no seed may be able to supply another.
func RestoreLocalMap(store *metastore.Store) error {
	b, err := readBranch(store, makeReplicatedMapPrefix())
	if err != nil || b.Map == nil {
		return err
	}
	batch := store.NewBatch()
	defer batch.Close()
	full := b.makeFullDelta()
	if err := writeBranch(batch, makeLocalMapPrefix(), Branch{}, Branch{b.Map, full.Chain}, full); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
