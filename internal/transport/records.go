package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
)

// recordCipher protects the bodies of one direction of a connection, in records of at most flushSize bytes.
type recordCipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func (r *recordCipher) advanceNonce() []byte {
	binary.BigEndian.PutUint64(r.nonce[:], binary.BigEndian.Uint64(r.nonce[:])+1)
	return r.nonce[:]
}

// deriveRecordKeys takes the keys of both directions from the TLS session.
func (c *connection) deriveRecordKeys() error {
	state := c.stream.ConnectionState()
	for isFromAcceptor, target := range map[bool]*recordCipher{c.isInbound: &c.sendCipher, !c.isInbound: &c.receiveCipher} {
		key, err := state.ExportKeyingMaterial("EXPERIMENTAL kavrel body records", fmt.Append(nil, isFromAcceptor), 16)
		if err != nil {
			return err
		}
		blockCipher, err := aes.NewCipher(key)
		if err != nil {
			return err
		}
		if target.aead, err = cipher.NewGCM(blockCipher); err != nil {
			return err
		}
	}
	return nil
}

// writeRecord encrypts data straight into the buffer that the system call reads.
func (c *connection) writeRecord(data []byte) error {
	memory := socketBuffers.Get().(*socketBuffer)
	defer socketBuffers.Put(memory)
	return c.flush(c.sendCipher.aead.Seal(memory[:0], c.sendCipher.advanceNonce(), data, nil))
}

// recordReader decrypts straight into the body. Each Read is given the whole remainder of that body.
type recordReader struct{ connection *connection }

func (r recordReader) Read(output []byte) (int, error) {
	memory, receiveCipher := socketBuffers.Get().(*socketBuffer), &r.connection.receiveCipher
	defer socketBuffers.Put(memory)
	record := memory[:min(len(output), flushSize)+receiveCipher.aead.Overhead()]
	if _, err := io.ReadFull(rawReader{&r.connection.socket}, record); err != nil {
		return 0, err
	}
	content, err := receiveCipher.aead.Open(output[:0], receiveCipher.advanceNonce(), record, nil)
	return len(content), err
}
