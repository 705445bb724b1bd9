package clients

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// defineSite returns a shell function that runs a command at s, and the variables with its key and endpoint.
func (s site) defineSite(name string) string {
	return fmt.Sprintf(`%[1]s_ACCESS_KEY=%[3]s %[1]s_SECRET_KEY=%[4]s %[1]s_ENDPOINT=%[5]s
%[2]s() { env KAVREL_ACCESS_KEY=%[3]s KAVREL_SECRET_KEY=%[4]s KAVREL_ADMIN_ADDR=%[6]s "$@"; }
`, strings.ToUpper(name), name, s.AccessKey, s.SecretKey, s.endpoint, s.node.AdminAddress)
}

func (t target) putVersion(key, body string) (versionID string) {
	t.Helper()
	header, _ := t.requireStatus(http.StatusOK, http.MethodPut, "/"+key, body)
	return header.Get("X-Amz-Version-Id")
}

func (t target) getBody(path string) string {
	t.Helper()
	_, body := t.requireStatus(http.StatusOK, http.MethodGet, path, "")
	return body
}

// describeVersions returns the listing of all versions, and what each shows of itself.
func (t target) describeVersions() (lines []string) {
	t.Helper()
	listing := t.getBody("?versions")
	for _, match := range regexp.MustCompile(`<Version><Key>(.*?)</Key><VersionId>(.*?)</VersionId>`).FindAllStringSubmatch(listing, -1) {
		path := "/" + match[1] + "?versionId=" + match[2]
		header, body := t.requireStatus(http.StatusOK, http.MethodGet, path, "")
		for _, name := range []string{"Date", "X-Amz-Request-Id", "X-Amz-Replication-Status", "X-Amz-Expiration"} {
			header.Del(name)
		}
		lines = append(lines, fmt.Sprintf("%s %v %x", path, header, sha256.Sum256([]byte(body))), t.getBody(path+"&tagging"))
	}
	require.NotEmpty(t, lines, listing)
	return append(lines, listing)
}

// fillHistory gives the bucket a null version, a multipart version, an empty one, tags, a lock and a delete marker.
func (s site) fillHistory() {
	s.runCommands("kavrel bucket create photos --prefix-depth 1")
	s.putVersion("2024/a", "null version")
	require.NoError(s, os.WriteFile(filepath.Join(s.directory, "video"), []byte(strings.Repeat("0123456789", 2<<20)), 0o600))
	s.runCommands(`aws s3api put-bucket-versioning --bucket photos --versioning-configuration Status=Enabled
aws s3api put-object-lock-configuration --bucket photos --object-lock-configuration ObjectLockEnabled=Enabled
aws s3 cp video s3://photos/video --metadata camera=one
aws s3api put-object --bucket photos --key empty --tagging color=red --object-lock-mode COMPLIANCE --object-lock-retain-until-date 2099-01-01`)
	s.putVersion("2024/a", "second version")
	s.putVersion("2024/b", "deleted")
	s.requireStatus(http.StatusNoContent, http.MethodDelete, "/2024/b", "")
}

