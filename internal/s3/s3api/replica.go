package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

const maxParallelComparisonCount = 16

var errSiteNeedsUpgrade = errNotImplemented.WithMessage("Replication needs cluster version %d at both sites.", cluster.Version5)

// describeSite answers every key, whatever its policy. A refusal would make the caller treat this cluster as another S3 store.
func describeSite(r *request) error {
	if r.accessKey == nil {
		return object.ErrAccessDenied
	}
	if !r.hasClusterVersion(cluster.Version5) {
		return object.ErrServiceUnavailable.WithMessage("%s", errSiteNeedsUpgrade.Message)
	}
	r.setHeader(siteapi.ClusterHeader, fmt.Sprintf("%016x", uint64(r.server.backend.GetMap().ClusterID)))
	return r.writeStatus(http.StatusOK)
}

// readSiteRequest reads the start of the body, whose digest the signature covers as the value of the route's selector.
func (r *request) readSiteRequest() (*siteapi.Request, error) {
	if !r.hasClusterVersion(cluster.Version5) {
		return nil, errSiteNeedsUpgrade
	}
	call, encoded, err := siteapi.ReadRequest(&r.body)
	switch {
	case err != nil:
		return nil, errors.Join(object.ErrInvalidRequest.WithMessage("The body does not start with a request of the replication protocol."), err)
	case r.authorization.PayloadHash == "" || sigv4.HashPayload(encoded) != r.query.Get(r.route.selector):
		return nil, object.ErrAccessDenied.WithMessage("The request is not covered by a SigV4 signature.")
	case len(call.Compare) > siteapi.MaxCompareCount || slices.Contains(call.Compare, nil):
		return nil, object.ErrInvalidArgument.WithMessage("A comparison takes up to %d versions.", siteapi.MaxCompareCount)
	}
	return call, nil
}

func (r *request) writeSiteResponse(response *siteapi.Response, err error) error {
	if err != nil {
		return err
	}
	if err := r.checkMap(); err != nil {
		return err
	}
	encoded := codec.Marshal(response)
	r.setNumberHeader("Content-Length", int64(len(encoded)))
	if err := r.writeStatus(http.StatusOK); err != nil {
		return err
	}
	_, err = r.writeBody(encoded)
	return err
}

// serveReplica answers a call of a bucket's source.
func serveReplica(r *request) error {
	call, err := r.readSiteRequest()
	if err != nil {
		return err
	}
	// The audit log names the key.
	r.key = getOrZero(cmp.Or(call.Put, call.Delete)).Key
	if call.Prepare != nil && r.isRoot() {
		if err := r.prepareReplica(call.Source, call.Prepare); err != nil {
			return err
		}
	}
	// A refusal rests on a current record, because a source that is told of a promotion stops taking writes.
	r.bucket = r.server.backend.GetMap().Buckets[r.bucketName]
	if r.bucket == nil || siteapi.CheckSource(r.bucket, call.Source) != nil || call.Put != nil && call.Put.SettingsRevision > r.bucket.Replica.SettingsRevision {
		if r.bucket, err = r.findFreshBucket(r.bucketName); err != nil {
			return err
		}
	}
	if err := siteapi.CheckSource(r.bucket, call.Source); err != nil {
		return err
	}
	store := &siteapi.Store{Gateway: r.server.backend, Bucket: r.bucket, Approval: r.bucket.Replica.Approval, Caller: r.caller, Authorizer: r}
	r.bucketChecks = append(r.bucketChecks, func(current *cluster.Bucket) error {
		if current.ID != store.Bucket.ID || current.GetSource() != call.Source || current.Replica.Approval != store.Approval {
			return object.ErrServiceUnavailable.WithMessage("The approval of the source has changed.")
		}
		return nil
	})
	response := &siteapi.Response{}
	switch {
	case call.Put != nil:
		response.Transfer, err = r.storeSiteVersion(store, call.Put, call.Transfer)
		if refusal, isRefusal := errors.AsType[*object.Error](err); isRefusal && refusal.Is(object.ErrQuotaExceeded) && store.Bucket.Quota.PrefixBytes > 0 {
			// The source takes ErrQuotaExceeded for an outage, which would delay the other prefixes.
			err = siteapi.RefusalPrefixQuota.WithMessage("%s", refusal.Message)
		}
	case call.Delete != nil:
		err = store.HideVersion(r.ctx, call.Delete)
	case call.CompleteUnixMilli != nil:
		// A later time may follow the change of a setting that the bucket lacks.
		if !store.Bucket.Replica.HasDeferredGrants || *call.CompleteUnixMilli == 0 {
			err = store.PutCompleteTime(r.ctx, *call.CompleteUnixMilli, call.Incarnation)
		}
		m := r.server.backend.GetMap()
		response.Incarnation, response.RecoveryID, response.Term = siteapi.ComputeIncarnation(m, store.Bucket), m.RecoveryID, store.Bucket.Term
		if err == nil && store.Bucket.Replica.AwaitsComparison && *call.CompleteUnixMilli != 0 && call.Incarnation == response.Incarnation {
			err = r.recordComparison()
		}
	case call.Settings != nil && (siteapi.LacksSettings(r.bucket, call.IncludesGrants, call.Settings) || call.Settings.Term > r.bucket.Term || r.bucket.NeedsDelivery()):
		err = r.adoptSettings(call.Settings, call.IncludesGrants)
	case call.Compare != nil:
		response, err = r.compareVersions(store, call.Compare)
	case call.List != nil:
		response, err = r.listSiteVersions(call.List)
	default:
		response.KeptSettings = r.bucket.Replica.KeptSettings
	}
	return r.writeSiteResponse(response, err)
}

