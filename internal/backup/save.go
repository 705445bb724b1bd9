package backup

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// SaveOptions describe the remote to which rclone copies the objects. The zero value suits every remote.
type SaveOptions struct {
	// HasS3Remote means an S3 bucket, which keeps empty path segments and is case-sensitive.
	HasS3Remote bool
	// HasCaseSensitiveRemote means that the remote distinguishes names that differ in case or Unicode normal form.
	HasCaseSensitiveRemote bool
	// TemporaryDirectory holds an index of all names while Save runs for any other remote.
	TemporaryDirectory string
}

// SaveResult counts what Save has written, and what a backup omits.
type SaveResult struct {
	ObjectCount int `json:"object_count"`
	// OmittedCount objects have data that rclone does not copy, or make it omit others.
	OmittedCount           int `json:"omitted_count"`
	NoncurrentVersionCount int `json:"noncurrent_version_count"`
}

// Save writes the bucket's public access and the attributes of its current versions to output.
func (b *Bucket) Save(ctx context.Context, output io.Writer, options SaveOptions) (_ *SaveResult, err error) {
	// A node omits the tags and locks that a policy hides, without an error.
	b = new(*b)
	b.bypassedRestrictions = "policy"
	result, omissions := &SaveResult{}, omissionFinder{hasS3Remote: options.HasS3Remote, collisions: collisionFinder{bucket: b}}
	if !options.HasS3Remote && !options.HasCaseSensitiveRemote {
		if omissions.foldedNames, err = newFoldedNameIndex(options.TemporaryDirectory); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, omissions.foldedNames.close()) }()
	}
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	header := fileHeader{Format: fileFormat, Bucket: b.Name}
	if header.bucketAccess, err = b.getAccess(ctx); err == nil {
		header.accessBlock, err = b.getAccessBlock(ctx)
	}
	if err == nil {
		err = encoder.Encode(header)
	}
	if err != nil {
		return nil, err
	}
	result.ObjectCount, err = b.walkPages(ctx, func(page []record) error {
		records := make([]*record, len(page))
		err := runConcurrently(ctx, len(page), func(ctx context.Context, index int) (err error) {
			if records[index], err = b.readRecord(ctx, page[index].Key); err != nil || records[index] == nil {
				return err
			}
			return b.addPartSizes(ctx, records[index])
		})
		for _, saved := range records {
			if err == nil && saved != nil {
				var problem string
				if problem, err = omissions.describeOmission(ctx, saved); problem != "" {
					result.OmittedCount++
					b.ReportProblem(saved.Key, problem)
				}
				err = errors.Join(err, encoder.Encode(saved))
			}
		}
		return err
	})
	if err == nil {
		result.NoncurrentVersionCount, err = b.countNoncurrentVersions(ctx)
	}
	if err != nil {
		return nil, err
	}
	// Otherwise the file could combine a public bucket with objects that were stored after it became private.
	switch finalAccess, err := b.getAccess(ctx); {
	case err != nil:
		return nil, err
	case finalAccess != header.bucketAccess:
		return nil, fmt.Errorf("the ACL or policy of bucket %q changed meanwhile; repeat the command", b.Name)
	}
	return result, encoder.Encode(record{IsEnd: true})
}

// omissionFinder checks the keys of a bucket in ascending order.
type omissionFinder struct {
	hasS3Remote bool
	collisions  collisionFinder
	// foldedNames is nil for a case-sensitive remote.
	foldedNames *foldedNameIndex
}

// describeOmission returns why rclone omits data because of the key of saved, or "".
func (f *omissionFinder) describeOmission(ctx context.Context, saved *record) (string, error) {
	switch other, err := f.collisions.findCollision(ctx, saved); {
	case err != nil:
		return "", err
	case other != "":
		return fmt.Sprintf("has an empty path segment that rclone confuses with the path of %q, so it omits one of them", other), nil
	case saved.Size > 0 && saved.isOmittedByRclone():
		return `has the path segment "." or "..", or only slashes, so rclone omits it`, nil
	case strings.ContainsAny(saved.Key, "\x00\u201b"):
		return "has the character U+0000 or U+201B, which rclone cannot represent in a name", nil
	case !f.hasS3Remote && !saved.isOmittedByRclone() && saved.hasEmptySegment():
		return "has an empty path segment, so a file system stores it under another key, which may replace that object; pass --s3-remote if the copy goes to an S3 bucket", nil
	case f.foldedNames == nil || saved.isOmittedByRclone():
		return "", nil
	}
	otherPath, err := f.foldedNames.addKey(saved.Key)
	if otherPath == "" {
		return "", err
	}
	return fmt.Sprintf("has a path that differs from %+q only in case or Unicode normal form, so a remote may merge them; "+
		"pass --case-sensitive-remote if yours distinguishes both", otherPath), nil
}

func (b *Bucket) countNoncurrentVersions(ctx context.Context) (count int, err error) {
	for parameters := (url.Values{"versions": {""}, "encoding-type": {"url"}}); ; {
		var page struct {
			XMLName             xml.Name `xml:"ListVersionsResult"`
			Version             []struct{ IsLatest bool }
			IsTruncated         bool
			NextKeyMarker       string
			NextVersionIDMarker string `xml:"NextVersionIdMarker"`
		}
		if err := b.getPage(ctx, parameters, &page); err != nil {
			return 0, err
		}
		for _, version := range page.Version {
			if !version.IsLatest {
				count++
			}
		}
		key, err := url.PathUnescape(page.NextKeyMarker)
		if err != nil || !page.IsTruncated {
			return count, err
		}
		parameters.Set("key-marker", key)
		parameters.Set("version-id-marker", page.NextVersionIDMarker)
	}
}

// readRecord returns nil if the object is absent.
func (b *Bucket) readRecord(ctx context.Context, key string) (*record, error) {
	header, _, err := b.sendRequest(ctx, http.MethodHead, key, "x-kavrel-acl", "")
	if hasStatus(err, http.StatusNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	result := &record{
		Key: key, ETag: header.Get("ETag"), ACL: header.Get("X-Kavrel-Acl"), Metadata: extractMetadata(header),
		RetentionMode: header.Get("X-Amz-Object-Lock-Mode"), HasLegalHold: header.Get("X-Amz-Object-Lock-Legal-Hold") == "ON",
		StorageClass: header.Get(storageClassHeader), Encryption: header.Get(encryptionHeader),
		isVersioned: !slices.Contains([]string{"", "null"}, header.Get("X-Amz-Version-Id")),
	}
	if !isKnownACL(result.ACL) {
		return nil, fmt.Errorf("a node returned the unknown ACL %q for key %q; expected nodes of this release", result.ACL, key)
	}
	result.Size, err = strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if err == nil && result.RetentionMode != "" {
		result.RetainUntil, err = time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
	}
	if err == nil && header.Get("X-Amz-Tagging-Count") != "" {
		result.Tagging, err = b.getDocument(ctx, key, "tagging")
	}
	return result, err
}
