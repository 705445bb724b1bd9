package gateway

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/shardclient"
)

func TestUploadRoundTrip(t *testing.T) {
	const chunkSize = 4096
	runCluster(t, 4, chunkSize, func(t *testing.T, c *fakeCluster) {
		batchSize := object.MaxChunksPerCommand * chunkSize
		for _, size := range []int{0, 1, chunkSize, chunkSize + 1, 3 * chunkSize, batchSize, batchSize + 1, 2*batchSize + 5} {
			for _, declaredSize := range []int64{int64(size), object.UnknownSize} {
				data, command := generateData(size), &object.Command{Key: fmt.Sprint(size, declaredSize), Put: &object.Put{}}
				body := object.Body{Reader: plainReader{bytes.NewReader(data)}, Size: declaredSize}
				require.NoError(t, getResultError(c.gateway.Upload(t.Context(), c.bucket, command, body)))
				require.Equal(t, fmt.Sprintf("%x", md5.Sum(data)), command.Put.ETag)
				c.requireObject(command.Key, data)
			}
		}
		synctest.Wait()
		require.Equal(t, c.getCallCount(shardrpc.StoreBody.Name), 3*c.getBodyCount(3))
	})
}

func TestInvalidBodyCommitsNothing(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		for _, size := range []int{0, 100, 3 * testChunkSize} {
			data := generateData(size)
			for _, failure := range []error{object.ErrBadDigest, io.ErrUnexpectedEOF, fmt.Errorf("trailer: %w", io.EOF)} {
				require.ErrorIs(t, c.uploadStream("key", io.MultiReader(bytes.NewReader(data), iotest.ErrReader(failure)), size), failure)
			}
			require.ErrorIs(t, c.uploadStream("key", bytes.NewReader(data), size+1), object.ErrInvalidRequest)
			require.ErrorIs(t, c.uploadStream("key", bytes.NewReader(append(data, 0)), size), object.ErrInvalidRequest)
			body := object.Body{Reader: plainReader{bytes.NewReader(data)}, Size: int64(size), ExpectedMD5: make([]byte, md5.Size)}
			_, err := c.gateway.Upload(t.Context(), c.bucket, &object.Command{Key: "key", Put: &object.Put{}}, body)
			require.ErrorIs(t, err, object.ErrBadDigest)
		}
		require.Zero(t, c.getCallCount(shardrpc.Propose.Name))
	})
}

func TestDisconnectedClientProposesNothing(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() { c.shards[0].leader = 0 })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		body := object.Body{Reader: plainReader{bytes.NewReader([]byte("x"))}, Size: 1}
		_, err := c.gateway.Upload(ctx, c.bucket, &object.Command{Key: "key", Put: &object.Put{}}, body)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		c.modify(func() { c.shards[0].leader = 1 })
		time.Sleep(shardclient.RetryTimeout)
		require.Zero(t, c.getVersionCount())
	})
}

func TestUploadSurvivesChangesOfEpochAndVoters(t *testing.T) {
	changes := map[string]func(*fakeCluster){
		"voters": (*fakeCluster).replaceVoters,
		"epoch":  func(c *fakeCluster) { c.modify(c.closeEpochs) },
	}
	for name, change := range changes {
		for _, offset := range []int{10, 2*testChunkSize + 10} {
			t.Run(fmt.Sprint(name, offset), func(t *testing.T) {
				runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
					require.NoError(t, c.putObject("route", nil))
					data := generateData(offset + 10)
					reader := newPausingReader(data, offset, func() {
						synctest.Wait()
						change(c)
					})
					require.NoError(t, c.uploadStream("key", reader, len(data)))
					c.requireObject("key", data)
				})
			})
		}
	}
}

