package s3api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// syncTimeout bounds the wait for the control group when the answer depends on it.
	syncTimeout = 5 * time.Second
	// optionalSyncTimeout bounds that wait when the local map can answer instead.
	optionalSyncTimeout = time.Second
	// confirmationQueryCount is the number of random shards that confirmBucket asks.
	confirmationQueryCount = 16
	// deliveryPollInterval is the pause between reads of a bucket whose change is in progress.
	deliveryPollInterval = 100 * time.Millisecond
)

// syncMap returns a current map. It fails with 503, whatever code the backend gave, or if the request's key has ended.
func (r *request) syncMap(timeout time.Duration) (*cluster.Map, error) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	clusterMap, err := r.server.backend.SyncMap(ctx)
	if r.hasFailedSync = err != nil; r.hasFailedSync {
		return nil, fmt.Errorf("%w: %w", object.ErrServiceUnavailable.WithMessage("The control group does not answer."), err)
	}
	var now cluster.TimeInterval
	if r.caller.ExpiresUnixMilli != 0 {
		if now, err = r.waitForTime(ctx); err != nil {
			return nil, err
		}
	}
	if refusal := r.caller.Check(clusterMap, now); refusal != nil {
		return nil, refusal
	}
	return clusterMap, nil
}

// findInMap returns the record that getRecord selects. Only a synchronized map proves that it does not exist.
func findInMap[Record any](r *request, errAbsent error, getRecord func(*cluster.Map) *Record) (*Record, error) {
	if clusterMap := r.server.backend.GetMap(); clusterMap != nil {
		if record := getRecord(clusterMap); record != nil {
			return record, nil
		}
	}
	clusterMap, err := r.syncMap(syncTimeout)
	if err != nil {
		return nil, err
	}
	if record := getRecord(clusterMap); record != nil {
		return record, nil
	}
	return nil, errAbsent
}

func (r *request) findBucket(name string) (*cluster.Bucket, error) {
	return findInMap(r, object.ErrNoSuchBucket, func(m *cluster.Map) *cluster.Bucket { return m.Buckets[name] })
}

// findFreshBucket is findBucket for an answer that involves no shard. The record has every acknowledged change.
func (r *request) findFreshBucket(name string) (*cluster.Bucket, error) {
	clusterMap, err := r.syncMap(optionalSyncTimeout)
	switch {
	case err == nil && clusterMap.Buckets[name] == nil:
		return nil, object.ErrNoSuchBucket
	case err == nil:
		return clusterMap.Buckets[name], nil
	case errors.Is(err, object.ErrInvalidAccessKeyID):
		return nil, err
	}
	// Clients check their bucket before they use its objects, which must work without the control group.
	bucket, err := r.findBucket(name)
	if err != nil {
		return nil, err
	}
	return bucket, r.confirmBucket(bucket)
}

// confirmBucket fails unless bucket has every acknowledged change. Any one shard can tell, because each change
// and each deletion reaches all of them before it is acknowledged.
func (r *request) confirmBucket(bucket *cluster.Bucket) error {
	var queries sync.WaitGroup
	defer queries.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	answers := make(chan error, confirmationQueryCount)
	for index := range confirmationQueryCount {
		query := &object.Query{Bucket: bucket.ID, Caller: r.caller, Key: fmt.Sprint(r.id, index), Get: &object.GetQuery{IsHead: true}}
		queries.Go(func() {
			result, err := r.server.backend.Query(ctx, bucket, query)
			if err == nil && !errors.Is(result.Error.AsError(), object.ErrNoSuchKey) {
				err = result.Error.AsError()
			}
			answers <- err
		})
	}
	var err error
	for range confirmationQueryCount {
		err = <-answers
		if refusal, isRefusal := errors.AsType[*object.Error](err); err == nil || isRefusal && !refusal.IsRetryable() {
			break
		}
	}
	return err
}

// findSettledBucket returns the record whose settings are in force in every shard. It waits for a change in progress.
func (r *request) findSettledBucket(name string) (*cluster.Bucket, error) {
	for deadline := time.Now().Add(syncTimeout); ; {
		clusterMap, err := r.syncMap(syncTimeout)
		if err != nil {
			return nil, err
		}
		switch bucket := clusterMap.Buckets[name]; {
		case bucket == nil:
			return nil, object.ErrNoSuchBucket
		case !bucket.NeedsDelivery():
			return bucket, nil
		case time.Now().After(deadline) || !async.Sleep(r.ctx, deliveryPollInterval):
			return nil, object.ErrServiceUnavailable.WithMessage("A change of the bucket's settings has not reached every shard yet.")
		}
	}
}

// newBucketRequest returns what the control group needs to commit a change of a bucket for r. call may be nil.
func (r *request) newBucketRequest(call *object.Call) *object.BucketRequest {
	return &object.BucketRequest{Call: call, Caller: r.caller, Authorizer: r}
}

