package s3api

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const replicationDocument = "<ReplicationConfiguration><Role>arn:aws:iam::1:role/path/second</Role><Rule><ID>all</ID><Priority>2</Priority><Filter><Prefix/></Filter>" +
	"<Status>Enabled</Status><DeleteMarkerReplication><Status>Enabled</Status></DeleteMarkerReplication>" +
	"<Destination><Bucket>arn:aws:s3:::copy</Bucket></Destination></Rule></ReplicationConfiguration>"

func parseReplication(text string) (cluster.Replication, error) {
	var document replicationConfiguration
	if err := decodeXML([]byte(text), &document); err != nil {
		return cluster.Replication{}, err
	}
	return document.parse()
}

func TestReplicationOfLessThanTheWholeBucketIsRefused(t *testing.T) {
	replication, err := parseReplication(replicationDocument)
	require.NoError(t, err)
	require.Equal(t, cluster.Replication{Remote: "second", RemoteBucket: "copy", RuleID: "all", Role: "arn:aws:iam::1:role/path/second", Priority: 2}, replication)
	for _, change := range [][3]string{
		{"<Prefix/>", "<Prefix>a/</Prefix>", "NotImplemented"},
		{"<Prefix/>", "<Tag><Key>a</Key><Value>b</Value></Tag>", "NotImplemented"},
		{"Enabled</Status><Delete", "Disabled</Status><Delete", "NotImplemented"},
		{"Enabled</Status></Delete", "Disabled</Status></Delete", "NotImplemented"},
		{"</Rule>", "</Rule><Rule/>", "NotImplemented"},
		{"</Bucket>", "</Bucket><StorageClass>GLACIER</StorageClass>", "NotImplemented"},
		{"<Status>Enabled</Status><Delete", "<Delete", "MalformedXML"},
		{"arn:aws:s3:::", "", "InvalidArgument"},
	} {
		_, err := parseReplication(strings.Replace(replicationDocument, change[0], change[1], 1))
		require.ErrorContains(t, err, change[2], change[1])
	}
}

func TestReplicationThatIsRemovedDuringARequestIsNotRestored(t *testing.T) {
	var f *fixture
	f = newFixture(t, func(config *Config) {
		config.PrepareReplication = func(ctx context.Context, bucket *cluster.Bucket, template cluster.Replication, _ bool) (*cluster.Replication, error) {
			return &template, f.backend.UpdateBucket(ctx, nil, bucket.Name, func(current *cluster.Bucket) error {
				current.Replication = nil
				return nil
			})
		}
	})
	f.requireSuccess("PUT", "/photos?versioning", enabledVersioning)
	f.requireSuccess("PUT", "/photos?replication", replicationDocument)
	f.requireCode("ServiceUnavailable", "PUT", "/photos?replication", replicationDocument)
	require.Nil(t, f.backend.GetMap().Buckets[bucketName].Replication)
}

func FuzzAcceptedReplicationNamesItsBucket(f *testing.F) {
	f.Add(replicationDocument)
	f.Fuzz(func(t *testing.T, text string) {
		if replication, err := parseReplication(text); err == nil {
			require.NotEmpty(t, replication.RemoteBucket)
			require.NotContains(t, replication.Remote, "/")
		}
	})
}
