package clients

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// startSiteWithFile returns a site with the bucket photos, whose directory has the file "photo".
func startSiteWithFile(t *testing.T) site {
	s := startSite(t, t.TempDir())
	s.runCommands("kavrel bucket create photos", "echo data >photo")
	return s
}

func (s site) runS3cmd(lines ...string) {
	s.Helper()
	for _, line := range lines {
		s.runCommands("s3cmd --config /dev/null --no-ssl --host " + s.node.S3Address + " --host-bucket " + s.node.S3Address + " " + line)
	}
}

func TestS3cmdPublishesOnlyWhatItIsToldTo(t *testing.T) {
	requireProgram(t, "s3cmd", "--version")
	t.Parallel()
	s, keys := startSiteWithFile(t), []string{"plain", "private", "public", "public-copy", "private-copy"}
	s.runS3cmd("setacl --acl-public s3://photos", "put photo s3://photos/plain", "put --acl-private photo s3://photos/private",
		"put --acl-public photo s3://photos/public", "cp s3://photos/public s3://photos/public-copy", "cp s3://photos/private s3://photos/private-copy")
	require.Equal(t, []string{"public", "public-copy"}, s.selectPublicKeys(keys))
	s.runS3cmd("setacl --acl-private s3://photos", "setacl --acl-private s3://photos/public-copy", "setacl --acl-public s3://photos/plain")
	require.Equal(t, []string{"plain", "public"}, s.selectPublicKeys(keys))
}

func TestS3cmdKeepsTheAccessOfObjectsThatFollowTheirBucket(t *testing.T) {
	requireProgram(t, "s3cmd", "--version")
	t.Parallel()
	s, keys := startSiteWithFile(t), []string{"early-copy", "modified", "copy", "hidden"}
	s.runS3cmd("put photo s3://photos/modified", "cp s3://photos/modified s3://photos/early-copy")
	s.requireStatus(200, "PUT", "?acl&x-amz-acl=public-read-objects", "")
	s.runS3cmd("modify --add-header=Cache-Control:no-store s3://photos/modified", "cp s3://photos/modified s3://photos/copy",
		"put photo s3://photos/hidden", "setacl --acl-private s3://photos/hidden")
	require.Equal(t, keys[:3], s.selectPublicKeys(keys))
	s.runS3cmd("setacl --acl-private s3://photos")
	require.Empty(t, s.selectPublicKeys(keys))
}

func TestAWSCLIStoresObjectACLsApartFromTheBucketACL(t *testing.T) {
	requireProgram(t, "aws", "--version")
	t.Parallel()
	s, keys := startSiteWithFile(t), []string{"public", "plain"}
	aws := "aws --endpoint-url " + s.endpoint + " "
	s.runCommands(aws+"s3api put-bucket-acl --bucket photos --acl public-read", aws+"s3 cp photo s3://photos/plain", aws+"s3 cp --acl public-read photo s3://photos/public")
	require.Contains(t, s.runCommands(aws+"--no-sign-request s3 ls s3://photos"), "plain")
	require.Equal(t, keys[:1], s.selectPublicKeys(keys))
	s.runCommands(aws + "s3api put-bucket-acl --bucket photos --acl private")
	s.requireFailure(aws+"--no-sign-request s3 ls s3://photos", "AccessDenied")
	require.Equal(t, keys[:1], s.selectPublicKeys(keys))
}

func TestRestoreOfAFileFromVersion3PublishesTheSameObjects(t *testing.T) {
	t.Parallel()
	s, keys := startSiteWithFile(t), []string{"plain", "secret"}
	header, _ := s.requireStatus(200, "PUT", "/plain", "data")
	s.requireStatus(200, "PUT", "/secret", "data")
	data := `"size":4,"etag":` + strconv.Quote(header.Get("ETag"))
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "saved"), []byte(`{"attributes_format":2,"bucket":"photos","public_read":true}
{"key":"plain",`+data+`,"acl":"none"}
{"key":"secret",`+data+`,"acl":"private"}
{"end":true}`), 0o600))
	s.runCommands(restoreCommand)
	require.Equal(t, keys[:1], s.selectPublicKeys(keys))
	s.requireStatus(200, "PUT", "?acl&x-amz-acl=private", "")
	require.Empty(t, s.selectPublicKeys(keys))
}

func TestBoto3PresignsAmbiguousRequestsOnlyWithSigV4OrTheKeyOption(t *testing.T) {
	requireProgram(t, "python3", "-c", "import boto3")
	t.Parallel()
	s := startSiteWithFile(t)
	s.requireStatus(200, "PUT", "2?x-amz-bucket-object-lock-enabled=true", "")
	s.requireStatus(200, "PUT", "2/key", "data")
	s.requireStatus(200, "PUT", "/key", "data")
	require.Equal(t, "403 403 403 403 403\n", s.runProgram("python3", "testdata/presign.py", s.endpoint, "default"))
	_, contents := s.requireStatus(200, "GET", "2/key", "")
	require.Equal(t, "data", contents)
	require.Equal(t, "200 200 200 200 200\n", s.runProgram("python3", "testdata/presign.py", s.endpoint, "s3v4"))
	require.Equal(t, "200 200 200 200 200\n", s.createKey("--bucket photos2 --ambiguous-sigv2").runProgram("python3", "testdata/presign.py", s.endpoint, "default"))
	require.Contains(t, s.runCommands("kavrel key list"), "ambiguous-sigv2")
}
