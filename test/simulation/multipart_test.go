package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
)

// One schedule in largeUploadRatio has an object of several parts, of which the first alone has 1,280 chunks.
const largeUploadRatio = 8

type part struct {
	number int
	etag   string
	body   []byte
}

func encodeCompletion(parts ...part) []byte {
	var document strings.Builder
	for _, p := range parts {
		fmt.Fprintf(&document, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", p.number, p.etag)
	}
	return []byte("<CompleteMultipartUpload>" + document.String() + "</CompleteMultipartUpload>")
}

func (w *versionWorkload) uploadPart(target string, number int, body []byte) (part, error) {
	response, err := w.send(http.MethodPut, fmt.Sprintf("%s&partNumber=%d", target, number), nil, body)
	if err != nil {
		return part{}, err
	}
	return part{number, response.Header.Get("Etag"), body}, nil
}

// runUpload uploads two parts, may replace the second, and then completes or aborts the upload.
// The completion drops the first part unless it has object.MinPartSize.
func (w *versionWorkload) runUpload(key *versionedKey) error {
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if err := w.fetchDocument(http.MethodPost, key.name+"?uploads", &upload); err != nil {
		return err
	}
	query := "?uploadId=" + url.QueryEscape(upload.ID)
	target, firstBody, isLarge := key.name+query, w.generateBody(), w.isLargeUploadDue
	if isLarge {
		firstBody, w.isLargeUploadDue = w.generateBytes(object.MinPartSize+len(firstBody)), false
	}
	first, err := w.uploadPart(target, 1, firstBody)
	if err != nil {
		return err
	}
	last, err := w.uploadLastPart(target)
	switch {
	case err != nil:
		return err
	case isLarge:
		content := digestBody(slices.Concat(first.body, last.body))
		return w.commit(key, key.prepend(version{content: content}), http.MethodPost, query, nil, encodeCompletion(first, last))
	case w.random.IntN(4) == 0:
		return w.abortUpload(target, last)
	}
	return w.commit(key, key.prepend(version{content: digestBody(last.body)}), http.MethodPost, query, nil, encodeCompletion(last))
}

// uploadLastPart may upload the part again, after which its first ETag must be refused.
func (w *versionWorkload) uploadLastPart(target string) (part, error) {
	replaced, err := w.uploadPart(target, 2, w.generateBody())
	if err != nil || w.random.IntN(2) == 0 {
		return replaced, err
	}
	last, err := w.uploadPart(target, 2, w.generateBody())
	if err != nil || last.etag == replaced.etag {
		return last, err
	}
	_, err = w.send(http.MethodPost, target, nil, encodeCompletion(replaced))
	return last, checkRefusal("completion of "+target+" with a replaced part", err, "InvalidPart")
}

// abortUpload also checks that the upload can no longer be completed with last.
func (w *versionWorkload) abortUpload(target string, last part) error {
	if _, err := w.send(http.MethodDelete, target, nil, nil); err != nil {
		return err
	}
	_, err := w.send(http.MethodPost, target, nil, encodeCompletion(last))
	return checkRefusal("completion of aborted upload "+target, err, "NoSuchUpload")
}

func (w *versionWorkload) abortUploads() error {
	var listing struct {
		Uploads []struct {
			Key string
			ID  string `xml:"UploadId"`
		} `xml:"Upload"`
	}
	err := w.fetchDocument(http.MethodGet, "?uploads", &listing)
	for _, upload := range listing.Uploads {
		_, abortErr := w.send(http.MethodDelete, upload.Key+"?uploadId="+url.QueryEscape(upload.ID), nil, nil)
		err = errors.Join(err, abortErr)
	}
	return err
}
