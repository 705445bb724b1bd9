package clients

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMovedNullVersionMarkerOmitsNoVersion(test *testing.T) {
	test.Parallel()
	t := newTarget(test, sharedCluster.GetNode(0).GetEndpoint())
	t.createBucket()
	putVersion := func(status string) {
		t.requireStatus(200, "PUT", "?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
		t.requireStatus(200, "PUT", "/key", "data")
	}
	listVersionIDs := func(query string) []string {
		_, page := t.requireStatus(200, "GET", "?versions"+query, "")
		return regexp.MustCompile("<VersionId>[^<]*").FindAllString(page, -1)
	}
	for _, status := range []string{"Enabled", "Suspended", "Enabled"} {
		putVersion(status)
	}
	const marker = "&key-marker=key&version-id-marker=null"
	versionIDs := listVersionIDs("")
	require.Equal(t, "<VersionId>null", versionIDs[1])
	require.Equal(t, versionIDs[2:], listVersionIDs(marker))
	putVersion("Suspended")
	require.Equal(t, []string{versionIDs[0], versionIDs[2]}, listVersionIDs(marker))
}
