package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

// slowUploadMinutes outlasts a call record several times.
const slowUploadMinutes = 200

// uploadAttempt uploads "old" to key as an attempt of a call, and runs pause before the body arrives.
func (c *fakeCluster) uploadAttempt(key string, pause func()) error {
	call := &object.Call{SignedUnixMilli: time.Now().UnixMilli()}
	copy(call.Key.ID[:], key)
	body := object.Body{Reader: plainReader{newPausingReader([]byte("old"), 0, pause)}, Size: 3}
	return getResultError(c.gateway.Upload(c.t.Context(), c.bucket, &object.Command{Key: key, Call: call, Put: &object.Put{}}, body))
}

func (c *fakeCluster) advanceEpochAt(now time.Time) {
	c.modify(func() {
		c.apply(0, &object.Command{UnixMilli: now.UnixMilli(), AdvanceEpoch: &object.AdvanceEpoch{From: c.shards[0].machine.GetState().Epoch}})
	})
}

func TestSlowUploadOutlastsTheFenceAndIsStillRecognized(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		waitForBody := func() {
			for range slowUploadMinutes {
				time.Sleep(time.Minute)
				c.advanceEpochAt(time.Now())
			}
		}
		require.NoError(t, c.uploadAttempt("other", func() {}))
		require.NoError(t, c.uploadAttempt("key", waitForBody))
		c.requireObject("key", []byte("old"))
		require.NoError(t, c.uploadStream("key", strings.NewReader("new"), 3))
		require.NoError(t, c.uploadAttempt("key", waitForBody))
		c.requireObject("key", []byte("new"))
	})
}

// The shard's epochs pass between two renewals, as they do while a gateway is paused.
func TestAttemptInAPausedGatewayIsFenced(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.ErrorIs(t, c.uploadAttempt("key", func() {
			time.Sleep(callRenewalInterval + time.Second)
			require.NoError(t, c.uploadAttempt("key", func() {}))
			require.NoError(t, c.uploadStream("key", strings.NewReader("new"), 3))
			for minute := range time.Duration(slowUploadMinutes) {
				c.advanceEpochAt(time.Now().Add(minute * time.Minute))
			}
		}), object.ErrCallExpired)
		c.requireObject("key", []byte("new"))
	})
}
