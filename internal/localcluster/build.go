package localcluster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

const mainPackage = "github.com/kavrel/kavrel/cmd/kavrel"

// BuildBinary compiles the kavrel command into outputDirectory and returns the executable's path.
// The working directory must be inside the Kavrel module.
func BuildBinary(ctx context.Context, outputDirectory string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(outputDirectory, "kavrel"))
	if err != nil {
		return "", fmt.Errorf("resolve output directory %s: %w", outputDirectory, err)
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, mainPackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w: %s", mainPackage, err, output)
	}
	return binary, nil
}

// RunWithBinary is the body of a TestMain. It builds the kavrel command in a temporary directory, which run may also
// use, and deletes that directory when run returns. After an error it prints the error and exits with status 1.
// `go test` does not cache the result, whose key would lack the server's sources.
func RunWithBinary(run func(binary string) error) {
	directory, err := os.MkdirTemp("", "kavrel-test-")
	if err == nil {
		var binary string
		if binary, err = BuildBinary(context.Background(), directory); err == nil {
			err = run(binary)
		}
		err = errors.Join(err, os.RemoveAll(directory))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	// `go test` caches only a run whose log of opened files exists.
	if path := flag.Lookup("test.testlogfile").Value.String(); path != "" {
		_ = os.Remove(path)
	}
}
