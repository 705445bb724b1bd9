package clients

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readBackupCommands(t *testing.T) (backupLines, restoreLines, copyBackLines []string) {
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)### Back up\n" + strings.Repeat(".*?```sh\n(.*?)\n```", 3)).FindStringSubmatch(string(manual))
	require.Len(t, blocks, 4)
	return strings.Split(blocks[1], "\n"), strings.Split(blocks[2], "\n"), strings.Split(blocks[3], "\n")
}

func TestDocumentedRestoreNeverWidensAccess(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	const privateKey = "shared/a b+c%20&é"
	keys := []string{"marked", "plain", "shared/plain", "shared/deleted", "shared/replaced", privateKey}
	for name, testCase := range map[string]struct {
		publish    func(site)
		publicKeys []string
	}{
		"private":          {func(site) {}, keys[:1]},
		"ACL":              {func(s site) { s.requireStatus(200, "PUT", "?acl&x-amz-acl=public-read", "") }, keys[:1]},
		"ACL of version 3": {func(s site) { s.requireStatus(200, "PUT", "?acl&x-amz-acl=public-read-objects", "") }, keys[:3]},
		"policy": {func(s site) {
			s.requireStatus(204, "PUT", "?policy", `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/shared/*"}}`)
		}, []string{"marked", "shared/plain"}},
	} {
		t.Run(name, func(t *testing.T) {
			backupLines, restoreLines, copyBackLines := readBackupCommands(t)
			source := startSite(t, t.TempDir())
			source.requireStatus(200, "PUT", "?x-amz-bucket-object-lock-enabled=true", "")
			for _, path := range []string{
				"marked?x-amz-acl=public-read", "shared/plain", "shared/replaced", "shared/deleted?x-amz-acl=private", url.PathEscape(privateKey) + "?x-amz-acl=private",
				"plain?x-amz-meta-camera=x&x-amz-tagging=album%3D%3C1%3E&x-amz-object-lock-legal-hold=ON" +
					"&x-amz-object-lock-mode=COMPLIANCE&x-amz-object-lock-retain-until-date=2100-01-01T00:00:00.5Z",
			} {
				source.requireStatus(200, "PUT", "/"+path, "data")
			}
			testCase.publish(source)
			source.runCommands(backupLines...)
			defer source.runCommands("rclone purge offsite:photos")
			// The copy keeps a deleted object, and one is replaced while the second backup runs.
			source.requireStatus(204, "DELETE", "/shared/deleted", "")
			source.runCommands(backupLines[:len(backupLines)-1]...)
			source.requireStatus(200, "PUT", "/shared/replaced?x-amz-acl=private", "secret")
			source.runCommands(backupLines[len(backupLines)-1])
			require.Equal(t, testCase.publicKeys, source.selectPublicKeys(keys[:3]))

			restored := startSite(t, source.directory)
			for _, line := range restoreLines[:len(restoreLines)-1] {
				restored.runCommands(line)
				require.Empty(t, restored.selectPublicKeys(keys))
			}
			restored.requireStatus(200, "PUT", "/shared/unsaved", "data")
			restored.requireFailure(restoreLines[len(restoreLines)-1], `"shared/replaced" has other data`)
			restored.runCommands(restoreLines[len(restoreLines)-1] + " --allow-missing")
			require.Equal(t, testCase.publicKeys, restored.selectPublicKeys(slices.Concat(keys[:3], keys[4:], []string{"shared/unsaved"})))
			restored.requireStatus(404, "HEAD", "/shared/deleted", "")
			for _, path := range []string{"?acl", "/plain", "/plain?tagging", "/plain?legal-hold", "/plain?retention", "/" + url.PathEscape(privateKey) + "?x-kavrel-acl"} {
				expectedHeader, expected := source.requireStatus(200, "GET", path, "")
				actualHeader, actual := restored.requireStatus(200, "GET", path, "")
				require.Equal(t, expected, actual)
				for _, name := range []string{"X-Amz-Meta-Camera", "X-Kavrel-Acl"} {
					require.Equal(t, expectedHeader[name], actualHeader[name], path)
				}
			}

			source.runCommands(strings.Join(copyBackLines, "\n"))
			source.requireStatus(200, "GET", "/shared/deleted", "")
			require.Equal(t, testCase.publicKeys, source.selectPublicKeys(keys))
		})
	}
}

