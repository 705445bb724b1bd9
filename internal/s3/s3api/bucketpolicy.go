package s3api

import (
	"bytes"
	"errors"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// parseBucketPolicy returns the sorted key prefixes on which data grants s3:GetObject to everyone.
// It refuses a policy that says anything else, because a bucket's record keeps only these prefixes.
func parseBucketPolicy(data []byte, bucketName string) (prefixes []string, err error) {
	document, err := policy.ParseBucketPolicy(data, bucketName)
	if err == nil {
		prefixes, err = document.ListPublicPrefixes()
	}
	switch refusal, isRefused := errors.AsType[*policy.Error](err); {
	case !isRefused:
		return prefixes, err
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
	_, err := r.writeBody([]byte(r.bucket.Policy))
	return err
}

func putBucketPolicy(r *request) error {
	data, err := r.readBody(policy.MaxDocumentBytes, r.http.Header)
	if err != nil {
		return err
	}
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	prefixes, err := parseBucketPolicy(data, r.bucketName)
	if err != nil {
		return err
	}
	return r.setPolicy(string(data), prefixes)
}

func deleteBucketPolicy(r *request) error { return r.setPolicy("", nil) }

func (r *request) setPolicy(text string, prefixes []string) error {
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error {
		bucket.Policy, bucket.PublicPrefixes = text, prefixes
		// Only PutBucketAcl with x-kavrel-policy has both.
		if cannedACL := r.getHeader(aclHeader); cannedACL != "" {
			return r.setBucketACL(bucket, cannedACL)
		}
		return nil
	})
}