func TestSlowUploadCommitsBatchesAndAbortsThem(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(3 * testChunkSize)
		pause := func() {
			time.Sleep(time.Hour)
			c.modify(c.closeEpochs)
		}
		require.NoError(t, c.uploadStream("key", newPausingReader(data, testChunkSize+1, pause), len(data)))
		require.Zero(t, getCounterValue(t, c.gateway.metrics.restores))
		c.requireObject("key", data)

		abortCount := 0
		c.modify(func() {
			c.afterApply = func(command *object.Command) error {
				if command.AbortAttempt != nil {
					abortCount++
				}
				return nil
			}
		})
		require.Error(t, c.uploadStream("key", newPausingReader(data, testChunkSize+1, pause), len(data)+1))
		synctest.Wait()
		c.modify(func() { require.Equal(t, 1, abortCount) })
	})
}

func TestLostResponseIsAppliedOnce(t *testing.T) {
	for _, closesEpoch := range []bool{false, true} {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			c.bucket = &cluster.Bucket{ID: 8, Versioning: cluster.VersioningEnabled}
			c.modify(func() {
				c.afterApply = func(*object.Command) error {
					if c.afterApply = nil; closesEpoch {
						c.closeEpochs()
					}
					return errors.New("leadership lost")
				}
			})
			if err := c.putObject("key", []byte("data")); closesEpoch {
				require.ErrorIs(t, err, object.ErrServiceUnavailable)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, 1, c.getVersionCount())
		})
	}
}

func TestDerivedRequestIDCoversContent(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.bucket = &cluster.Bucket{ID: 8, Versioning: cluster.VersioningEnabled}
		for _, data := range []string{"one", "one", "two"} {
			command := &object.Command{Key: "key", Put: &object.Put{}, Call: &object.Call{}}
			body := object.Body{Reader: plainReader{bytes.NewReader([]byte(data))}, Size: 3}
			require.NoError(t, getResultError(c.gateway.Upload(t.Context(), c.bucket, command, body)))
		}
		require.Equal(t, 2, c.getVersionCount())
		c.requireObject("key", []byte("two"))
	})
}

func TestFailoverIsOnlyADelay(t *testing.T) {
	faults := map[string]func(*fakeCluster){
		"crash":   func(c *fakeCluster) { c.Hosts[0].Crash() },
		"silence": func(c *fakeCluster) { c.Network.Isolate(transporttest.GetHostName(0)) },
		"stalled disk": func(c *fakeCluster) {
			c.setDelay(shardrpc.Propose.Name, time.Hour, 1)
			c.setDelay(shardrpc.GetRoute.Name, time.Millisecond, 2, 3)
			c.modify(func() { c.shards[0].staleLeader = 1 })
		},
	}
	for name, injectFault := range faults {
		for _, electionTime := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(name, electionTime), func(t *testing.T) {
				runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
					require.NoError(t, c.putObject("key", []byte("old")))
					injectFault(c)
					time.AfterFunc(electionTime, func() { c.modify(func() { c.shards[0].leader = 2 }) })
					elapsed := measureTime(func() { require.NoError(t, c.putObject("key", []byte("new"))) })
					require.LessOrEqual(t, elapsed, electionTime+shardclient.WatchInterval)
					require.Zero(t, measureTime(func() { require.NoError(t, c.putObject("other", []byte("x"))) }))
					c.requireObject("key", []byte("new"))
				})
			})
		}
	}
}

func TestShardWithoutQuorumRefusesWrites(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.Hosts[1].Crash()
		c.Hosts[2].Crash()
		putKey := func() { require.ErrorIs(t, c.putObject("key", []byte("data")), object.ErrServiceUnavailable) }
		require.InDelta(t, shardclient.RetryTimeout, measureTime(putKey), float64(shardclient.WatchInterval))
		require.InDelta(t, shardclient.OutageRetryTimeout, measureTime(putKey), float64(shardclient.WatchInterval))
		require.Zero(t, c.getCallCount(shardrpc.Propose.Name))
	})
}

