package s3api

import (
	"bytes"
	"errors"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// parseBucketPolicy returns the errors of S3.
func parseBucketPolicy(data []byte, bucketName string) (*policy.Document, error) {
	document, err := policy.ParseBucketPolicy(data, bucketName)
	switch refusal, isRefused := errors.AsType[*policy.Error](err); {
	case !isRefused:
		return document, err
	case refusal.IsUnsupported:
		return nil, errNotImplemented.WithMessage("%s", refusal.Message)
	default:
		return nil, errMalformedPolicy.WithMessage("%s", refusal.Message)
	}
}

func getBucketPolicy(r *request) error {
	if r.bucket.Policy == "" {
		return errNoPolicy
	}
	r.setHeader("Content-Type", "application/json")
	r.setNumberHeader("Content-Length", int64(len(r.bucket.Policy)))
	_ = r.writeStatus(http.StatusOK)
	r.releaseEncodingMemory()
	_, err := r.writeBody([]byte(r.bucket.Policy))
	return err
}

func putBucketPolicy(r *request) error {
	// The route may be that of PutBucketAcl.
	if err := r.requireRight(policy.PutBucketPolicy); err != nil {
		return err
	}
	data, err := r.readBody(policy.MaxDocumentBytes, r.http.Header)
	if err != nil {
		return err
	}
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	document, err := parseBucketPolicy(data, r.bucketName)
	if err != nil {
		return err
	}
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error {
		if document.StoreIn(bucket, string(data)); bucket.HasPublicPolicy() && bucket.PublicAccessBlock.BlocksPublicPolicy && !r.bypassesRestriction(accessBlockRestriction) {
			return r.refuseAttempt(object.ErrAccessDenied.WithMessage("The policy is public, and the bucket's public access block has BlockPublicPolicy."))
		}
		if bucket.PolicyKind != cluster.PrefixPolicy {
			if err := r.checkClusterVersion(cluster.Version5, "A policy with more than public reads of prefixes"); err != nil {
				return err
			}
		}
		// Only PutBucketAcl with x-kavrel-policy has both.
		if cannedACL := r.getHeader(aclHeader); cannedACL != "" {
			return r.setBucketACL(bucket, cannedACL)
		}
		return nil
	})
}

func deleteBucketPolicy(r *request) error {
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error {
		policy.RemoveFrom(bucket)
		return nil
	})
}
