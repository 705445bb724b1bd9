package knownissues

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

func listFiles(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	return paths
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestReadmeLinksEveryTestOfAKnownIssue(t *testing.T) {
	_, section, hasSection := strings.Cut(readText(t, repositoryRoot+"/README.md"), "\n## Known issues\n")
	require.True(t, hasSection)
	section, _, _ = strings.Cut(section, "\n## ")
	// The links of that page are relative to docs.
	section += strings.ReplaceAll(readText(t, repositoryRoot+"/docs/known-issues.md"), "](../", "](")
	const link = `\[[^\]]+\]\(([^)]+(?:\.py|_test\.go))\)`
	var linkedFiles []string
	for line := range strings.Lines(section) {
		if !strings.HasPrefix(line, "- ") {
			continue
		}
		assert.Regexp(t, ` (Test: `+link+`(, `+link+`)*|No test: .+)\.\n?$`, line)
		for _, match := range regexp.MustCompile(link).FindAllStringSubmatch(line, -1) {
			linkedFiles = append(linkedFiles, match[1])
		}
	}
	assert.ElementsMatch(t, listKnownIssueTests(t), linkedFiles, "the files (A) and the links (B)")
}

// listKnownIssueTests returns the paths of the scripts and the Go files, relative to repositoryRoot.
func listKnownIssueTests(t *testing.T) []string {
	repository := os.DirFS(repositoryRoot)
	paths, err := fs.Glob(repository, "test/knownissues/*.py")
	require.NoError(t, err)
	testPattern, markPattern := regexp.MustCompile(`(?m)^func TestKnownIssue`), regexp.MustCompile(`ExpectFailure\(t,`)
	for _, directory := range []string{"cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source := readText(t, filepath.Join(repositoryRoot, path))
			isKnownIssue := testPattern.MatchString(source)
			assert.Equal(t, isKnownIssue, markPattern.MatchString(source), "%s must have both a TestKnownIssue and an ExpectFailure, or neither", path)
			if isKnownIssue {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}

func TestEveryHarnessModuleIsImported(t *testing.T) {
	var sources strings.Builder
	for _, path := range append(listFiles(t, "*.py"), listFiles(t, "harness/*.py")...) {
		sources.WriteString(readText(t, path))
	}
	for _, path := range listFiles(t, "harness/[a-z]*.py") {
		module := "harness." + strings.TrimSuffix(filepath.Base(path), ".py")
		assert.True(t, strings.Contains(sources.String(), "from "+module+" import"), "no script needs %s", path)
	}
}