func TestFullDisks(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() { c.nodes[1].isFull = true })
		require.NoError(t, c.putObject("key", []byte("data")))
		c.modify(func() { c.nodes[2].isFull = true })
		require.Equal(t, time.Millisecond, measureTime(func() { require.ErrorIs(t, c.putObject("key", []byte("more")), object.ErrInsufficientStorage) }))
	})
}

func TestThirdReplica(t *testing.T) {
	const clientCount, writeCount, quorumTime = 64, 8, 10 * time.Millisecond
	runWrites := func(t *testing.T, c *fakeCluster, thirdTime time.Duration) time.Duration {
		c.setDelay(shardrpc.StoreBody.Name, quorumTime, 1, 2)
		c.setDelay(shardrpc.StoreBody.Name, thirdTime, 3)
		data := generateData(testChunkSize)
		return measureTime(func() {
			require.NoError(t, errors.Join(runConcurrently(clientCount, func(index int) (err error) {
				for range writeCount {
					err = errors.Join(err, c.putObject(fmt.Sprint(index), data))
				}
				return err
			})...))
		})
	}
	t.Run("lagging gets every copy", func(t *testing.T) {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			runWrites(t, c, 5*quorumTime/2)
			require.Positive(t, getCounterValue(t, c.gateway.metrics.delayedWrites))
			require.Zero(t, getCounterValue(t, c.gateway.metrics.droppedCopies))
			require.Equal(t, clientCount*writeCount, c.getBodyCount(3))
		})
	})
	t.Run("recovered gets every copy again", func(t *testing.T) {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			runWrites(t, c, time.Second)
			time.Sleep(time.Second)
			droppedCount := getCounterValue(t, c.gateway.metrics.droppedCopies)
			require.Positive(t, droppedCount)
			c.setDelay(shardrpc.StoreBody.Name, 0, 3)
			require.NoError(t, c.putObject("key", []byte("data")))
			synctest.Wait()
			runWrites(t, c, 5*quorumTime/2)
			require.Equal(t, droppedCount, getCounterValue(t, c.gateway.metrics.droppedCopies))
		})
	})
	t.Run("slow delays one round of writes", func(t *testing.T) {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			require.LessOrEqual(t, runWrites(t, c, time.Second), writeCount*quorumTime+admission.MaxLagDuration)
			require.Equal(t, writeCount*quorumTime, runWrites(t, c, time.Second))
			require.LessOrEqual(t, c.gateway.backlog.GetUsedBytes(), c.gateway.backlog.GetCapacity()/2)
			// The skipped replica is still used when the quorum needs it.
			c.Hosts[1].Crash()
			require.NoError(t, c.putObject("key", []byte("data")))
		})
	})
}

func TestRouteNeverGoesBack(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		router := c.getRouter(0)
		leader, formerLeader := cluster.NewReplicaID(2, 1), cluster.NewReplicaID(1, 1)
		expected := shardrpc.Route{Membership: cluster.Membership{Generation: 2}, Leader: leader, Epoch: 9}
		router.UpdateRoute(2, &expected)
		router.UpdateRoute(1, &shardrpc.Route{Membership: cluster.Membership{Generation: 1}, Leader: formerLeader, Epoch: 9})
		router.UpdateRoute(3, &shardrpc.Route{Membership: expected.Membership, Leader: formerLeader, Epoch: 8})
		require.Equal(t, expected, *router.GetRoute())
	})
}

func TestStaleRouteIsFetchedFromTheLeaderAlone(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putObject("first", []byte("x")))
		time.Sleep(shardclient.MaxRouteAge)
		previousCount := c.getCallCount(shardrpc.GetRoute.Name)
		require.NoError(t, c.putObject("second", nil))
		require.Equal(t, previousCount+1, c.getCallCount(shardrpc.GetRoute.Name))

		time.Sleep(shardclient.MaxRouteAge)
		c.Network.Isolate(transporttest.GetHostName(0))
		c.modify(func() { c.shards[0].leader = 2 })
		require.NoError(t, c.putObject("third", nil))
	})
}
