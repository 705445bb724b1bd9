package gcm

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"sync"
)

// sealedMessage holds a ciphertext followed by its tag, which is the form that cipher.AEAD uses.
type sealedMessage [MaxMessageSize + TagSize]byte

var sealedMessages = sync.Pool{New: func() any { return new(sealedMessage) }}

// standardCipher adapts the standard library, at the cost of one copy of each message.
type standardCipher struct{ aead cipher.AEAD }

func newStandardCipher(key [KeySize]byte) Cipher {
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("create AES cipher: %v", err))
	}
	aead, err := cipher.NewGCM(blockCipher)
	if err != nil {
		panic(fmt.Sprintf("create GCM cipher: %v", err))
	}
	return standardCipher{aead}
}

func (c standardCipher) Seal(output, input []byte, nonce [NonceSize]byte) [TagSize]byte {
	checkSizes(output, input)
	scratch := sealedMessages.Get().(*sealedMessage)
	defer sealedMessages.Put(scratch)
	sealed := c.aead.Seal(scratch[:0], nonce[:], input, nil)
	copy(output, sealed[:len(input)])
	return [TagSize]byte(sealed[len(input):])
}

func (c standardCipher) Open(output, input []byte, nonce [NonceSize]byte, tag [TagSize]byte) bool {
	checkSizes(output, input)
	scratch := sealedMessages.Get().(*sealedMessage)
	defer sealedMessages.Put(scratch)
	_, err := c.aead.Open(output[:0], nonce[:], append(append(scratch[:0], input...), tag[:]...), nil)
	if err != nil {
		clear(output[:len(input)])
	}
	return err == nil
}