// updateBucket commits a change of the request's bucket and responds with status.
func (r *request) updateBucket(status int, update func(*cluster.Bucket) error) error {
	if err := r.confirmAccessKey(); err != nil {
		return err
	}
	err := r.server.backend.UpdateBucket(r.ctx, r.newBucketRequest(r.newCall()), r.bucketName, func(bucket *cluster.Bucket) error {
		if err := r.Reauthorize(bucket); err != nil {
			r.isDenied = true
			return err
		}
		return update(bucket)
	})
	if err != nil {
		return err
	}
	return r.writeStatus(status)
}

func (r *request) prepareCommand(command *object.Command) {
	command.Key, command.Call, command.Caller = r.key, r.newCall(), r.caller
	command.PastRetentionUnixMilli = r.pastRetentionUnixMilli
	// Calls that share an ID can share a result although they have read different versions.
	if r.sourceVersionID != 0 && !command.Call.MayShareID() && r.hasClusterVersion(cluster.Version5) {
		command.SourceVersionID = r.sourceVersionID
	}
	command.SetAuthorizer(r)
	if r.getHeader("Authorization") != "" {
		command.SetClientTime(r.signedTime)
	}
}

func (r *request) runCommand(command *object.Command) (*object.Result, error) {
	r.prepareCommand(command)
	return r.unwrapCheckedResult(r.server.backend.Mutate(r.ctx, r.bucket, command))
}

func (r *request) runUpload(command *object.Command, body object.Body) (*object.Result, error) {
	if body.SessionQuotaBytes = getOrZero(r.session).QuotaBytes; body.SessionQuotaBytes != 0 && !r.bucket.Quota.IsCounted && r.bucket.ID != 0 {
		return nil, r.refuseAttempt(object.ErrAccessDenied.WithMessage("The session has a quota, and the bucket's usage is not counted. Run `kavrel bucket usage` once."))
	}
	body.BypassesQuota, body.StartTime = r.bypassesRestriction(quotaRestriction), r.estimateArrivalTime()
	if r.isProxied && r.route.flags&isCopy == 0 && r.isClosePassedOn() {
		body.MeasureUnwatched = r.measureUnwatched
	}
	r.prepareCommand(command)
	return r.unwrapCheckedResult(r.server.backend.Upload(r.ctx, r.bucket, command, body))
}

// unwrapCheckedResult repeats checkMap, because a node that has just started admits requests before it has seen a peer's map.
func (r *request) unwrapCheckedResult(result *object.Result, err error) (*object.Result, error) {
	if mapErr := r.checkMap(); mapErr != nil {
		return nil, mapErr
	}
	return unwrapResult(result, err)
}

func unwrapResult(result *object.Result, err error) (*object.Result, error) {
	if err != nil {
		return nil, err
	}
	return result, result.Error.AsError()
}

// runQuery queries the request's bucket and key.
func (r *request) runQuery(query *object.Query) (*object.QueryResult, error) {
	query.Bucket, query.Key, query.Caller = r.bucket.ID, r.key, r.caller
	result, err := r.server.backend.Query(r.ctx, r.bucket, query)
	if err != nil {
		return nil, err
	}
	if r.route.action.ReadsObject() {
		if err := r.authorizeVersion(result.Version); err != nil {
			return nil, err
		}
	}
	return result, r.reportQueryError(result)
}

// reportQueryError returns the error of result, and sets the headers that identify a delete marker as its cause.
func (r *request) reportQueryError(result *object.QueryResult) error {
	if version := result.Version; version != nil && version.IsDeleteMarker {
		r.setHeader(deleteMarkerHeader, "true")
		r.setHeader(versionIDHeader, version.GetVersionID().String())
		if errors.Is(result.Error.AsError(), object.ErrMethodNotAllowed) {
			r.setHeader("Allow", "DELETE")
		}
	}
	return result.Error.AsError()
}

// getVersion reads the metadata of the version that the request names, and sets its version ID header.
func (r *request) getVersion() (*object.Version, error) {
	versionID, err := r.getVersionID()
	if err != nil {
		return nil, err
	}
	result, err := r.runQuery(&object.Query{Get: &object.GetQuery{VersionID: versionID, IsHead: true}})
	if err != nil {
		return nil, err
	}
	r.setHeader(versionIDHeader, formatVersionID(r.bucket, result.Version))
	return result.Version, nil
}

// updateVersion applies update to the version that the request names and responds with status.
func (r *request) updateVersion(status int, update *object.UpdateVersion) (err error) {
	if update.VersionID, err = r.getVersionID(); err != nil {
		return err
	}
	conditions, err := r.parseUpdateConditions()
	if err != nil {
		return err
	}
	update.Conditions = omitZero(conditions)
	result, err := r.runCommand(&object.Command{UpdateVersion: update})
	if err != nil {
		return err
	}
	// A read before the commit may have found a delete marker.
	r.responseHeader.Del(deleteMarkerHeader)
	r.setHeader(versionIDHeader, result.VersionID.String())
	return r.writeStatus(status)
}
