package s3api

import (
	"encoding/xml"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type sampleDocument struct {
	prototype requestDocument
	text      string
}

func listSampleDocuments() []sampleDocument {
	return []sampleDocument{
		{&completeRequest{}, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>e</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>"},
		{&taggingDocument{}, "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"},
		{&deleteRequest{}, "<Delete><Quiet>true</Quiet><Object><Key>k</Key><VersionId>null</VersionId></Object></Delete>"},
		{&corsConfiguration{}, "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"},
		{&lockConfiguration{}, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
			"<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>"},
		{&lifecycleConfiguration{}, "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><And><Prefix>p</Prefix></And></Filter>" +
			"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"},
		{&retentionDocument{}, "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate></Retention>"},
		{&legalHoldDocument{}, "<LegalHold><Status>ON</Status></LegalHold>"},
		{&versioningConfiguration{}, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"},
		{&createBucketConfiguration{}, "<CreateBucketConfiguration><LocationConstraint>EU</LocationConstraint></CreateBucketConfiguration>"},
		{&aclRequest{}, "<AccessControlPolicy><Owner><ID>kavrel</ID></Owner><AccessControlList><Grant><Grantee><ID>kavrel</ID></Grantee>" +
			"<Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>"},
	}
}

func (s sampleDocument) decodeText(text string) (requestDocument, error) {
	document := reflect.New(reflect.TypeOf(s.prototype).Elem()).Interface().(requestDocument)
	return document, decodeXML([]byte(text), document)
}

// listExtendedDocuments returns text with one addition each: text, an element, an attribute or a repeated element.
func listExtendedDocuments(text string) (documents []string) {
	var startOffsets []int64
	for decoder := xml.NewDecoder(strings.NewReader(text)); ; {
		start := decoder.InputOffset()
		token, err := decoder.Token()
		if err != nil {
			return documents
		}
		before, after := text[:decoder.InputOffset()], text[decoder.InputOffset():]
		documents = append(documents, before+"added"+after, before+"<Added/>"+after)
		switch token.(type) {
		case xml.StartElement:
			startOffsets = append(startOffsets, start)
			tagEnd := len(strings.TrimRight(before, "/>"))
			documents = append(documents, text[:tagEnd]+` Prefix="added"`+text[tagEnd:])
		case xml.EndElement:
			documents = append(documents, before+before[startOffsets[len(startOffsets)-1]:]+after)
			startOffsets = startOffsets[:len(startOffsets)-1]
		}
	}
}

// Any addition to an accepted document must be refused or change the decoded value.
func FuzzXMLContentIsNeverIgnored(f *testing.F) {
	for _, sample := range listSampleDocuments() {
		f.Add(sample.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, sample := range listSampleDocuments() {
			original, err := sample.decodeText(text)
			if requireClientError(t, err); err != nil {
				continue
			}
			for _, extendedText := range listExtendedDocuments(text) {
				if extended, err := sample.decodeText(extendedText); err == nil {
					require.NotEqual(t, original, extended, extendedText)
				}
			}
		}
	})
}

func TestXMLFormattingDoesNotChangeTheDocument(t *testing.T) {
	for _, sample := range listSampleDocuments() {
		expected, err := sample.decodeText(sample.text)
		require.NoError(t, err, sample.text)
		_, err = sample.decodeText(xml.Header)
		require.ErrorContains(t, err, "no XML element")
		for _, text := range []string{
			byteOrderMark + xml.Header + sample.text + "\n",
			strings.ReplaceAll(sample.text, "><", ">\r\n\t<!-- comment --> <"),
			strings.Replace(sample.text, ">", ` xmlns="`+s3Namespace+`">`, 1),
			strings.Replace(regexp.MustCompile("</?").ReplaceAllString(sample.text, "${0}s3:"), ">", ` xmlns:s3="`+s3Namespace+`">`, 1),
			regexp.MustCompile(">([^<]+)<").ReplaceAllString(sample.text, "><![CDATA[$1]]><"),
		} {
			actual, err := sample.decodeText(text)
			require.NoError(t, err, text)
			if complete, isComplete := actual.(*completeRequest); isComplete {
				complete.Parts[0].Checksums[0].XMLName.Space = ""
			}
			require.Equal(t, expected, actual, text)
		}
	}
}

func TestMistypedLifecycleFilterDoesNotSelectTheWholeBucket(t *testing.T) {
	f := newFixture(t)
	formatDocument := func(filter string) string {
		return "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + filter + "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
	}
	for _, filter := range []string{
		"", "<Filter>tmp/</Filter>", `<Filter Prefix="tmp/"/>`, "<Filter><And/></Filter>", "<Filter><ObjectSizeGreaterThan/></Filter>",
		"<Filter><Prefix>tmp/</Prefix><Prefix/></Filter>", "<Prefix><Value>tmp/</Value></Prefix>", "<Filter><Prefix>tmp/</Prefix></Filter><Filter/>",
	} {
		f.requireCode("MalformedXML", "PUT", "/photos?lifecycle", formatDocument(filter))
	}
	f.requireCode("MalformedXML", "PUT", "/photos?lifecycle", strings.ReplaceAll(formatDocument("<Filter/>"), "Lifecycle", "Replication"))
	f.requireCode("NoSuchLifecycleConfiguration", "GET", "/photos?lifecycle", "")
	for _, filter := range []string{"<Filter/>", "<Prefix/>", "<Filter><Prefix/></Filter>"} {
		f.requireSuccess("PUT", "/photos?lifecycle", formatDocument(filter))
	}
	require.Contains(t, f.requireSuccess("GET", "/photos?lifecycle&withUpdatedAt=true", "").body, "<Days>1</Days>")
}

func TestCompletedPartAcceptsOnlyEchoedElements(t *testing.T) {
	for elements, expected := range map[string]error{
		"<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified><ChecksumSHA1/>":   nil,
		"<CheksumCRC32>AAAAAA==</CheksumCRC32>":                                            errNotImplemented,
		"<ChecksumCRC32>AAAAAA==</ChecksumCRC32><ChecksumCRC32C>AAAAAA==</ChecksumCRC32C>": errMalformedXML,
	} {
		_, err := parseCompletedParts([]byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>" + elements + "</Part></CompleteMultipartUpload>"))
		require.ErrorIs(t, err, expected, elements)
	}
}
