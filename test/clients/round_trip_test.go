package clients

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var roundTripSeed = flag.Uint64("round-trip.seed", 1, "seed of the objects in TestDocumentedRestoreReturnsGeneratedObjects")

// backUpAndRestore runs the manual's commands for the bucket of s, and returns the new cluster.
func (s site) backUpAndRestore(remote, saveFlag string) site {
	backupLines, restoreLines, _ := readBackupCommands(s.T)
	replacer := strings.NewReplacer("offsite:photos", remote, "save-attributes", "save-attributes "+saveFlag)
	s.runCommands(replacer.Replace(strings.Join(backupLines, "\n")))
	defer s.runCommands("rclone purge " + remote)
	restored := startSite(s.T, s.directory)
	restored.runCommands("export KAVREL_YES=true\n"+replacer.Replace(strings.Join(restoreLines, "\n")), restoreLines[len(restoreLines)-1])
	return restored
}

// requireEqualObjects compares the data and the attributes of keys. actual may have rclone's metadata too.
func requireEqualObjects(expected, actual site, keys []string) {
	readObject := func(s site, key string) (http.Header, string) {
		header, data := s.requireStatus(200, "GET", "/"+url.PathEscape(key)+"?x-kavrel-acl", "")
		for _, name := range []string{"Date", "Etag", "Last-Modified", "X-Amz-Request-Id", "X-Amz-Id-2", "X-Amz-Version-Id"} {
			header.Del(name)
		}
		return header, data
	}
	for _, key := range keys {
		expectedHeader, expectedData := readObject(expected, key)
		actualHeader, actualData := readObject(actual, key)
		require.True(actual, expectedData == actualData, "the data of key %q differs", key)
		for _, name := range []string{"Mtime", "Btime", "Md5chksum", "Atime", "Mode", "Uid", "Gid"} {
			if name = "X-Amz-Meta-" + name; expectedHeader[name] == nil {
				actualHeader.Del(name)
			}
		}
		require.Equal(actual, expectedHeader, actualHeader, "key %q", key)
	}
}

