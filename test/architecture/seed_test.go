package architecture

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPropertyTestsHaveAFixedSeed(t *testing.T) {
	const rapidPath = "pgregory.net/rapid"
	output, err := exec.Command("go", "list", "-f", "{{.ImportPath}} {{.TestImports}} {{.XTestImports}}", modulePrefix+"...").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), rapidPath)
	for line := range strings.Lines(string(output)) {
		if strings.Contains(line, rapidPath) {
			assert.Contains(t, line, modulePrefix+"internal/testutil/testseed")
		}
	}
}
