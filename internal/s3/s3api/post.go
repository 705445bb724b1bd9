package s3api

import (
	"cmp"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// maxFormFieldBytes bounds what is read of a form before its signature is known.
const maxFormFieldBytes = 64 << 10

// unreservedFormBytes is smallDocumentBytes of fields and the read-ahead of package multipart.
const unreservedFormBytes = smallDocumentBytes + 4<<10

// fieldReader reserves document memory for a form's fields as they arrive.
type fieldReader struct {
	request   *request
	byteCount int
	// isAtFile means that further bytes are not fields.
	isAtFile bool
}

func (f *fieldReader) Read(buffer []byte) (int, error) {
	if !f.isAtFile {
		if err := f.reserveMemory(f.byteCount); err != nil {
			return 0, err
		}
	}
	count, err := f.request.body.Read(buffer)
	f.byteCount += count
	return count, err
}

// reserveMemory covers the growth of the buffers too.
func (f *fieldReader) reserveMemory(fieldBytes int) error {
	if fieldBytes <= unreservedFormBytes {
		return nil
	}
	return f.request.reserveDocumentMemory(2 * fieldBytes)
}

// finishFields reserves the memory of fields, which the request keeps during its upload.
func (f *fieldReader) finishFields(fields http.Header) error {
	size := 0
	for name, values := range fields {
		size += len(name) + len(values[0])
	}
	f.isAtFile = true
	return f.reserveMemory(size)
}

// backslashEscaper keeps package mime from dropping a backslash of a file name. Browsers send it unescaped, and other
// clients escape only a backslash or a quote.
var backslashEscaper = strings.NewReplacer(`\\`, `\\`, `\"`, `\"`, `\`, `\\`)

// escapeBackslashes returns the Content-Disposition of a form field as package mime expects it.
func escapeBackslashes(disposition string) string {
	escaped := backslashEscaper.Replace(disposition)
	if prefix, hasSuffix := strings.CutSuffix(escaped, `\"`); hasSuffix {
		if _, _, err := mime.ParseMediaType(escaped); err != nil {
			// The quote ends a browser's file name, whose last character is the backslash.
			return prefix + `\\"`
		}
	}
	return escaped
}

// form is a POST upload whose fields have been read and whose file has not.
type form struct {
	// fields has canonical header names and one value for each.
	fields http.Header
	file   *multipart.Part
}

// readForm reads body up to the data of the field "file". Later fields are ignored, as on AWS.
func readForm(contentType string, body io.Reader) (*form, error) {
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || mediaType != "multipart/form-data" {
		return nil, errMalformedForm
	}
	limitedBody := &io.LimitedReader{R: body, N: maxFormFieldBytes}
	parts := multipart.NewReader(limitedBody, parameters["boundary"])
	fields := http.Header{}
	for {
		part, err := parts.NextRawPart()
		if err != nil {
			return nil, convertFormError(err)
		}
		part.Header.Set("Content-Disposition", escapeBackslashes(part.Header.Get("Content-Disposition")))
		name := http.CanonicalHeaderKey(part.FormName())
		if name == "File" {
			limitedBody.N = math.MaxInt64
			return &form{fields, part}, nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return nil, convertFormError(err)
		}
		if !httpguts.ValidHeaderFieldName(name) || fields[name] != nil {
			return nil, object.ErrInvalidArgument.WithMessage("Form field name %q is invalid or repeated.", name)
		}
		fields[name] = []string{string(value)}
	}
}

