package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const replicaBucket, importBucket = "replica", "imported"

// replicaChecker replicates the bucket of a versionWorkload to another bucket of the same cluster, so that each fault
// reaches both ends. It checks the destination's part of promise P8.
type replicaChecker struct {
	*feedChecker
	// replica is nil in a schedule without that replication.
	replica *bucketClient
}

// newReplicaChecker replicates in half of the schedules in which feed has not subscribed.
func newReplicaChecker(r *run, feed *feedChecker) *replicaChecker {
	c := &replicaChecker{feedChecker: feed}
	if seed := r.schedule.cluster.Seed; seed%4 == 1 && !hasUpgrade(seed) {
		_, err := runCommand(r.ctx, r, adminapi.AddRemote, simcluster.SelfRemote)
		require.NoError(r.t, err)
		_, err = runCommand(r.ctx, r, adminapi.AddReplication, adminapi.ReplicationRequest{Bucket: versionBucket, Remote: simcluster.SelfRemote.Name, RemoteBucket: replicaBucket})
		require.NoError(r.t, err)
		c.replica = &bucketClient{run: r, bucket: replicaBucket, random: feed.random}
	}
	return c
}

// compareBuckets requires that copied has the versions of original with their content, tags and order, and no others
// unless mayHaveMore.
func compareBuckets(original, copied *bucketClient, mayHaveMore bool) error {
	expected, err := listVersions(original.fetchDocument)
	if err != nil {
		return err
	}
	actual, err := listVersions(copied.fetchDocument)
	if err != nil {
		return err
	}
	for name, version := range actual {
		if counterpart, isExpected := expected[name]; mayHaveMore && !isExpected {
			delete(actual, name)
		} else if mayHaveMore {
			version.IsLatest = counterpart.IsLatest
			actual[name] = version
		}
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("bucket %s has %v, expected %v", copied.bucket, actual, expected)
	}
	for name, version := range expected {
		for _, query := range []string{"?versionId=", "?tagging&versionId="} {
			if version.XMLName.Local == "DeleteMarker" {
				break
			}
			var bodies [2][]byte
			for index, client := range []*bucketClient{original, copied} {
				response, err := client.send(http.MethodGet, name[0]+query+name[1], nil, nil)
				if err != nil {
					return err
				}
				bodies[index] = response.Body
			}
			if !bytes.Equal(bodies[0], bodies[1]) {
				return fmt.Errorf("bucket %s has another answer to %s than bucket %s", copied.bucket, name[0]+query+name[1], original.bucket)
			}
		}
	}
	return nil
}

// checkTakeover requires that the replica converges. It then promotes it, restores what the source has deleted, and
// imports the result, which reads the content of every version that was hidden.
func (c *replicaChecker) checkTakeover() error {
	if c.replica == nil {
		return nil
	}
	mayLoseDeletions := slices.ContainsFunc(c.schedule.steps, fillsMetadataVolumes)
	if err := c.waitUntilEqual(func() error { return compareBuckets(c.bucketClient, c.replica, mayLoseDeletions) }); err != nil {
		return err
	}
	if _, err := runCommand(c.ctx, c.run, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaBucket}); err != nil {
		return err
	}
	if _, err := runCommand(c.ctx, c.run, adminapi.UndeleteVersions, adminapi.ReplicaRequest{Bucket: replicaBucket}); err != nil {
		return err
	}
	if err := compareBuckets(c.bucketClient, c.replica, true); err != nil {
		return err
	}
	request := adminapi.BucketImport{Bucket: importBucket, Remote: simcluster.SelfRemote.Name, RemoteBucket: replicaBucket}
	if _, err := runCommand(c.ctx, c.run, adminapi.PrepareImport, request); err != nil {
		return err
	}
	for {
		page, err := runCommand(c.ctx, c.run, adminapi.ImportPage, request)
		if err != nil {
			return err
		} else if page.FailedCount > 0 {
			return fmt.Errorf("the import has failed for %v", page.Failures)
		} else if request.StartAfter = page.LastKey; page.LastKey == "" {
			return compareBuckets(c.replica, &bucketClient{run: c.run, bucket: importBucket, random: c.random}, false)
		}
	}
}
