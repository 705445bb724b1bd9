package sigv4

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// MismatchError reports a wrong signature, with the inputs that the verifier used.
type MismatchError struct{ CanonicalRequest, StringToSign string }

func (*MismatchError) Error() string {
	return "the request signature differs from the one that the server calculated; check the secret key and any proxy that changes headers"
}

// Verifier checks signatures and caches signing keys. The zero value is ready for concurrent use.
// Only a correct signature adds a key to the cache.
type Verifier struct{ cache keyCache }

// Verify checks the signature and time of a parsed authorization against secret. It also refuses x-amz-* headers
// that are not signed. It does not read the body: the caller compares the body with PayloadHash.
func (v *Verifier) Verify(request *http.Request, query Query, authorization *Authorization, secret string, now time.Time) error {
	if err := authorization.checkTime(now); err != nil {
		return err
	}
	for name := range request.Header {
		if strings.HasPrefix(name, "X-Amz-") && name != PayloadHashHeader && name != dateHeader &&
			!authorization.IsHeaderSigned(name) {
			return fmt.Errorf("%w: %s", ErrUnsignedHeader, strings.ToLower(name))
		}
	}
	key, isCached := v.cache.getKey(secret, authorization.scope)
	isSignedPath := func(escapedPath string) bool {
		variant := *authorization
		for _, variant.preservesTabs = range [...]bool{false, true} {
			if signature := variant.computeSignature(&key, request, escapedPath, query); signature.isEqual([]byte(authorization.signature)) {
				return true
			}
		}
		return false
	}
	// Some clients sign the path as they send it, in another encoding of the same bytes.
	if path := EscapePath(request.URL.Path); !isSignedPath(path) && !isSignedPath(request.URL.EscapedPath()) {
		canonicalRequest := authorization.appendCanonicalRequest(nil, request, path, query)
		return &MismatchError{string(canonicalRequest), string(authorization.appendStringToSign(nil, canonicalRequest))}
	}
	if !isCached {
		v.cache.addKey(secret, authorization.scope, key)
	}
	authorization.key = key
	return nil
}

// VerifyPolicy checks the signature of the base64 policy of a POST form.
func VerifyPolicy(credential Credential, secret, policy, signature string) error {
	key := deriveKey(secret, credential.scope)
	if expected := key.sign([]byte(policy)); !expected.isEqual([]byte(signature)) {
		return &MismatchError{StringToSign: policy}
	}
	return nil
}

// ChunkVerifier checks the chained signatures of an aws-chunked body, in order.
type ChunkVerifier struct {
	authorization     *Authorization
	previousSignature hexSignature
}

// NewChunkVerifier returns the verifier for the body of a request for which Verify has succeeded.
func NewChunkVerifier(authorization *Authorization) *ChunkVerifier {
	verifier := &ChunkVerifier{authorization: authorization}
	copy(verifier.previousSignature[:], authorization.signature)
	return verifier
}

// VerifyChunk checks the signature of the next chunk, whose data has the given SHA-256.
func (v *ChunkVerifier) VerifyChunk(digest [sha256.Size]byte, signature []byte) error {
	return v.verifyNext(Algorithm+"-PAYLOAD", EmptyPayloadHash+"\n", digest, signature)
}

// VerifyTrailer checks the signature of the trailer, whose "name:value\n" lines have the given SHA-256.
func (v *ChunkVerifier) VerifyTrailer(digest [sha256.Size]byte, signature []byte) error {
	return v.verifyNext(Algorithm+"-TRAILER", "", digest, signature)
}

func (v *ChunkVerifier) verifyNext(algorithm, digestPrefix string, digest [sha256.Size]byte, signature []byte) error {
	text := appendLines(make([]byte, 0, stringToSignCapacity), algorithm, v.authorization.timestamp, v.authorization.scope)
	text = append(append(text, v.previousSignature[:]...), '\n')
	text = hex.AppendEncode(append(text, digestPrefix...), digest[:])
	v.previousSignature = v.authorization.key.sign(text)
	if !v.previousSignature.isEqual(signature) {
		return &MismatchError{StringToSign: string(text)}
	}
	return nil
}
