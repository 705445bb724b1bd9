package s3api

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

type completeRequest struct {
	Parts []struct {
		PartNumber int
		ETag       string
		// Some clients echo Size and LastModified from ListParts. ETag already identifies the part.
		Size, LastModified string
		Checksums          []checksumElement `xml:",any"`
	} `xml:"Part"`
}

func (*completeRequest) listRootNames() []string {
	return []string{"CompleteMultipartUpload", "CompletedMultipartUpload", "MultipartUpload"}
}

type partEntry struct {
	PartNumber   int
	LastModified string `xml:",omitempty"`
	ETag         string `xml:",omitempty"`
	Size         int64
	Checksum     *checksumElement
}

// partPage is a page of the parts of an upload or of a version.
type partPage struct {
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Parts                []partEntry `xml:"Part"`
}

// uploadDescription holds the elements that ListParts and ListMultipartUploads have for an upload.
type uploadDescription struct {
	UploadID          string `xml:"UploadId"`
	Initiator         *owner
	Owner             *owner
	StorageClass      string
	Initiated         string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
}

func describeUpload(upload *object.Upload) uploadDescription {
	return uploadDescription{
		upload.ID.String(), newOwner(), newOwner(), upload.StorageClass.String(), formatISOTime(upload.InitiatedUnixMilli),
		upload.ChecksumAlgorithm.String(), formatChecksumType(upload.ChecksumAlgorithm, upload.IsFullObjectChecksum),
	}
}

func (r *request) getUploadID() (object.UploadID, error) {
	uploadID, err := object.ParseUploadID(r.query.Get("uploadId"))
	if err == nil && uploadID == (object.UploadID{}) {
		// In a query, the zero ID would select the parts of a version.
		err = object.ErrNoSuchUpload
	}
	return uploadID, err
}

func (r *request) getPartNumber() (int, error) {
	text := r.query.Get("partNumber")
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > object.MaxPartCount {
		return 0, object.ErrInvalidArgument.WithMessage("Part number %q is not from 1 to %d.", text, object.MaxPartCount)
	}
	return number, nil
}

func createMultipartUpload(r *request) (err error) {
	create := &object.CreateUpload{}
	if create.Attributes, err = r.parseAttributes(r.http.Header); err != nil {
		return err
	}
	if create.Conditions, err = r.parseUpdateConditions(); err != nil {
		return err
	}
	create.OwnerKeyID, create.InheritsPrivate = r.getCallerID(), r.inheritsPrivate()
	if create.ChecksumAlgorithm, err = parseOptionalAlgorithm(r.getHeader(algorithmHeader)); err != nil {
		return err
	}
	algorithm, checksumType := create.ChecksumAlgorithm, strings.ToUpper(r.getHeader(checksumTypeHeader))
	create.IsFullObjectChecksum = algorithm == object.ChecksumCRC64NVME || checksumType == fullObjectChecksum && algorithm.IsCRC()
	effectiveType := formatChecksumType(algorithm, create.IsFullObjectChecksum)
	if checksumType != "" && checksumType != effectiveType {
		return object.ErrInvalidRequest.WithMessage("Checksum type %q is not possible with algorithm %q.", checksumType, algorithm)
	}
	result, err := r.runCommand(&object.Command{CreateUpload: create})
	if err != nil {
		return err
	}
	r.setHeader(algorithmHeader, algorithm.String())
	r.setHeader(checksumTypeHeader, effectiveType)
	r.setEncryptionHeader(create.Attributes.IsEncrypted)
	return r.writeXML("InitiateMultipartUploadResult", struct {
		Bucket   string
		Key      string
		UploadID string `xml:"UploadId"`
	}{r.bucketName, r.getXMLKey(), result.Upload.ID.String()})
}

func (r *request) parsePutPart() (*object.PutPart, error) {
	number, err := r.getPartNumber()
	if err != nil {
		return nil, err
	}
	uploadID, err := r.getUploadID()
	if err == nil {
		err = cmp.Or(r.authorizeUploadACL(uploadID), r.checkRepeatedAttributes(uploadID))
	}
	return &object.PutPart{UploadID: uploadID, Number: number, RequiredOwnerKeyID: r.getRequiredUploadOwner(policy.ChangeForeignUpload)}, err
}

// getRequiredUploadOwner confines a caller who may not perform foreignAction to its own uploads: a new part or a completion discards data too.
func (r *request) getRequiredUploadOwner(foreignAction policy.Action) string {
	if !r.hasRight(foreignAction) {
		return r.getCallerID()
	}
	return ""
}

