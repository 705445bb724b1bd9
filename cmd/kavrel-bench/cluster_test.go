package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestLocalClusterCommands(t *testing.T) {
	if testing.Short() {
		t.Skip("builds kavrel and starts processes")
	}
	binary, err := localcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	for name, test := range map[string]struct{ commandLine, expectedPattern string }{
		"heal": {
			"heal --objects 200 --size 4KiB --put-rate 50 --get-rate 50 --baseline 1s --settle 0s",
			`\nheal_seconds [0-9.]+\nwrites_per_second [0-9.]+\nlatency_ratio [0-9.]+\n$`,
		},
		"throughput": {"throughput --workloads put-4k --workers 2 --duration 500ms --settle 0s", `put-4k +[1-9]`},
		"large-node": {"large-node --references 5000 --put-rate 50 --baseline 200ms", `\nreferences 15000\n(?s:.*)snapshot_seconds [0-9.]+\n$`},
		"faults":     {"faults --kinds kill --seed 1 --duration 2s --delay 200ms --clients 4", `faults [1-9](?s:.*)verdict pass\n$`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := runForOutput(t, test.commandLine+" --nodes 3 --shards 3 --binary "+binary+" --dir "+t.TempDir())
			require.NoError(t, err)
			require.Regexp(t, test.expectedPattern, output)
		})
	}
}
