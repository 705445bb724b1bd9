package s3api

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// listing is one page of any listing. Its exported fields are the elements that all listings have.
type listing struct {
	Prefix         exactText
	Delimiter      exactText `xml:",omitempty"`
	EncodingType   string    `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix

	limit int
	// entries excludes the common prefixes.
	entries []*object.ListEntry
	// next is zero unless IsTruncated.
	next object.Marker
}

type commonPrefix struct{ Prefix exactText }

// queryListing reads the page that follows after. limitName is the parameter with the page size.
func (r *request) queryListing(kind object.ListKind, after object.Marker, limitName string) (*listing, error) {
	limit, err := parsePageSize(limitName, r.query.Get(limitName))
	if err != nil {
		return nil, err
	}
	page := &listing{EncodingType: r.query.Get("encoding-type"), limit: limit}
	if page.EncodingType != "" && page.EncodingType != "url" {
		return nil, object.ErrInvalidArgument.WithMessage("Value %q of encoding-type is not url.", page.EncodingType)
	}
	query := &object.ListQuery{Kind: kind, Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), After: after, Limit: limit}
	query.OmitsPrivate = r.authorizeAction(r.bucket) != policy.AllowedToPrincipal
	page.Prefix, page.Delimiter = page.encodeText(query.Prefix), page.encodeText(query.Delimiter)
	if limit == 0 {
		return page, r.confirmBucket(r.bucket)
	}
	result, err := r.runQuery(&object.Query{List: query})
	if err != nil {
		return nil, err
	}
	for index := range result.Entries {
		if entry := &result.Entries[index]; entry.IsPrefix {
			page.CommonPrefixes = append(page.CommonPrefixes, commonPrefix{page.encodeText(entry.Key)})
		} else {
			page.entries = append(page.entries, entry)
		}
	}
	if page.IsTruncated = result.IsTruncated; page.IsTruncated {
		page.next = result.Entries[len(result.Entries)-1].GetMarker()
	}
	return page, nil
}

func (l *listing) encodeText(text string) exactText {
	if l.EncodingType != "" {
		text = sigv4.EscapePath(text)
	}
	return exactText(text)
}

// entryStyle selects the elements that describe a version.
type entryStyle uint8

const (
	contentsWithoutOwner entryStyle = iota
	contentsWithOwner
	versionsWithOwner
)

// encodeVersions returns a Contents, Version or DeleteMarker element for each entry. It does not use encoding/xml,
// which took most of the time of a listing.
func (l *listing) encodeVersions(style entryStyle) []byte {
	const (
		typicalEntryBytes = 320
		ownerElement      = "<Owner><ID>" + ownerID + "</ID><DisplayName>" + ownerID + "</DisplayName></Owner>"
	)
	var text bytes.Buffer
	text.Grow(len(l.entries) * typicalEntryBytes)
	write := func(parts ...string) {
		for _, part := range parts {
			text.WriteString(part)
		}
	}
	for _, entry := range l.entries {
		version, elementName := &entry.Version, "Contents"
		if version.IsDeleteMarker {
			elementName = "DeleteMarker"
		} else if style == versionsWithOwner {
			elementName = "Version"
		}
		write("<", elementName, "><Key>", l.encodeText(entry.Key).escape(), "</Key>")
		if style == versionsWithOwner {
			write("<VersionId>", version.GetVersionID().String(), "</VersionId><IsLatest>", strconv.FormatBool(!version.IsNoncurrent), "</IsLatest>")
		}
		write("<LastModified>", formatModifiedTime(version.ModifiedUnixMilli), "</LastModified>")
		if !version.IsDeleteMarker {
			write("<ETag>&quot;", version.ETag, "&quot;</ETag>")
			if checksum := version.Checksum; checksum.Algorithm != 0 {
				write("<ChecksumAlgorithm>", checksum.Algorithm.String(), "</ChecksumAlgorithm><ChecksumType>", getChecksumType(checksum), "</ChecksumType>")
			}
			write("<Size>", strconv.FormatInt(version.Size, 10), "</Size><StorageClass>", version.StorageClass.String(), "</StorageClass>")
		}
		if style != contentsWithoutOwner {
			write(ownerElement)
		}
		write("</", elementName, ">")
	}
	return text.Bytes()
}

// requiresURLEncoding reports whether URL decoding changes character, or XML 1.0 cannot represent it.
func requiresURLEncoding(character rune) bool {
	return strings.ContainsRune("%+\uFFFE\uFFFF", character) || character < ' ' && !strings.ContainsRune("\t\n\r", character)
}

func listObjects(r *request) error {
	marker := r.query.Get("marker")
	page, err := r.queryListing(object.ListObjects, object.Marker{Key: marker}, "max-keys")
	if err != nil {
		return err
	}
	if prefix := r.query.Get("prefix"); !strings.ContainsFunc(prefix, requiresURLEncoding) {
		// Some SDKs decode this element and boto3 does not. Such a prefix is correct for both.
		page.Prefix = exactText(prefix)
	}
	return r.writeXML("ListBucketResult", struct {
		Name       string
		Marker     exactText
		NextMarker exactText `xml:",omitempty"`
		MaxKeys    int
		*listing
		Contents []byte `xml:",innerxml"`
	}{r.bucketName, page.encodeText(marker), page.encodeText(page.next.Key), page.limit, page, page.encodeVersions(contentsWithOwner)})
}

// A continuation token is the last name of the previous page, so it works on any node and never expires.
func encodeContinuationToken(name string) string {
	return base64.RawURLEncoding.EncodeToString([]byte(name))
}

// parseContinuationToken returns the name in the request's token, and the token itself or nil.
func (r *request) parseContinuationToken() (name string, token *string, err error) {
	text, isPresent := r.query.Lookup("continuation-token")
	if !isPresent {
		return "", nil, nil
	}
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || !utf8.Valid(decoded) {
		return "", nil, object.ErrInvalidArgument.WithMessage("Continuation token %q is invalid.", text)
	}
	return string(decoded), &text, nil
}

func listObjectsV2(r *request) error {
	if listType := r.query.Get("list-type"); listType != "2" {
		return object.ErrInvalidArgument.WithMessage("Value %q of list-type is not 2.", listType)
	}
	lastKey, token, err := r.parseContinuationToken()
	if err != nil {
		return err
	}
	startAfter := r.query.Get("start-after")
	page, err := r.queryListing(object.ListObjects, object.Marker{Key: cmp.Or(lastKey, startAfter)}, "max-keys")
	if err != nil {
		return err
	}
	style := contentsWithoutOwner
	if err := checkBoolean("fetch-owner", cmp.Or(r.query.Get("fetch-owner"), "false")); err != nil {
		return err
	}
	if strings.EqualFold(r.query.Get("fetch-owner"), "true") {
		style = contentsWithOwner
	}
	return r.writeXML("ListBucketResult", struct {
		Name                  string
		StartAfter            exactText `xml:",omitempty"`
		ContinuationToken     *string
		NextContinuationToken string `xml:",omitempty"`
		KeyCount, MaxKeys     int
		*listing
		Contents []byte `xml:",innerxml"`
	}{
		r.bucketName, page.encodeText(startAfter), token, encodeContinuationToken(page.next.Key),
		len(page.entries) + len(page.CommonPrefixes), page.limit, page, page.encodeVersions(style),
	})
}

func listObjectVersions(r *request) (err error) {
	after := object.Marker{Key: r.query.Get("key-marker")}
	if text := r.query.Get("version-id-marker"); text != "" {
		if after.Key == "" {
			return object.ErrInvalidArgument.WithMessage("version-id-marker needs key-marker.")
		}
		if after.VersionID, err = parseVersionID(text); err != nil {
			return err
		}
	}
	page, err := r.queryListing(object.ListVersions, after, "max-keys")
	if err != nil {
		return err
	}
	return r.writeXML("ListVersionsResult", struct {
		Name                string
		KeyMarker           exactText
		VersionIDMarker     string    `xml:"VersionIdMarker"`
		NextKeyMarker       exactText `xml:",omitempty"`
		NextVersionIDMarker string    `xml:"NextVersionIdMarker,omitempty"`
		MaxKeys             int
		*listing
		Versions []byte `xml:",innerxml"`
	}{
		r.bucketName, page.encodeText(after.Key), after.VersionID.String(),
		page.encodeText(page.next.Key), page.next.VersionID.String(), page.limit, page, page.encodeVersions(versionsWithOwner),
	})
}

func listMultipartUploads(r *request) (err error) {
	after := object.Marker{Key: r.query.Get("key-marker")}
	uploadIDMarker := r.query.Get("upload-id-marker")
	if uploadIDMarker != "" && after.Key != "" {
		if after.UploadID, err = object.ParseUploadID(uploadIDMarker); err != nil {
			return object.ErrInvalidArgument.WithMessage("Value %q of upload-id-marker is not an upload ID.", uploadIDMarker)
		}
	}
	page, err := r.queryListing(object.ListUploads, after, "max-uploads")
	if err != nil {
		return err
	}
	type uploadEntry struct {
		Key exactText
		uploadDescription
	}
	uploads := make([]uploadEntry, len(page.entries))
	for index, entry := range page.entries {
		uploads[index] = uploadEntry{page.encodeText(entry.Key), describeUpload(entry.Upload)}
	}
	nextUploadID := ""
	if page.next.UploadID != (object.UploadID{}) {
		nextUploadID = page.next.UploadID.String()
	}
	return r.writeXML("ListMultipartUploadsResult", struct {
		Bucket             string
		KeyMarker          exactText
		UploadIDMarker     string `xml:"UploadIdMarker"`
		NextKeyMarker      exactText
		NextUploadIDMarker string `xml:"NextUploadIdMarker"`
		MaxUploads         int
		*listing
		Uploads []uploadEntry `xml:"Upload"`
	}{r.bucketName, page.encodeText(after.Key), uploadIDMarker, page.encodeText(page.next.Key), nextUploadID, page.limit, page, uploads})
}