func (r *request) storeSiteVersion(store *siteapi.Store, version *siteapi.Version, transfer *object.Transfer) (*object.Transfer, error) {
	if term := siteapi.GetSequenceTerm(store.Bucket, version.Sequence); term > store.Bucket.Term {
		if err := r.adoptSettings(&cluster.Bucket{Term: term}, false); err != nil {
			return nil, err
		}
	}
	switch {
	case transfer != nil && version.IsNew:
		return nil, store.ContinueTransfer(r.ctx, version, *transfer, siteapi.VerifyFrames(&r.body, transfer.Offset, version.Size))
	case transfer != nil:
		return store.StartTransfer(r.ctx, version)
	case version.IsNew:
		return nil, store.PutVersion(r.ctx, version, siteapi.VerifyFrames(&r.body, 0, version.Size), nil)
	}
	return nil, store.PutVersion(r.ctx, version, nil, nil)
}

func (r *request) adoptSettings(source *cluster.Bucket, includesGrants bool) error {
	if err := r.confirmAccessKey(); err != nil {
		return err
	}
	return r.server.backend.UpdateBucket(r.ctx, r.newBucketRequest(nil), r.bucketName, func(bucket *cluster.Bucket) error {
		if err := r.Reauthorize(bucket); err != nil {
			return err
		}
		return siteapi.AdoptSettings(bucket, bucket.GetGlobalID(r.server.backend.GetMap().ClusterID), includesGrants, source)
	})
}

// recordComparison lets the tombstones of the versions that the source has not sent expire.
func (r *request) recordComparison() error {
	return r.server.backend.UpdateBucket(r.ctx, r.newBucketRequest(nil), r.bucketName, func(bucket *cluster.Bucket) error {
		if err := r.Reauthorize(bucket); err != nil {
			return err
		}
		bucket.Replica = new(*bucket.Replica)
		bucket.Replica.AwaitsComparison = false
		return nil
	})
}

