package s3api

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	maxXMLDepth = 8
	// maxXMLElementCount lets each part have its number, ETag, size and date, and an element for each of S3's ten checksums.
	maxXMLElementCount = 16 * object.MaxPartCount
	// maxEqualSignCount bounds the attributes of a tag, which encoding/xml allocates at once. Its text may be a key.
	maxEqualSignCount = 2 * object.MaxKeyLength
	byteOrderMark     = "\uFEFF"

	schemaInstanceNamespace = "http://www.w3.org/2001/XMLSchema-instance"
)

// requestDocument is a pointer to a struct whose fields are the complete schema of an XML body.
type requestDocument interface {
	// listRootNames returns the name of the root element, and then the names of its type in the API model,
	// which some SDKs send instead.
	listRootNames() []string
}

// decodeXML is xml.Unmarshal, but refuses all content that would not reach a field of document.
// An unknown element gets errNotImplemented, and every other fault errMalformedXML.
func decodeXML(data []byte, document requestDocument) error {
	for tagAndText := range bytes.SplitSeq(data, []byte("<")) {
		if bytes.Count(tagAndText, []byte("=")) > maxEqualSignCount {
			return errMalformedXML.WithMessage("An element has more than %d attributes or equal signs.", maxEqualSignCount)
		}
	}
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	source := xml.NewDecoder(bytes.NewReader(data))
	source.CharsetReader = func(name string, input io.Reader) (io.Reader, error) { return input, checkEncoding(name, data) }
	decoder := xml.NewTokenDecoder(&schemaValidator{source: source, document: document})
	err := decoder.Decode(document)
	if errors.Is(err, io.EOF) {
		return errMalformedXML.WithMessage("The body has no XML element, expected <%s>.", document.listRootNames()[0])
	}
	for err == nil {
		if _, err = decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		}
	}
	if errors.Is(err, errNotImplemented) {
		return err
	}
	return errMalformedXML.WithMessage("The XML body is malformed: %.200s.", err)
}

// checkEncoding fails if the declared encoding gives data another meaning than UTF-8 does. An ASCII text has only one.
func checkEncoding(name string, data []byte) error {
	if !strings.EqualFold(name, "utf8") && slices.ContainsFunc(data, func(value byte) bool { return value >= utf8.RuneSelf }) {
		return errors.New("a document with bytes beyond ASCII must be in UTF-8")
	}
	return nil
}

// schemaValidator passes on the tokens of source, and fails at the first one that encoding/xml would ignore.
type schemaValidator struct {
	source       *xml.Decoder
	document     requestDocument
	stack        []openElement
	elementCount int
}

type openElement struct {
	name      string
	valueType reflect.Type
	// childNames has the children so far that may occur only once.
	childNames map[string]bool
	hasText    bool
}

// Token implements xml.TokenReader.
func (v *schemaValidator) Token() (xml.Token, error) {
	token, err := v.source.Token()
	switch token := token.(type) {
	case xml.StartElement:
		err = v.pushElement(token)
	case xml.EndElement:
		err = v.popElement()
	case xml.CharData:
		err = v.checkText(bytes.Trim(token, " \t\r\n"))
	case xml.ProcInst:
		if token.Target != "xml" || v.elementCount > 0 {
			err = errors.New("processing instructions are not allowed")
		}
	case xml.Directive:
		err = errors.New("directives are not allowed")
	}
	if err != nil {
		return nil, err
	}
	return token, nil
}

func (v *schemaValidator) pushElement(start xml.StartElement) (err error) {
	element := openElement{name: start.Name.Local}
	switch v.elementCount++; {
	case len(v.stack) == maxXMLDepth || v.elementCount > maxXMLElementCount:
		err = fmt.Errorf("more than %d levels or %d elements", maxXMLDepth, maxXMLElementCount)
	case len(v.stack) > 0:
		element.valueType, err = v.stack[len(v.stack)-1].addChild(element.name)
	case v.elementCount > 1:
		err = fmt.Errorf("element <%s> follows the root element", element.name)
	case !slices.Contains(v.document.listRootNames(), element.name):
		err = fmt.Errorf("the root element is <%.60s>, expected <%s>", element.name, v.document.listRootNames()[0])
	default:
		element.valueType = reflect.TypeOf(v.document).Elem()
	}
	if err != nil {
		return err
	}
	v.stack = append(v.stack, element)
	return element.checkAttributes(start.Attr)
}

func (v *schemaValidator) popElement() error {
	element := v.stack[len(v.stack)-1]
	v.stack = v.stack[:len(v.stack)-1]
	// encoding/xml would read it as zero.
	if !element.hasText && reflect.Zero(element.valueType).CanInt() {
		return fmt.Errorf("element <%s> is empty, expected a number", element.name)
	}
	return nil
}

func (v *schemaValidator) checkText(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	if len(v.stack) == 0 {
		return fmt.Errorf("text %.40q is outside the root element", text)
	}
	element := &v.stack[len(v.stack)-1]
	if element.valueType.Kind() == reflect.Struct && findFieldType(element.valueType, "", "chardata") == nil {
		return fmt.Errorf("element <%s> has the text %.40q, expected only child elements", element.name, text)
	}
	element.hasText = true
	return nil
}

// addChild returns the type into which the named child is decoded.
func (e *openElement) addChild(name string) (reflect.Type, error) {
	childType := findFieldType(e.valueType, name, "")
	if childType != nil && childType.Kind() == reflect.Slice {
		return childType.Elem(), nil
	}
	if childType == nil {
		childType = findFieldType(e.valueType, "", "any")
	}
	switch {
	case e.valueType.Kind() != reflect.Struct:
		return nil, fmt.Errorf("element <%s> has the child <%s>, expected only text", e.name, name)
	case childType == nil:
		return nil, newUnknownElementError(e.name, name)
	case e.childNames[name]:
		return nil, fmt.Errorf("element <%s> has more than one <%s>", e.name, name)
	case e.childNames == nil:
		e.childNames = map[string]bool{}
	}
	e.childNames[name] = true
	if kind := childType.Kind(); kind == reflect.Pointer || kind == reflect.Slice {
		return childType.Elem(), nil
	}
	return childType, nil
}

func newUnknownElementError(parentName, name string) error {
	return errNotImplemented.WithMessage("XML element <%.60s> in <%.60s> is unknown or not implemented.", name, parentName)
}

func (e *openElement) checkAttributes(attributes []xml.Attr) error {
	var names []string
	for _, attribute := range attributes {
		name := attribute.Name.Local
		if cmp.Or(attribute.Name.Space, name) == "xmlns" || attribute.Name == (xml.Name{Space: schemaInstanceNamespace, Local: "schemaLocation"}) {
			continue
		}
		if findFieldType(e.valueType, name, "attr") == nil || slices.Contains(names, name) {
			return fmt.Errorf("element <%s> has the unknown or repeated attribute %q", e.name, name)
		}
		names = append(names, name)
	}
	return nil
}

// findFieldType returns the type of the field of parent that has the XML name and the tag option, or nil.
// An empty name matches every field.
func findFieldType(parent reflect.Type, name, option string) reflect.Type {
	if parent.Kind() != reflect.Struct {
		return nil
	}
	for field := range parent.Fields() {
		tagName, tagOption, _ := strings.Cut(strings.TrimSuffix(field.Tag.Get("xml"), ",omitempty"), ",")
		if field.Name != "XMLName" && tagOption == option && (name == "" || name == cmp.Or(tagName, field.Name)) {
			return field.Type
		}
	}
	return nil
}
