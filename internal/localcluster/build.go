package localcluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
)

const mainPackage = "github.com/kavrel/kavrel/cmd/kavrel"

// BuildBinary compiles the kavrel command into outputDirectory and returns the executable's path.
// The working directory must be inside the Kavrel module. buildFlags, such as -race, are passed to `go build`.
func BuildBinary(ctx context.Context, outputDirectory string, buildFlags ...string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(outputDirectory, "kavrel"))
	if err != nil {
		return "", fmt.Errorf("resolve output directory %s: %w", outputDirectory, err)
	}
	arguments := slices.Concat([]string{"build", "-o", binary}, buildFlags, []string{mainPackage})
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w: %s", mainPackage, err, output)
	}
	return binary, nil
}