// findUpload returns nil for an absent upload or bucket. The commit then decides, because an earlier attempt may have a result.
func (r *request) findUpload(id object.UploadID) (*object.Upload, error) {
	result, err := r.runQuery(&object.Query{Parts: &object.PartsQuery{UploadID: id}})
	switch {
	case errors.Is(err, object.ErrNoSuchUpload), errors.Is(err, object.ErrNoSuchBucket):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return result.Upload, nil
}

func uploadPart(r *request) error {
	part, err := r.parsePutPart()
	if err != nil {
		return err
	}
	body, payload, err := r.openUploadBody()
	if err != nil {
		return err
	}
	if err := r.checkUploadBeforeBody(part.UploadID); err != nil {
		return err
	}
	if payload.checksum.Algorithm == 0 {
		// The checksum of the object is computed from those of all its parts.
		upload, err := r.findUpload(part.UploadID)
		if err != nil {
			return err
		}
		payload.setAlgorithm(getOrZero(upload).ChecksumAlgorithm)
	}
	if _, err := r.runUpload(&object.Command{PutPart: part}, body); err != nil {
		return err
	}
	r.setHeader("ETag", quoteETag(part.ETag))
	r.setChecksumHeader(part.Checksum)
	r.setEncryptionHeader(r.bucket.EncryptsByDefault || r.getHeader(encryptionHeader) != "")
	return r.writeStatus(http.StatusOK)
}

func completeMultipartUpload(r *request) error {
	complete, err := r.parseCompleteUpload()
	if err != nil {
		return err
	}
	if err := r.authorizeUploadACL(complete.UploadID); err != nil {
		return err
	}
	var result *object.Result
	if err = cmp.Or(r.checkChecksumType(complete), r.checkRepeatedAttributes(complete.UploadID)); err != nil {
		result, err = r.failCall(err)
	} else {
		result, err = r.runCommand(&object.Command{CompleteUpload: complete})
	}
	if err != nil {
		return err
	}
	r.setHeader(versionIDHeader, result.VersionID.String())
	r.setEncryptionHeader(result.IsEncrypted)
	return r.writeXML("CompleteMultipartUploadResult", struct {
		Location, Bucket, Key, ETag string
		objectChecksum
	}{r.getObjectURL(), r.bucketName, r.getXMLKey(), quoteETag(result.ETag), newObjectChecksum(result.Checksum)})
}

// checkRepeatedAttributes refuses a part or a completion that names other attributes than its upload has.
// Applications of minio-go pass the options of the creation to the completion too.
func (r *request) checkRepeatedAttributes(id object.UploadID) error {
	metadata, metadataErr := parseMetadata(r.http.Header)
	tags, tagErr := parseTaggingHeader(r.getHeader(taggingHeader))
	lock, lockErr := r.parseLockHeaders(r.http.Header)
	acl := r.getHeader(aclHeader)
	class, classErr := r.parseStorageClass(r.getHeader(storageClassHeader))
	hasAttributes := len(metadata.User)+len(tags) > 0 || acl != "" || lock != object.Lock{} || class != object.ClassStandard
	if err := cmp.Or(metadataErr, tagErr, lockErr, classErr, checkObjectACL(acl)); err != nil || !hasAttributes {
		return err
	}
	result, err := r.runQuery(&object.Query{Parts: &object.PartsQuery{UploadID: id, IncludesAttributes: true}})
	if errors.Is(err, object.ErrNoSuchUpload) {
		// This may repeat a completion.
		return nil
	} else if err != nil {
		return err
	}
	stored := &result.Version.Attributes
	isEqual := (len(tags) == 0 || slices.Equal(tags, stored.Tags)) && (lock == object.Lock{} || lock == stored.Lock) &&
		(acl != privateACL || stored.IsPrivate) && (acl != publicReadACL || stored.IsPublic) && (class == object.ClassStandard || class == stored.StorageClass)
	for name, value := range metadata.User {
		isEqual = isEqual && stored.Metadata.User[name] == value
	}
	if !isEqual {
		return errNotImplemented.WithMessage("%s cannot change the metadata, tags, ACL, lock or storage class that CreateMultipartUpload set.", r.route.name)
	}
	return nil
}

// checkChecksumType refuses a completion that names another checksum type than the object would get.
func (r *request) checkChecksumType(complete *object.CompleteUpload) error {
	requestedType := strings.ToUpper(r.getHeader(checksumTypeHeader))
	if requestedType == "" {
		return nil
	}
	upload, err := r.findUpload(complete.UploadID)
	if upload == nil {
		return err
	}
	actualType := cmp.Or(formatChecksumType(upload.ChecksumAlgorithm, upload.IsFullObjectChecksum), getChecksumType(complete.ExpectedChecksum))
	if actualType != "" && actualType != requestedType {
		return object.ErrBadDigest.WithMessage("The upload has the checksum type %s, expected %s.", actualType, requestedType)
	}
	return nil
}

func (r *request) parseCompleteUpload() (complete *object.CompleteUpload, err error) {
	complete = &object.CompleteUpload{RequiredOwnerKeyID: r.getRequiredUploadOwner(policy.ChangeForeignUpload)}
	if complete.UploadID, err = r.getUploadID(); err != nil {
		return nil, err
	}
	if complete.Conditions, err = r.parseConditions(r.http.Header); err != nil {
		return nil, err
	}
	if complete.ExpectedSize, err = parseOptionalSize(r.getHeader("X-Amz-Mp-Object-Size")); err != nil {
		return nil, err
	}
	// Here the checksum header describes the object, not the XML body.
	if complete.ExpectedChecksum, err = parseChecksumHeader(r.http.Header); err != nil {
		return nil, err
	}
	data, err := r.readBody(maxBatchBytes, nil)
	if err != nil {
		return nil, err
	}
	complete.Parts, err = parseCompletedParts(data)
	return complete, err
}

func parseCompletedParts(data []byte) ([]object.Part, error) {
	var document completeRequest
	if err := decodeXML(data, &document); err != nil {
		return nil, err
	}
	if len(document.Parts) == 0 {
		return nil, errMalformedXML.WithMessage("The request lists no part.")
	}
	parts := make([]object.Part, len(document.Parts))
	for index, entry := range document.Parts {
		part := &parts[index]
		part.Number, part.ETag = entry.PartNumber, strings.Trim(entry.ETag, "\" \t\r\n")
		switch {
		case index > 0 && part.Number <= parts[index-1].Number:
			return nil, object.ErrInvalidPartOrder
		case part.Number < 1 || part.Number > object.MaxPartCount:
			return nil, object.ErrInvalidPart.WithMessage("Part number %d is not from 1 to %d.", part.Number, object.MaxPartCount)
		case len(part.ETag) > hex.EncodedLen(md5.Size):
			return nil, object.ErrInvalidPart.WithMessage("The ETag of part %d has %d characters, expected an MD5.", part.Number, len(part.ETag))
		}
		for _, element := range entry.Checksums {
			name, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
			switch {
			case !isChecksum:
				return nil, newUnknownElementError("Part", name)
			case element.Value == "":
				// Some clients send an empty element for each algorithm.
				continue
			case part.Checksum.Algorithm != 0:
				return nil, errMalformedXML.WithMessage("Part %d has more than one checksum.", part.Number)
			}
			algorithm, err := object.ParseChecksumAlgorithm(name)
			if err != nil {
				return nil, err
			}
			if part.Checksum, err = parseChecksum(algorithm, element.Value); err != nil {
				return nil, err
			}
		}
	}
	return parts, nil
}

func abortMultipartUpload(r *request) error {
	uploadID, err := r.getUploadID()
	if err != nil {
		return err
	}
	abort := &object.AbortUpload{UploadID: uploadID, RequiredOwnerKeyID: r.getRequiredUploadOwner(policy.AbortForeignUpload)}
	if _, err := r.runCommand(&object.Command{AbortUpload: abort}); err != nil {
		return err
	}
	return r.writeStatus(http.StatusNoContent)
}

func listParts(r *request) error {
	uploadID, err := r.getUploadID()
	if err != nil {
		return err
	}
	page, result, err := r.queryParts(&object.PartsQuery{UploadID: uploadID, IncludesAttributes: true}, r.query.Get("part-number-marker"), r.query.Get("max-parts"))
	if err != nil {
		return err
	}
	return r.writeXML("ListPartsResult", struct {
		Bucket, Key string
		uploadDescription
		partPage
	}{r.bucketName, r.getXMLKey(), describeUpload(result.Upload), page})
}

// queryParts completes query with the client's marker and page size, and runs it.
func (r *request) queryParts(query *object.PartsQuery, markerText, limitText string) (page partPage, result *object.QueryResult, err error) {
	if query.AfterNumber, err = parseCount("part-number-marker", markerText, 0); err != nil {
		return page, nil, err
	}
	if query.Limit, err = parsePageSize("max-parts", limitText); err != nil {
		return page, nil, err
	}
	if result, err = r.runQuery(&object.Query{Parts: query}); err != nil {
		return page, nil, err
	}
	page = partPage{PartNumberMarker: query.AfterNumber, MaxParts: query.Limit, IsTruncated: result.IsTruncated && query.Limit > 0}
	for _, part := range result.Parts {
		entry := partEntry{PartNumber: part.Number, Size: part.Size, Checksum: newChecksumElement(part.Checksum)}
		if part.ETag != "" {
			entry.ETag, entry.LastModified = quoteETag(part.ETag), formatISOTime(part.ModifiedUnixMilli)
		}
		page.Parts, page.NextPartNumberMarker = append(page.Parts, entry), part.Number
	}
	return page, result, nil
}
