package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	saveCommand    = "kavrel bucket save-attributes photos saved"
	restoreCommand = "kavrel bucket restore-attributes photos saved"

	saveForS3Command = saveCommand + " --s3-remote"
)

// startProxy returns an --endpoint flag. The proxy drops the connection of each PUT for which allowsPut returns false.
func (s site) startProxy(allowsPut func() bool) string {
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", s.node.S3Address
	}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && !allowsPut() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	}))
	s.Cleanup(server.Close)
	return " --endpoint " + server.URL
}

func TestRestoredRetentionIsNeverWeakerThanTheSavedOne(t *testing.T) {
	t.Parallel()
	const governance, compliance, defaultDays = "GOVERNANCE", "COMPLIANCE", 10
	for _, testCase := range []struct {
		defaultMode, savedMode string
		savedDays              int
		// expectedMode is empty if the restore must fail.
		expectedMode string
		expectedDays int
	}{
		{governance, compliance, 100, compliance, 100}, {governance, compliance, 2, compliance, 2},
		{governance, governance, 100, governance, 100}, {governance, governance, 2, governance, defaultDays},
		{compliance, compliance, 100, compliance, 100}, {compliance, compliance, 2, compliance, defaultDays},
		{compliance, governance, 100, "", 0}, {compliance, governance, 2, compliance, defaultDays},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			s, now := startSite(t, t.TempDir()), time.Now().UTC()
			s.requireStatus(200, "PUT", "?x-amz-bucket-object-lock-enabled=true", "")
			s.requireStatus(200, "PUT", "?object-lock", fmt.Sprintf("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>"+
				"<DefaultRetention><Mode>%s</Mode><Days>%d</Days></DefaultRetention></Rule></ObjectLockConfiguration>", testCase.defaultMode, defaultDays))
			s.requireStatus(200, "PUT", "/a?x-amz-object-lock-mode="+testCase.savedMode+
				"&x-amz-object-lock-retain-until-date="+now.AddDate(0, 0, testCase.savedDays).Format(time.RFC3339), "data")
			s.runCommands(saveCommand)
			s.requireStatus(200, "PUT", "/a", "data")
			if testCase.expectedMode == "" {
				s.requireFailure(restoreCommand, `"a" cannot get its saved GOVERNANCE retention`)
				return
			}
			s.runCommands(restoreCommand, restoreCommand)
			header, _ := s.requireStatus(200, "HEAD", "/a", "")
			require.Equal(t, testCase.expectedMode, header.Get("X-Amz-Object-Lock-Mode"))
			until, err := time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
			require.NoError(t, err)
			require.WithinDuration(t, now.AddDate(0, 0, testCase.expectedDays), until, time.Hour)
		})
	}
}

func TestInterruptedRestoreStaysPrivateAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	const policy = `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/shared/*"}}`
	s, keys := startSite(t, t.TempDir()), []string{"plain", "shared/plain", "shared/private"}
	s.requireStatus(200, "PUT", "?x-amz-acl=public-read-objects", "")
	s.requireStatus(204, "PUT", "?policy", policy)
	for _, path := range []string{"/plain?x-amz-tagging=a%3Db", "/shared/plain", "/shared/private?x-amz-acl=private"} {
		s.requireStatus(200, "PUT", path, "data")
	}
	s.runCommands(saveCommand)
	var remainingPutCount atomic.Int64
	endpointFlag := s.startProxy(func() bool { return remainingPutCount.Add(-1) >= 0 })
	for putCount, isInterrupted := int64(0), true; isInterrupted; putCount++ {
		s.requireStatus(204, "DELETE", "?policy", "")
		s.requireStatus(200, "PUT", "?acl&x-amz-acl=private", "")
		for _, key := range keys {
			s.requireStatus(200, "PUT", "/"+key, "data")
		}
		remainingPutCount.Store(putCount)
		output, err := s.tryCommand(restoreCommand + endpointFlag)
		isInterrupted = remainingPutCount.Load() < 0
		require.Equal(t, isInterrupted, err != nil, output)
		if isInterrupted {
			require.Empty(t, s.selectPublicKeys(keys), output)
		}
		s.runCommands(restoreCommand)
		require.Equal(t, keys[:2], s.selectPublicKeys(keys))
		_, actual := s.requireStatus(200, "GET", "?policy", "")
		require.JSONEq(t, policy, actual)
	}

	// A repetition hides nothing that was uploaded after the restore.
	s.requireStatus(200, "PUT", "/new", "data")
	s.requireFailure(restoreCommand, "already public")
	require.Len(t, s.selectPublicKeys([]string{"new"}), 1)
}

