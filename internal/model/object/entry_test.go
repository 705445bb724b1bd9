package object

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestEntryOfALaterVersionStopsEveryEarlierRelease(t *testing.T) {
	command := &Command{Key: "photo", SyncBucket: &SyncBucket{}}
	// The release of version 1 decodes an entry with codec.Unmarshal, and stops at an error.
	require.NoError(t, codec.Unmarshal(EncodeEntry(command, cluster.Version1), &Command{}))
	require.Error(t, codec.Unmarshal(EncodeEntry(command, cluster.Version2), &Command{}))

	decoded, err := DecodeEntry(EncodeEntry(command, cluster.Version2))
	require.NoError(t, err)
	require.Equal(t, &Command{Key: "photo", SyncBucket: &SyncBucket{}, Version: cluster.Version2}, decoded)
	_, err = DecodeEntry(EncodeEntry(command, cluster.SupportedVersion+1))
	require.ErrorIs(t, err, ErrUnknownVersion)
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add([]byte{versionMarker})
	f.Add(EncodeEntry(&Command{Key: "photo", Put: &Put{}}, cluster.Version2))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if command, err := DecodeEntry(entry); err == nil {
			require.NoError(t, CheckVersion(command.Version))
		}
	})
}
