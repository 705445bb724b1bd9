package operations

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestDevResumesAfterANodeRemoval(t *testing.T) {
	// It is not parallel, because every `kavrel dev` listens on 127.0.0.1, where random ports could collide.
	directory, addresses := t.TempDir(), localcluster.Config{NodeCount: 4}
	require.NoError(t, addresses.ChooseFreeAddresses())
	// runDev runs adminCommands once `kavrel dev` is ready, and stops it after it has reported the exit of node3.
	runDev := func(adminCommands ...[]string) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
		command := exec.CommandContext(ctx, binaryPath, "dev", "--json", "--nodes", "4", "--shards", "3", "--data-dir", directory, "--base-port", strconv.Itoa(addresses.BasePort))
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
		output, notices := requireResult(command.StdoutPipe())(t), bufio.NewScanner(requireResult(command.StderrPipe())(t))
		require.NoError(t, command.Start())
		defer func() {
			cancel()
			require.ErrorIs(t, command.Wait(), context.Canceled)
		}()
		var connection map[string]any
		if err := json.NewDecoder(output).Decode(&connection); err != nil {
			for notices.Scan() {
				t.Log(notices.Text())
			}
			t.Fatalf("kavrel dev did not become ready: %v", err)
		}
		for _, arguments := range adminCommands {
			waitUntil(t, func() error {
				admin := exec.CommandContext(ctx, binaryPath, arguments...)
				admin.Env = []string{
					fmt.Sprint("KAVREL_ACCESS_KEY=", connection["access_key"]), fmt.Sprint("KAVREL_SECRET_KEY=", connection["secret_key"]),
					fmt.Sprint("KAVREL_ADMIN_ADDR=", connection["admin_address"]),
				}
				if text, err := admin.CombinedOutput(); err != nil {
					return fmt.Errorf("kavrel %v: %w: %s", arguments, err, text)
				}
				return nil
			})
		}
		for !strings.HasPrefix(notices.Text(), "node3 was removed") {
			require.True(t, notices.Scan(), "expected the notice of the removal")
		}
	}
	runDev([]string{"node", "drain", "node3"}, []string{"node", "remove", "node3"})
	for range 2 {
		runDev([]string{"status"})
	}
}
