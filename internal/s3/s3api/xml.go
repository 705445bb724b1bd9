package s3api

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	s3Namespace    = "http://s3.amazonaws.com/doc/2006-03-01/"
	xmlContentType = "application/xml"
	// maxConfigurationBytes bounds a document that is stored, in the cluster map or with a version.
	maxConfigurationBytes = 64 << 10
	// maxListBytes has room for 50 tags of character references, or 100 notifications with long filters.
	maxListBytes = 256 << 10
	// maxLifecycleBytes has room for maxLifecycleRuleCount rules with the longest ID and prefix.
	maxLifecycleBytes = 2 << 20
	// maxBatchBytes has room for 1,000 keys of character references, or 10,000 parts with every element.
	maxBatchBytes = 8 << 20
)

// readBody returns the whole body once all its digests are verified. See openPayload for checksumHeader.
func (r *request) readBody(maxSize int64, checksumHeader http.Header) ([]byte, error) {
	expectedMD5, err := parseContentMD5(r.http.Header)
	if err != nil {
		return nil, err
	}
	payload, err := r.openPayload(maxSize, checksumHeader)
	if err != nil {
		return nil, err
	}
	data, err := r.server.documents.readAll(payload)
	r.documentMD5 = md5.Sum(data)
	if err == nil && expectedMD5 != nil && r.documentMD5 != [md5.Size]byte(expectedMD5) {
		err = object.ErrBadDigest
	}
	if err == nil {
		err = r.reserveDocumentMemory(bodyMemoryFactor * len(data))
	}
	return data, err
}

func (r *request) readXML(maxSize int64, document requestDocument) error {
	data, err := r.readBody(maxSize, r.http.Header)
	if err != nil {
		return err
	}
	return decodeXML(data, document)
}

// newRootElement declares namespace as a plain attribute. With Name.Space, encoding/xml would put xmlns="" on every
// child that has an XMLName field, and parsers that honour namespaces, such as that of s3fs, would skip those.
func newRootElement(namespace, name string) xml.StartElement {
	root := xml.StartElement{Name: xml.Name{Local: name}}
	if namespace != "" {
		root.Attr = []xml.Attr{{Name: xml.Name{Local: "xmlns"}, Value: namespace}}
	}
	return root
}

// writeXML responds with 200 and document as the element rootName.
func (r *request) writeXML(rootName string, document any) error {
	return r.writeDocument(http.StatusOK, newRootElement(s3Namespace, rootName), document)
}

func (r *request) writeDocument(status int, root xml.StartElement, document any) error {
	buffer := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(buffer).EncodeElement(document, root); err != nil {
		return fmt.Errorf("%w: encode %s: %w", object.ErrInternal, root.Name.Local, err)
	}
	r.releaseEncodingMemory()
	if root.Name.Local != "Error" {
		if err := r.reserveDocumentMemory(buffer.Len()); err != nil {
			return err
		}
	}
	if r.isKeptAlive {
		buffer.Next(len(xml.Header))
		r.isHeaderWritten = true
	} else {
		r.setHeader("Content-Type", xmlContentType)
		r.setNumberHeader("Content-Length", int64(buffer.Len()))
		_ = r.writeStatus(status)
	}
	_, err := r.writeBody(buffer.Bytes())
	return err
}

// exactText is a key or prefix in a response. encoding/xml would replace its control characters and so name
// another key; exactText writes them as character references, as AWS does.
type exactText string

func requiresEscaping(character rune) bool {
	return character < ' ' || character == '<' || character == '>' || character == '&' || character == '\uFFFE' || character == '\uFFFF'
}

// escape returns t as the content of an element.
func (t exactText) escape() string {
	if !strings.ContainsFunc(string(t), requiresEscaping) {
		return string(t)
	}
	var escaped strings.Builder
	for _, character := range t {
		if requiresEscaping(character) {
			fmt.Fprintf(&escaped, "&#x%X;", character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// MarshalXML implements xml.Marshaler.
func (t exactText) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	return encoder.EncodeElement(struct {
		Text string `xml:",innerxml"`
	}{t.escape()}, start)
}

// getXMLKey returns the request's key, or "" if XML 1.0 cannot represent it. encoding/xml would name another key,
// and most clients cannot parse the character references of exactText.
func (r *request) getXMLKey() string {
	isForbidden := func(character rune) bool {
		return requiresEscaping(character) && !strings.ContainsRune("\t\n\r<>&", character)
	}
	if !utf8.ValidString(r.key) || strings.ContainsFunc(r.key, isForbidden) {
		return ""
	}
	return r.key
}

// omitZero returns nil for the zero value, which omits an optional element.
func omitZero[Value comparable](value Value) *Value {
	if value == *new(Value) {
		return nil
	}
	return &value
}

// getOrZero is the inverse of omitZero.
func getOrZero[Value any](pointer *Value) (value Value) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
