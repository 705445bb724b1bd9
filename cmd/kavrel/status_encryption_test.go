package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func TestStatusNamesEveryNodeThatMayNeedAMetadataKey(t *testing.T) {
	makeNode := func(name, keyID string, outdatedFileCount int) adminapi.NodeStatus {
		return adminapi.NodeStatus{Name: name, IsAnswering: true, MetadataEncryption: &adminapi.MetadataEncryption{KeyID: keyID, OutdatedFileCount: outdatedFileCount}}
	}
	nodes := []adminapi.NodeStatus{
		{Name: "plain", IsAnswering: true}, {Name: "down"},
		makeNode("missed", "bb", 0), makeNode("rotated", "aa", 0), makeNode("swapped", "bb", 0), makeNode("incomplete", "aa", 1),
	}
	require.Equal(t, []string{
		"key aa is needed by rotated, incomplete", "key bb is needed by missed, swapped", "any earlier key may be needed by down, incomplete",
	}, describeMetadataKeys(nodes))
	require.Empty(t, describeMetadataKeys(nodes[:2]))
}
