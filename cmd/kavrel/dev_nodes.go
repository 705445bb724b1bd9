package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	// devWipeTimeout is how long the wipe command waits for a healed cluster.
	devWipeTimeout        = 15 * time.Second
	devInputRetryInterval = 250 * time.Millisecond
)

// superviseDevNodes executes the commands from standard input until ctx ends. A node that exits stays down.
func superviseDevNodes(ctx context.Context, t *terminal, local *localcluster.Cluster) {
	// Otherwise a read would suspend a `kavrel dev` that runs as a background job of a terminal.
	signal.Ignore(syscall.SIGTTIN)
	lines := make(chan string)
	inputErrors := make(chan error, 1)
	go func() { inputErrors <- readDevCommands(ctx, t.stdin, lines) }()
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case line := <-lines:
			if err := runDevNodeCommand(ctx, t, local, strings.Fields(line)); err != nil {
				t.printNotice("Error: %v", err)
			}
		case err := <-inputErrors:
			if errors.Is(err, bufio.ErrTooLong) {
				t.printNotice("Error: a line of standard input exceeds %d bytes, so no further command is read", bufio.MaxScanTokenSize)
			}
		case <-ticks:
			reportRemovedDevNodes(t, local)
			for _, node := range local.ListNodes() {
				if node.CheckCrash() != nil && !node.IsRemoved() {
					t.printNotice("%[1]s exited and stays down until you type `start %[1]s`; its log is %[2]s", node.Name, node.LogPath)
					node.Kill()
				}
			}
		}
	}
}

// reportRemovedDevNodes reports each exit of a removed node once, after which it no longer counts as a crash.
func reportRemovedDevNodes(t *terminal, local *localcluster.Cluster) {
	for _, node := range local.ListNodes() {
		if node.IsRemoved() {
			t.printNotice("%[1]s was removed from the cluster, so use another node than %[2]s; `wipe %[1]s` adds it as a new node", node.Name, node.GetEndpoint())
			node.Kill()
		}
	}
}

// readDevCommands sends each line of input to lines, until input or ctx ends.
func readDevCommands(ctx context.Context, input io.Reader, lines chan<- string) error {
	for ctx.Err() == nil {
		scanner := bufio.NewScanner(input)
		for scanner.Scan() {
			select {
			case lines <- scanner.Text():
			case <-ctx.Done():
				return nil
			}
		}
		// A terminal returns EIO to a background job, which `fg` can bring to the foreground later.
		if err := scanner.Err(); !errors.Is(err, syscall.EIO) {
			return err
		}
		async.Sleep(ctx, devInputRetryInterval)
	}
	return nil
}

func runDevNodeCommand(ctx context.Context, t *terminal, local *localcluster.Cluster, words []string) error {
	if len(words) == 0 {
		return nil
	}
	if len(words) != 2 || !slices.Contains([]string{"stop", "start", "wipe"}, words[0]) {
		return fmt.Errorf("unknown command %q, expected stop NODE, start NODE or wipe NODE", strings.Join(words, " "))
	}
	nodes := local.ListNodes()
	index := slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.Name == words[1] })
	if index < 0 {
		return fmt.Errorf("unknown node %q, expected %s to %s", words[1], nodes[0].Name, nodes[len(nodes)-1].Name)
	}
	node := nodes[index]
	ctx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	switch words[0] {
	case "stop":
		if err := node.Stop(); err != nil {
			return err
		}
		t.printNotice("%s is stopped", node.Name)
		return nil
	case "wipe":
		if err := wipeDevNode(ctx, local, node); err != nil {
			return fmt.Errorf("wipe %s: %w", node.Name, err)
		}
		t.printNotice("%s is wiped, and rebuilds from its peers", node.Name)
	}
	if err := node.Start(ctx); err != nil {
		return err
	}
	t.printNotice("%s is running", node.Name)
	return nil
}

// wipeDevNode deletes the node's data only if a majority of each group has all of it on other nodes.
func wipeDevNode(ctx context.Context, local *localcluster.Cluster, node *localcluster.Node) error {
	if nodeCount := len(local.ListNodes()); nodeCount < placement.ShardVoterCount {
		return fmt.Errorf("the node count is %d, expected at least %d to survive it", nodeCount, placement.ShardVoterCount)
	}
	if local.WaitHealed(ctx, devWipeTimeout) != nil {
		return errors.New("the cluster is not healed, so data could be lost; start every node and try again")
	}
	if err := node.Wipe(); err != nil {
		return err
	}
	return local.DeleteTrash()
}
