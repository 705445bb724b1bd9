package shard

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// scope selects the checks that precede an operation. Each scope includes the steps of the lower ones.
type scope uint8

const (
	// scopeShard ignores Command.Bucket and Command.Key.
	scopeShard scope = iota
	// scopeBucket loads the bucket's row, and adopts the command's state of the bucket.
	scopeBucket
	// scopeWrite refuses a sealed bucket, a stale revision and a retention date in the past.
	scopeWrite
	// scopeKey refuses an invalid Command.Key.
	scopeKey
)

// operationDescriptor is all that the shard and its replicas know of one operation of object.Command.
type operationDescriptor struct {
	isSet func(*object.Command) bool
	scope scope
	// minVersion is the lowest State.Version at which the operation is known.
	minVersion uint32
	// execute completes its checks before its first write.
	execute     func(*transaction) *object.Result
	getSpaceUse func(*object.Command) SpaceUse
}

// operationDescriptors has one element for each operation. If a command has several operations, the first one counts.
var operationDescriptors = []operationDescriptor{
	{
		isSet: func(c *object.Command) bool { return c.AdvanceEpoch != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: withEmptyResult(func(t *transaction) { t.advanceEpoch(t.command.AdvanceEpoch) }),
	}, {
		isSet: func(c *object.Command) bool { return c.CollectGarbage != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: withEmptyResult((*transaction).collectGarbage),
	}, {
		isSet: func(c *object.Command) bool { return c.CountUsage != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: withEmptyResult((*transaction).countUsage), minVersion: cluster.Version2,
	}, {
		isSet: func(c *object.Command) bool { return c.CountPrefixes != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: withEmptyResult((*transaction).countPrefixes), minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.FenceKeys != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: withEmptyResult((*transaction).fenceKeys), minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.ExpireAttempts != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.expireAttempts(t.command.ExpireAttempts) },
	}, {
		isSet: func(c *object.Command) bool { return c.WriteOff != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.writeOff(t.command.WriteOff) },
	}, {
		isSet: func(c *object.Command) bool { return c.AbortAttempt != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: withEmptyResult(func(t *transaction) { t.abortAttempt(t.command.AbortAttempt.Attempt) }),
	}, {
		isSet: func(c *object.Command) bool { return c.CommitStripe != nil }, scope: scopeShard, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result { return t.commitStripe(t.command.CommitStripe) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.Split != nil }, scope: scopeShard, getSpaceUse: getSplitSpaceUse,
		execute: func(t *transaction) *object.Result { return t.executeSplit(t.command.Split) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.AdvanceCoding != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.advanceCoding(t.command.AdvanceCoding) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.Transition != nil }, scope: scopeBucket, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result { return t.transitionVersions(t.command.Transition) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.UpdateFeed != nil }, scope: scopeShard, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.updateFeed(t.command.UpdateFeed) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.Import != nil }, scope: scopeKey, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result { return t.importVersion(t.command.Import, nil) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.Undelete != nil }, scope: scopeBucket, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result { return t.undelete(t.command.Undelete) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.PurgeHidden != nil }, scope: scopeBucket, getSpaceUse: getPurgeSpaceUse,
		execute: func(t *transaction) *object.Result { return t.purgeHidden(t.command.PurgeHidden) }, minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.SetCompleteTime != nil }, scope: scopeWrite, getSpaceUse: useBoundedSpace,
		execute: withEmptyResult((*transaction).storeCompleteTime), minVersion: cluster.Version5,
	}, {
		isSet: func(c *object.Command) bool { return c.SyncBucket != nil }, scope: scopeBucket, getSpaceUse: useBoundedSpace,
		execute: (*transaction).syncBucket,
	}, {
		isSet: func(c *object.Command) bool { return c.SealBucket != nil }, scope: scopeBucket, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.sealBucket(t.command.SealBucket) },
	}, {
		isSet: func(c *object.Command) bool { return c.UnsealBucket != nil }, scope: scopeBucket, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.unsealBucket(t.command.UnsealBucket) },
	}, {
		isSet: func(c *object.Command) bool { return c.Expire != nil }, scope: scopeBucket, getSpaceUse: getExpireSpaceUse,
		execute: func(t *transaction) *object.Result { return t.expire(t.command.Expire) },
	}, {
		isSet: func(c *object.Command) bool { return c.Delete != nil }, scope: scopeWrite, getSpaceUse: getDeleteSpaceUse,
		execute: func(t *transaction) *object.Result { return t.deleteItems(t.command.Delete) },
	}, {
		isSet: func(c *object.Command) bool { return c.Put != nil }, scope: scopeKey, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result {
			return t.addCopyDigests(t.put(t.command.Put), t.command.Put.ETag, t.command.Put.Checksum)
		},
	}, {
		isSet: func(c *object.Command) bool { return c.ReserveVersion != nil }, scope: scopeKey, getSpaceUse: useBoundedSpace,
		execute: (*transaction).reserveVersion,
	}, {
		isSet: func(c *object.Command) bool { return c.PutPart != nil }, scope: scopeKey, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result {
			return t.addCopyDigests(t.putPart(t.command.PutPart), t.command.PutPart.ETag, t.command.PutPart.Checksum)
		},
	}, {
		isSet: func(c *object.Command) bool { return c.AppendChunks != nil }, scope: scopeKey, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result { return t.appendChunks(t.command.AppendChunks) },
	}, {
		isSet: func(c *object.Command) bool { return c.ReplaceMetadata != nil }, scope: scopeKey, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result { return t.replaceMetadata(t.command.ReplaceMetadata) },
	}, {
		isSet: func(c *object.Command) bool { return c.UpdateVersion != nil }, scope: scopeKey, getSpaceUse: getUpdateSpaceUse,
		execute: func(t *transaction) *object.Result { return t.updateVersion(t.command.UpdateVersion) },
	}, {
		isSet: func(c *object.Command) bool { return c.CreateUpload != nil }, scope: scopeKey, getSpaceUse: useUnboundedSpace,
		execute: func(t *transaction) *object.Result { return t.createUpload(t.command.CreateUpload) },
	}, {
		// The parts are stored already.
		isSet: func(c *object.Command) bool { return c.CompleteUpload != nil }, scope: scopeKey, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.completeUpload(t.command.CompleteUpload) },
	}, {
		isSet: func(c *object.Command) bool { return c.AbortUpload != nil }, scope: scopeKey, getSpaceUse: useBoundedSpace,
		execute: func(t *transaction) *object.Result { return t.abortUpload(t.command.AbortUpload) },
	},
	// executeCall and executeEntry handle these operations. One that reaches execute lacks its call or its version.
	newRefusedOperation(func(c *object.Command) bool { return c.RenewCall != nil }),
	newRefusedOperation(func(c *object.Command) bool { return c.FailCall != nil }),
	newRefusedOperation(func(c *object.Command) bool { return c.DecideIntents != nil }),
}

