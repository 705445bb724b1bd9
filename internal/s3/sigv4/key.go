package sigv4

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"strings"
	"sync"
)

// maxCachedKeyCount bounds a keyCache, which is emptied when it is full.
const maxCachedKeyCount = 4096

type signingKey [sha256.Size]byte

// computeHMAC returns HMAC-SHA256(key, message). Unlike crypto/hmac it does not allocate for short messages.
func computeHMAC(key, message []byte) [sha256.Size]byte {
	if len(key) > sha256.BlockSize {
		digest := sha256.Sum256(key)
		key = digest[:]
	}
	block := make([]byte, sha256.BlockSize, 512)
	fillBlock := func(padding byte) {
		for index := range block {
			block[index] = padding
		}
		subtle.XORBytes(block, block, key)
	}
	fillBlock(0x36)
	innerDigest := sha256.Sum256(append(block, message...))
	fillBlock(0x5c)
	return sha256.Sum256(append(block, innerDigest[:]...))
}

func deriveKey(secret, scope string) (key signingKey) {
	input := []byte("AWS4" + secret)
	for component := range strings.SplitSeq(scope, "/") {
		key = computeHMAC(input, []byte(component))
		input = key[:]
	}
	return key
}

// hexSignature is a signature in its wire form.
type hexSignature [2 * sha256.Size]byte

func (k *signingKey) sign(message []byte) (signature hexSignature) {
	digest := computeHMAC(k[:], message)
	hex.Encode(signature[:], digest[:])
	return signature
}

func (s *hexSignature) isEqual(other []byte) bool {
	return subtle.ConstantTimeCompare(s[:], other) == 1
}

type keyID struct{ secret, scope string }

// keyCache holds derived keys. It is indexed by secret, so a rotated or revoked secret needs no invalidation.
type keyCache struct {
	mutex sync.RWMutex
	keys  map[keyID]signingKey
}

func (c *keyCache) getKey(secret, scope string) (key signingKey, isCached bool) {
	c.mutex.RLock()
	key, isCached = c.keys[keyID{secret, scope}]
	c.mutex.RUnlock()
	if !isCached {
		key = deriveKey(secret, scope)
	}
	return key, isCached
}

func (c *keyCache) addKey(secret, scope string, key signingKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || len(c.keys) >= maxCachedKeyCount {
		c.keys = map[keyID]signingKey{}
	}
	c.keys[keyID{secret, strings.Clone(scope)}] = key
}
