package admin

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestChangelogStartsWithThisRelease(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	heading := regexp.MustCompile(`(?m)^## .*`).Find(changelog)
	require.Equal(t, fmt.Sprintf("## %s: cluster version %d", releaseNumber, cluster.SupportedVersion), string(heading))
}