func TestRestoreGivesNoAttributeToAConcurrentOverwrite(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	s.requireStatus(200, "PUT", "?x-amz-bucket-object-lock-enabled=true", "")
	endpointFlag := s.startProxy(func() bool {
		s.requireStatus(200, "PUT", "/a", "secret")
		return true
	})
	for _, query := range []string{
		"x-amz-acl=public-read", "x-amz-tagging=a%3Db", "x-amz-object-lock-legal-hold=ON", "x-amz-meta-a=b",
		"x-amz-object-lock-mode=COMPLIANCE&x-amz-object-lock-retain-until-date=2100-01-01T00:00:00Z",
	} {
		s.requireStatus(200, "PUT", "/a?"+query, "data")
		s.runCommands(saveCommand)
		s.requireStatus(200, "PUT", "/a", "data")
		s.requireFailure(restoreCommand+endpointFlag, "PreconditionFailed")
		require.Empty(t, s.selectPublicKeys([]string{"a"}))
		header, data := s.requireStatus(200, "GET", "/a", "")
		require.Equal(t, "secret", data)
		for name := range header {
			require.NotRegexp(t, "Tagging|Lock|Meta", name)
		}
	}
}

func TestRestoreNamesEachObjectThatItDoesNotRestore(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	s.requireStatus(200, "PUT", "", "")
	s.requireStatus(200, "PUT", "/a?x-amz-acl=public-read", "data")
	s.runCommands(saveCommand)
	s.requireStatus(200, "PUT", "/a?x-amz-acl=private", "data")
	s.requireFailure(restoreCommand, `"a" keeps the ACL private`)
	require.Contains(t, s.runCommands(restoreCommand+" --allow-missing --json"), `"restored_count": 0`)
	s.requireStatus(200, "PUT", "/a", "edit")
	s.requireFailure(restoreCommand, `"a" has other data`)
	s.requireStatus(204, "DELETE", "/a", "")
	s.requireFailure(restoreCommand, `"a" is missing`)
}

func TestRestoreReadsFormat1WithAByteOrderMark(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	s.requireStatus(200, "PUT", "", "")
	header, _ := s.requireStatus(200, "PUT", "/a?x-amz-meta-camera=x", "data")
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "saved"), fmt.Appendf(nil, "\ufeff"+`{"attributes_format":1,"bucket":"photos","public_read":false}
{"key":"a","size":4,"etag":%q,"acl":"public-read"}
{"end":true}`, header.Get("ETag")), 0o600))
	s.runCommands(restoreCommand)
	require.Len(t, s.selectPublicKeys([]string{"a"}), 1)
	header, _ = s.requireStatus(200, "HEAD", "/a", "")
	require.Equal(t, "x", header.Get("X-Amz-Meta-Camera"))
}

// useOwnOffsiteBucket keeps parallel tests apart, which share the remote "offsite".
func useOwnOffsiteBucket(name string, lines []string) string {
	return strings.ReplaceAll(strings.Join(lines, "\n"), "offsite:photos", "offsite:"+name)
}