func TestDocumentedFailoverAndFailbackKeepEveryVersion(t *testing.T) {
	requireProgram(t, "aws", "--version")
	t.Parallel()
	directory, blocks := t.TempDir(), readShellBlocks(t, "failover.md")
	require.Len(t, blocks, 5)
	first, second := startSite(t, directory), startSite(t, directory)
	sites := first.defineSite("first") + second.defineSite("second")
	first.fillHistory()
	first.requireStatus(http.StatusOK, http.MethodPut, "?lifecycle",
		"<LifecycleConfiguration><Rule><ID>old</ID><Filter><Prefix>tmp/</Prefix></Filter><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")

	deletedUnreplicated := first.putVersion("2024/b", "deleted later")
	first.runCommands(sites + blocks[0])
	require.Equal(t, first.describeVersions(), second.describeVersions())
	require.Equal(t, first.getBody("?lifecycle"), second.getBody("?lifecycle"))
	header, _ := second.requireStatus(http.StatusPartialContent, http.MethodHead, "/video?partNumber=2", "")
	require.Equal(t, []string{"REPLICA", "3"}, []string{header.Get("X-Amz-Replication-Status"), header.Get("X-Amz-Mp-Parts-Count")})
	const applicationWrite = ". ./application-second.env; echo promoted | aws s3 cp - s3://photos/2024/a"
	second.requireFailure(applicationWrite, "read-only replica")
	second.requireStatus(http.StatusForbidden, http.MethodDelete, "/2024/a?versionId=null", "")
	first.requireFailure("kavrel replication promote photos --yes", "at the second site")

	// The first site writes with a key that the second refuses, and then dies.
	second.runCommands(". ./replication.env; kavrel key revoke $AWS_ACCESS_KEY_ID --yes")
	unreplicated := []string{first.putVersion("2024/a", "unreplicated"), first.putVersion("only-first", "unreplicated")}
	first.requireStatus(http.StatusNoContent, http.MethodDelete, "/2024/b?versionId="+deletedUnreplicated, "")
	first.runCommands("aws s3api put-object-legal-hold --bucket photos --key video --legal-hold Status=ON")
	first.node.Kill()
	output := first.runCommands(sites + blocks[1])
	require.Regexp(t, `(?s)Complete up to 20.*Lifecycle rule "old" .* is disabled`, output)
	second.runCommands(applicationWrite, "kavrel key create first-site --bucket photos --replicate > replication.env")

	require.NoError(t, first.node.Start(t.Context()))
	first.runCommands(sites + `. ./replication.env; kavrel wait-healed
KAVREL_REMOTE_ACCESS_KEY=$AWS_ACCESS_KEY_ID KAVREL_REMOTE_SECRET_KEY=$AWS_SECRET_ACCESS_KEY kavrel remote add second --endpoint $SECOND_ENDPOINT --replace`)
	require.Eventually(t, func() bool {
		status, _ := first.tryCommand("kavrel replication status photos")
		return strings.Contains(status, "Writes   refused") && strings.Contains(status, "promoted")
	}, time.Minute, 100*time.Millisecond)
	first.requireStatus(http.StatusForbidden, http.MethodPut, "/late", "late")
	second.requireStatus(http.StatusNotFound, http.MethodGet, "/only-first", "")

	output = first.runCommands(sites + blocks[2])
	require.Contains(t, output, "extra "+unreplicated[0]+" 2024/a\nextra "+unreplicated[1]+" only-first\n")
	require.Regexp(t, "deleted "+deletedUnreplicated+" 2024/b\nchanged [0-9a-f]+ video\n", output)
	first.requireStatus(http.StatusNotFound, http.MethodGet, "/2024/b", "")
	require.Equal(t, "promoted\n", first.getBody("/2024/a"))
	first.runCommands(sites + blocks[3])
	require.Contains(t, first.runCommands("kavrel bucket import photos --remote second --prefix 2024/b"), "Copied 1 versions")
	require.Contains(t, second.getBody("/video?legal-hold"), "ON")
	deleted := first.putVersion("2024/a", "after the failback")
	first.runCommands("kavrel replication wait photos")
	require.Equal(t, "after the failback", second.getBody("/2024/a"))
	require.Equal(t, "unreplicated", second.getBody("/only-first"))
	expected := first.describeVersions()
	require.Equal(t, expected, second.describeVersions())

	for _, versionID := range []string{deleted, "null"} {
		first.requireStatus(http.StatusNoContent, http.MethodDelete, "/2024/a?versionId="+versionID, "")
	}
	first.runCommands("kavrel replication wait photos")
	require.Equal(t, "promoted\n", second.getBody("/2024/a"))
	require.Contains(t, first.runCommands(sites+blocks[4]), "Restored 2 versions")
	require.Equal(t, expected, second.describeVersions())
	require.Equal(t, expected, first.describeVersions())
}

