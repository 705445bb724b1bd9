// Package sigv4 signs and verifies HTTP requests with AWS Signature Version 4 as S3 applies it.
// Any region is accepted; the service is "s3" or "sts". No error of this package contains a secret.
package sigv4

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// Algorithm names the only supported signing algorithm.
	Algorithm = "AWS4-HMAC-SHA256"
	// UnsignedPayload is the payload hash of a request whose body is not signed.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	// EmptyPayloadHash is the payload hash of an empty body.
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	// PayloadHashHeader carries the payload hash.
	PayloadHashHeader = "X-Amz-Content-Sha256"
	// MaxClockSkew is the largest accepted difference between the signing time and the verifier's clock.
	MaxClockSkew = 15 * time.Minute
	// maxValidity is the longest lifetime of a presigned URL.
	maxValidity = 7 * 24 * time.Hour
	// TimeFormat is the layout of X-Amz-Date.
	TimeFormat = "20060102T150405Z"

	dateLength         = len("20060102")
	maxScopeLength     = 100
	scopeSuffix        = "/s3/aws4_request"
	stsScopeSuffix     = "/sts/aws4_request"
	dateHeader         = "X-Amz-Date"
	signatureParameter = "X-Amz-Signature"
)

// Errors of Parse and Verify. A wrong signature is a *MismatchError.
var (
	ErrUnsigned       = errors.New("request has no signature")
	ErrMalformed      = errors.New("malformed signature")
	ErrInvalidDate    = errors.New("request has no valid Date or X-Amz-Date")
	ErrTimeSkewed     = errors.New("signing time differs from the server time by more than 15 minutes")
	ErrExpired        = errors.New("request has expired")
	ErrUnsignedHeader = errors.New("request has a header that is not signed")
)

// Credential is a parsed X-Amz-Credential.
type Credential struct {
	AccessKeyID string
	// scope is "date/region/s3/aws4_request".
	scope string
}

// ParseCredential parses "ID/date/region/s3/aws4_request".
func ParseCredential(text string) (Credential, error) { return parseCredential(text, scopeSuffix) }

func parseCredential(text, scopeSuffix string) (Credential, error) {
	prefix, hasSuffix := strings.CutSuffix(text, scopeSuffix)
	regionIndex := strings.LastIndexByte(prefix, '/')
	dateIndex := regionIndex - dateLength
	if !hasSuffix || dateIndex < 2 || text[dateIndex-1] != '/' || len(text)-dateIndex > maxScopeLength {
		return Credential{}, fmt.Errorf("%w: credential is not ID/YYYYMMDD/REGION%s", ErrMalformed, scopeSuffix)
	}
	return Credential{AccessKeyID: text[:dateIndex-1], scope: text[dateIndex:]}, nil
}

// Authorization is the parsed signature of a request. Nothing in it is trustworthy until Verify succeeds.
type Authorization struct {
	Credential
	// PayloadHash is the signed X-Amz-Content-Sha256. The caller compares it with the body.
	PayloadHash string
	// IsPresigned reports that the signature is in the query.
	IsPresigned bool

	timestamp     string
	signedTime    time.Time
	validity      time.Duration
	signedHeaders string
	signature     string
	// preservesTabs selects the canonical form of the Go SDK, which collapses only the spaces of a header value.
	preservesTabs bool
	// key is set by a successful Verify.
	key signingKey
}

// GetSignedTime returns the time of the signature by the client's clock.
func (a *Authorization) GetSignedTime() time.Time { return a.signedTime }

// Parse extracts the signature from the Authorization header of request or from its query.
// It returns ErrUnsigned if there is neither.
func Parse(request *http.Request, query Query) (Authorization, error) {
	return parseAuthorization(request, query, getFirstValue(request.Header, PayloadHashHeader), scopeSuffix)
}

// ParseSTS is Parse for a request to the Security Token Service, whose signature always covers body.
func ParseSTS(request *http.Request, query Query, body []byte) (Authorization, error) {
	payloadHash := HashPayload(body)
	authorization, err := parseAuthorization(request, query, payloadHash, stsScopeSuffix)
	authorization.PayloadHash = payloadHash
	return authorization, err
}