// generateKey returns a key that save-attributes accepts beside those of other indexes.
func generateKey(random *rand.Rand, index int, allowsEmptySegments bool) string {
	segments := []string{"trip", "https:", " a b ", "%2F+", "#;", "{{x}}|*?[", `\`, "é", "日本", "x\ny", "\u240a", "\x7f", "...", strings.Repeat("n", 100)}
	var key strings.Builder
	for depth := range random.IntN(5) {
		// The depth keeps a segment from repeating the one before it.
		if !allowsEmptySegments || random.IntN(3) > 0 {
			fmt.Fprint(&key, segments[random.IntN(len(segments))], strings.Repeat(" ", depth))
		}
		key.WriteString("/")
	}
	return fmt.Sprint(key.String(), index, segments[random.IntN(len(segments))])
}

// generateAttributes returns the query of an upload. Its metadata has at most maxMetadataBytes.
func generateAttributes(random *rand.Rand, maxMetadataBytes int) string {
	query, metadataBytes := url.Values{}, 0
	for _, entry := range [][2]string{
		{"meta-camera", "göld"}, {"meta-empty", ""}, {"meta-mtime", "1700000000"}, {"meta-tier", "x"}, {"meta-cache-control", "y"}, {"meta-mode", "644"},
		{"storage-class", "STANDARD_IA"}, {"server-side-encryption", "AES256"}, {"tagging", "a=b"}, {"acl", "private"}, {"acl", "public-read"},
	} {
		if random.IntN(5) == 0 {
			query.Set("x-amz-"+entry[0], entry[1])
			if name, isMetadata := strings.CutPrefix(entry[0], "meta-"); isMetadata {
				metadataBytes += len(name) + len(entry[1])
			}
		}
	}
	if freeBytes := []int{0, 100, 1100, -1, -1, -1}[random.IntN(6)]; freeBytes >= 0 {
		query.Set("x-amz-meta-exif", strings.Repeat("x", maxMetadataBytes-metadataBytes-len("exif")-freeBytes))
	}
	return query.Encode()
}

// canStoreExtendedAttribute reports whether rclone can keep size bytes of metadata with a file in a temporary directory.
func canStoreExtendedAttribute(t *testing.T, size int) bool {
	return unix.Setxattr(t.TempDir(), "user.probe", make([]byte, size), 0) == nil
}

func TestDocumentedRestoreReturnsGeneratedObjects(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	for caseIndex, testCase := range []struct {
		hasS3Remote, isVersioned bool
	}{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			remote, saveFlag, maxMetadataBytes := "copy", "", 8<<10
			if testCase.hasS3Remote {
				// The backup fails unless this remote has room for rclone's entries.
				remote, saveFlag, maxMetadataBytes = fmt.Sprint("offsite:generated-", caseIndex), "--s3-remote", 8000
			} else if !canStoreExtendedAttribute(t, maxMetadataBytes) {
				// The backup fails for more than ext4 can keep in one block.
				maxMetadataBytes = 3000
			}
			random, source := rand.New(rand.NewPCG(*roundTripSeed, uint64(caseIndex))), startSite(t, t.TempDir())
			source.requireStatus(200, "PUT", fmt.Sprint("?x-amz-bucket-object-lock-enabled=", testCase.isVersioned), "")
			keys := []string{"multipart"}
			source.storeParts(keys[0], strings.Repeat("x", 5<<20), "end")
			for index := range 60 {
				key := generateKey(random, index, testCase.hasS3Remote)
				data := strings.Repeat(fmt.Sprint(index), []int{0, 1, random.IntN(100_000)}[random.IntN(3)])
				source.requireStatus(200, "PUT", "/"+url.PathEscape(key)+"?"+generateAttributes(random, maxMetadataBytes), data)
				keys = append(keys, key)
			}
			requireEqualObjects(source, source.backUpAndRestore(remote, saveFlag), keys)
		})
	}
}

func TestDocumentedRestorePassesTheRestrictionsOfItsBucket(t *testing.T) {
	requireProgram(t, "rclone", "version")
	t.Parallel()
	const (
		statement = `"Principal":"*","Resource":"arn:aws:s3:::photos/*"`
		deny      = `{"Effect":"Deny","Action":["s3:PutObject","s3:PutObjectTagging","s3:PutObjectAcl"],` + statement + `}`
	)
	denyPolicy, mixedPolicy := `{"Statement":`+deny+`}`, `{"Statement":[`+deny+`,{"Effect":"Allow","Action":"s3:GetObject",`+statement+`}]}`
	for name, restrict := range map[string]func(site){
		"Deny":  func(s site) { s.requireStatus(204, "PUT", "?policy", denyPolicy) },
		"quota": func(s site) { s.runCommands("kavrel bucket quota photos --bytes 5 --prefix-bytes 1") },
		"ownership": func(s site) {
			s.requireStatus(200, "PUT", "?ownershipControls", "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>")
		},
		"public access block": func(s site) {
			s.requireStatus(200, "PUT", "?acl&x-amz-acl=public-read", "")
			s.requireStatus(204, "PUT", "?policy", mixedPolicy)
			s.requireStatus(200, "PUT", "?publicAccessBlock", blockConfiguration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startSite(t, t.TempDir())
			source.requireStatus(200, "PUT", "?x-amz-bucket-object-lock-enabled=true", "")
			queries := map[string]string{"a/plain": "x-amz-tagging=a%3Db", "private": "x-amz-acl=private", "public": "x-amz-acl=public-read&x-amz-storage-class=STANDARD_IA"}
			for key, query := range queries {
				source.requireStatus(200, "PUT", "/"+key+"?"+query, "data")
			}
			restrict(source)
			restored, keys := source.backUpAndRestore("copy", ""), slices.Sorted(maps.Keys(queries))
			requireEqualObjects(source, restored, keys)
			require.Equal(t, source.selectPublicKeys(keys), restored.selectPublicKeys(keys))
			if canStoreExtendedAttribute(t, 100) {
				_, versions := restored.requireStatus(200, "GET", "?versions&prefix=a/", "")
				require.Equal(t, 1, strings.Count(versions, "<Key>"), versions)
			}
			expectedStatus := map[bool]int{false: 403, true: 400}[name == "ownership"]
			restored.requireStatus(expectedStatus, "PUT", "/new?x-amz-acl=public-read", "data")
		})
	}
}

const blockConfiguration = "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls><BlockPublicPolicy>true</BlockPublicPolicy></PublicAccessBlockConfiguration>"

func TestRestoreBypassesNoRestrictionThatIsNewerThanItsFile(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	s.requireStatus(200, "PUT", "", "")
	s.requireStatus(200, "PUT", "/a?x-amz-acl=public-read", "data")
	s.requireStatus(200, "PUT", "/b?x-amz-tagging=a%3Db", "data")
	denyAction := func(action string) {
		s.requireStatus(204, "PUT", "?policy", `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:`+action+`","Resource":"arn:aws:s3:::photos/*"}}`)
	}
	// The file has the tags that this hides.
	denyAction("GetObjectTagging")
	s.runCommands(saveCommand)
	s.requireStatus(200, "PUT", "/a", "data")
	s.requireStatus(200, "PUT", "/b", "data")
	denyAction("DeleteObject")
	s.requireFailure(restoreCommand, "has a Deny that the file lacks")

	s.requireStatus(204, "DELETE", "?policy", "")
	s.requireStatus(200, "PUT", "?publicAccessBlock", blockConfiguration)
	s.requireFailure(restoreCommand, `"a" lacks its saved ACL public-read`)
	_, tagging := s.requireStatus(200, "GET", "/b?tagging", "")
	require.Contains(t, tagging, "<Key>a</Key>")
	s.runCommands(restoreCommand + " --allow-missing")
	require.Empty(t, s.selectPublicKeys([]string{"a"}))
}

// The proxy refuses each CopyObject, as a node does above 5 GiB.
func TestRestoreCorrectsAnObjectThatIsTooLargeToCopy(t *testing.T) {
	t.Parallel()
	source := startSite(t, t.TempDir())
	restored, parts := startSite(t, source.directory), []string{strings.Repeat("0123456", 2<<20), strings.Repeat("abc", 1<<20)}
	for _, s := range []site{source, restored} {
		s.requireStatus(200, "PUT", "?x-amz-bucket-object-lock-enabled=true", "")
		s.storeParts("video", parts...)
	}
	source.requireStatus(200, "PUT", "/video?x-amz-copy-source=photos/video&x-amz-metadata-directive=REPLACE&x-amz-meta-title=a&x-amz-acl=private&x-amz-storage-class=STANDARD_IA", "")
	source.runCommands(saveCommand)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", restored.node.S3Address
	}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Copy-Source") != "" && !request.URL.Query().Has("uploadId") {
			http.Error(writer, "<Error><Code>InvalidRequest</Code></Error>", http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	restored.runCommands(restoreCommand+" --endpoint "+server.URL, restoreCommand)
	requireEqualObjects(source, restored, []string{"video"})
	_, versions := restored.requireStatus(200, "GET", "?versions", "")
	require.Equal(t, 2, strings.Count(versions, "<Key>"), versions)
}
