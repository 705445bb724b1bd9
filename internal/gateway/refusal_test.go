package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func (c *fakeCluster) setDisksFull(isFull bool) {
	c.modify(func() {
		for _, node := range c.nodes {
			node.isFull = isFull
		}
	})
}

func TestAttemptsOfACallAgreeWhenDisksFillOrEmpty(t *testing.T) {
	for _, size := range []int{1, 5*testChunkSize + 1} {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			sendAttempt := func(id byte) error {
				call := &object.Call{Key: object.CallKey{ID: [16]byte{id}}, SignedUnixMilli: time.Now().UnixMilli()}
				body := object.Body{Reader: plainReader{bytes.NewReader(generateData(size))}, Size: int64(size)}
				return getResultError(c.gateway.Upload(t.Context(), c.bucket, &object.Command{Key: fmt.Sprint(id), Call: call, Put: &object.Put{}}, body))
			}
			require.NoError(t, sendAttempt(1))
			c.setDisksFull(true)
			require.NoError(t, sendAttempt(1))
			require.ErrorIs(t, sendAttempt(2), object.ErrInsufficientStorage)
			c.setDisksFull(false)
			require.ErrorIs(t, sendAttempt(2), object.ErrInsufficientStorage)
			require.Equal(t, 1, c.getVersionCount())
		})
	}
}

func TestRefusalByTheLeaderIsNotFinalAfterAnUnansweredProposal(t *testing.T) {
	for _, refusal := range []*object.Error{object.ErrInvalidAccessKeyID, object.ErrInsufficientStorage} {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			c.modify(func() {
				c.afterApply = func(*object.Command) error {
					c.shards[0].refusal = refusal
					return errors.New("leadership lost")
				}
			})
			require.ErrorIs(t, c.putObject("key", nil), object.ErrServiceUnavailable)
			require.ErrorIs(t, c.putObject("other", nil), refusal)
			require.Equal(t, 1, c.getVersionCount())
		})
	}
}

func TestRefusalByOneShardFailsOnlyItsItemsOfADeletion(t *testing.T) {
	runCluster(t, 2, testChunkSize, func(t *testing.T, c *fakeCluster) {
		operation := &object.Delete{}
		for index := range 20 {
			operation.Items = append(operation.Items, object.DeleteItem{Key: fmt.Sprint(index)})
			require.NoError(t, c.putObject(fmt.Sprint(index), nil))
		}
		refuseAndDelete := func(shard cluster.GroupID) (*object.Result, error) {
			c.modify(func() { c.shards[shard].refusal = object.ErrInvalidAccessKeyID })
			return c.gateway.Mutate(t.Context(), c.bucket, &object.Command{Delete: operation})
		}
		result, err := refuseAndDelete(0)
		require.NoError(t, err)
		for index, deleted := range result.Deleted {
			_, err := c.getObject(fmt.Sprint(index))
			require.Equal(t, deleted.Error != nil, err == nil, "item %d", index)
		}
		require.ErrorIs(t, getResultError(refuseAndDelete(1)), object.ErrInvalidAccessKeyID)
	})
}
