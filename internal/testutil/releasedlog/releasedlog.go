// Package releasedlog reads the logs that a released build has applied, with the hash of its rows after each entry.
// Such a file never changes: a replica of that release may be applying the same log. journal/released-logs.md says how
// each was recorded.
package releasedlog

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
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// minEntryCount keeps a test from passing with a truncated file.
const minEntryCount = 1000

// Entry is a log entry and the result of HashRows after it.
type Entry struct {
	_          struct{} `cbor:",toarray"`
	Index      uint64
	Membership cluster.Membership
	Data       []byte
	RowHash    uint32
}

// ReadLogs returns the logs in the file at path, which is a gzipped sequence of CBOR arrays. Each starts without rows.
func ReadLogs(t *testing.T, path string) (logs [][]Entry) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	for decoder, entryCount := cbor.NewDecoder(reader), 0; ; {
		var entries []Entry
		err := decoder.Decode(&entries)
		if errors.Is(err, io.EOF) {
			require.Greater(t, entryCount, minEntryCount)
			return logs
		}
		require.NoError(t, err)
		logs, entryCount = append(logs, entries), entryCount+len(entries)
	}
}

// HashRows returns the hash of the keys and values of the replicated state of group.
func HashRows(t *testing.T, reader pebble.Reader, group cluster.GroupID) uint32 {
	hash := xxh3.New()
	require.NoError(t, metastore.ScanPrefix(reader, metastore.SpaceState.MakeGroupKey(group), func(key, value []byte) error {
		_, _ = hash.Write(key)
		_, _ = hash.Write(value)
		return nil
	}))
	return uint32(hash.Sum64())
}
