package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/notification"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const applicationOrigin = "https://app.example.com"

// readApplicationCode returns the concatenated code blocks of docs/applications.md by language.
func readApplicationCode(t *testing.T) map[string]string {
	manual, err := os.ReadFile("../../docs/applications.md")
	require.NoError(t, err)
	code := map[string]string{}
	for _, block := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindAllStringSubmatch(string(manual), -1) {
		code[block[1]] += block[2]
	}
	require.Len(t, code, 3, "expected only sh, python and nginx blocks")
	return code
}

// startCache runs nginx with the server block siteConfig in front of the node, and returns its URL.
func (s site) startCache(siteConfig string) string {
	listener, err := net.Listen("tcp", strings.Split(s.node.S3Address, ":")[0]+":0")
	require.NoError(s, err)
	address := listener.Addr().String()
	require.NoError(s, listener.Close())
	for original, replacement := range map[string]string{"listen 80;": "listen " + address + ";", "http://s3.example.com": s.endpoint, "/var/cache/nginx": "cache"} {
		require.Contains(s, siteConfig, original)
		siteConfig = strings.ReplaceAll(siteConfig, original, replacement)
	}
	directory := s.writeDirectory(map[string][]byte{"nginx.conf": fmt.Appendf(nil, `daemon off; master_process off; pid nginx.pid; error_log stderr;
		events {}
		http {
			access_log off;
			client_body_temp_path temporary; proxy_temp_path temporary;
			fastcgi_temp_path temporary; uwsgi_temp_path temporary; scgi_temp_path temporary;
			%s
		}`, siteConfig)})
	command := s.newCommand("nginx", "-p", directory, "-c", "nginx.conf")
	command.Stderr = s.Output()
	require.NoError(s, command.Start())
	s.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	require.Eventually(s, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, startTimeout, 20*time.Millisecond)
	return "http://" + address
}

// requireUnsignedStatus sends a request without a key, and returns the response's header and body. headers alternates names and values.
func (t target) requireUnsignedStatus(expected int, method, url string, body []byte, headers ...string) (http.Header, []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expected, response.StatusCode, "%s %s: %.300q", method, url, data)
	return response.Header, data
}