// expandFileName replaces the variable in every field, before the policy is checked.
func (f *form) expandFileName() error {
	const variable = "${filename}"
	fileName, addedBytes := f.file.FileName(), 0
	for _, values := range f.fields {
		// A backslash may be part of the name, an escape, or the separator of a Windows path.
		if strings.Contains(values[0], variable) && strings.Contains(fileName, `\`) {
			return object.ErrInvalidArgument.WithMessage("File name %.200q has a backslash, so it cannot replace ${filename}. Rename the file.", fileName)
		}
		if addedBytes += strings.Count(values[0], variable) * len(fileName); addedBytes > maxFormFieldBytes {
			return errMalformedForm
		}
		values[0] = strings.ReplaceAll(values[0], variable, fileName)
	}
	return nil
}

// mergeField gives the named field the values, if any, that the request has for it elsewhere.
func mergeField(fields http.Header, name string, values []string) error {
	if values == nil {
		return nil
	}
	if fields[name] != nil && !slices.Equal(fields[name], values) {
		return object.ErrInvalidArgument.WithMessage("The request gives %s more than one value.", strings.ToLower(name))
	}
	fields[name] = values
	return nil
}

func convertFormError(err error) error {
	if coded, isCoded := errors.AsType[*object.Error](err); isCoded {
		return coded
	}
	return errMalformedForm
}

// Read yields the file.
func (f *form) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = convertFormError(err)
	}
	return count, err
}

func postObject(r *request) error {
	body := &fieldReader{request: r}
	upload, err := readForm(r.getHeader("Content-Type"), body)
	if err != nil {
		return err
	}
	if err := cmp.Or(upload.expandFileName(), body.finishFields(upload.fields)); err != nil {
		return err
	}
	fields := upload.fields
	switch r.key = fields.Get("Key"); {
	case r.key == "" || !utf8.ValidString(r.key):
		return object.ErrInvalidArgument.WithMessage("The form needs a UTF-8 key field before the file.")
	case len(r.key) > object.MaxKeyLength:
		return errKeyTooLong
	}
	fields.Set("Bucket", r.bucketName)
	formPolicy, err := r.authorizeForm(fields)
	if err != nil {
		return err
	}
	for _, name := range [...]string{"If-Match", "If-None-Match"} {
		if err := mergeField(fields, name, r.http.Header[name]); err != nil {
			return err
		}
	}
	if fields.Get("Acl") != "" {
		if err := mergeField(fields, aclHeader, fields["Acl"]); err != nil {
			return err
		}
	}
	if r.formFields = fields; !r.hasRight(policy.PutObject) {
		return r.newDenial(policy.PutObject)
	}
	put := &object.Put{}
	if put.Attributes, err = r.parseFormAttributes(fields); err != nil {
		return err
	}
	if put.Conditions, err = r.parseConditions(fields); err != nil {
		return err
	}
	payload := &payloadReader{source: upload, size: object.UnknownSize, minSize: formPolicy.minSize, maxSize: formPolicy.maxSize}
	expectedMD5, err := parseContentMD5(fields)
	if err = cmp.Or(err, payload.expectHeaderChecksum(fields)); err != nil {
		return err
	}
	if _, err := r.storeObject(put, object.Body{Reader: payload, Size: object.UnknownSize, ExpectedMD5: expectedMD5}); err != nil {
		return err
	}
	r.setPutHeaders(put)
	return r.writeFormResponse(fields, quoteETag(put.ETag))
}

// authorizeForm verifies the policy's signature and the fields.
func (r *request) authorizeForm(fields http.Header) (*postPolicy, error) {
	encodedPolicy := fields.Get("Policy")
	var err error
	switch {
	case encodedPolicy == "" && fields.Get("X-Amz-Signature") == "" && fields.Get("Signature") == "":
		err = object.ErrAccessDenied
	case fields.Get("X-Amz-Algorithm") == sigv4.Algorithm && fields.Get("X-Amz-Signature") != "":
		credential, parseError := sigv4.ParseCredential(fields.Get("X-Amz-Credential"))
		if parseError != nil {
			return nil, object.ErrInvalidArgument.WithMessage("%s", parseError)
		}
		err = r.verifyAccessKey(credential.AccessKeyID, fields.Get(sessionTokenHeader), func(secret string) error {
			return sigv4.VerifyPolicy(credential, secret, encodedPolicy, fields.Get("X-Amz-Signature"))
		})
	case fields.Get(sigV2KeyParameter) != "" && fields.Get("Signature") != "":
		err = r.verifyAccessKey(fields.Get(sigV2KeyParameter), fields.Get(sessionTokenHeader), func(secret string) error {
			return verifySigV2(secret, encodedPolicy, fields.Get("Signature"))
		})
	default:
		err = object.ErrInvalidArgument.WithMessage("The form lacks a field of its SigV4 or SigV2 signature.")
	}
	if err != nil {
		return nil, err
	}
	formPolicy, err := parsePostPolicy(encodedPolicy)
	if err != nil {
		return nil, err
	}
	return formPolicy, r.checkAtStartTime(func(now time.Time) error { return formPolicy.checkFields(fields, now) })
}

// parseFormAttributes treats the fields as the headers of a PutObject. It removes the signature fields.
func (r *request) parseFormAttributes(fields http.Header) (object.Attributes, error) {
	for name, values := range fields {
		if isSigV4Field(name) {
			delete(fields, name)
		} else if strings.HasPrefix(name, userMetadataPrefix) && checkHeaderText(name, values[0]) == nil {
			// A form is UTF-8, but clients read a header as Latin-1. RFC 2047 leaves ASCII text unchanged.
			values[0] = mime.BEncoding.Encode("UTF-8", values[0])
		}
	}
	if fields.Get("Tagging") != "" && fields.Get(taggingHeader) != "" {
		return object.Attributes{}, object.ErrInvalidArgument.WithMessage("The form has both tagging and x-amz-tagging.")
	}
	if err := checkHeadersSupported(fields, &route{name: "PutObject", method: http.MethodPut}); err != nil {
		return object.Attributes{}, err
	}
	attributes, err := r.parseAttributes(fields)
	if tagging := fields.Get("Tagging"); tagging != "" && err == nil {
		attributes.Tags, err = parseTaggingDocument([]byte(tagging), maxObjectTagCount)
		err = cmp.Or(err, r.authorizeAttributes(&attributes))
	}
	return attributes, err
}

func (r *request) writeFormResponse(fields http.Header, etag string) error {
	redirect, err := url.Parse(cmp.Or(fields.Get("success_action_redirect"), fields.Get("Redirect")))
	if err == nil && (redirect.Scheme == "http" || redirect.Scheme == "https") {
		parameters := "bucket=" + r.bucketName + "&key=" + url.QueryEscape(r.key) + "&etag=" + url.QueryEscape(etag)
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+parameters, "&")
		r.setHeader("Location", redirect.String())
		return r.writeStatus(http.StatusSeeOther)
	}
	r.setHeader("Location", r.getObjectURL())
	switch fields.Get("success_action_status") {
	case "200":
		return r.writeStatus(http.StatusOK)
	case "201":
		return r.writeDocument(http.StatusCreated, newRootElement("", "PostResponse"),
			struct{ Location, Bucket, Key, ETag string }{r.getObjectURL(), r.bucketName, r.getXMLKey(), etag})
	}
	return r.writeStatus(http.StatusNoContent)
}
