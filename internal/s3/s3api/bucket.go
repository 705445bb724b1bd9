package s3api

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

const (
	// region is the one that responses name. A signature may name any region.
	region            = "us-east-1"
	prefixDepthHeader = "X-Kavrel-Prefix-Depth"
	// bucketEntryBytes approximates one bucket in the response of ListBuckets.
	bucketEntryBytes = 160
)

type createBucketConfiguration struct {
	LocationConstraint string
	Tags               tagSet
}

func (*createBucketConfiguration) listRootNames() []string {
	return []string{"CreateBucketConfiguration"}
}

type versioningConfiguration struct {
	Status    string `xml:",omitempty"`
	MfaDelete string `xml:",omitempty"`
}

func (*versioningConfiguration) listRootNames() []string { return []string{"VersioningConfiguration"} }

func listBuckets(r *request) error {
	lastName, _, err := r.parseContinuationToken()
	if err != nil {
		return err
	}
	limit, err := parseCount("max-buckets", r.query.Get("max-buckets"), math.MaxInt32)
	if err != nil {
		return err
	}
	if limit == 0 {
		return object.ErrInvalidArgument.WithMessage("max-buckets is zero.")
	}
	clusterMap, err := r.syncMap(syncTimeout)
	if err != nil {
		return err
	}
	if err := r.reserveEncodingMemory(bucketEntryBytes * len(clusterMap.Buckets)); err != nil {
		return err
	}
	// A waiting request must not retain a superseded map.
	clusterMap = r.server.backend.GetMap()
	type bucketEntry struct{ Name, CreationDate, BucketRegion string }
	response := struct {
		Owner             *owner
		Buckets           struct{ Bucket []bucketEntry }
		ContinuationToken string `xml:",omitempty"`
		Prefix            string `xml:",omitempty"`
	}{Owner: newOwner(), Prefix: r.query.Get("prefix")}
	isRegionSelected := cmp.Or(r.query.Get("bucket-region"), region) == region
	for _, name := range slices.Sorted(maps.Keys(clusterMap.Buckets)) {
		if !isRegionSelected || name <= lastName || !strings.HasPrefix(name, response.Prefix) || !r.isInKeyScope(name) {
			continue
		}
		if len(response.Buckets.Bucket) == limit {
			response.ContinuationToken = encodeContinuationToken(lastName)
			break
		}
		entry := bucketEntry{name, formatISOTime(clusterMap.Buckets[name].CreatedUnixMilli), region}
		response.Buckets.Bucket, lastName = append(response.Buckets.Bucket, entry), name
	}
	return r.writeXML("ListAllMyBucketsResult", response)
}

// isInKeyScope applies the flags of the caller's key and no policy: s3:ListAllMyBuckets needs no right in any bucket.
func (r *request) isInKeyScope(bucketName string) bool {
	return r.authorizePrincipal(policy.Principal{AccessKey: r.accessKey}, policy.HeadBucket, policy.Resource{BucketName: bucketName}) != policy.Denied
}

// createBucket succeeds for an existing bucket with the requested settings, as us-east-1 does. rclone relies on
// that answer before each upload, so it needs no key for the whole bucket, and a first attempt needs no control group.
func createBucket(r *request) error {
	template, err := r.parseBucketTemplate()
	if err != nil {
		return err
	}
	denial := r.authorizeCreation(template)
	commitBucket := withChangeLog(func(r *request) error {
		return r.server.backend.CreateBucket(r.ctx, r.newBucketRequest(r.newCall()), template)
	})
	var conflict error = object.ErrBucketAlreadyOwnedByYou
	existing, err := r.findFreshBucket(r.bucketName)
	if errors.Is(err, object.ErrNoSuchBucket) {
		if denial != nil {
			return denial
		}
		if existing, err = template, commitBucket(r); errors.Is(err, object.ErrBucketAlreadyOwnedByYou) {
			// A concurrent request has created it, perhaps with the same settings.
			if winner, findError := r.findFreshBucket(r.bucketName); !errors.Is(findError, object.ErrNoSuchBucket) {
				existing, err = winner, findError
			}
		}
	} else if err == nil && r.isPossibleRetry() && denial == nil && (!r.hasFailedSync || !r.isFirstAttempt() || r.getHeader(proxyRequestIDHeader) != "") {
		// An earlier attempt may have created the bucket, or may arrive after its deletion. Either needs the call's record.
		if r.hasFailedSync {
			// An election can outlast optionalSyncTimeout.
			if _, err := r.syncMap(syncTimeout); err != nil {
				return err
			}
		}
		if conflict = commitBucket(r); conflict == nil {
			existing = template
		} else if errors.Is(conflict, object.ErrServiceUnavailable) {
			return conflict
		}
	}
	if err != nil {
		return err
	}
	if !existing.MatchesTemplate(template) || r.changesBucketACL(existing, r.getHeader(aclHeader)) {
		return conflict
	}
	r.setHeader("Location", "/"+r.bucketName)
	return r.writeStatus(http.StatusOK)
}

