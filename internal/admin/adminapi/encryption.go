package adminapi

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

const encryptionLabel = "kavrel admin document v1"

// IsConfidential reports whether the operation's documents may hold secrets. Its request and its successful
// response are then encrypted under the root secret key that signs the request, with or without TLS.
func (o Operation[Request, Response]) IsConfidential() bool {
	return o.Path == AddWebhook.Path || o.Path == AddRemote.Path || o.Path == CreateKey.Path || o.Path == Export.Path || o.Path == ExportDiscarded.Path || o.Path == Import.Path || o.Path == CreateConsoleLink.Path
}

// Encrypt returns document as it is sent in a request or response of the operation.
func (o Operation[Request, Response]) Encrypt(secretKey string, document []byte) ([]byte, error) {
	if !o.IsConfidential() {
		return document, nil
	}
	aead, err := newCipher(secretKey)
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, document, []byte(o.Path)), nil
}

// Decrypt reverses Encrypt.
func (o Operation[Request, Response]) Decrypt(secretKey string, body []byte) ([]byte, error) {
	if !o.IsConfidential() {
		return body, nil
	}
	aead, err := newCipher(secretKey)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, body, []byte(o.Path))
}

func newCipher(secretKey string) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, []byte(secretKey), nil, encryptionLabel, sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("derive the document key: %w", err)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
