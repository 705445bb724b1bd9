package s3api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const ownershipHeader = "X-Amz-Object-Ownership"

var (
	errACLsDisabled        = newError("AccessControlListNotSupported", http.StatusBadRequest, "The object ownership BucketOwnerEnforced excludes public ACLs.")
	errACLWithOwnership    = newError("InvalidBucketAclWithObjectOwnership", http.StatusBadRequest, "The object ownership BucketOwnerEnforced needs a private bucket ACL.")
	errNoAccessBlock       = newError("NoSuchPublicAccessBlockConfiguration", http.StatusNotFound, "The bucket has no public access block.")
	errNoOwnershipControls = newError("OwnershipControlsNotFoundError", http.StatusNotFound, "The bucket has no ownership controls.")
)

// objectOwnerships differ only in that the first disables public ACLs, because one account owns everything.
var objectOwnerships = []string{cluster.OwnerEnforced, "BucketOwnerPreferred", "ObjectWriter"}

type accessBlockConfiguration struct {
	BlockPublicACLs       bool `xml:"BlockPublicAcls"`
	IgnorePublicACLs      bool `xml:"IgnorePublicAcls"`
	BlockPublicPolicy     bool
	RestrictPublicBuckets bool
}

func (*accessBlockConfiguration) listRootNames() []string {
	return []string{"PublicAccessBlockConfiguration"}
}

type ownershipControls struct {
	Rule struct{ ObjectOwnership string }
}

func (*ownershipControls) listRootNames() []string { return []string{"OwnershipControls"} }

// checkPublicACLAllowed returns the refusal of a new public ACL for bucket or one of its objects.
func (r *request) checkPublicACLAllowed(bucket *cluster.Bucket) *object.Error {
	switch {
	case r.bypassesRestriction(accessBlockRestriction):
	case bucket.PublicAccessBlock.BlocksPublicACLs:
		return object.ErrAccessDenied.WithMessage("The bucket's public access block has BlockPublicAcls.")
	case bucket.ObjectOwnership == cluster.OwnerEnforced:
		return errACLsDisabled
	}
	return nil
}

func getPublicAccessBlock(r *request) error {
	block := r.bucket.PublicAccessBlock
	if !block.IsSet {
		return errNoAccessBlock
	}
	return r.writeXML("PublicAccessBlockConfiguration",
		accessBlockConfiguration{block.BlocksPublicACLs, block.IgnoresPublicACLs, block.BlocksPublicPolicy, block.IgnoresPublicPolicy})
}

func putPublicAccessBlock(r *request) error {
	var document accessBlockConfiguration
	if err := cmp.Or(r.readXML(maxConfigurationBytes, &document), r.checkClusterVersion(cluster.Version5, "A public access block")); err != nil {
		return err
	}
	return r.setPublicAccessBlock(http.StatusOK, cluster.PublicAccessBlock{
		IsSet: true, BlocksPublicACLs: document.BlockPublicACLs, IgnoresPublicACLs: document.IgnorePublicACLs,
		BlocksPublicPolicy: document.BlockPublicPolicy, IgnoresPublicPolicy: document.RestrictPublicBuckets,
	})
}

func deletePublicAccessBlock(r *request) error {
	return r.setPublicAccessBlock(http.StatusNoContent, cluster.PublicAccessBlock{})
}

func (r *request) setPublicAccessBlock(status int, block cluster.PublicAccessBlock) error {
	return r.updateBucket(status, func(bucket *cluster.Bucket) error {
		bucket.PublicAccessBlock = block
		return nil
	})
}

// getBucketPolicyStatus counts the bucket's ACL too, so that no public bucket is reported as private.
func getBucketPolicyStatus(r *request) error {
	isPublic := r.bucket.HasPublicPolicy() || r.bucket.IsListable() && !r.bucket.IgnoresPublicACLs()
	return r.writeXML("PolicyStatus", struct{ IsPublic bool }{isPublic})
}

func getBucketOwnershipControls(r *request) error {
	var document ownershipControls
	if document.Rule.ObjectOwnership = r.bucket.ObjectOwnership; r.bucket.ObjectOwnership == "" {
		return errNoOwnershipControls
	}
	return r.writeXML("OwnershipControls", document)
}

func putBucketOwnershipControls(r *request) error {
	var document ownershipControls
	if err := cmp.Or(r.readXML(maxConfigurationBytes, &document), r.checkClusterVersion(cluster.Version5, "An ownership control")); err != nil {
		return err
	}
	ownership := document.Rule.ObjectOwnership
	if !slices.Contains(objectOwnerships, ownership) {
		return errMalformedXML.WithMessage("ObjectOwnership is %q, expected one of %s.", ownership, strings.Join(objectOwnerships, ", "))
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error { return setObjectOwnership(bucket, ownership) })
}

func deleteBucketOwnershipControls(r *request) error {
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error { return setObjectOwnership(bucket, "") })
}

func setObjectOwnership(bucket *cluster.Bucket, ownership string) error {
	if ownership == cluster.OwnerEnforced && bucket.IsListable() {
		return errACLWithOwnership
	}
	bucket.ObjectOwnership = ownership
	return nil
}

// parseOwnershipHeader returns the element of objectOwnerships that a new bucket gets, or "". Version 3 stores none.
func (r *request) parseOwnershipHeader() string {
	for _, ownership := range objectOwnerships {
		if strings.EqualFold(r.getHeader(ownershipHeader), ownership) && r.hasClusterVersion(cluster.Version5) {
			return ownership
		}
	}
	return ""
}