// authorizeCreation returns the refusal of a caller who may not create a bucket with the settings of template.
func (r *request) authorizeCreation(template *cluster.Bucket) (denial error) {
	if template.IsListable() {
		denial = r.requireRight(policy.PutBucketACL)
	}
	if template.ObjectLock.IsEnabled {
		denial = cmp.Or(denial, r.requireRight(policy.PutBucketObjectLockConfiguration))
	}
	if len(template.Tags) > 0 {
		denial = cmp.Or(denial, r.requireRight(policy.PutBucketTagging))
	}
	return cmp.Or(denial, r.requireRight(policy.CreateBucket))
}

func (r *request) parseBucketTemplate() (*cluster.Bucket, error) {
	depth, err := parseCount("x-kavrel-prefix-depth", r.getHeader(prefixDepthHeader), 0)
	if err = cmp.Or(err, object.ValidateNewBucket(r.bucketName, depth)); err != nil {
		return nil, err
	}
	template := &cluster.Bucket{Name: r.bucketName, PrefixDepth: depth}
	if err := r.setBucketACL(template, r.getHeader(aclHeader)); err != nil {
		return nil, err
	}
	if err := setObjectOwnership(template, r.parseOwnershipHeader()); err != nil {
		return nil, err
	}
	if strings.EqualFold(r.getHeader("X-Amz-Bucket-Object-Lock-Enabled"), "true") {
		template.ObjectLock.IsEnabled, template.Versioning = true, cluster.VersioningEnabled
	}
	data, err := r.readBody(maxConfigurationBytes, r.http.Header)
	if err != nil || len(data) == 0 {
		return template, err
	}
	// A cluster has one location, which answers to every name.
	var document createBucketConfiguration
	if err := decodeXML(data, &document); err != nil {
		return nil, err
	}
	template.Tags, err = parseTags(document.Tags.Tags, maxBucketTagCount)
	return template, err
}

func headBucket(r *request) error {
	r.setHeader("X-Amz-Bucket-Region", region)
	r.setNumberHeader(prefixDepthHeader, int64(r.bucket.PrefixDepth))
	return r.writeStatus(http.StatusOK)
}

func deleteBucket(r *request) error {
	clusterMap, err := r.syncMap(syncTimeout)
	if err != nil {
		return err
	}
	if r.authorizeAction(clusterMap.Buckets[r.bucketName]) == policy.Denied {
		return r.newDenial(policy.DeleteBucket)
	}
	if err := r.server.backend.DeleteBucket(r.ctx, r.newBucketRequest(r.newCall()), r.bucketName); err != nil {
		return err
	}
	return r.writeStatus(http.StatusNoContent)
}

// getBucketLocation answers with an empty constraint, which means us-east-1.
func getBucketLocation(r *request) error { return r.writeXML("LocationConstraint", "") }

func getBucketVersioning(r *request) error {
	statuses := [...]string{cluster.VersioningEnabled: "Enabled", cluster.VersioningSuspended: "Suspended"}
	return r.writeXML("VersioningConfiguration", versioningConfiguration{Status: statuses[r.bucket.Versioning]})
}

func putBucketVersioning(r *request) error {
	var document versioningConfiguration
	if err := r.readXML(maxConfigurationBytes, &document); err != nil {
		return err
	}
	mode := cluster.VersioningEnabled
	switch {
	case document.MfaDelete != "" && document.MfaDelete != "Disabled":
		return errNotImplemented.WithMessage("MFA delete is not implemented.")
	case document.Status == "Suspended":
		mode = cluster.VersioningSuspended
	case document.Status != "Enabled":
		return errMalformedXML.WithMessage("Status %q is not Enabled or Suspended.", document.Status)
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error {
		if bucket.ObjectLock.IsEnabled && mode != cluster.VersioningEnabled {
			return errInvalidBucketState
		}
		if bucket.Replication != nil && mode != cluster.VersioningEnabled {
			return object.ErrBucketReplicated
		}
		bucket.PendingVersioning = mode
		return nil
	})
}
