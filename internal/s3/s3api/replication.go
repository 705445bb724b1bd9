package s3api

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	bucketARNPrefix = "arn:aws:s3:::"
	// remoteARNPrefix makes a remote's name a Role that the clients of AWS accept.
	remoteARNPrefix = "arn:aws:iam::000000000000:role/"
	maxRoleLength   = 2048
)

var errNoReplication = newError("ReplicationConfigurationNotFoundError", http.StatusNotFound, "The bucket is not replicated.")

type replicationConfiguration struct {
	Role  string
	Rules []replicationRule `xml:"Rule"`
}

func (*replicationConfiguration) listRootNames() []string {
	return []string{"ReplicationConfiguration"}
}

type replicationRule struct {
	ID       string `xml:",omitempty"`
	Priority int
	Prefix   string `xml:",omitempty"`
	Filter   struct {
		Prefix string `xml:",omitempty"`
	}
	Status                    string
	DeleteMarkerReplication   *replicationSwitch
	ExistingObjectReplication *replicationSwitch
	Destination               struct{ Bucket string }
}

type replicationSwitch struct{ Status string }

// parse returns a replication without its ID.
func (c *replicationConfiguration) parse() (replication cluster.Replication, err error) {
	if len(c.Rules) != 1 {
		return replication, errNotImplemented.WithMessage("The configuration has %d rules, expected one for the whole bucket.", len(c.Rules))
	}
	rule := &c.Rules[0]
	remoteBucket, isBucketARN := strings.CutPrefix(rule.Destination.Bucket, bucketARNPrefix)
	switch {
	case rule.Prefix != "" || rule.Filter.Prefix != "":
		return replication, errNotImplemented.WithMessage("A replication covers its whole bucket, and takes no prefix.")
	case !isBucketARN || remoteBucket == "":
		return replication, object.ErrInvalidArgument.WithMessage("The destination is %.200q, expected %sBUCKET.", rule.Destination.Bucket, bucketARNPrefix)
	case len(rule.ID) > maxRuleIDLength || len(c.Role) > maxRoleLength:
		return replication, object.ErrInvalidArgument.WithMessage("The ID and Role have %d and %d bytes, expected at most %d and %d.", len(rule.ID), len(c.Role), maxRuleIDLength, maxRoleLength)
	}
	for _, element := range []*replicationSwitch{{rule.Status}, rule.DeleteMarkerReplication, rule.ExistingObjectReplication} {
		if element != nil && element.Status == "Disabled" {
			return replication, errNotImplemented.WithMessage("A replication always sends new versions, delete markers and existing versions. Delete it to end that.")
		} else if element != nil && element.Status != "Enabled" {
			return replication, errMalformedXML.WithMessage("Status %.200q is not Enabled or Disabled.", element.Status)
		}
	}
	remote := c.Role[strings.LastIndexByte(c.Role, '/')+1:]
	return cluster.Replication{Remote: remote, RemoteBucket: remoteBucket, RuleID: rule.ID, Role: c.Role, Priority: rule.Priority}, nil
}

func getBucketReplication(r *request) error {
	replication := r.bucket.Replication
	if replication == nil {
		return errNoReplication
	}
	enabled := &replicationSwitch{"Enabled"}
	rule := replicationRule{ID: cmp.Or(replication.RuleID, "kavrel-rule-1"), Priority: replication.Priority, Status: enabled.Status, DeleteMarkerReplication: enabled}
	rule.Destination.Bucket = bucketARNPrefix + replication.RemoteBucket
	return r.writeXML("ReplicationConfiguration", replicationConfiguration{cmp.Or(replication.Role, remoteARNPrefix+replication.Remote), []replicationRule{rule}})
}

func putBucketReplication(r *request) error {
	var document replicationConfiguration
	if err := r.readXML(maxConfigurationBytes, &document); err != nil {
		return err
	}
	template, err := document.parse()
	if err != nil {
		return err
	}
	bucket, err := r.findSettledBucket(r.bucketName)
	if err != nil {
		return err
	}
	replication, err := r.server.prepareReplication(r.ctx, bucket, template, r.isRoot())
	if err != nil {
		return err
	}
	return r.updateBucket(http.StatusOK, func(current *cluster.Bucket) error {
		if current.ID != bucket.ID {
			return object.ErrNoSuchBucket
		}
		if bucket.Replication != nil && current.Replication == nil {
			// The caller may be allowed only to keep a replication.
			return object.ErrServiceUnavailable.WithMessage("The bucket's replication was removed during the request.")
		}
		return object.SetReplication(current, replication)
	})
}

func deleteBucketReplication(r *request) error {
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error {
		bucket.Replication = nil
		return nil
	})
}
