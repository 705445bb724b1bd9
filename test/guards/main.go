// Command guards shows that the tests notice the removal of each guard of the invariants.
//
// For each guard it runs a named test on the unmodified source, where it must pass, and then with the guard replaced
// through `go test -overlay`, where it must fail. It changes no file of the module. Run it in the module's root:
//
//	go run ./test/guards [-count N] [INVARIANT]...
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	testTimeout  = "5m"
	coresPerTest = 2
	// Each guard adds a copy of all dependent packages to the build cache. Without debug information it is smaller.
	compilerFlags = "-gcflags=github.com/kavrel/...=-dwarf=false"
	// maxOutputLength bounds the output of a test in the reason of a failure, in characters.
	maxOutputLength = 3000
)

var runCount = flag.Int("count", 1, "number of runs of each test with and without its guard; every run must have the expected outcome")

// guard is a piece of source text without which an invariant does not hold.
type guard struct {
	invariant, description string
	// original occurs exactly once in the file at path, which is relative to the module's root.
	path, original, replacement string
	test                        testName
}

// testName names a top-level test, or one of its subtests as `go test -run` does.
type testName struct{ directory, name string }

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	guards := listGuards()
	if invariants := flag.Args(); len(invariants) > 0 {
		guards = slices.DeleteFunc(guards, func(g guard) bool { return !slices.Contains(invariants, g.invariant) })
	}
	if err := checkGuards(ctx, guards); err != nil {
		fmt.Fprintln(os.Stderr, "guards:", err)
		os.Exit(1)
	}
	fmt.Printf("each of %d guards has a test that passes with it and fails without it\n", len(guards))
}

func checkGuards(ctx context.Context, guards []guard) error {
	if len(guards) == 0 {
		return errors.New("no guard is selected; expected arguments such as I1 or P2")
	}
	if *runCount < 1 {
		return fmt.Errorf("-count is %d, expected at least 1", *runCount)
	}
	cacheDirectory, err := os.MkdirTemp("", "kavrel-guards-cache-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(cacheDirectory)
	// No later build can use the packages that were compiled without a guard.
	if err := os.Setenv("GOCACHE", cacheDirectory); err != nil {
		return err
	}
	// Otherwise each of the first tests would compile all dependencies.
	if output, err := newGoCommand(ctx, nil, "list", "-export", "-deps", "-test", "./...").CombinedOutput(); err != nil {
		return fmt.Errorf("compile the module: %w: %s", err, output)
	}
	requirePass := map[testName]func() error{}
	for _, g := range guards {
		requirePass[g.test] = sync.OnceValue(func() error { return g.test.requireOutcome(ctx, "PASS") })
	}
	var failureCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(max(runtime.NumCPU()/coresPerTest, 1))
	for _, g := range guards {
		group.Go(func() error {
			status, reason := "ok  ", ""
			if err := g.check(ctx, requirePass[g.test]); err != nil {
				failureCount.Add(1)
				status, reason = "FAIL", "\n    "+strings.Join(strings.Fields(err.Error()), " ")
			}
			fmt.Printf("%s %s %-62s %s%s\n", status, g.invariant, g.description, g.test.name, reason)
			return nil
		})
	}
	if err := group.Wait(); err != nil || failureCount.Load() == 0 {
		return err
	}
	return fmt.Errorf("%d of %d guards failed", failureCount.Load(), len(guards))
}

func (g guard) check(ctx context.Context, requirePass func() error) error {
	directory, err := os.MkdirTemp("", "kavrel-guard-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := g.writeOverlay(directory)
	if err != nil {
		return err
	}
	if err := requirePass(); err != nil {
		return fmt.Errorf("with the guard: %w", err)
	}
	if err := g.test.requireOutcome(ctx, "FAIL", "-overlay="+overlayPath); err != nil {
		return fmt.Errorf("without the guard: %w", err)
	}
	return nil
}

// buildModifiedSource returns the guard's file under root without the guard.
func (g guard) buildModifiedSource(root string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(root, g.path))
	if err != nil {
		return nil, err
	}
	if count := bytes.Count(source, []byte(g.original)); count != 1 {
		return nil, fmt.Errorf("%s contains %q %d times, expected once; update test/guards/guards.go", g.path, g.original, count)
	}
	return bytes.Replace(source, []byte(g.original), []byte(g.replacement), 1), nil
}

func (g guard) writeOverlay(directory string) (overlayPath string, err error) {
	source, err := g.buildModifiedSource(".")
	if err != nil {
		return "", err
	}
	overlayPath, sourcePath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "modified.go")
	replacedPath, pathErr := filepath.Abs(g.path)
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {replacedPath: sourcePath}})
	return overlayPath, errors.Join(err, pathErr, os.WriteFile(sourcePath, source, 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

// newGoCommand passes buildFlags in GOFLAGS, which also reaches the builds with which a test makes its server.
func newGoCommand(ctx context.Context, buildFlags []string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Env = append(os.Environ(), strings.Join(append([]string{"GOFLAGS=" + os.Getenv("GOFLAGS"), compilerFlags}, buildFlags...), " "))
	return command
}

// requireOutcome runs the test and requires its own result line, so a compile error or a timeout is neither outcome.
// Each run has a process of its own, because a test without its guard may panic.
func (n testName) requireOutcome(ctx context.Context, outcome string, flags ...string) error {
	directory, err := os.MkdirTemp("", "kavrel-guard-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binaryPath := filepath.Join(directory, "guard.test")
	build := newGoCommand(ctx, flags, "test", "-c", "-vet=off", "-ldflags=-s", "-o", binaryPath, "./"+n.directory)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("compile %s: %w: %.*s", n.directory, err, maxOutputLength, output)
	}
	for index := range *runCount {
		command := exec.CommandContext(ctx, binaryPath, "-test.v", "-test.timeout="+testTimeout, "-test.run=^"+strings.ReplaceAll(n.name, "/", "$/^")+"$")
		command.Dir, command.Env = n.directory, build.Env
		if output, err := command.CombinedOutput(); !bytes.Contains(output, []byte("--- "+outcome+": "+n.name+" ")) {
			return errors.Join(fmt.Errorf("expected %s in run %d; the output starts with: %.*s", outcome, index+1, maxOutputLength, output), err)
		}
	}
	return nil
}
