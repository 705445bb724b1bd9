package operations

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestAccidentalDeleteAndOverwriteAreUndone(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), newCluster(t, localcluster.Config{NodeCount: 1})
	require.NoError(t, cluster.Start(ctx))
	requireResult(cluster.RunAdminCommand(ctx, "bucket", "create", bucketName, "--prefix-depth", "1"))(t)
	root, bucket, key := cluster.GetConfig().Credentials, new(bucketName), new("user1/a.jpg")
	client := newS3Client(cluster.GetNode(0).GetEndpoint(), root.AccessKey, root.SecretKey, nil)
	requireResult(client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))(t)
	for _, body := range []string{"original", "overwrite"} {
		requireResult(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader(body)}))(t)
	}
	requireResult(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key}))(t)

	history := requireResult(client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: new("user1/")}))(t)
	requireResult(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: history.DeleteMarkers[0].VersionId}))(t)
	require.Equal(t, "overwrite", string(requireResult(readObject(ctx, client, *key, nil))(t)))
	source := bucketName + "/" + *key + "?versionId=" + *history.Versions[1].VersionId
	requireResult(client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: key, CopySource: &source}))(t)
	require.Equal(t, "original", string(requireResult(readObject(ctx, client, *key, nil))(t)))
}
