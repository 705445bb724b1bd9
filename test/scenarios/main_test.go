package scenarios

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// resultLinePattern matches the last line of a test binary's output, which `go test -json` prefixes with ^V, and the warning of -skip.
var resultLinePattern = regexp.MustCompile(`(?m)^(testing: warning: no tests to run\n)?\x16?(PASS|FAIL)\n\z`)

// TestMain runs the tests in parallel, each in its own process, because calls of simcluster.Run must not overlap.
// With -run, -list or -cover, it runs them in this process.
func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.run").Value.String() != "" || flag.Lookup("test.list").Value.String() != "" || testing.CoverMode() != "" {
		os.Exit(m.Run())
	}
	if err := runTestProcesses(); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func runTestProcesses() error {
	names, err := exec.Command(os.Args[0], "-test.list=^Test").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	var processes errgroup.Group
	processes.SetLimit(runtime.GOMAXPROCS(0))
	for name := range strings.FieldsSeq(string(names)) {
		processes.Go(func() error {
			command := exec.Command(os.Args[0], os.Args[1:]...)
			command.Args = append(command.Args, "-test.run=^"+name+"$", "-test.testlogfile=")
			command.Env = append(os.Environ(), "GOMAXPROCS=2")
			output, err := command.CombinedOutput()
			fmt.Printf("%s", resultLinePattern.ReplaceAll(output, nil))
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return processes.Wait()
}