// unknownOperation describes a command without a known operation.
var unknownOperation = newRefusedOperation(nil)

func newRefusedOperation(isSet func(*object.Command) bool) operationDescriptor {
	return operationDescriptor{isSet: isSet, scope: scopeKey, getSpaceUse: useBoundedSpace, execute: func(*transaction) *object.Result {
		return newFailure(object.ErrInvalidRequest.WithMessage("The command has no known operation."))
	}}
}

func withEmptyResult(execute func(*transaction)) func(*transaction) *object.Result {
	return func(t *transaction) *object.Result {
		execute(t)
		return &object.Result{}
	}
}

// findOperation returns the descriptor of command in a shard whose State.Version is version.
func findOperation(command *object.Command, version uint32) *operationDescriptor {
	for index := range operationDescriptors {
		if descriptor := &operationDescriptors[index]; descriptor.isSet(command) && descriptor.minVersion <= version {
			return descriptor
		}
	}
	return &unknownOperation
}

func (t *transaction) execute() *object.Result {
	operation := findOperation(t.command, t.state.Version)
	if operation.scope >= scopeBucket {
		t.loadBucket()
	}
	switch command := t.command; {
	case t.state.IsKeyStale(command.KeyMapVersion):
		return newFailure(object.ErrStaleAccessKey)
	case operation.scope < scopeWrite:
	case t.bucket.isSealed():
		return newFailure(object.ErrBucketSealed)
	case command.Bucket.Revision < t.bucket.DeliveredRevision:
		return newFailure(object.ErrStaleBucket)
	case t.hasPastRetention():
		return newFailure(object.NewPastRetentionError(time.UnixMilli(*command.PastRetentionUnixMilli)))
	case operation.scope == scopeKey && !isValidKey(command.Key):
		return newFailure(newKeyError(command.Key))
	}
	return operation.execute(t)
}
