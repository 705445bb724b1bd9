package clients

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/prerequisite"
)

const mountTimeout = time.Minute

func TestCRTClientWithConditions(test *testing.T) {
	requireProgram(test, "python3", "-c", "import awscrt, boto3")
	test.Parallel()
	t := newTarget(test, sharedCluster.GetNode(0).GetEndpoint())
	t.runProgram("python3", filepath.Join("testdata", "crt_workload.py"), t.endpoint, t.bucket)
}

func TestMinioClient(t *testing.T) {
	requireProgram(t, "mc", "mirror", "--help")
	runOverBothSchemes(t, func(t target) {
		alias, err := url.Parse(t.endpoint)
		require.NoError(t, err)
		alias.User = url.UserPassword(t.AccessKey, t.SecretKey)
		runClient := func(arguments ...string) string {
			return t.runProgram("env", append([]string{"MC_HOST_kavrel=" + alias.String(), "MC_UPDATE=off", "SSL_CERT_FILE=" + certificateFile, "mc", "--quiet"}, arguments...)...)
		}
		source, restored, remote := t.writeDirectory(generateFiles()), t.TempDir(), "kavrel/"+t.bucket
		require.NoError(t, os.Chmod(filepath.Join(source, "video.mp4"), 0o640))
		runClient("mb", remote)
		runClient("mirror", "--preserve", source, remote+"/uploaded")
		require.Contains(t, runClient("stat", remote+"/uploaded/video.mp4"), fmt.Sprint("mode:", syscall.S_IFREG|0o640))
		runClient("mv", "--recursive", remote+"/uploaded/", remote+"/moved/")
		runClient("mirror", "--preserve", remote+"/moved", restored)
		t.requireEqualDirectories(source, restored)
		runClient("rb", "--force", remote)
	})
}

// mountBucket returns the directory at which s3fs serves t.bucket until the test ends.
func (t target) mountBucket() string {
	directory := t.TempDir()
	command := t.newCommand("s3fs", t.bucket, directory, "-f", "-o", "use_path_request_style,retries=1,free_space_ratio=0,url="+t.endpoint+",tmpdir="+t.TempDir())
	command.Env = append(command.Env, "CURL_CA_BUNDLE="+certificateFile)
	// s3fs unmounts the directory when it gets this signal at the end of the test.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, mountTimeout
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // The context's error is the expected result.
	}()
	t.Cleanup(func() { <-exited })
	for deadline := time.After(mountTimeout); exec.Command("mountpoint", "--quiet", directory).Run() != nil; {
		select {
		case <-exited:
			t.Fatalf("s3fs exited: %s", &output)
		case <-deadline:
			t.Fatalf("s3fs has not mounted %s after %s", directory, mountTimeout)
		case <-time.After(20 * time.Millisecond):
		}
	}
	return directory
}

func TestS3FS(t *testing.T) {
	requireProgram(t, "s3fs", "--version")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	prerequisite.Require(t, "FUSE", err)
	require.NoError(t, device.Close())
	runOverBothSchemes(t, func(t target) {
		client, files := t.createBucket(), generateFiles()
		// s3fs uploads a file above 25 MiB in parts.
		files["long.mp4"] = generateData(26 << 20)
		source, mounted := t.writeDirectory(files), t.mountBucket()
		t.runProgram("touch", "--date", "@1700000000", filepath.Join(source, "video.mp4"))
		t.runProgram("cp", "--recursive", "-p", source, filepath.Join(mounted, "copied"))
		t.runProgram("mv", filepath.Join(mounted, "copied"), filepath.Join(mounted, "moved"))
		for key, contents := range files {
			t.requireObject(client, "moved/"+key, contents)
		}
		remounted := filepath.Join(t.mountBucket(), "moved")
		t.requireEqualDirectories(source, remounted)
		require.Equal(t, "1700000000 600\n", t.runProgram("stat", "--format", "%Y %a", filepath.Join(remounted, "video.mp4")))
	})
}

func TestOpenTofuAppliesWithoutDrift(test *testing.T) {
	requireProgram(test, "tofu", "version")
	program, err := exec.LookPath("tofu")
	require.NoError(test, err)
	// conda-forge installs providers in this directory.
	pluginDirectory := filepath.Join(filepath.Dir(program), "..", "plugins")
	providers, err := filepath.Glob(filepath.Join(pluginDirectory, "registry.terraform.io/hashicorp/aws/*/*"))
	if len(providers) == 0 {
		err = os.ErrNotExist
	}
	prerequisite.Require(test, "the AWS provider in "+pluginDirectory, err)
	test.Parallel()

	t := newTarget(test, sharedCluster.GetNode(0).GetEndpoint())
	module, err := os.ReadFile(filepath.Join("testdata", "bucket.tf"))
	require.NoError(t, err)
	// An override needs no init, no registry and no hash of the provider's gigabyte.
	directory := t.writeDirectory(map[string][]byte{"bucket.tf": module, "tofurc": fmt.Appendf(nil,
		"provider_installation {\n  dev_overrides {\n    \"hashicorp/aws\" = %q\n  }\n}\n", providers[len(providers)-1])})
	runTofu := func(arguments ...string) {
		command := t.newCommand("tofu", append(arguments, "-no-color", "-input=false")...)
		command.Dir = directory
		command.Env = append(command.Env, "TF_CLI_CONFIG_FILE=tofurc", "TF_VAR_bucket="+t.bucket, "AWS_ENDPOINT_URL="+t.endpoint, "TF_VAR_endpoint="+t.endpoint)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", command, output)
	}
	// The provider polls a new lifecycle configuration for 55 seconds, until it has read its own rules ten times.
	runTofu("apply", "-auto-approve")
	_, tags := t.requireStatus(200, "GET", "?tagging", "")
	require.Contains(t, tags, "<Key>team</Key><Value>video</Value>")
	runTofu("plan", "-detailed-exitcode")
}
