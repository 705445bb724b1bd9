package control

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// maxSwapAttempts bounds the retries of a compare-and-swap that loses against concurrent changes.
const maxSwapAttempts = 32

// errUnchanged ends a compare-and-swap that has nothing to do.
var errUnchanged = errors.New("record is unchanged")

// ErrDeletionAttemptEnded means that the deletion attempt was canceled, or can no longer begin.
var ErrDeletionAttemptEnded = errors.New("the deletion attempt has ended")

// CreateBucket records a bucket with the name and configuration of template, and assigns its ID, revision and
// creation time. It returns once every live node knows the bucket, or with ErrBucketExists.
// Here and in UpdateBucket, request may be nil; otherwise the errors include those of RecordCall, ErrCallerEnded and ErrCallerMayHaveEnded.
func (c *Client) CreateBucket(ctx context.Context, request *object.BucketRequest, template cluster.Bucket) (*cluster.Bucket, error) {
	// A random ID stays unique even if recovery from a lost majority rolls the control group back.
	template.ID = cluster.BucketID(rand.Uint64N(math.MaxUint64) + 1)
	// Only a leader of an earlier release keeps this time.
	template.Revision, template.CreatedUnixMilli = 1, c.config.Clock.Now().UnixMilli()
	template.IsRoutedByName = true
	if err := c.executeAndConfirm(ctx, &command{Call: request.GetCall(), Caller: request.GetCaller(), CreateBucket: &template}); err != nil {
		return nil, err
	}
	if created := c.GetMap().Buckets[template.Name]; created != nil && created.ID == template.ID {
		return created, nil
	}
	return &template, nil
}

// UpdateBucket lets modify change a private copy of the newest record, and stores it by compare-and-swap on
// Revision. modify runs again after a lost race; its error is returned as it is. UpdateBucket returns the new
// record once every live node has it, or ErrNoSuchBucket.
func (c *Client) UpdateBucket(ctx context.Context, request *object.BucketRequest, name string, modify func(*cluster.Bucket) error) (*cluster.Bucket, error) {
	var updated *cluster.Bucket
	err := c.compareAndSwap(ctx, func(m *cluster.Map) (*command, error) {
		// Below cluster.Version5, the command has no caller.
		if caller := request.GetCaller(); caller.IsRevoked(m) {
			return nil, newRefusal(ErrCallerEnded, "ID %q", caller.AccessKeyID)
		}
		current := m.Buckets[name]
		if current == nil {
			return nil, newRefusal(ErrNoSuchBucket, "name %q", name)
		}
		updated = &cluster.Bucket{}
		if err := codec.Unmarshal(codec.Marshal(current), updated); err != nil {
			return nil, err
		}
		if err := modify(updated); err != nil {
			return nil, err
		}
		updated.ID, updated.Name, updated.PrefixDepth = current.ID, current.Name, current.PrefixDepth
		updated.Revision = current.Revision + 1
		return &command{Call: request.GetCall(), Caller: request.GetCaller(), UpdateBucket: updated}, nil
	})
	if err != nil {
		return nil, err
	}
	return updated, nil
}

// compareAndSwap executes and confirms the command that build derives from the newest map, and starts again
// if the command is refused with ErrConflict. build returns errUnchanged if it needs no command.
func (c *Client) compareAndSwap(ctx context.Context, build func(*cluster.Map) (*command, error)) error {
	for attempt := 1; ; attempt++ {
		m, err := c.SyncMap(ctx)
		if err != nil {
			return err
		}
		change, err := build(m)
		if errors.Is(err, errUnchanged) {
			// The caller that made the change may not have waited for the other nodes yet.
			c.confirmOnLiveNodes(ctx)
			return nil
		}
		if err != nil {
			return err
		}
		if err := c.executeAndConfirm(ctx, change); !errors.Is(err, ErrConflict) || attempt == maxSwapAttempts {
			return err
		}
	}
}

// advanceBucket is UpdateBucket for one step of an operation on bucket, which another bucket of the same name
// must not receive.
func (c *Client) advanceBucket(ctx context.Context, caller object.Caller, bucket *cluster.Bucket, step func(*cluster.Bucket) error) (*cluster.Bucket, error) {
	return c.UpdateBucket(ctx, &object.BucketRequest{Caller: caller}, bucket.Name, func(current *cluster.Bucket) error {
		if current.ID != bucket.ID {
			return newRefusal(ErrNoSuchBucket, "name %q now belongs to another bucket", bucket.Name)
		}
		return step(current)
	})
}