func TestDocumentedBackupRestoresEveryObjectWithItsMetadata(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	backupLines, restoreLines, _ := readBackupCommands(t)
	backupLines[1] = strings.Replace(backupLines[1], "save-attributes", "save-attributes --s3-remote", 1)
	source := startSite(t, t.TempDir())
	source.requireStatus(200, "PUT", "?x-amz-bucket-object-lock-enabled=true", "")
	paths := []string{url.PathEscape("caf\u00e9"), url.PathEscape("cafe\u0301"), "tier?x-amz-meta-tier=g%C3%B6ld&x-amz-meta-empty=&x-amz-meta-mtime=noon", "a//b", "a"}
	for _, path := range paths {
		source.requireStatus(200, "PUT", "/"+path, path)
	}
	source.requireStatus(200, "PUT", "/directory/?x-amz-meta-mode=493", "")
	response, err := http.DefaultClient.Do(source.newSignedRequest("PUT", "/a%2Bb%20c", http.Header{
		"Expires": {"Sun, 01 Jan 2040 00:00:00 GMT"}, "Content-Encoding": {"gzip"}, "Content-Language": {"de"},
	}))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for _, text := range []string{"old", "new"} {
		source.requireStatus(200, "PUT", "/rotated?x-amz-meta-mtime=1700000000", text)
		source.requireStatus(200, "PUT", "/captioned?x-amz-meta-caption="+text, "data")
		source.storeParts("multipart", text)
		source.runCommands(useOwnOffsiteBucket("whole", backupLines))
	}
	defer source.runCommands("rclone purge offsite:whole")

	restored := startSite(t, source.directory)
	require.Contains(t, restored.runCommands("export KAVREL_YES=true\n"+useOwnOffsiteBucket("whole", restoreLines)), "attributes of 10 objects")
	for _, path := range append(paths, "directory/", "a%2Bb%20c", "rotated", "captioned", "multipart") {
		key, _, _ := strings.Cut(path, "?")
		expectedHeader, expected := source.requireStatus(200, "GET", "/"+key, "")
		actualHeader, actual := restored.requireStatus(200, "GET", "/"+key, "")
		require.Equal(t, expected, actual, key)
		for name := range expectedHeader {
			if strings.HasPrefix(name, "X-Amz-Meta-") || strings.HasPrefix(name, "Content-") || name == "Expires" {
				require.Equal(t, expectedHeader[name], actualHeader[name], "%s of %s", name, key)
			}
		}
	}

	require.Contains(t, source.runCommands(saveForS3Command), "omits 3 noncurrent versions")
	source.requireStatus(200, "PUT", "/a/../b", "data")
	source.requireFailure(saveForS3Command, `"a/../b" has the path segment`)
	source.requireStatus(200, "PUT", "//", "data")
	source.requireFailure(saveForS3Command, "cannot copy 2 objects")
}

