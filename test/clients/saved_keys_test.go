package clients

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentedRestoreReturnsOnlyTheSavedKeys(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	// These need an encoding or quoting in one of rclone's lists.
	unusualKeys := []string{"a/1", " b ", "#c", ";d", "e\nf", "g\r", "h\x7f", "i\u240a", "j\u2421", "k\u2400", "l\uff0fm", `n\o`, "p*", "caf\u00e9"}
	for name, testCase := range map[string]struct {
		remote, saveFlag       string
		savedKeys, deletedKeys []string
	}{
		"file system": {"copy", "", unusualKeys, []string{"a/2", "b", "e", "f", "pq", "q/1"}},
		"S3": {"offsite:saved-keys", " --s3-remote",
			append([]string{"/r", "//s/t", "u//v", "album/", "/{w}}.* \n\u00e9/", "A/1"}, unusualKeys...), []string{"r", "/rr", "s/t", "album", "x/", "cafe\u0301"}},
		"empty bucket": {"copy", "", nil, []string{"a"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backupLines, restoreLines, _ := readBackupCommands(t)
			replacer := strings.NewReplacer("offsite:photos", testCase.remote, "save-attributes", "save-attributes"+testCase.saveFlag)
			backupScript, restoreScript := replacer.Replace(strings.Join(backupLines, "\n")), replacer.Replace(strings.Join(restoreLines, "\n"))
			source := startSite(t, t.TempDir())
			source.requireStatus(200, "PUT", "", "")
			for _, key := range append(testCase.deletedKeys, testCase.savedKeys...) {
				source.requireStatus(200, "PUT", "/"+url.PathEscape(key), key)
			}
			source.runCommands(backupScript)
			defer source.runCommands("rclone purge " + testCase.remote)
			for _, key := range testCase.deletedKeys {
				source.requireStatus(204, "DELETE", "/"+url.PathEscape(key), "")
			}
			source.runCommands(backupScript)

			restored := startSite(t, source.directory)
			restored.runCommands("export KAVREL_YES=true\n" + restoreScript)
			for _, key := range testCase.savedKeys {
				_, data := restored.requireStatus(200, "GET", "/"+url.PathEscape(key), "")
				require.Equal(t, key, data)
			}
			_, listing := restored.requireStatus(200, "GET", "?versions", "")
			require.Equal(t, len(testCase.savedKeys), strings.Count(listing, "<Key>"), listing)
			remoteFiles := source.runCommands("rclone lsf --quiet --recursive --files-only " + testCase.remote)
			require.Equal(t, len(testCase.savedKeys)+len(testCase.deletedKeys), strings.Count(remoteFiles, "\n"), remoteFiles)
		})
	}
}

func TestListSavedKeysWritesNothingFromATruncatedFile(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	const contents = `{"attributes_format":1,"bucket":"photos","public_read":false}` + "\n" + `{"key":"a","size":4,"acl":"none"}` + "\n"
	path := filepath.Join(s.directory, "saved")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	s.requireFailure("kavrel bucket list-saved-keys photos saved keys filter", "is truncated")
	require.Equal(t, "saved\n", s.runCommands("ls"))
	require.NoError(t, os.WriteFile(path, []byte(contents+`{"end":true}`), 0o600))
	s.requireFailure("kavrel bucket list-saved-keys photos saved ./saved filter", "three different")
	require.Equal(t, "a\n- **\n", s.runCommands("kavrel bucket list-saved-keys photos saved keys filter", "cat keys filter"))
}

func TestSaveNamesEachKeyThatARemoteCouldMerge(t *testing.T) {
	t.Parallel()
	backupLines, _, _ := readBackupCommands(t)
	s := startSite(t, t.TempDir())
	s.requireStatus(200, "PUT", "", "")
	// rclone does not copy a directory marker.
	s.requireStatus(200, "PUT", "/TRIP/", "")
	for _, key := range []string{"A.jpg", "Trip/1", "cafe\u0301"} {
		s.requireStatus(200, "PUT", "/"+url.PathEscape(key), "data")
	}
	s.runCommands(backupLines[1])
	for _, key := range []string{"a.jpg", "trip/2", "caf\u00e9"} {
		s.requireStatus(200, "PUT", "/"+url.PathEscape(key), "data")
		s.requireFailure(backupLines[1], `"`+key+`" has a path that differs from`)
	}
	s.runCommands(saveCommand+" --case-sensitive-remote", saveForS3Command)
	require.Equal(t, "photos.jsonl\nsaved\n", s.runCommands("ls"))
}
