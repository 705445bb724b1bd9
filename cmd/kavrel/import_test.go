package main

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

func TestImportReportsEachSettingAndKeepsTheUpgradeHold(t *testing.T) {
	c := startTestCluster(t, 1)
	exportPath := filepath.Join(t.TempDir(), "export.json")
	c.runCommand("cluster export " + exportPath)
	require.Contains(t, c.runCommand("cluster import --dry-run "+exportPath), "The cluster has every")

	c.runCommand("config set hold-upgrade true")
	c.runCommand("config set replace-after 1h")
	plan := c.runCommand("cluster import --dry-run " + exportPath)
	require.NotContains(t, plan, "The cluster has every")
	require.Regexp(t, `replace-after +replace 1h0m0s with 5m0s`, plan)
	require.Regexp(t, `hold-upgrade +keep true`, plan)
	c.runCommand("cluster import --yes " + exportPath)
	require.Equal(t, "true\n", c.runCommand("config get hold-upgrade"))
	require.Equal(t, "5m0s\n", c.runCommand("config get replace-after"))
}

func TestImportReportsAnotherBucketOfTheSameName(t *testing.T) {
	c := startTestCluster(t, 1)
	exportPath := filepath.Join(t.TempDir(), "export.json")
	c.runCommand("bucket create recreated")
	c.runCommand("cluster export " + exportPath)
	request, err := http.NewRequest(http.MethodDelete, c.askedNode.GetEndpoint()+"/recreated", nil)
	require.NoError(t, err)
	signer := sigv4.Signer{AccessKeyID: c.getRootKey().AccessKey, Secret: c.getRootKey().SecretKey}
	require.NoError(t, signer.Sign(request, sigv4.HashPayload(nil), time.Now()))
	code, _ := c.readResponse(http.DefaultClient.Do(request))
	require.Equal(t, http.StatusNoContent, code)
	c.runCommand("bucket create recreated")

	require.Regexp(t, `recreated +keep; it is another bucket`, c.runCommand("cluster import --dry-run "+exportPath))
	require.Contains(t, c.runCommand("cluster import --yes "+exportPath), "still differ from the export: 1 bucket")
}

func TestImportReadsAFileWithAByteOrderMark(t *testing.T) {
	c := startTestCluster(t, 1)
	exportPath := filepath.Join(t.TempDir(), "export.json")
	c.runCommand("cluster export " + exportPath)
	content, err := os.ReadFile(exportPath)
	require.NoError(t, err)
	for _, format := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		encoded, err := format.NewEncoder().Bytes(content)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(exportPath, encoded, 0o600))
		require.Contains(t, c.runCommand("cluster import --dry-run "+exportPath), "The cluster has every")
	}
}

func TestImportRestoresARevokedKeyOnlyIfItIsNamed(t *testing.T) {
	c := startTestCluster(t, 1)
	exportPath := filepath.Join(t.TempDir(), "export.json")
	id := regexp.MustCompile(`KV[A-Z0-9]{18}`).FindString(c.runCommand("key create leaked"))
	c.runCommand("cluster export " + exportPath)
	c.runCommand("key revoke --yes " + id)

	require.Regexp(t, id+` leaked +skip; this cluster has REVOKED it`, c.runCommand("cluster import --dry-run --restore-keys all "+exportPath))
	c.runCommand("cluster import --yes --restore-keys all " + exportPath)
	require.NotContains(t, c.runCommand("key list"), id)
	c.runCommand("cluster import --yes --restore-keys " + id + " " + exportPath)
	require.Contains(t, c.runCommand("key list"), id)
}

func TestPurgeRefusesABucketThatIsNotOrphaned(t *testing.T) {
	c := startTestCluster(t, 1)
	require.JSONEq(t, "[]", c.runCommand("bucket list-orphaned --json"))
	c.requireFailure("bucket purge-orphaned --yes 1", "no orphaned bucket has the ID")
}