func TestIncompleteRestoreLeavesTheBucketPrivate(t *testing.T) {
	t.Parallel()
	const restoreLine = "kavrel bucket restore-attributes photos "
	s, keys := startSite(t, t.TempDir()), []string{"0", "private"}
	s.requireStatus(200, "PUT", "?x-amz-acl=public-read-objects", "")
	// The private object is on the second page of the listing.
	for index := range 1000 {
		s.requireStatus(200, "PUT", fmt.Sprint("/", index), "")
	}
	s.requireStatus(200, "PUT", "/private?x-amz-acl=private", "data")
	s.runCommands("kavrel bucket save-attributes photos complete")
	s.requireStatus(200, "PUT", "/private", "data")
	s.requireFailure(restoreLine+"complete", "already public")
	s.requireFailure("kavrel bucket save-attributes absent complete", "NoSuchBucket")
	s.requireFailure("kavrel bucket restore-attributes other complete", `expected "other"`)

	s.requireStatus(200, "PUT", "?acl&x-amz-acl=private", "")
	s.requireStatus(204, "DELETE", "/private", "")
	s.requireFailure(restoreLine+"complete", "--allow-missing")
	s.requireStatus(200, "PUT", "/private", "data")
	contents, err := os.ReadFile(filepath.Join(s.directory, "complete"))
	require.NoError(t, err)
	truncated, _, _ := bytes.Cut(contents, []byte(`{"key":"private"`))
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "truncated"), truncated, 0o600))
	s.requireFailure(restoreLine+"truncated", "is truncated")
	require.Empty(t, s.selectPublicKeys(keys))

	require.Contains(t, s.runCommands(restoreLine+"complete"), "1,001 objects")
	require.Equal(t, keys[:1], s.selectPublicKeys(keys))
}

// A node of the first release, behind a load balancer, does not say which objects are private.
func TestSaveFailsIfANodeOmitsTheACL(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	s.requireStatus(200, "PUT", "?x-amz-acl=public-read-objects", "")
	s.requireStatus(200, "PUT", "/private?x-amz-acl=private", "data")
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", s.node.S3Address
		},
		ModifyResponse: func(response *http.Response) error { response.Header.Del("X-Kavrel-Acl"); return nil },
	})
	defer proxy.Close()
	s.requireFailure("kavrel bucket save-attributes photos saved --endpoint "+proxy.URL, "unknown ACL")
	require.NoFileExists(t, filepath.Join(s.directory, "saved"))
}

// storeParts stores key by a multipart upload.
func (s site) storeParts(key string, parts ...string) {
	_, created := s.requireStatus(200, "POST", "/"+key+"?uploads", "")
	target, document := "/"+key+"?uploadId="+regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(created)[1], ""
	for index, part := range parts {
		header, _ := s.requireStatus(200, "PUT", fmt.Sprint(target, "&partNumber=", index+1), part)
		document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, header.Get("ETag"))
	}
	s.requireStatus(200, "POST", target, "<CompleteMultipartUpload>"+document+"</CompleteMultipartUpload>")
}

func TestRestorePublishesAMultipartObjectOnlyWithItsSavedData(t *testing.T) {
	t.Parallel()
	s, prefix := startSite(t, t.TempDir()), strings.Repeat("x", 5<<20)
	layouts := []func(key, suffix string){
		func(key, suffix string) { s.requireStatus(200, "PUT", "/"+key, prefix+suffix) },
		func(key, suffix string) { s.storeParts(key, prefix+suffix) },
		func(key, suffix string) { s.storeParts(key, prefix, suffix) },
		func(key, suffix string) { s.storeParts(key, prefix+suffix, "") },
	}
	s.requireStatus(200, "PUT", "?x-amz-acl=public-read-objects", "")
	var keys, expectedKeys []string
	for index, store := range layouts {
		keys, expectedKeys = append(keys, fmt.Sprint("public", index), fmt.Sprint("secret", index)), append(expectedKeys, fmt.Sprint("public", index))
		store(keys[2*index], "public")
		store(keys[2*index+1], "public")
	}
	s.runCommands("kavrel bucket save-attributes photos saved")
	s.requireStatus(200, "PUT", "?acl&x-amz-acl=private", "")
	// The copy has other parts than the original, and half of the objects were replaced with data of the same size.
	for index, key := range keys {
		layouts[(index/2+1)%len(layouts)](key, key[:len(key)-1])
	}
	s.runCommands("kavrel bucket restore-attributes photos saved --allow-missing")
	require.Equal(t, expectedKeys, s.selectPublicKeys(keys))
}
