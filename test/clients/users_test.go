package clients

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// startIssuer runs an OpenID Connect provider with the user carol.
func startIssuer(t *testing.T) (url string, signToken func(audience string, lifetime time.Duration) string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	issuer := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(issuer)
	t.Cleanup(server.Close)
	issuer.SetIssuer(server.URL)
	return server.URL, func(audience string, lifetime time.Duration) string {
		return oidctest.SignIDToken(key, "1", oidc.RS256, fmt.Sprintf(`{"iss":%q,"aud":%q,"sub":"carol","exp":%d}`, server.URL, audience, time.Now().Add(lifetime).Unix()))
	}
}

func (s site) requireAuditLines(path string, patterns ...string) {
	s.Helper()
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, pattern := range patterns {
			assert.Regexp(t, pattern, string(log))
		}
	}, time.Minute, 50*time.Millisecond)
}

func TestDocumentedUsers(t *testing.T) {
	requireProgram(t, "python3", "-c", "import boto3")
	t.Parallel()
	manual, err := os.ReadFile("../../docs/credentials.md")
	require.NoError(t, err)
	code := map[string]string{}
	for _, block := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindAllStringSubmatch(string(manual), -1) {
		code[block[1]] += block[2]
	}
	workload, err := os.ReadFile(filepath.Join("testdata", "users_workload.py"))
	require.NoError(t, err)
	directory := target{T: t}.writeDirectory(map[string][]byte{
		"users.py": []byte(code["python"] + string(workload) + "run_workload(boto3, issue_credentials, connect_device)\n"),
	})
	logPath := filepath.Join(directory, "audit.log")
	s := startSite(t, directory, "--audit-log", logPath)
	issuerURL, signToken := startIssuer(t)
	s.runCommands(code["sh"])
	login := s.createKey("--policy users.json --oidc-audience app --oidc-issuer " + issuerURL)
	s.runCommands(fmt.Sprintf("set -a; . ./application.env; LOGIN_KEY=%s ID_TOKEN=%s EXPIRED_TOKEN=%s FOREIGN_TOKEN=%s python3 users.py",
		login.AccessKey, signToken("app", time.Hour), signToken("app", -time.Minute), signToken("other", time.Hour)))

	require.Contains(t, s.runCommands("kavrel bucket list"), " per prefix")
	require.Regexp(t, `Quotas   photos has .*, limit 20(.0)? MiB per prefix`, s.runCommands("kavrel status || true"))
	s.runCommands("kavrel cluster export export.json")
	s.runCommands("! KAVREL_SECRET_KEY=not-the-secret-of-the-root-key kavrel key list")
	require.Contains(t, s.runCommands("kavrel cluster erase-deleted --timeout 2s 2>&1 || true"), "the erasure is not confirmed")
	var usage adminapi.Usage
	require.NoError(t, json.Unmarshal([]byte(s.runCommands("kavrel bucket usage photos --prefix alice/ --json")), &usage))
	require.Equal(t, []int64{2, 12<<20 + 4}, []int64{usage.VersionCount, usage.Bytes})
	s.requireAuditLines(logPath, `"subject":"alice","address":"127[^\n]*"operation":"DeleteObjects","bucket":"photos","key":"alice/large","status":200`,
		`"subject":"alice"[^\n]*"key":"bob/dog.jpg","status":403,"error_code":"AccessDenied"`,
		`"subject":"carol"[^\n]*"AssumeRoleWithWebIdentity"`, `"admin:bucket/quota"`, `"admin:cluster/export","change":"{}"`,
		`"address":"127.0.0.1","operation":"admin:key/list","status":403,"error_code":"AccessDenied"`, `"admin:cluster/erase-deleted"`)
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), login.SecretKey)

	require.NoError(t, os.Rename(logPath, logPath+".1"))
	require.NoError(t, syscall.Kill(s.node.GetPID(), syscall.SIGHUP))
	s.requireAuditLines(logPath)
	s.requireStatus(200, "HEAD", "", "")
	s.requireAuditLines(logPath, `"HeadBucket"`)

	s.requireStatus(200, "PUT", "?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>bob/</Prefix></Filter>"+
		"<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>")
	// A new leader applies the rules at once.
	require.NoError(t, s.node.Stop())
	require.NoError(t, s.node.Start(t.Context()))
	s.requireAuditLines(logPath, `"operation":"lifecycle:Expire","bucket":"photos","key":"bob/dog.jpg"`)
}

func TestStatusWarnsOfDroppedAuditRecords(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir(), "--audit-log", "/dev/full")
	s.runCommands("kavrel bucket create photos")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, _ := s.tryCommand("kavrel status")
		assert.Regexp(t, `WARNING +The audit log of \w+ has dropped \d+ records`, output)
	}, time.Minute, 100*time.Millisecond)
}

func TestMinioClientSetsAnonymousAccessAndEncryption(test *testing.T) {
	requireProgram(test, "mc", "anonymous", "--help")
	test.Parallel()
	t := newTarget(test, sharedCluster.GetNode(0).GetEndpoint())
	runClient := func(arguments ...string) string {
		alias := strings.Replace(t.endpoint, "//", "//"+t.AccessKey+":"+t.SecretKey+"@", 1)
		return t.runProgram("env", append([]string{"MC_HOST_kavrel=" + alias, "MC_UPDATE=off", "mc", "--quiet"}, arguments...)...)
	}
	remote, url := "kavrel/"+t.bucket, t.endpoint+"/"+t.bucket
	runClient("mb", remote)
	runClient("encrypt", "set", "sse-s3", remote)
	runClient("anonymous", "set", "upload", remote+"/inbox/")
	t.requireUnsignedStatus(200, "PUT", url+"/inbox/a", []byte("data"))
	t.requireUnsignedStatus(403, "PUT", url+"/a", []byte("data"))
	t.requireUnsignedStatus(403, "GET", url+"/inbox/a", nil)
	runClient("anonymous", "set", "download", remote+"/inbox/")
	require.Contains(t, runClient("anonymous", "get", remote+"/inbox/"), "download")
	header, _ := t.requireUnsignedStatus(200, "GET", url+"/inbox/a", nil)
	require.Equal(t, "AES256", header.Get("X-Amz-Server-Side-Encryption"))
	runClient("anonymous", "set", "none", remote+"/inbox/")
	t.requireUnsignedStatus(403, "GET", url+"/inbox/a", nil)
}

func TestOpenTofuKeepsEncryptedState(test *testing.T) {
	requireProgram(test, "tofu", "version")
	test.Parallel()
	t := newTarget(test, sharedCluster.GetNode(0).GetEndpoint())
	t.createBucket()
	directory := t.writeDirectory(map[string][]byte{"main.tf": fmt.Appendf(nil, `terraform {
  backend "s3" {
    bucket = %q
    key = "state"
    encrypt = true
    use_lockfile = true
    use_path_style = true
    skip_metadata_api_check = true
    skip_requesting_account_id = true
    endpoints = { s3 = %q, sts = %[2]q, iam = %[2]q }
  }
}
output "name" { value = "photos" }
`, t.bucket, t.endpoint)})
	t.runProgram("tofu", "-chdir="+directory, "init", "-input=false")
	t.runProgram("tofu", "-chdir="+directory, "apply", "-auto-approve")
	header, _ := t.requireStatus(200, "GET", "/state", "")
	require.Equal(t, "AES256", header.Get("X-Amz-Server-Side-Encryption"))
}
