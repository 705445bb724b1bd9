package shard

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// recordedEntry is a log entry and the hash of the shard's rows after it.
type recordedEntry struct {
	_          struct{} `cbor:",toarray"`
	Index      uint64
	Membership cluster.Membership
	Data       []byte
	RowHash    uint32
}

func hashRows(t testingT, reader pebble.Reader) uint32 {
	iterator, err := reader.NewIter(nil)
	require.NoError(t, err)
	hash := xxh3.New()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if iterator.Key()[0] != byte(metastore.SpaceNode) {
			_, _ = hash.Write(iterator.Key())
			_, _ = hash.Write(iterator.Value())
		}
	}
	require.NoError(t, iterator.Close())
	return uint32(hash.Sum64())
}

// The logs are those that this package's tests applied at commit f128536, with the hashes of that release.
// They never change: a replica of that release may be applying the same log.
func TestEntriesOfVersion1GiveTheRowsOfTheirRelease(t *testing.T) {
	file, err := os.Open("testdata/version1-logs.cbor.gz")
	require.NoError(t, err)
	defer file.Close()
	logs, err := gzip.NewReader(file)
	require.NoError(t, err)
	entryCount := 0
	for decoder := cbor.NewDecoder(logs); ; {
		var entries []recordedEntry
		err := decoder.Decode(&entries)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		f := newFixture(t)
		f.version = cluster.Version1
		for _, entry := range entries {
			command, err := object.DecodeEntry(entry.Data)
			require.NoError(t, err)
			f.index, f.membership = entry.Index-1, entry.Membership
			f.applyWithChanges(command)
			require.Equal(t, entry.RowHash, hashRows(t, f.store), "rows after entry %d: %+v", entryCount, command)
			entryCount++
		}
	}
	require.Greater(t, entryCount, 1000)
}