func TestRebuiltSecondSiteIsFilledBeforeItIsComplete(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first, second := startSite(t, directory), startSite(t, directory)
	first.runCommands("kavrel bucket create photos")
	first.requireStatus(http.StatusOK, http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	first.putVersion("a", "text")
	const (
		addRemote = "KAVREL_REMOTE_ACCESS_KEY=$SECOND_ACCESS_KEY KAVREL_REMOTE_SECRET_KEY=$SECOND_SECRET_KEY kavrel remote add second --endpoint $SECOND_ENDPOINT --replace"
		add, wait = "kavrel replication add photos --remote second", "kavrel replication wait photos"
	)
	first.runCommands(second.defineSite("second")+addRemote, add, wait)
	second.runCommands("kavrel cluster export export.json")

	added := startSite(t, directory)
	first.runCommands(added.defineSite("second")+addRemote, add, wait)
	require.Equal(t, first.describeVersions(), added.describeVersions())

	imported := startSite(t, directory)
	imported.runCommands("kavrel cluster import export.json --yes")
	first.runCommands(imported.defineSite("second")+addRemote, wait)
	require.Equal(t, first.describeVersions(), imported.describeVersions())
}

func TestReplicationRefusesAWrongKeyAndUnsuitableDestinations(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first, second := startSite(t, directory), startSite(t, directory)
	const versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	addRemote := func(name string, s site, secret string) string {
		return fmt.Sprintf("KAVREL_REMOTE_ACCESS_KEY=%s KAVREL_REMOTE_SECRET_KEY=%s kavrel remote add %s --endpoint %s", s.AccessKey, secret, name, s.endpoint)
	}
	first.requireFailure(addRemote("second", second, "wrong"), "refuses the access key")
	first.requireFailure("kavrel remote add second --endpoint http://second.invalid", "needs https://")
	first.runCommands(addRemote("second", second, second.SecretKey), addRemote("self", first, first.SecretKey), "kavrel bucket create photos")
	require.NotContains(t, first.runCommands("kavrel remote list --json"), second.SecretKey)
	second.runCommands(addRemote("first", first, first.SecretKey), "kavrel bucket create photos")
	first.requireStatus(http.StatusOK, http.MethodPut, "?versioning", versioning)
	first.putVersion("a", "first")
	second.putVersion("b", "second")

	const add = "kavrel replication add photos --remote second"
	first.requireFailure("kavrel replication add photos --remote self", "loop")
	first.requireFailure(add, "does not have versioning")
	second.requireStatus(http.StatusOK, http.MethodPut, "?versioning", versioning)
	output, err := first.tryCommand(add)
	require.Error(t, err, output)
	second.runCommands(regexp.MustCompile("`(kavrel replication approve .*?)`").FindStringSubmatch(output)[1] + " --yes")

	useKey := func(flags string) {
		second.runCommands("kavrel key create " + flags + " > key.env")
		first.runCommands(". ./key.env; KAVREL_REMOTE_ACCESS_KEY=$AWS_ACCESS_KEY_ID KAVREL_REMOTE_SECRET_KEY=$AWS_SECRET_ACCESS_KEY kavrel remote add second --replace --endpoint " + second.endpoint)
	}
	for _, flags := range []string{"--configure", "--replicate --bucket other"} {
		useKey(flags)
		first.requireFailure(add, "created with --replicate")
	}
	useKey("--replicate")
	first.requireFailure(add+" --remote-bucket absent", "does not exist")
	first.runCommands(add, "kavrel replication wait photos")
	require.Equal(t, []string{"first", "second"}, []string{second.getBody("/a"), second.getBody("/b")})
	second.requireFailure("kavrel replication add photos --remote first", "loop")
	first.requireFailure("kavrel remote remove second", `bucket "photos" is replicated`)
	require.True(t, adminapi.AddRemote.IsConfidential())
	require.NotContains(t, first.node.ReadLogTail(), second.SecretKey)

	second.runCommands("kavrel bucket quota photos --bytes 1")
	require.Eventually(t, func() bool {
		first.putVersion("c", "waits for space")
		status, _ := first.tryCommand("kavrel replication status photos")
		return strings.Contains(status, "the remote is full")
	}, time.Minute, 250*time.Millisecond)
	second.runCommands("kavrel bucket quota photos --bytes 1GiB")
	first.runCommands("kavrel replication wait photos")
	require.Equal(t, first.getBody("?versions&prefix=c"), second.getBody("?versions&prefix=c"))
}

func TestDocumentedImportKeepsTheHistoryOfAnotherCluster(t *testing.T) {
	requireProgram(t, "aws", "--version")
	t.Parallel()
	old, current := startSite(t, t.TempDir()), startSite(t, t.TempDir())
	old.fillHistory()
	require.Contains(t, current.runCommands(old.defineSite("old")+readShellBlocks(t, "import.md")[0]), "finds 6 of the remote's 6 versions")
	require.Equal(t, old.describeVersions(), current.describeVersions())

	current.putVersion("2024/a", "written here")
	old.putVersion("2024/a", "written there")
	require.Contains(t, current.runCommands("kavrel bucket import photos --remote old"), "Copied 1 versions")
	require.Equal(t, "written here", current.getBody("/2024/a"))

	old.runCommands(`echo '{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": "s3:GetBucketVersioning", "Resource": "*"}]}' > policy.json
kavrel key create --policy policy.json > key.env`)
	current.requireFailure(". "+old.directory+"/key.env; KAVREL_REMOTE_ACCESS_KEY=$AWS_ACCESS_KEY_ID KAVREL_REMOTE_SECRET_KEY=$AWS_SECRET_ACCESS_KEY kavrel remote add old --replace --endpoint "+
		old.endpoint+"; kavrel bucket import photos --remote old", "s3:ListBucketVersions")
}