func parseAuthorization(request *http.Request, query Query, payloadHash, scopeSuffix string) (Authorization, error) {
	header := getFirstValue(request.Header, "Authorization")
	authorization := Authorization{
		PayloadHash: payloadHash,
		IsPresigned: query.Has("X-Amz-Algorithm") || query.Has(signatureParameter),
	}
	var credential string
	var err error
	switch {
	case header != "" && authorization.IsPresigned:
		err = fmt.Errorf("%w: both the Authorization header and the query carry a signature", ErrMalformed)
	case header != "":
		credential, err = authorization.parseHeader(header, request.Header)
	case authorization.IsPresigned:
		credential, err = authorization.parseQuery(query)
	default:
		err = ErrUnsigned
	}
	if err == nil {
		authorization.Credential, err = parseCredential(credential, scopeSuffix)
	}
	if err == nil {
		err = authorization.validate()
	}
	return authorization, err
}

func (a *Authorization) parseHeader(value string, header http.Header) (credential string, err error) {
	fields, isSupported := strings.CutPrefix(value, Algorithm+" ")
	if !isSupported {
		return "", fmt.Errorf("%w: the Authorization header does not start with %s", ErrMalformed, Algorithm)
	}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, fieldValue, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			credential = fieldValue
		case "SignedHeaders":
			a.signedHeaders = fieldValue
		case "Signature":
			a.signature = fieldValue
		}
	}
	if a.PayloadHash == "" {
		return "", fmt.Errorf("%w: missing header x-amz-content-sha256", ErrMalformed)
	}
	if a.timestamp = getFirstValue(header, dateHeader); a.timestamp == "" {
		a.timestamp = getFirstValue(header, "Date")
		if date, err := ParseHTTPDate(a.timestamp); err == nil {
			a.timestamp = date.UTC().Format(TimeFormat)
		}
	}
	return credential, nil
}

func (a *Authorization) parseQuery(query Query) (credential string, err error) {
	if query.Get("X-Amz-Algorithm") != Algorithm {
		return "", fmt.Errorf("%w: X-Amz-Algorithm is not %s", ErrMalformed, Algorithm)
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	if err != nil {
		return "", fmt.Errorf("%w: X-Amz-Expires is not a number of seconds", ErrMalformed)
	}
	a.validity = time.Duration(seconds) * time.Second
	a.timestamp = query.Get(dateHeader)
	a.signedHeaders = query.Get("X-Amz-SignedHeaders")
	a.signature = query.Get(signatureParameter)
	// A presigned URL signs a payload hash only as a header that it lists.
	if a.PayloadHash == "" || !a.IsHeaderSigned(PayloadHashHeader) {
		a.PayloadHash = UnsignedPayload
	}
	return query.Get("X-Amz-Credential"), nil
}

func (a *Authorization) validate() (err error) {
	if a.signedTime, err = time.Parse(TimeFormat, a.timestamp); err != nil {
		return ErrInvalidDate
	}
	switch {
	case a.scope[:dateLength] != a.timestamp[:dateLength]:
		return fmt.Errorf("%w: the credential's date differs from the signing time %s", ErrMalformed, a.timestamp)
	case a.signature == "":
		return fmt.Errorf("%w: missing Signature", ErrMalformed)
	case !a.IsHeaderSigned("host"):
		return fmt.Errorf("%w: SignedHeaders does not list host", ErrMalformed)
	}
	// Strict order excludes repeats, which bounds the canonical request by the size of the request.
	previousName := ""
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if name <= previousName || name != strings.ToLower(name) {
			return fmt.Errorf("%w: SignedHeaders is not a sorted list of lower-case names", ErrMalformed)
		}
		previousName = name
	}
	return nil
}

// IsHeaderSigned reports whether the signature lists the header name, in any case.
func (a *Authorization) IsHeaderSigned(name string) bool {
	for signedName := range strings.SplitSeq(a.signedHeaders, ";") {
		if len(signedName) == len(name) && strings.EqualFold(signedName, name) {
			return true
		}
	}
	return false
}

func (a *Authorization) checkTime(now time.Time) error {
	age := now.Sub(a.signedTime)
	switch {
	case age < -MaxClockSkew, !a.IsPresigned && age > MaxClockSkew:
		return ErrTimeSkewed
	case a.validity > maxValidity:
		return fmt.Errorf("%w: X-Amz-Expires exceeds 604800 seconds", ErrExpired)
	case a.IsPresigned && (a.validity <= 0 || age > a.validity):
		return ErrExpired
	}
	return nil
}

// ParseHTTPDate parses the date formats of HTTP and the variants with UTC or a numeric zone that S3 clients send.
func ParseHTTPDate(text string) (time.Time, error) {
	if date, err := http.ParseTime(strings.Replace(text, " UTC", " GMT", 1)); err == nil {
		return date, nil
	}
	return time.Parse(time.RFC1123Z, text)
}

// getFirstValue is Header.Get for a name in canonical form.
func getFirstValue(header http.Header, name string) string {
	if values := header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}
