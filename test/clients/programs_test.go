package clients

import (
	"bytes"
	"crypto/sha256"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/prerequisite"
)

// requireProgram skips the test unless the command succeeds. With CI=true it fails the test instead.
func requireProgram(t *testing.T, name string, arguments ...string) {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir()}
	prerequisite.Require(t, command.String(), command.Run())
}

// newCommand returns a command that sees only the target's endpoint and key, and no configuration of the user.
func (t target) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8",
		"AWS_ACCESS_KEY_ID=" + t.AccessKey, "AWS_SECRET_ACCESS_KEY=" + t.SecretKey, "AWS_DEFAULT_REGION=" + region,
		"AWS_ENDPOINT_URL=" + t.endpoint, "AWS_EC2_METADATA_DISABLED=true", "AWS_MAX_ATTEMPTS=1", "AWS_PAGER=",
		"RCLONE_S3_PROVIDER=Other", "RCLONE_S3_ENDPOINT=" + t.endpoint, "RCLONE_CA_CERT=" + certificateFile,
		"RCLONE_S3_ACCESS_KEY_ID=" + t.AccessKey, "RCLONE_S3_SECRET_ACCESS_KEY=" + t.SecretKey,
		"RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=1", "RCLONE_S3_UPLOAD_CUTOFF=8M", "RCLONE_S3_COPY_CUTOFF=8M",
		"RESTIC_REPOSITORY=s3:" + t.endpoint + "/" + t.bucket, "RESTIC_PASSWORD=password",
	}
	return command
}

// runProgram returns the standard output of a command that must succeed.
func (t target) runProgram(name string, arguments ...string) string {
	t.Helper()
	command := t.newCommand(name, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", command, &stderr)
	return string(output)
}

func (t target) writeDirectory(files map[string][]byte) string {
	directory := t.TempDir()
	for name, contents := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, contents, 0o600))
	}
	return directory
}

func (t target) hashDirectory(directory string) map[string][sha256.Size]byte {
	digests, files := map[string][sha256.Size]byte{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := fs.ReadFile(files, path)
		digests[path] = sha256.Sum256(contents)
		return err
	}))
	return digests
}

func (t target) requireEqualDirectories(expected, actual string) {
	t.Helper()
	require.Equal(t, t.hashDirectory(expected), t.hashDirectory(actual))
}

func TestAWSCLI(t *testing.T) {
	requireProgram(t, "aws", "--version")
	runOverBothSchemes(t, func(t target) {
		runAWS := func(arguments ...string) string {
			return t.runProgram("aws", append(arguments, "--endpoint-url", t.endpoint, "--ca-bundle", certificateFile)...)
		}
		files := generateFiles()
		source, restored, remote := t.writeDirectory(files), t.TempDir(), "s3://"+t.bucket
		runAWS("s3", "mb", remote)
		runAWS("s3", "sync", source, remote+"/uploaded")
		runAWS("s3", "mv", "--recursive", remote+"/uploaded", remote+"/moved")
		require.Equal(t, len(files), strings.Count(runAWS("s3", "ls", "--recursive", "--page-size", "2", remote), "\n"))
		runAWS("s3", "sync", remote+"/moved", restored)
		t.requireEqualDirectories(source, restored)

		output := t.TempDir()
		runAWS("s3api", "get-object", "--bucket", t.bucket, "--key", "moved/video.mp4", "--range", "bytes=8388600-8388619", filepath.Join(output, "range"))
		t.requireEqualDirectories(t.writeDirectory(map[string][]byte{"range": files["video.mp4"][8388600:8388620]}), output)
		runAWS("s3", "rb", "--force", remote)
	})
}

func TestBoto3(t *testing.T) {
	requireProgram(t, "python3", "-c", "import boto3")
	runOverBothSchemes(t, func(t target) {
		t.runProgram("python3", filepath.Join("testdata", "boto3_workload.py"), t.endpoint, t.bucket, certificateFile)
	})
}

func TestRclone(t *testing.T) {
	requireProgram(t, "rclone", "version")
	runOverBothSchemes(t, func(t target) {
		files := generateFiles()
		source, restored, remote := t.writeDirectory(files), t.TempDir(), ":s3:"+t.bucket+"/uploaded"
		t.runProgram("rclone", "sync", source, remote)
		t.runProgram("rclone", "check", source, remote)

		require.NoError(t, os.Remove(filepath.Join(source, "empty")))
		require.NoError(t, os.WriteFile(filepath.Join(source, "2027/01/photo.jpg"), generateData(len(files["2027/01/photo.jpg"])), 0o600))
		output, err := t.newCommand("rclone", "check", "--one-way", source, remote).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "1 differences found")
		// A new modification time alone makes rclone copy the object onto itself.
		t.runProgram("rclone", "touch", filepath.Join(source, "2027/02/raw.dng"))
		t.runProgram("rclone", "sync", source, remote)
		t.runProgram("rclone", "check", "--download", source, remote)

		copied := ":s3:" + t.bucket + "/copied"
		t.runProgram("rclone", "copy", remote, copied)
		t.runProgram("rclone", "sync", "--s3-list-chunk", "2", copied, restored)
		t.requireEqualDirectories(source, restored)
		t.runProgram("rclone", "purge", ":s3:"+t.bucket)
	})
}

func TestRestic(t *testing.T) {
	requireProgram(t, "restic", "version")
	runOverBothSchemes(t, func(t target) {
		runRestic := func(arguments ...string) {
			t.runProgram("restic", append(arguments, "--no-cache", "--cacert", certificateFile)...)
		}
		source, restored := t.writeDirectory(generateFiles()), t.TempDir()
		runRestic("init")
		runRestic("backup", source)
		require.NoError(t, os.WriteFile(filepath.Join(source, "video.mp4"), generateData(1<<20), 0o600))
		runRestic("backup", source)
		runRestic("forget", "--keep-last", "1", "--prune")
		runRestic("check", "--read-data")
		runRestic("restore", "latest", "--target", restored)
		t.requireEqualDirectories(source, filepath.Join(restored, source))
	})
}

func TestAWSCLIWithTheCRTClient(t *testing.T) {
	requireProgram(t, "python3", "-c", "import awscli.clidriver")
	for _, validation := range []string{"when_supported", "when_required"} {
		t.Run(validation, func(test *testing.T) {
			t := newTarget(test, "http://"+sharedCluster.GetNode(0).S3Address)
			t.createBucket()
			runSync := func(transferClient, source, destination string) {
				config := "[default]\nresponse_checksum_validation = " + validation + "\ns3 =\n  preferred_transfer_client = " + transferClient + "\n"
				command := t.newCommand("python3", filepath.Join("testdata", "aws_without_crt_race.py"),
					"s3", "sync", "--only-show-errors", "--endpoint-url", t.endpoint, source, destination)
				command.Env = append(command.Env, "AWS_CONFIG_FILE="+filepath.Join(t.writeDirectory(map[string][]byte{"config": []byte(config)}), "config"))
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s: %s", command, output)
			}
			source := t.writeDirectory(generateFiles())
			for _, uploadClient := range []string{"crt", "classic"} {
				restored, remote := t.TempDir(), "s3://"+t.bucket+"/"+uploadClient
				runSync(uploadClient, source, remote)
				runSync("crt", remote, restored)
				t.requireEqualDirectories(source, restored)
			}
		})
	}
}
