package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestPausedQueueHasNoProgress(t *testing.T) {
	bucket := &cluster.Bucket{ID: 1, Replication: &cluster.Replication{ID: 7}}
	queues := []object.FeedQueue{{ID: object.GetReplicationQueueID(bucket), IsPaused: true}}
	survey := &Survey{startUnixMilli: 1000, results: map[cluster.GroupID]*object.QueryResult{0: {FeedQueues: queues}}}
	require.Equal(t, Progress{UnknownShardCount: 1}, survey.GetReplicationProgress(bucket))
	require.Nil(t, survey.ListReplicationQueues(bucket)[0])

	queues[0].IsPaused = false
	require.Equal(t, Progress{CompleteUnixMilli: 1000}, survey.GetReplicationProgress(bucket))
}
