package s3api

import (
	"net/http"

	"github.com/kavrel/kavrel/internal/model/object"
)

func putObject(r *request) (err error) {
	put := &object.Put{}
	if put.Attributes, err = r.parseAttributes(r.http.Header); err != nil {
		return err
	}
	if put.Conditions, err = r.parseConditions(r.http.Header); err != nil {
		return err
	}
	body, _, err := r.openUploadBody()
	if err != nil {
		return err
	}
	if err := r.checkConditionsBeforeBody(&put.Conditions); err != nil {
		return err
	}
	if _, err := r.storeObject(put, body); err != nil {
		return err
	}
	r.setPutHeaders(put)
	return r.writeStatus(http.StatusOK)
}

func (r *request) hasClusterVersion(version uint32) bool {
	m := r.server.backend.GetMap()
	return m != nil && m.ClusterVersion >= version
}

// storeObject commits put and sets the headers of the new version.
func (r *request) storeObject(put *object.Put, body object.Body) (*object.Result, error) {
	result, err := r.runUpload(&object.Command{Put: put}, body)
	if err == nil {
		r.setHeader(versionIDHeader, result.VersionID.String())
		r.setEncryptionHeader(put.Attributes.IsEncrypted)
		if body.Size != object.UnknownSize {
			summary := object.Summary{Size: body.Size, ModifiedUnixMilli: result.ModifiedUnixMilli}
			r.setExpirationHeader(&object.Version{Summary: summary, Attributes: put.Attributes})
		}
	}
	return result, err
}

// setPutHeaders describes the data of a committed put.
func (r *request) setPutHeaders(put *object.Put) {
	r.setHeader("ETag", quoteETag(put.ETag))
	r.setChecksumHeader(put.Checksum)
	r.setHeader(checksumTypeHeader, getChecksumType(put.Checksum))
}

// openUploadBody returns the request body as the data of an object or part, and its reader.
func (r *request) openUploadBody() (object.Body, *payloadReader, error) {
	if r.http.ContentLength == 0 && r.getHeader("Content-Length") == "" {
		return object.Body{}, nil, errMissingContentLength
	}
	expectedMD5, err := parseContentMD5(r.http.Header)
	if err != nil {
		return object.Body{}, nil, err
	}
	payload, err := r.openPayload(maxUploadBytes, r.http.Header)
	if err != nil {
		return object.Body{}, nil, err
	}
	return object.Body{Reader: payload, Size: payload.size, ExpectedMD5: expectedMD5}, payload, nil
}
