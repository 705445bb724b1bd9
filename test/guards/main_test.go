package main

import (
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const moduleRoot = "../.."

func TestEachReplacementAppliesAndNamesAnExistingTest(t *testing.T) {
	for _, g := range listGuards() {
		source, err := g.buildModifiedSource(moduleRoot)
		require.NoError(t, err, g.description)
		_, err = parser.ParseFile(token.NewFileSet(), g.path, source, parser.SkipObjectResolution)
		require.NoError(t, err, g.description)

		function, _, _ := strings.Cut(g.test.name, "/")
		paths, err := filepath.Glob(filepath.Join(moduleRoot, g.test.directory, "*_test.go"))
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(paths, func(path string) bool {
			content, err := os.ReadFile(path)
			return err == nil && strings.Contains(string(content), "func "+function+"(")
		}), "%s has no %s", g.test.directory, function)
	}
}

func TestEachInvariantHasAGuard(t *testing.T) {
	for number := 1; number <= 9; number++ {
		require.True(t, slices.ContainsFunc(listGuards(), func(g guard) bool { return g.invariant == fmt.Sprint("I", number) }), "I%d", number)
	}
}
