package operations

import (
	"crypto/rand"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildServiceCommand interprets deploy/kavrel.service as systemd 249 does, with its directories under root.
func buildServiceCommand(t *testing.T, root string, secrets map[string]string) *exec.Cmd {
	unit := string(requireResult(os.ReadFile("../../deploy/kavrel.service"))(t))
	unit = strings.NewReplacer("\\\n", " ", "%S", root+"/state", "%t", root+"/run", "${CREDENTIALS_DIRECTORY}", root).Replace(unit)
	require.NotContains(t, unit, "%", "systemd 249 may lack this specifier")
	command := exec.Command(binaryPath)
	for line := range strings.Lines(unit) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), "="); name {
		case "ExecStart":
			command.Args = strings.Fields(value)
		case "Environment":
			command.Env = append(command.Env, strings.Fields(value)...)
		case "LoadCredential":
			credential, source, _ := strings.Cut(value, ":")
			require.NoError(t, os.WriteFile(filepath.Join(root, credential), []byte(secrets[source]), 0o600))
		}
	}
	return command
}

func TestServiceUnitPassesTheSecretsOnSystemd249(t *testing.T) {
	t.Parallel()
	i := newInstallation(t)
	command := buildServiceCommand(t, i.directory, map[string]string{
		"/etc/kavrel/cluster-secret": rand.Text() + rand.Text(), "/etc/kavrel/access-key": "root", "/etc/kavrel/secret-key": i.secretKey,
	})
	command.Env = slices.Concat(command.Env, i.listAddressVariables(1), []string{"KAVREL_JOIN=" + i.subnet + "1:11000"})
	i.startCommand(1, command)
	i.runCommand("cluster init --nodes 1 --shards 1")
}

func listPaths(t *testing.T, root string) (paths []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			paths = append(paths, path+" "+requireResult(entry.Info())(t).ModTime().String())
		}
		return err
	}))
	return paths
}

func TestRepeatedServerCommandChangesNoFile(t *testing.T) {
	t.Parallel()
	i := newInstallation(t)
	i.environment = append(i.environment, "KAVREL_JOIN="+i.subnet+"1:11000")
	i.startServer(1, "node1")
	i.runCommand("cluster init --nodes 1 --shards 1")
	first := i.servers[1]
	require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
	requireResult(syscall.Wait4(first.Process.Pid, nil, syscall.WUNTRACED, nil))(t)
	expectedPaths := listPaths(t, i.directory)

	second := exec.Command(binaryPath, "server")
	second.Env = first.Env
	output, err := second.CombinedOutput()
	require.Equal(t, expectedPaths, listPaths(t, i.directory))
	require.Error(t, err)
	require.Contains(t, string(output), "another kavrel server uses it")

	require.NoError(t, first.Process.Signal(syscall.SIGCONT))
	i.runCommand("bucket create " + bucketName)
	require.NoError(t, first.Process.Signal(syscall.SIGTERM))
	i.requireExit(1, 0, "")
}
