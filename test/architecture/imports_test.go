// Package architecture checks the module's imports against the package table of docs/architecture.md.
package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	moduleRoot   = "../.."
	modulePrefix = "github.com/kavrel/kavrel/"
)

// readPackageTable returns the packages of the table in order. A name is under internal/ unless it starts with cmd/.
func readPackageTable(t *testing.T) (names []string) {
	document, err := os.ReadFile(path.Join(moduleRoot, "docs/architecture.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	quotedName := regexp.MustCompile("`([^`]+)`")
	for _, cell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(section, -1) {
		for _, match := range quotedName.FindAllStringSubmatch(cell, -1) {
			name := match[1]
			if !strings.HasPrefix(name, "cmd/") {
				name = "internal/" + name
			}
			names = append(names, name)
		}
	}
	return names
}

// readImports maps each package under cmd and internal to the module's packages that it imports.
// It reads the files of every platform, and no test file.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	for _, root := range []string{"cmd", "internal"} {
		require.NoError(t, fs.WalkDir(os.DirFS(moduleRoot), root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path.Join(moduleRoot, name), nil, parser.ImportsOnly)
			if err != nil {
				return err
			}
			imported := imports[path.Dir(name)]
			for _, spec := range file.Imports {
				if target, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isInModule && !slices.Contains(imported, target) {
					imported = append(imported, target)
				}
			}
			imports[path.Dir(name)] = imported
			return nil
		}))
	}
	return imports
}

// isMatch reports whether pattern is name, or ends in /... and name is under that directory.
func isMatch(pattern, name string) bool {
	directory, isWildcard := strings.CutSuffix(pattern, "...")
	return pattern == name || isWildcard && strings.HasPrefix(name, directory)
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	table, imports := readPackageTable(t), readImports(t)
	findIndex := func(name string) int {
		return slices.IndexFunc(table, func(pattern string) bool { return isMatch(pattern, name) })
	}
	isUsed := make([]bool, len(table))
	for name, imported := range imports {
		index := findIndex(name)
		require.NotEqual(t, -1, index, "the table lacks %s", name)
		isUsed[index] = true
		for _, target := range imported {
			assert.LessOrEqual(t, index, findIndex(target), "%s imports %s, which does not follow it in the table", name, target)
		}
	}
	for index, pattern := range table {
		assert.True(t, isUsed[index], "the table lists %s, which does not exist", pattern)
	}
}

func TestS3FrontEndImportsOnlySharedPackages(t *testing.T) {
	for _, name := range readImports(t)["internal/s3/s3api"] {
		assert.Regexp(t, `^internal/(s3|model|base)/`, name)
	}
}