func TestRestoreLeavesNoPublicVersionOfAPrivateObject(t *testing.T) {
	t.Parallel()
	source := startSite(t, t.TempDir())
	source.runCommands("kavrel bucket create photos")
	source.requireStatus(200, "PUT", "?acl&x-amz-acl=public-read-objects", "")
	source.requireStatus(200, "PUT", "/secret?x-amz-acl=private&x-amz-meta-caption=a", "data")
	source.runCommands(saveCommand)

	restored := startSite(t, source.directory)
	restored.runCommands("kavrel bucket create photos")
	restored.requireStatus(200, "PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	restored.requireStatus(200, "PUT", "/secret", "data")
	restored.runCommands(restoreCommand)
	header, _ := restored.requireStatus(200, "GET", "/secret", "")
	restored.requireStatus(204, "DELETE", "/secret?versionId="+header.Get("X-Amz-Version-Id"), "")
	header, _ = restored.requireStatus(200, "GET", "/secret?x-kavrel-acl", "")
	require.Equal(t, "private", header.Get("X-Kavrel-Acl"))
}

func TestDocumentedCopyBackReplacesNoObject(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	backupLines, _, copyBackLines := readBackupCommands(t)
	s, keys := startSite(t, t.TempDir()), []string{"edited", "deleted"}
	s.requireStatus(200, "PUT", "?x-amz-acl=public-read-objects", "")
	for _, key := range keys {
		s.requireStatus(200, "PUT", "/"+key, "original")
	}
	s.runCommands(useOwnOffsiteBucket("copy-back", backupLines))
	defer s.runCommands("rclone purge offsite:copy-back")
	s.requireStatus(200, "PUT", "/edited", "edit")
	s.requireStatus(204, "DELETE", "/deleted", "")
	s.runCommands(useOwnOffsiteBucket("copy-back", copyBackLines))
	for key, expected := range map[string]string{"edited": "edit", "deleted": "original"} {
		_, actual := s.requireStatus(200, "GET", "/"+key, "")
		require.Equal(t, expected, actual)
	}
	require.Equal(t, keys[:1], s.selectPublicKeys(keys))
}

func TestSaveFailsIfRcloneOmitsAKey(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	backupLines, _, _ := readBackupCommands(t)
	copyCommand := strings.NewReplacer("kavrel:photos", "kavrel:photos --retries 1", "offsite:photos", "kavrel:copy").Replace(backupLines[len(backupLines)-1])
	for _, keys := range [][]string{
		{"trip//1", "trip/trip/2"}, {"a/trip//", "a/trip/trip/2"}, {"a/!//1", "a/!/!/2"}, {"a//0", "a//a/2", "a///1"}, {"album/", "album/album"},
		{"a//", "a//a"}, {"it\u201b\u201bs", "it\u201bs"}, {"//"}, {"a\u2400b", "a\x00b"},
		{"/a", "a//a", "a//b/c", "a/a", "b/", "b/b/b", "b/bb", "c//1", "c/cc/1", strings.Repeat("d", 900) + "//1"},
	} {
		t.Run(keys[0], func(t *testing.T) {
			t.Parallel()
			source := startSite(t, t.TempDir())
			source.runCommands("kavrel bucket create photos", "kavrel bucket create copy")
			for _, key := range keys {
				source.requireStatus(200, "PUT", "/"+url.PathEscape(key), key)
			}
			_, saveErr := source.tryCommand(saveForS3Command)
			source.runCommands(copyCommand)
			isWhole := strings.Contains(source.runCommands("kavrel bucket save-attributes copy copied --json || true"), fmt.Sprintf(`"object_count": %d,`, len(keys)))
			require.Equal(t, isWhole, saveErr == nil, "keys %q, error %v", keys, saveErr)
		})
	}
}

func TestSaveNamesEachKeyThatAFileSystemRemoteLoses(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	backupLines, _, _ := readBackupCommands(t)
	copyCommand := strings.NewReplacer("kavrel:photos", "kavrel:photos --retries 1", "offsite:photos", "copy").Replace(backupLines[2])
	for _, testCase := range []struct {
		otherKey, key string
		isPreserved   bool
	}{
		{"album/1", "album//1", false}, {"2", "/2", false}, {"other", "a//b", false}, {"other", "album/", false}, {"album/1", "album/2", true},
	} {
		t.Run(testCase.key, func(t *testing.T) {
			t.Parallel()
			source := startSite(t, t.TempDir())
			source.runCommands("kavrel bucket create photos")
			source.requireStatus(200, "PUT", "/marker/", "")
			for _, key := range []string{testCase.otherKey, testCase.key} {
				source.requireStatus(200, "PUT", "/"+url.PathEscape(key), key)
			}
			files := strings.Fields(source.runCommands(copyCommand+" || true", "rclone lsf --recursive --files-only copy"))
			require.Equal(t, testCase.isPreserved, slices.Contains(files, testCase.key), files)
			if testCase.isPreserved {
				source.runCommands(backupLines[1])
			} else {
				source.requireFailure(backupLines[1], fmt.Sprintf("%q has an empty path segment", testCase.key))
			}
		})
	}
}
