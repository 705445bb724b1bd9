package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

type fakeLeadership struct{ atomic.Bool }

func (f *fakeLeadership) IsLeader() bool { return f.Load() }

func TestOnlyTheControlLeaderResumesAnAbandonedDeletion(t *testing.T) {
	runCluster(t, 2, testChunkSize, func(t *testing.T, c *fakeCluster) {
		var leadership fakeLeadership
		c.gateway.StartResumer(&leadership)
		_, err := c.gateway.control.BeginBucketDeletion(t.Context(), object.Caller{}, c.bucket, 0)
		require.NoError(t, err)
		time.Sleep(3*resumeAfter + resumeAfter/2)
		leadership.Store(true)
		time.Sleep(resumeAfter)
		require.Contains(t, c.gateway.GetMap().Buckets, c.bucket.Name, "the deletion must stay pending for a whole round")
		time.Sleep(resumeAfter)
		require.NotContains(t, c.gateway.GetMap().Buckets, c.bucket.Name)
	})
}
