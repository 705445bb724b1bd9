package s3api

import (
	"net/http"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	maxObjectTagCount = 10
	maxBucketTagCount = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

type tagElement struct {
	Key, Value string
}

type tagSet struct {
	Tags []tagElement `xml:"Tag"`
}

type taggingDocument struct {
	TagSet *tagSet
}

func (*taggingDocument) listRootNames() []string { return []string{"Tagging"} }

// parseTags validates elements and returns them as tags in key order.
func parseTags(elements []tagElement, maxCount int) (tags []object.Tag, err error) {
	if len(elements) > maxCount {
		return nil, errInvalidTag.WithMessage("The request has %d tags, expected at most %d.", len(elements), maxCount)
	}
	isValid := func(text string, maxLength int) bool {
		return utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxLength && !strings.ContainsFunc(text, unicode.IsControl)
	}
	for _, element := range elements {
		if element.Key == "" || !isValid(element.Key, maxTagKeyLength) || !isValid(element.Value, maxTagValueLength) {
			return nil, errInvalidTag.WithMessage("A tag needs a key of 1 to %d and a value of at most %d printable characters.",
				maxTagKeyLength, maxTagValueLength)
		}
		index, isRepeated := slices.BinarySearchFunc(tags, element.Key, func(tag object.Tag, key string) int { return strings.Compare(tag.Key, key) })
		if isRepeated {
			return nil, errInvalidTag.WithMessage("Tag key %q occurs more than once.", element.Key)
		}
		tags = slices.Insert(tags, index, object.Tag{Key: element.Key, Value: element.Value})
	}
	return tags, nil
}

func parseTaggingHeader(text string) ([]object.Tag, error) {
	parameters, err := sigv4.ParseQuery(nil, text)
	if err != nil {
		return nil, object.ErrInvalidArgument.WithMessage("x-amz-tagging is not URL-encoded: %v.", err)
	}
	var elements []tagElement
	for _, parameter := range parameters {
		elements = append(elements, tagElement{Key: parameter.Name, Value: parameter.Value})
	}
	return parseTags(elements, maxObjectTagCount)
}

func parseTaggingDocument(data []byte, maxCount int) ([]object.Tag, error) {
	var document taggingDocument
	if err := decodeXML(data, &document); err != nil {
		return nil, err
	}
	if document.TagSet == nil {
		return nil, errMalformedXML.WithMessage("The document has no TagSet.")
	}
	return parseTags(document.TagSet.Tags, maxCount)
}

func (r *request) readTags(maxCount int) ([]object.Tag, error) {
	data, err := r.readBody(maxListBytes, r.http.Header)
	if err != nil {
		return nil, err
	}
	return parseTaggingDocument(data, maxCount)
}

func describeTags(tags []object.Tag) (elements []tagElement) {
	for _, tag := range tags {
		elements = append(elements, tagElement{Key: tag.Key, Value: tag.Value})
	}
	return elements
}

func (r *request) writeTags(tags []object.Tag) error {
	return r.writeXML("Tagging", taggingDocument{TagSet: &tagSet{Tags: describeTags(tags)}})
}

func getObjectTagging(r *request) error {
	version, err := r.getVersion()
	if err != nil {
		return err
	}
	return r.writeTags(version.Attributes.Tags)
}

func putObjectTagging(r *request) error {
	tags, err := r.readTags(maxObjectTagCount)
	if err != nil {
		return err
	}
	if !r.hasRight(policy.PutExpiringTags) {
		if err := r.checkTagsExpireNothing(tags); err != nil {
			return r.failVersionUpdate(err)
		}
	}
	return r.updateVersion(http.StatusOK, &object.UpdateVersion{ReplacesTags: true, Tags: tags})
}

// checkTagsExpireNothing refuses tags by which a lifecycle rule selects the request's key.
func (r *request) checkTagsExpireNothing(tags []object.Tag) error {
	// The query fails if the shard has newer rules than r.bucket.
	if _, err := r.getVersion(); err != nil {
		return err
	}
	return r.requireOfBucket(func(bucket *cluster.Bucket) error {
		for _, rule := range bucket.LifecycleRules {
			lacksTag := slices.ContainsFunc(rule.Tags, func(tag object.Tag) bool { return !slices.Contains(tags, tag) })
			if len(rule.Tags) > 0 && !lacksTag && strings.HasPrefix(r.key, rule.Prefix) {
				return r.refuseAttempt(object.ErrAccessDenied.WithMessage("A key that cannot delete cannot set the tags that lifecycle rule %q selects.", rule.ID))
			}
		}
		return nil
	})
}

func deleteObjectTagging(r *request) error {
	return r.updateVersion(http.StatusNoContent, &object.UpdateVersion{ReplacesTags: true})
}

func getBucketTagging(r *request) error {
	if len(r.bucket.Tags) == 0 {
		return errNoTagSet
	}
	return r.writeTags(r.bucket.Tags)
}

func putBucketTagging(r *request) error {
	tags, err := r.readTags(maxBucketTagCount)
	if err != nil {
		return err
	}
	return r.setBucketTags(tags)
}

func deleteBucketTagging(r *request) error { return r.setBucketTags(nil) }

func (r *request) setBucketTags(tags []cluster.Tag) error {
	return r.updateBucket(http.StatusNoContent, func(bucket *cluster.Bucket) error {
		bucket.Tags = tags
		return nil
	})
}