// BeginBucketDeletion records a deletion attempt, or joins the one in progress. The caller then seals every shard
// with the result's DeletionAttempt and passes the result to FinishBucketDeletion or CancelBucketDeletion.
// Unless attempt is zero, it begins or joins only that one, or returns ErrDeletionAttemptEnded.
func (c *Client) BeginBucketDeletion(ctx context.Context, caller object.Caller, bucket *cluster.Bucket, attempt uint64) (*cluster.Bucket, error) {
	return c.advanceBucket(ctx, caller, bucket, func(current *cluster.Bucket) error {
		if attempt != 0 && attempt != SelectDeletionAttempt(current) {
			return ErrDeletionAttemptEnded
		}
		if isDeletionActive(current, current.DeletionAttempt) {
			return errUnchanged
		}
		current.DeletionAttempt, current.IsDeletionCanceled = current.Revision+1, false
		return nil
	})
}

// FinishBucketDeletion removes a bucket that every shard has sealed with bucket.DeletionAttempt. It succeeds if
// the bucket is already removed, and returns ErrConflict if the attempt was canceled.
func (c *Client) FinishBucketDeletion(ctx context.Context, caller object.Caller, bucket *cluster.Bucket) error {
	return c.executeAndConfirm(ctx, &command{Caller: caller, DeleteBucket: bucket})
}

// CancelBucketDeletion decides that bucket.DeletionAttempt will never finish. Only after it succeeds may the
// caller unseal every shard with that attempt, and then call FinishBucketUnseal with the same bucket.
// It returns ErrNoSuchBucket if the deletion finished first.
func (c *Client) CancelBucketDeletion(ctx context.Context, bucket *cluster.Bucket) error {
	_, err := c.advanceBucket(ctx, object.Caller{}, bucket, func(current *cluster.Bucket) error {
		if !isDeletionActive(current, bucket.DeletionAttempt) {
			return errUnchanged
		}
		current.IsDeletionCanceled = true
		return nil
	})
	return err
}

// FinishBucketUnseal clears the canceled bucket.DeletionAttempt once every shard is unsealed.
func (c *Client) FinishBucketUnseal(ctx context.Context, bucket *cluster.Bucket) error {
	_, err := c.advanceBucket(ctx, object.Caller{}, bucket, func(current *cluster.Bucket) error {
		if current.DeletionAttempt != bucket.DeletionAttempt || !current.IsDeletionCanceled {
			return errUnchanged
		}
		current.DeletionAttempt, current.IsDeletionCanceled = 0, false
		return nil
	})
	return err
}

// FinishBucketDelivery records that every shard has applied bucket.Revision, and makes any PendingVersioning current.
// It returns ErrConflict if a change is pending at a later revision, which must be delivered instead.
func (c *Client) FinishBucketDelivery(ctx context.Context, bucket *cluster.Bucket) error {
	_, err := c.advanceBucket(ctx, object.Caller{}, bucket, func(current *cluster.Bucket) error {
		if !current.NeedsDelivery() {
			return errUnchanged
		}
		if current.Revision != bucket.Revision {
			return newRefusal(ErrConflict, "bucket %q has revision %d, expected %d", bucket.Name, current.Revision, bucket.Revision)
		}
		current.Versioning, current.PendingVersioning = current.GetTargetVersioning(), cluster.VersioningOff
		current.HasPendingSettings = false
		return nil
	})
	return err
}

// SelectDeletionAttempt returns the attempt that BeginBucketDeletion would begin or join at bucket.Revision.
func SelectDeletionAttempt(bucket *cluster.Bucket) uint64 {
	if isDeletionActive(bucket, bucket.DeletionAttempt) {
		return bucket.DeletionAttempt
	}
	return bucket.Revision + 1
}

func isDeletionActive(bucket *cluster.Bucket, attempt uint64) bool {
	return attempt != 0 && bucket.DeletionAttempt == attempt && !bucket.IsDeletionCanceled
}
