package multiraft

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTicketIsValidOnlyInItsOriginalFileAndBoot(t *testing.T) {
	directory := t.TempDir()
	startWitness := func(bootID string) *Host {
		return &Host{node: 1, ticketLock: make(chan struct{}, 1), config: Config{RuntimeFileSystem: vfs.Default, RuntimeDirectory: directory, BootID: bootID}}
	}
	ticket, err := startWitness("boot").handleIssueTicket(t.Context(), 2, nil)
	require.NoError(t, err)
	redeemTicket := func(bootID string, request redemption) bool {
		isAccepted, err := startWitness(bootID).handleRedeemTicket(t.Context(), 2, &request)
		require.NoError(t, err)
		return *isAccepted
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*.ticket"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	unredeemedContent, err := os.ReadFile(paths[0])
	require.NoError(t, err)

	require.False(t, redeemTicket("later boot", redemption{*ticket, 5}))
	require.False(t, redeemTicket("boot", redemption{*ticket + 1, 5}))
	require.True(t, redeemTicket("boot", redemption{*ticket, 5}))
	require.True(t, redeemTicket("boot", redemption{*ticket, 5}), "a repetition after a lost answer")
	require.False(t, redeemTicket("boot", redemption{*ticket, 6}))

	require.NoError(t, os.WriteFile(paths[0]+".copy", unredeemedContent, 0o600))
	require.NoError(t, os.Rename(paths[0]+".copy", paths[0]))
	require.False(t, redeemTicket("boot", redemption{*ticket, 6}))
}