func TestDocumentedApplication(t *testing.T) {
	requireProgram(t, "aws", "--version")
	requireProgram(t, "curl", "--version")
	requireProgram(t, "nginx", "-v")
	requireProgram(t, "python3", "-c", "import boto3")
	t.Parallel()
	code, photo, video := readApplicationCode(t), generateData(160<<10), generateData(17<<20)
	s := startSite(t, target{T: t}.writeDirectory(map[string][]byte{
		"backend.py": []byte(code["python"]), "photo.jpg": photo, "video.mp4": video, "oversized.jpg": make([]byte, 20<<20+1),
	}))
	s.bucket = "media"
	setEndpoint := "export AWS_ENDPOINT_URL=" + s.endpoint + "\n"
	var announcedKeys sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var document notification.Info
		if json.NewDecoder(r.Body).Decode(&document) == nil && len(document.Records) == 1 {
			key, _ := url.QueryUnescape(document.Records[0].S3.Object.Key)
			announcedKeys.Store(key, true)
		}
	}))
	defer receiver.Close()
	s.runCommands(setEndpoint + "RECEIVER_URL=" + receiver.URL + "\n" + code["sh"] + `printf %s "$put_url" > put_url; printf %s "$AWS_ACCESS_KEY_ID" > access_key`)
	readFile := func(name string) []byte {
		contents, err := os.ReadFile(filepath.Join(s.directory, name))
		require.NoError(t, err)
		return contents
	}
	require.True(t, bytes.Equal(video, readFile("private.mp4")))
	require.True(t, bytes.Equal(photo, readFile("public.jpg")))
	_, formUpload := s.requireStatus(200, "GET", "/uploads/user123/b.jpg", "")
	require.True(t, formUpload == string(photo))
	s.requireUnsignedStatus(403, "GET", s.endpoint+"/media/uploads/user123/a.jpg", nil)

	// The backend gets an event for each kind of upload, and none for the published copy.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var keys []any
		for key := range announcedKeys.Range {
			keys = append(keys, key)
		}
		assert.ElementsMatch(c, []any{"uploads/user123/a.jpg", "uploads/user123/b.jpg", "uploads/user123/c.mp4"}, keys)
	}, time.Minute, 20*time.Millisecond)

	// The holder of a URL or form can upload only what was signed, and only once.
	putURL := string(readFile("put_url"))
	s.requireUnsignedStatus(412, "PUT", putURL, photo, "Content-Type", "image/jpeg", "If-None-Match", "*")
	s.requireUnsignedStatus(403, "PUT", putURL, photo, "Content-Type", "image/jpeg")
	s.requireUnsignedStatus(403, "PUT", putURL, photo, "Content-Type", "text/html", "If-None-Match", "*")
	s.requireUnsignedStatus(403, "PUT", putURL, photo[1:], "Content-Type", "image/jpeg", "If-None-Match", "*")
	s.requireUnsignedStatus(403, "PUT", strings.Fields(string(readFile("parts.txt")))[0], photo)
	require.Contains(t, s.runCommands("curl --config form.txt -F file=@photo.jpg"), "PreconditionFailed")
	require.Contains(t, s.runCommands("grep -v If-None-Match form.txt | curl --config - -F file=@photo.jpg"), "AccessDenied")
	s.requireStatus(204, "DELETE", "/uploads/user123/b.jpg", "")
	require.Contains(t, s.runCommands("curl --config form.txt -F file=@oversized.jpg"), "EntityTooLarge")
	s.requireFailure(setEndpoint+`python3 -c "import backend; backend.complete_upload('k', backend.create_upload('k'), 1)"`, "has 0 bytes; expected 1")

	preflightHeaders := []string{"Access-Control-Request-Method", "PUT", "Access-Control-Request-Headers", "content-type,if-none-match", "Origin"}
	header, _ := s.requireUnsignedStatus(200, "OPTIONS", putURL, nil, append(preflightHeaders, applicationOrigin)...)
	require.Equal(t, applicationOrigin, header.Get("Access-Control-Allow-Origin"))
	s.requireUnsignedStatus(403, "OPTIONS", putURL, nil, append(preflightHeaders, "https://other.example.com")...)

	// The cache has one variant for each origin, stores no error or signed response, and outlasts the object.
	cacheURL := s.startCache(code["nginx"])
	for _, origin := range []string{"", applicationOrigin} {
		header, _ = s.requireUnsignedStatus(200, "GET", cacheURL+"/user123/a.jpg", nil, "Origin", origin)
		require.Equal(t, origin, header.Get("Access-Control-Allow-Origin"))
	}
	s.requireUnsignedStatus(403, "GET", cacheURL+"/new", nil)
	s.requireStatus(200, "PUT", "/public/new", "data")
	s.requireUnsignedStatus(200, "GET", cacheURL+"/new", nil)
	s.requireStatus(200, "PUT", "/public/a/b", "one slash")
	s.requireStatus(200, "PUT", "/public/a//b?x-amz-meta-note="+strings.Repeat("n", 5000), "two slashes")
	_, cachedText := s.requireUnsignedStatus(200, "GET", cacheURL+"/a//b", nil)
	require.Equal(t, "two slashes", string(cachedText))
	s.requireStatus(200, "PUT", "/public/private?x-amz-acl=private", "data")
	signedURL := strings.TrimSpace(s.runCommands(setEndpoint + "aws s3 presign s3://media/public/private"))
	s.requireUnsignedStatus(200, "GET", signedURL, nil)
	s.requireUnsignedStatus(403, "GET", strings.Replace(signedURL, s.endpoint+"/media/public", cacheURL, 1), nil)
	s.requireStatus(204, "DELETE", "/public/user123/a.jpg", "")
	_, cachedPhoto := s.requireUnsignedStatus(200, "GET", cacheURL+"/user123/a.jpg", nil, "Origin", applicationOrigin)
	require.True(t, bytes.Equal(photo, cachedPhoto))

	s.requireUnsignedStatus(412, "PUT", putURL, photo, "Content-Type", "image/jpeg", "If-None-Match", "*")
	require.Contains(t, s.runCommands("kavrel bucket usage media"), "1.0 GiB")
	s.runCommands("kavrel key revoke " + string(readFile("access_key")))
	s.requireUnsignedStatus(403, "PUT", putURL, photo, "Content-Type", "image/jpeg", "If-None-Match", "*")
}
