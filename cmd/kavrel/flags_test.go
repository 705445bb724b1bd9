package main

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
)

func newSilentParser(commands *commandLine) *kong.Kong {
	return newParser(commands, &terminal{stdout: io.Discard, stderr: io.Discard})
}

func TestByteSize(t *testing.T) {
	for text, expected := range map[string]byteSize{
		"400MB": 400e6, "400 MiB": 400 << 20, "400mib/s": 400 << 20, " 1.5G ": 1.5e9, "2Gi": 2 << 30, "4096": 4096, "400MB/S": 400e6,
	} {
		var size byteSize
		require.NoError(t, size.UnmarshalText([]byte(text)), text)
		require.Equal(t, expected, size, text)
	}
	for _, text := range []string{"", "MB", "-1MB", "1,5GB", "400Mbit", "400Mbps", "9EiB", "1e3", "400Mb/s", "1 Gib", "0.5", "1.5 B/s"} {
		require.Error(t, new(byteSize).UnmarshalText([]byte(text)), text)
	}
}

func TestDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{"90s": 90 * time.Second, "1h 30m": 90 * time.Minute, "30D": 720 * time.Hour, "0": 0} {
		var value duration
		require.NoError(t, value.UnmarshalText([]byte(text)), text)
		require.EqualValues(t, expected, value, text)
	}
	for _, text := range []string{"", "10", "-1s", "d", "-1d", "999999d", "6M", "6 M\n", "1 30m"} {
		require.Error(t, new(duration).UnmarshalText([]byte(text)), text)
	}
}

func FuzzUnits(f *testing.F) {
	for _, seed := range []string{"400 MiB/s", "8EiB", "65535d", "1h30m"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size byteSize
		var value duration
		if size.UnmarshalText([]byte(text)) == nil {
			require.GreaterOrEqual(t, size, byteSize(0))
		}
		if value.UnmarshalText([]byte(text)) == nil {
			require.GreaterOrEqual(t, value, duration(0))
		}
	})
}

