package localcluster

import (
	"context"
	"fmt"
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
