package s3api

import (
	"cmp"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Every new body is sealed, so these settings only decide which versions report it.
const (
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
)

var errNoEncryption = newError("ServerSideEncryptionConfigurationNotFoundError", http.StatusNotFound, "The bucket has no default encryption.")

type encryptionConfiguration struct {
	Rule struct {
		ApplyServerSideEncryptionByDefault struct {
			SSEAlgorithm   string
			KMSMasterKeyID string `xml:",omitempty"`
		}
		// A bucket key concerns only KMS, and SSE-C is always refused.
		BucketKeyEnabled       bool
		BlockedEncryptionTypes *struct{ EncryptionType []string }
	}
}

func (*encryptionConfiguration) listRootNames() []string {
	return []string{"ServerSideEncryptionConfiguration"}
}

// checkEncryptionAlgorithm accepts no other letter case, which a policy's Deny would miss.
func checkEncryptionAlgorithm(name, value string) error {
	if value != "" && value != encryptionAlgorithm {
		return errNotImplemented.WithMessage("%s is %q, and only %s is implemented.", name, value, encryptionAlgorithm)
	}
	return nil
}

// parseEncryption returns object.Attributes.IsEncrypted for a new version.
func (r *request) parseEncryption(header http.Header) (isEncrypted bool, err error) {
	if getFirstValue(header, encryptionHeader) == "" {
		return r.requireUnchanged("default encryption", func(bucket *cluster.Bucket) bool { return bucket.EncryptsByDefault }), nil
	}
	return true, r.checkClusterVersion(cluster.Version5, "Header x-amz-server-side-encryption")
}

func (r *response) setEncryptionHeader(isEncrypted bool) {
	if isEncrypted {
		r.setHeader(encryptionHeader, encryptionAlgorithm)
	}
}

func getBucketEncryption(r *request) error {
	if !r.bucket.EncryptsByDefault {
		return errNoEncryption
	}
	var document encryptionConfiguration
	document.Rule.ApplyServerSideEncryptionByDefault.SSEAlgorithm, document.Rule.BucketKeyEnabled = encryptionAlgorithm, r.bucket.HasBucketKey
	return r.writeXML("ServerSideEncryptionConfiguration", document)
}

func putBucketEncryption(r *request) error {
	var document encryptionConfiguration
	if err := cmp.Or(r.readXML(maxConfigurationBytes, &document), r.checkClusterVersion(cluster.Version5, "A default encryption")); err != nil {
		return err
	}
	rule := document.Rule.ApplyServerSideEncryptionByDefault
	if rule.SSEAlgorithm == "" {
		return errMalformedXML.WithMessage("The rule has no SSEAlgorithm, expected %s.", encryptionAlgorithm)
	}
	if err := cmp.Or(checkEncryptionAlgorithm("SSEAlgorithm", rule.SSEAlgorithm), requireEmptyElement("KMSMasterKeyID", rule.KMSMasterKeyID)); err != nil {
		return err
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error {
		bucket.EncryptsByDefault, bucket.HasBucketKey = true, document.Rule.BucketKeyEnabled
		return nil
	})
}

func requireEmptyElement(name, value string) error {
	if value != "" {
		return errNotImplemented.WithMessage("Element %s is not implemented.", name)
	}
	return nil
}

func deleteBucketEncryption(r *request) error {
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error {
		bucket.EncryptsByDefault, bucket.HasBucketKey = false, false
		return nil
	})
}