func TestEveryFlagHasAVariableAndEveryExampleParses(t *testing.T) {
	for _, command := range newSilentParser(&commandLine{}).Model.Leaves(true) {
		for _, flag := range command.Flags {
			require.Equal(t, []string{"KAVREL_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))}, flag.Envs)
		}
		_, examples, hasExamples := strings.Cut(command.Detail, "Example:\n\n")
		require.True(t, hasExamples, command.FullPath())
		for example := range strings.SplitSeq(strings.ReplaceAll(examples, "\\\n", ""), "\n") {
			example, _, _ = strings.Cut(example, " |")
			example, _, _ = strings.Cut(example, " &&")
			parsed, err := newSilentParser(&commandLine{}).Parse(strings.Fields(example)[1:])
			require.NoError(t, err, example)
			require.Equal(t, command.FullPath(), parsed.Selected().FullPath())
		}
	}
}

func setSecrets(t *testing.T) {
	t.Setenv("KAVREL_ACCESS_KEY", "root")
	t.Setenv("KAVREL_SECRET_KEY", "root-secret")
	t.Setenv("KAVREL_CLUSTER_SECRET", strings.Repeat("c", minClusterSecretLength))
}

func parseServerConfig(t *testing.T, arguments ...string) (node.Config, error) {
	var commands commandLine
	_, err := newSilentParser(&commands).Parse(append([]string{"server", "--data-dir", "data"}, arguments...))
	require.NoError(t, err)
	return commands.Server.buildConfig()
}

func writeSecretFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestServerConfig(t *testing.T) {
	setSecrets(t)
	t.Setenv("KAVREL_JOIN", "a:1, b:2")
	t.Setenv("KAVREL_PREVIOUS_SECRET_KEY", "old-secret\n")
	t.Setenv("KAVREL_PREVIOUS_CLUSTER_SECRET", strings.Repeat("p", minClusterSecretLength))
	config, err := parseServerConfig(t, "--peer-addr", "0.0.0.0:7000", "--secret-key-file", writeSecretFile(t, "\ufefffile-secret\r\n"))
	require.NoError(t, err)
	require.Equal(t, []cluster.AccessKey{{Name: "root", ID: "root", Secret: "file-secret"}, {Name: "root", ID: "root", Secret: "old-secret"}}, config.RootKeys)
	require.Equal(t, "cp", string([]byte{config.ClusterSecrets[0][0], config.ClusterSecrets[1][0]}))
	require.Equal(t, []string{"a:1", "b:2"}, config.JoinAddresses)
	require.Equal(t, config.Name+":7000", config.AdvertiseAddress)
	require.EqualValues(t, 2<<30, config.MemoryBytes)

	config, err = parseServerConfig(t, "--peer-addr", ":7000", "--join", "127.0.0.1:7001")
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7000", config.AdvertiseAddress)
}

func TestListsAndNumbersMeanWhatWasTyped(t *testing.T) {
	setSecrets(t)
	t.Setenv("KAVREL_S3_DOMAIN", "s3.example.com, S3.example.org.\r\n")
	config, err := parseServerConfig(t, "--body-dir", "/mnt/disk 1 , /mnt/pci-0:1\r", "--join", "[::1]:1, b:2", "--join", "c:3")
	require.NoError(t, err)
	require.Equal(t, []string{"s3.example.com", "S3.example.org."}, config.S3Domains)
	require.Equal(t, []string{"/mnt/disk 1", "/mnt/pci-0:1"}, config.BodyDirectories)
	require.Equal(t, []string{"[::1]:1", "b:2", "c:3"}, config.JoinAddresses)
	misreadDirectory := filepath.Join(t.TempDir(), "disk ")
	require.NoError(t, os.Mkdir(misreadDirectory, 0o700))
	for flag, values := range map[string][]string{
		"--body-dir": {misreadDirectory, "/a /b", "/a;/b", "/a:/b", "/a\n/b", "/a\u00a0/b", "./a ./b", `"/a","/b"`, "/a,~/b", "$HOME/a", "\ufeff/a"},
		"--data-dir": {"/a,/b"}, "--runtime-dir": {"~/run"}, "--join": {"a b:1", "a;b:1"},
		"--s3-domain": {"a.com b.com", "a.com;b.com", "https://a.com", "a.com:9000", "*.a.com", "fotó.com"},
	} {
		for _, value := range values {
			_, err := parseServerConfig(t, flag, value)
			require.ErrorContains(t, err, flag+" is", "%q", value)
		}
	}

	var commands commandLine
	_, err = newSilentParser(&commands).Parse(strings.Fields("cluster init --nodes 010 --shards 0720"))
	require.NoError(t, err)
	require.Equal(t, []int{10, 720}, []int{commands.Cluster.Init.Nodes, commands.Cluster.Init.Shards})
}

func TestServerRefusesInvalidFlags(t *testing.T) {
	setSecrets(t)
	for expected, arguments := range map[string][]string{
		"at least 128 MiB":      {"--memory", "128MB"},
		"--repair-rate is 0":    {"--repair-rate", "0"},
		`--join is "node1"`:     {"--join", "node1"},
		`--s3-addr is ":99999"`: {"--s3-addr", ":99999"},
		"without spaces":        {"--name", "a\x1bb"},
		"other nodes can reach": {"--advertise-addr", "0.0.0.0:7000"},
		"add a unit":            {"--repair-rate", "400"},
		"needs --join":          {"--gateway-only"},
		"expected at least 32":  {"--cluster-secret-file", writeSecretFile(t, "short")},
		"has 0 characters":      {"--secret-key-file", writeSecretFile(t, "\n")},
		"expected one line":     {"--secret-key-file", writeSecretFile(t, "first line\nsecond line")},
	} {
		_, err := parseServerConfig(t, arguments...)
		require.ErrorContains(t, err, expected)
	}
	t.Setenv("KAVREL_SECRET_KEY", "")
	_, err := parseServerConfig(t)
	require.ErrorContains(t, err, "KAVREL_SECRET_KEY is not set")
}

func TestAdminAddressBeyondLoopbackNeedsTLSOrItsFlag(t *testing.T) {
	setSecrets(t)
	for address, isLoopback := range map[string]bool{
		"127.0.0.2:1": true, "[::1]:1": true, "localhost:1": true, ":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false, "node1:1": false,
	} {
		if _, err := parseServerConfig(t, "--admin-addr", address); isLoopback {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "--admin-insecure", address)
		}
	}
	_, err := parseServerConfig(t, "--admin-addr", ":1", "--tls-cert", "a", "--tls-key", "b")
	require.NoError(t, err)
	t.Setenv("KAVREL_ADMIN_INSECURE", "true")
	_, err = parseServerConfig(t, "--admin-addr", ":1")
	require.NoError(t, err)
}

func TestDeploymentFilesExposeProbesButNotTheAdminAddress(t *testing.T) {
	setting := regexp.MustCompile(`(KAVREL_(?:ADMIN|METRICS)_\w+)(?:=|, value: ")([^\s"]+)`)
	for _, name := range []string{"Dockerfile", "kubernetes.yaml", "kavrel.env"} {
		t.Run(name, func(t *testing.T) {
			setSecrets(t)
			text, err := os.ReadFile("../../deploy/" + name)
			require.NoError(t, err)
			for _, match := range setting.FindAllStringSubmatch(string(text), -1) {
				t.Setenv(match[1], match[2])
			}
			config, err := parseServerConfig(t)
			require.NoError(t, err)
			require.Equal(t, "127.0.0.1:13000", config.AdminAddress)
			require.Regexp(t, ":13001$", config.MetricsAddress)
		})
	}
}

func TestTableEscapesControlCharacters(t *testing.T) {
	var output strings.Builder
	keys := []string{"fotó 1.jpg", "a\tb\x1b[2J", "\xff"}
	printTable(&output, "KEY", keys, func(key string) []any { return []any{key} })
	require.Equal(t, strings.Join([]string{"KEY", keys[0], strconv.Quote(keys[1]), strconv.Quote(keys[2]), ""}, "\n"), output.String())
}

func TestManualNamesEveryServerFlagAndSetting(t *testing.T) {
	manual, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	for _, command := range newSilentParser(&commandLine{}).Model.Leaves(true) {
		for _, flag := range command.Flags {
			require.True(t, command.Name != "server" || strings.Contains(string(manual), "`--"+flag.Name+"`"), flag.Name)
			if command.Name == "server" && flag.Default != "" {
				require.True(t, strings.Contains(string(manual), "| `--"+flag.Name+"` | `"+flag.Default+"` |"), "expected the default %s of --%s", flag.Default, flag.Name)
			}
		}
	}
	for _, setting := range listSettings(&adminapi.Settings{}) {
		require.True(t, strings.Contains(string(manual), "`"+setting.name+"`"), setting.name)
	}
}
