// Package token issues and verifies stateless session credentials, which derive from a parent access key.
//
// A token is the unpadded base64url form of: formatVersion, the length of the parent's ID in one byte, that ID, a random
// salt, and the Session in CBOR under AES-256-GCM, with all earlier bytes as additional data. The sealing key and the
// session's secret key derive from the parent's secret and the salt, so each sealing key is used once.
//
// Whoever has the parent's secret can seal any session. A session may therefore only narrow the parent's rights, and
// its content is validated again when it is opened. The root key must not be a parent.
package token

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// MaxTokenLength bounds the text of a token. Every valid session fits.
	MaxTokenLength = 4096
	// AccessKeyIDPrefix starts the access key ID of every session, as at AWS.
	AccessKeyIDPrefix = "ASIA"

	formatVersion    = 1
	maxParentIDBytes = 128
	saltBytes        = 20
	sealingKeyBytes  = 32
	secretKeyBytes   = 30
)

var (
	// ErrInvalid means that a token is malformed, changed, or not that of the given parent and access key ID.
	ErrInvalid = errors.New("invalid session token")
	// ErrExpired means that an authentic token or its parent has expired.
	ErrExpired = errors.New("expired session token")
)

// The text of a token needs no escaping in a header, a URL or a form.
var tokenEncoding = base64.RawURLEncoding.Strict()

// Credentials are what a client signs with.
type Credentials struct {
	AccessKeyID, SecretAccessKey, SessionToken string
	// ExpiresUnixMilli is the earlier expiry of the session and its parent.
	ExpiresUnixMilli int64
}

// Issue seals session under parent. It writes nothing, and each call returns other credentials.
func Issue(parent *cluster.AccessKey, session Session, nowUnixMilli int64) (Credentials, error) {
	if parent.ID == "" || len(parent.ID) > maxParentIDBytes || parent.Secret == "" {
		return Credentials{}, fmt.Errorf("the parent's ID has %d bytes, expected 1 to %d, and a secret", len(parent.ID), maxParentIDBytes)
	}
	if err := errors.Join(session.checkFields(), session.checkLifetime(nowUnixMilli)); err != nil {
		return Credentials{}, err
	}
	if session.limitExpiry(parent); session.ExpiresUnixMilli <= nowUnixMilli {
		return Credentials{}, fmt.Errorf("%w: the parent %s has expired", ErrExpired, parent.ID)
	}
	credentials := sealContent(parent, codec.Marshal(&session))
	credentials.ExpiresUnixMilli = session.ExpiresUnixMilli
	return credentials, nil
}

func sealContent(parent *cluster.AccessKey, content []byte) Credentials {
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	header := slices.Concat([]byte{formatVersion, byte(len(parent.ID))}, []byte(parent.ID), salt)
	aead, secretKey := deriveKeys(parent, salt)
	sealed := aead.Seal(slices.Clone(header), make([]byte, aead.NonceSize()), content, header)
	return Credentials{AccessKeyID: formatAccessKeyID(salt), SecretAccessKey: secretKey, SessionToken: tokenEncoding.EncodeToString(sealed)}
}

func formatAccessKeyID(salt []byte) string {
	return AccessKeyIDPrefix + base32.StdEncoding.EncodeToString(salt)
}

// deriveKeys panics only for a key size that the constants rule out.
func deriveKeys(parent *cluster.AccessKey, salt []byte) (aead cipher.AEAD, secretKey string) {
	derived, err := hkdf.Key(sha256.New, []byte(parent.Secret), salt, "kavrel session token 1", sealingKeyBytes+secretKeyBytes)
	if err != nil {
		panic(err)
	}
	block, err := aes.NewCipher(derived[:sealingKeyBytes])
	if err != nil {
		panic(err)
	}
	if aead, err = cipher.NewGCM(block); err != nil {
		panic(err)
	}
	return aead, base64.RawURLEncoding.EncodeToString(derived[sealingKeyBytes:])
}

// Token is a parsed token that is not yet verified.
type Token struct {
	// ParentID names the key to pass to Open.
	ParentID           string
	header, ciphertext []byte
}

// Parse returns ErrInvalid for malformed text. No error of this package quotes a token.
func Parse(text string) (Token, error) {
	if len(text) > MaxTokenLength {
		return Token{}, fmt.Errorf("%w: it has %d characters, expected at most %d", ErrInvalid, len(text), MaxTokenLength)
	}
	// The decoder would skip line breaks, and so accept several texts for one token.
	decoded, err := tokenEncoding.DecodeString(text)
	if err != nil || strings.ContainsAny(text, "\r\n") || len(decoded) < 2 || decoded[0] != formatVersion {
		return Token{}, fmt.Errorf("%w: expected base64url of format %d", ErrInvalid, formatVersion)
	}
	idBytes := int(decoded[1])
	headerBytes := 2 + idBytes + saltBytes
	if idBytes == 0 || idBytes > maxParentIDBytes || len(decoded) < headerBytes {
		return Token{}, fmt.Errorf("%w: it has %d bytes, and a parent ID of %d", ErrInvalid, len(decoded), idBytes)
	}
	return Token{ParentID: string(decoded[2:][:idBytes]), header: decoded[:headerBytes], ciphertext: decoded[headerBytes:]}, nil
}

// Open returns the session, and the secret key with which the caller must still verify the request's signature.
// accessKeyID is that of the request. parent is the current key with ID t.ParentID, or nil if it is revoked.
// The session's expiry is at most the parent's.
func (t Token) Open(parent *cluster.AccessKey, accessKeyID string, nowUnixMilli int64) (_ Session, secretKey string, err error) {
	if parent == nil || parent.ID != t.ParentID || parent.Secret == "" || len(t.header) < saltBytes {
		return Session{}, "", fmt.Errorf("%w: its parent key does not exist", ErrInvalid)
	}
	salt := t.header[len(t.header)-saltBytes:]
	if accessKeyID != formatAccessKeyID(salt) {
		return Session{}, "", fmt.Errorf("%w: it belongs to another access key ID", ErrInvalid)
	}
	aead, secretKey := deriveKeys(parent, salt)
	content, err := aead.Open(nil, make([]byte, aead.NonceSize()), t.ciphertext, t.header)
	if err != nil {
		return Session{}, "", fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	// An unknown field may be a restriction of a later release, so it must not be skipped.
	var session Session
	if err := errors.Join(codec.UnmarshalByPlan(content, &session), session.checkFields()); err != nil {
		return Session{}, "", fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if session.limitExpiry(parent); session.ExpiresUnixMilli <= nowUnixMilli {
		return Session{}, "", ErrExpired
	}
	return session, secretKey, nil
}
