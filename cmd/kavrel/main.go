// Command kavrel runs and operates a Kavrel object store.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/kavrel/kavrel/internal/admin"
	"github.com/kavrel/kavrel/internal/base/decimalflag"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
)

const (
	exitFailure = 1
	exitUsage   = 2
	// exitRemoved tells a service manager not to restart the node.
	exitRemoved = 3
)

type commandLine struct {
	JSON bool `name:"json" help:"Print the result as JSON. Progress and errors stay on standard error."`

	Dev         devCommand          `cmd:"" help:"Run a cluster on this machine."`
	Server      serverCommand       `cmd:"" help:"Run one node."`
	Status      statusCommand       `cmd:"" help:"Show what is lost, at risk or healing."`
	Console     consoleCommand      `cmd:"" help:"Print a link that logs in to the web console."`
	WaitHealed  waitHealedCommand   `cmd:"" help:"Wait until every replica is complete."`
	Verify      verifyCommand       `cmd:"" help:"Reread and rehash every copy."`
	Cluster     clusterCommands     `cmd:"" help:"Create, export, import or recover the cluster."`
	Node        nodeCommands        `cmd:"" help:"List, stop, drain and remove nodes."`
	Disk        diskCommands        `cmd:"" help:"List and drain body disks."`
	Bucket      bucketCommands      `cmd:"" help:"Create and list buckets; save and restore their attributes."`
	Key         keyCommands         `cmd:"" help:"Create, list and revoke access keys."`
	Webhook     webhookCommands     `cmd:"" help:"Add, list and remove the targets of bucket notifications."`
	Remote      remoteCommands      `cmd:"" help:"Add, list and remove other clusters and S3 stores."`
	Replication replicationCommands `cmd:"" help:"Replicate a bucket to a second site."`
	Object      objectCommands      `cmd:"" help:"Locate objects, and list or write off damaged ones."`
	Shard       shardCommands       `cmd:"" help:"List and split the shards."`
	Unproven    unprovenCommands    `cmd:"" help:"List or discard the writes that only former replicas have."`
	Config      configCommands      `cmd:"" help:"Show and change the settings of the running cluster."`
	Debug       debugCommands       `cmd:"" help:"Fetch runtime profiles."`
	Version     versionCommand      `cmd:"" help:"Show the version of this binary."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal then has its default effect and ends a stop that hangs.
	context.AfterFunc(ctx, stop)
	os.Exit(runCommandLine(ctx, os.Args[1:], &terminal{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}))
}

func newParser(commands *commandLine, t *terminal) *kong.Kong {
	return kong.Must(commands,
		kong.Name("kavrel"),
		kong.Description("An S3-compatible object store that repairs lost copies automatically. To try it, run `kavrel dev`."),
		kong.DefaultEnvars("KAVREL"),
		kong.OptionFunc(decimalflag.RegisterMappers),
		kong.Writers(t.stdout, t.stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}))
}

// runCommandLine returns the exit status.
func runCommandLine(ctx context.Context, arguments []string, t *terminal) int {
	var commands commandLine
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parsed, err := newParser(&commands, t).Parse(arguments)
	if err = cmp.Or(checkPunctuation(arguments), err); err != nil {
		commandPath := "kavrel"
		if parseError, isParseError := errors.AsType[*kong.ParseError](err); isParseError && parseError.Context.Selected() != nil {
			commandPath = parseError.Context.Selected().FullPath()
		}
		t.printNotice("kavrel: %v\nRun `%s --help` for usage.", err, commandPath)
		return exitUsage
	}
	t.isJSON = commands.JSON
	parsed.BindTo(ctx, (*context.Context)(nil))
	if err := parsed.Run(t); err != nil {
		t.printNotice("kavrel: %v", err)
		if errors.Is(err, control.ErrNodeRemoved) || errors.Is(err, node.ErrDuplicateNode) {
			return exitRemoved
		}
		return exitFailure
	}
	return 0
}

type versionCommand struct{}

func (*versionCommand) Help() string {
	return formatHelp("`kavrel node list` shows the version of each running node.", "kavrel version --json")
}

func (*versionCommand) Run(t *terminal) error {
	version := struct {
		Release        string `json:"version"`
		ClusterVersion int    `json:"cluster_version"`
		Go             string `json:"go"`
		Platform       string `json:"platform"`
	}{admin.GetRelease(), cluster.SupportedVersion, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	return t.printMessage(version, "kavrel %s, cluster version %d, %s %s", version.Release, version.ClusterVersion, version.Go, version.Platform)
}

// formatHelp returns the long help of a command.
func formatHelp(description string, examples ...string) string {
	help := description + "\n\nExample:\n"
	for _, example := range examples {
		help += fmt.Sprintf("\n\t%s", example)
	}
	return help
}
