package s3api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	maxPolicyBytes    = 20 << 10
	resourceARNPrefix = "arn:aws:s3:::"
)

// parseBucketPolicy returns the sorted key prefixes on which data grants s3:GetObject to everyone.
// It refuses a policy that says anything else.
func parseBucketPolicy(data []byte, bucketName string) (prefixes []string, err error) {
	if err := json.Unmarshal(data, new(json.RawMessage)); err != nil {
		return nil, errMalformedPolicy.WithMessage("The policy is not JSON: %v.", err)
	}
	if !utf8.Valid(data) {
		return nil, errMalformedPolicy.WithMessage("The policy is not UTF-8.")
	}
	members, err := parseMembers("The policy", data, "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	if version := members["Version"]; version != nil && !isOnlyValue(version, "2012-10-17") && !isOnlyValue(version, "2008-10-17") {
		return nil, errMalformedPolicy.WithMessage("Version is %.40s, expected 2012-10-17.", version)
	}
	for _, statement := range listElements(members["Statement"]) {
		resources, err := parseStatement(statement)
		if err != nil {
			return nil, err
		}
		for _, resource := range resources {
			prefix, err := parseResource(resource, bucketName)
			if err != nil {
				return nil, err
			}
			prefixes = append(prefixes, prefix)
		}
	}
	if len(prefixes) == 0 {
		return nil, errMalformedPolicy.WithMessage("The policy has no Statement. DeleteBucketPolicy removes a policy.")
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes), nil
}

// parseStatement returns at least one resource.
func parseStatement(statement json.RawMessage) (resources []json.RawMessage, err error) {
	members, err := parseMembers("A statement", statement, "Sid", "Effect", "Principal", "Action", "Resource")
	if err != nil {
		return nil, err
	}
	principal, resources := members["Principal"], listElements(members["Resource"])
	if members["Effect"] == nil || principal == nil || members["Action"] == nil || len(resources) == 0 {
		return nil, errMalformedPolicy.WithMessage("A statement needs Effect, Principal, Action and Resource.")
	}
	if accounts, err := parseMembers("Principal", principal, "AWS"); err == nil {
		principal = accounts["AWS"]
	}
	if !isOnlyValue(members["Effect"], "Allow") || !isOnlyValue(principal, "*") || !isOnlyValue(members["Action"], "s3:GetObject") {
		return nil, errNotImplemented.WithMessage(
			"Only statements with Effect Allow, Principal * and Action s3:GetObject are implemented. The bucket ACL public-read allows listing.")
	}
	return resources, nil
}

func parseResource(resource json.RawMessage, bucketName string) (prefix string, err error) {
	var arn string
	err = json.Unmarshal(resource, &arn)
	pattern, isInBucket := strings.CutPrefix(arn, resourceARNPrefix+bucketName+"/")
	if err != nil || !isInBucket {
		return "", errMalformedPolicy.WithMessage("Resource is %.200s, expected %s%s/PREFIX*.", resource, resourceARNPrefix, bucketName)
	}
	prefix, hasWildcard := strings.CutSuffix(pattern, "*")
	if !hasWildcard || strings.ContainsAny(prefix, "*?") || strings.Contains(prefix, "${") {
		return "", errNotImplemented.WithMessage("Resource %.200s must end with *, and have no other wildcard or variable.", resource)
	}
	return prefix, nil
}

// parseMembers returns the members of the object in data, which is valid JSON. Unlike json.Unmarshal, it refuses a
// repeated name and one that is not exactly one of knownNames.
func parseMembers(subject string, data []byte, knownNames ...string) (map[string]json.RawMessage, error) {
	decoder, members := json.NewDecoder(bytes.NewReader(data)), map[string]json.RawMessage{}
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, errMalformedPolicy.WithMessage("%s is not a JSON object.", subject)
	}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		if !slices.Contains(knownNames, name) {
			return nil, errNotImplemented.WithMessage("%s has the member %.60q, expected only %s.", subject, name, strings.Join(knownNames, ", "))
		}
		var value json.RawMessage
		if decoder.Decode(&value) != nil || members[name] != nil {
			return nil, errMalformedPolicy.WithMessage("%s has more than one %s.", subject, name)
		}
		members[name] = value
	}
	return members, nil
}

// listElements returns the elements of a JSON array. In a policy, any other value stands for an array of one.
func listElements(value json.RawMessage) (elements []json.RawMessage) {
	if value != nil && json.Unmarshal(value, &elements) != nil {
		return []json.RawMessage{value}
	}
	return elements
}

// isOnlyValue reports whether value is the string expected in any letter case, or an array of only that string.
func isOnlyValue(value json.RawMessage, expected string) bool {
	var text string
	elements := listElements(value)
	return len(elements) == 1 && json.Unmarshal(elements[0], &text) == nil && strings.EqualFold(text, expected)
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
	data, err := r.readBody(maxPolicyBytes, r.http.Header)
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

func (r *request) setPolicy(policy string, prefixes []string) error {
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error {
		bucket.Policy, bucket.PublicPrefixes = policy, prefixes
		// Only PutBucketAcl with x-kavrel-policy has both.
		if cannedACL := r.getHeader(aclHeader); cannedACL != "" {
			return r.setBucketACL(bucket, cannedACL)
		}
		return nil
	})
}
