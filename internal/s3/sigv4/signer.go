package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Signer signs requests with one access key. It is safe for concurrent use and must not be copied after first use.
type Signer struct {
	AccessKeyID string
	Secret      string
	// Region defaults to us-east-1.
	Region string
	cache  keyCache
}

// HashPayload returns the payload hash of body.
func HashPayload(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:])
}

// Sign sets the X-Amz-Date, X-Amz-Content-Sha256 and Authorization headers of request. The signature covers the
// method, URL, host, Content-MD5, Content-Type and all x-amz-* headers. payloadHash is a result of HashPayload or
// UnsignedPayload. Sign fails only if the query is not validly encoded.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) error {
	query, err := ParseQuery(nil, request.URL.RawQuery)
	if err != nil {
		return err
	}
	authorization := Authorization{PayloadHash: payloadHash, timestamp: now.UTC().Format(TimeFormat)}
	authorization.scope = authorization.timestamp[:dateLength] + "/" + cmp.Or(s.Region, "us-east-1") + scopeSuffix
	request.Header[dateHeader] = []string{authorization.timestamp}
	request.Header[PayloadHashHeader] = []string{payloadHash}

	names := append(make([]string, 0, 8), "host")
	for name := range request.Header {
		if strings.HasPrefix(name, "X-Amz-") || name == "Content-Md5" || name == "Content-Type" {
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	authorization.signedHeaders = strings.Join(names, ";")

	key, isCached := s.cache.getKey(s.Secret, authorization.scope)
	if !isCached {
		s.cache.addKey(s.Secret, authorization.scope, key)
	}
	signature := authorization.computeSignature(&key, request, EscapePath(request.URL.Path), query)
	request.Header["Authorization"] = []string{Algorithm + " Credential=" + s.AccessKeyID + "/" + authorization.scope +
		", SignedHeaders=" + authorization.signedHeaders + ", Signature=" + string(signature[:])}
	return nil
}
