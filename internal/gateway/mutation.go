package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// mutation is a proposal that follows the changes of its bucket.
type mutation struct {
	shardclient.Proposal
	gateway *Gateway
	// bucket is nil for a command that ignores seals and revisions.
	bucket *cluster.Bucket
	// admit, unless nil, precedes each proposal.
	admit func(context.Context, *cluster.Bucket) error
}

// newMutation gives command a request ID and, unless bucket is nil, the settings of bucket.
func (g *Gateway) newMutation(target shardclient.Target, bucket *cluster.Bucket, command *object.Command) *mutation {
	if bucket != nil {
		command.SetBucket(bucket)
	}
	rand.Read(command.RequestID[:])
	return &mutation{Proposal: shardclient.Proposal{Target: target, Command: command}, gateway: g, bucket: bucket}
}

// commit returns the result of the command, which all attempts of its call share if it is final.
func (m *mutation) commit(ctx context.Context) (*object.Result, error) {
	result, err := m.proposeUntilDecided(ctx)
	if refusal := findUnrecordedRefusal(m.Command.Call, result, err); refusal != nil && m.Command.FailCall == nil {
		return m.gateway.recordRefusal(ctx, m.Target, m.Command, refusal)
	}
	return result, err
}

// proposeUntilDecided proposes the command until the shard gives a result other than a seal or a stale bucket revision.
func (m *mutation) proposeUntilDecided(ctx context.Context) (*object.Result, error) {
	retry := m.gateway.shards.NewRetry(m.Target)
	for {
		// An earlier command of the same upload may have refreshed m.bucket.
		if err := m.Command.Reauthorize(m.bucket); err != nil {
			return nil, err
		}
		if m.admit != nil {
			if err := m.admit(ctx, m.bucket); err != nil {
				return nil, err
			}
		}
		result, err := m.gateway.shards.Propose(ctx, &m.Proposal)
		switch {
		case err != nil:
			return nil, err
		case errors.Is(result.Error, object.ErrBucketSealed) && m.bucket != nil:
			if err := m.gateway.checkBucketExists(ctx, m.bucket); err != nil && !m.adoptRecreatedBucket() {
				return nil, err
			}
		case errors.Is(result.Error, object.ErrStaleBucket) && m.bucket != nil:
			current, err := m.gateway.refreshBucket(ctx, m.bucket)
			if err != nil {
				return nil, err
			}
			m.bucket = current
			m.Command.SetBucket(current)
		default:
			return m.Command.Call.CheckResult(result), nil
		}
		if err := retry.PrepareAttempt(ctx, result.Error); err != nil {
			return nil, err
		}
	}
}

// adoptRecreatedBucket moves the command to the bucket that now has the name of m.bucket. It returns false if there is
// none, if the command depends on earlier ones, or if it was routed or validated by a property that the new bucket lacks.
func (m *mutation) adoptRecreatedBucket() bool {
	deleted, current := m.bucket, m.gateway.GetMap().Buckets[m.bucket.Name]
	switch content := m.Command.GetContent(); {
	case current == nil || current.ID == deleted.ID:
	case content != nil && content.Attempt != 0, m.Command.Put != nil && m.Command.Put.ReservedID != 0:
	case !deleted.IsRoutedByName || !current.IsRoutedByName || deleted.PrefixDepth != current.PrefixDepth:
	case !slices.Equal(deleted.Predecessors, current.Predecessors):
	case deleted.ObjectLock.IsEnabled && !current.ObjectLock.IsEnabled, deleted.HasPublicObjects && !current.HasPublicObjects:
	default:
		m.bucket = current
		m.Command.SetBucket(current)
	}
	return m.bucket != deleted
}

// Mutate commits a command that has no body. It implements s3api.Backend.
func (g *Gateway) Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	if err := g.writes.AdmitWrite(0, g.writeWindow); err != nil {
		return nil, err
	}
	defer g.writes.FinishRequest()
	if bucket.ID == 0 {
		return g.refuseAbsentBucket(ctx, bucket.Name, command)
	}
	if result, err := g.findPredecessorResult(ctx, bucket, command, nil); result != nil || err != nil {
		return result, err
	}
	return g.runInWindow(ctx, func() (*object.Result, error) {
		if command.Delete != nil {
			return g.deleteItems(ctx, bucket, command)
		}
		return g.newMutation(shardclient.SelectKey(bucket, command.Key), bucket, command).commit(ctx)
	})
}

// getResultError returns err or, if that is nil, the error of result.
func getResultError(result *object.Result, err error) error {
	if err != nil {
		return err
	}
	return result.Error.AsError()
}
