package multiraft

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
)

func TestStartupStatesKeepTheirStoredForm(t *testing.T) {
	for state, expected := range map[StartupState]string{
		StateChecking: "a0", StateCopied: "a118a0f5", StateRolledBack: "a101f5", StateQuarantined: "a201f502f5", StateDiverged: "a201f503f5",
		StateOutdated: "a301f503f505f5", StateDivergedSource: "a301f503f504f5", StateOutdatedSource: "a401f503f504f505f5",
	} {
		row := state.encode()
		require.Equal(t, expected, hex.EncodeToString(codec.Marshal(row)))
		require.Equal(t, state, row.decode())
	}
}