// prepareReplica creates the bucket if it is absent, and approves source if that can lose nothing.
func (r *request) prepareReplica(source string, record *cluster.Bucket) (err error) {
	backend := r.server.backend
	if r.bucket, err = r.findFreshBucket(r.bucketName); errors.Is(err, object.ErrNoSuchBucket) {
		if err := object.ValidateNewBucket(r.bucketName, record.PrefixDepth); err != nil {
			return err
		}
		template := &cluster.Bucket{Name: r.bucketName, PrefixDepth: record.PrefixDepth, Versioning: cluster.VersioningEnabled}
		if err := siteapi.Approve(template, source, record.Term); err != nil {
			return err
		}
		return backend.CreateBucket(r.ctx, r.newBucketRequest(nil), template)
	} else if err != nil {
		return err
	}
	page, err := r.listSiteVersions(&object.ListQuery{})
	if err != nil {
		return err
	}
	ownID := r.bucket.GetGlobalID(backend.GetMap().ClusterID)
	return backend.UpdateBucket(r.ctx, r.newBucketRequest(nil), r.bucketName, func(bucket *cluster.Bucket) error {
		if bucket.ID != r.bucket.ID {
			return object.ErrNoSuchBucket
		}
		return siteapi.ApproveIfSafe(bucket, ownID, len(page.Entries) == 0, source, record)
	})
}

func (r *request) compareVersions(store *siteapi.Store, versions []*siteapi.Version) (*siteapi.Response, error) {
	response := &siteapi.Response{AreDifferent: make([]bool, len(versions)), AreAbsent: make([]bool, len(versions))}
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(maxParallelComparisonCount)
	for index, version := range versions {
		group.Go(func() (err error) {
			response.AreDifferent[index], response.AreAbsent[index], err = store.CompareVersion(ctx, version)
			return err
		})
	}
	return response, group.Wait()
}

// listSiteVersions returns whole pages, so that a distant caller needs fewer round trips.
func (r *request) listSiteVersions(query *object.ListQuery) (*siteapi.Response, error) {
	response, after := &siteapi.Response{}, query.After
	// One page has less than half of the bytes of a response.
	for byteCount := 0; ; after = response.Entries[len(response.Entries)-1].GetMarker() {
		result, err := r.runQuery(&object.Query{List: &object.ListQuery{Kind: object.ListVersions, Prefix: query.Prefix, After: after, Limit: object.MaxPageSize}})
		if err != nil {
			return nil, err
		}
		response.Entries, response.IsTruncated = append(response.Entries, result.Entries...), result.IsTruncated
		if byteCount += len(codec.Marshal(result.Entries)); !result.IsTruncated || len(response.Entries) >= query.Limit || byteCount > siteapi.MaxRequestBytes/2 {
			return response, nil
		}
	}
}

// serveExport gives an import at another cluster what S3 does not show: sequences, exact dates and parts.
func serveExport(r *request) error {
	call, err := r.readSiteRequest()
	if err != nil {
		return err
	}
	response := &siteapi.Response{}
	switch {
	case call.List != nil:
		if r.authorize(policy.ListBucketVersions, r.newResource(call.List.Prefix)) != policy.AllowedToPrincipal {
			return r.newDenial(policy.ListBucketVersions)
		}
		response, err = r.listSiteVersions(call.List)
	case call.Describe != nil:
		for _, action := range []policy.Action{policy.GetObjectVersion, policy.GetObjectVersionTagging, policy.GetObjectVersionACL, policy.GetObjectRetention, policy.GetObjectLegalHold} {
			if r.authorize(action, r.newResource(call.Describe.Key)) != policy.AllowedToPrincipal {
				return r.newDenial(action)
			}
		}
		store := &siteapi.Store{Gateway: r.server.backend, Bucket: r.bucket, Caller: r.caller}
		if response.Version, err = store.DescribeVersion(r.ctx, call.Describe); response.Version != nil && r.bucket.IgnoresPublicACLs() {
			// An import does not copy the setting that disables the ACL.
			response.Version.Attributes.IsPublic = false
		}
	default:
		b := r.bucket
		response.Bucket = &cluster.Bucket{
			PrefixDepth: b.PrefixDepth, Versioning: b.Versioning, ObjectLock: cluster.ObjectLock{IsEnabled: b.ObjectLock.IsEnabled},
			HasPublicObjects: b.HasPublicObjects && !b.IgnoresPublicACLs(), Term: b.Term,
		}
	}
	return r.writeSiteResponse(response, err)
}
