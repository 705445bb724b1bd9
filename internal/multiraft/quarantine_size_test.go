package multiraft

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A file that is truncated at a footer inside one of its rows is a shorter table under the same name.
func TestQuarantineFileOfAnotherSizeIsRefused(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		host, store := c.nodes[0].host, c.nodes[0].store
		require.NoError(t, saveReplica(store, QuarantinedReplica{Node: host.node, Group: testGroup}))
		replicas, err := host.ListQuarantinedReplicas()
		require.NoError(t, err)
		require.Len(t, replicas, 1)

		writer, err := createTableFile(store, getQuarantinePath(store, replicas[0].FileName), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, writer.Set([]byte("forged"), nil))
		require.NoError(t, writer.Close())
		err = host.scanQuarantineFile(replicas[0].FileName, nil, nil, func(_, _ []byte) error { return io.ErrUnexpectedEOF })
		require.ErrorContains(t, err, "bytes, expected")
	})
}
