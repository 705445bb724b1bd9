package cryptfs

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
)

// A non-empty file starts with two sectors that each hold the header: headerMagic, the KeyID, a random salt, and the
// CRC-32 of those. One bad sector therefore loses no more than it does in a plain file.
const (
	headerMagic = "KAVRELE1"
	saltBytes   = 32
	headerBytes = len(headerMagic) + len(KeyID{}) + saltBytes + crc32.Size
	sectorBytes = 4096
	// ContentOffset is the offset of the ciphertext, which has the length of the content.
	ContentOffset = 2 * sectorBytes
)

// errNoHeader means that a file is plain, or that both copies of its header are damaged.
var errNoHeader = errors.New("no intact encryption header")

// Key is a secret with at least 128 bits of entropy. It encrypts nothing itself: each file has a derived key.
type Key []byte

// KeyID identifies a Key without revealing it.
type KeyID [8]byte

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// GetID returns the value that the headers of the key's files contain.
func (k Key) GetID() KeyID { return KeyID(k.deriveBytes(nil, "kavrel metadata key ID")) }

func (k Key) deriveBytes(salt []byte, purpose string) []byte {
	derived, err := hkdf.Key(sha256.New, k, salt, purpose, 32)
	if err != nil {
		panic(err)
	}
	return derived
}

// newFileCipher returns AES-256 under the key of the file with the given header.
func (k Key) newFileCipher(h header) cipher.Block {
	block, err := aes.NewCipher(k.deriveBytes(h.salt[:], "kavrel metadata file"))
	if err != nil {
		panic(err)
	}
	return block
}

// newKeystream returns the CTR keystream of block from offset on. The counter starts at zero, since no key has two files.
func newKeystream(block cipher.Block, offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(skipped[:offset%aes.BlockSize], skipped[:offset%aes.BlockSize])
	return stream
}

type header struct {
	keyID KeyID
	salt  [saltBytes]byte
}

func generateHeader(key Key) header {
	h := header{keyID: key.GetID()}
	rand.Read(h.salt[:])
	return h
}

// encodeSectors returns the first ContentOffset bytes of a file.
func (h header) encodeSectors() []byte {
	encoded := bytes.Join([][]byte{[]byte(headerMagic), h.keyID[:], h.salt[:]}, nil)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	sectors := make([]byte, ContentOffset)
	copy(sectors, encoded)
	copy(sectors[sectorBytes:], encoded)
	return sectors
}

func parseHeader(encoded []byte) (h header, isValid bool) {
	const checksumOffset = headerBytes - crc32.Size
	if len(encoded) != headerBytes || !bytes.HasPrefix(encoded, []byte(headerMagic)) ||
		crc32.ChecksumIEEE(encoded[:checksumOffset]) != binary.BigEndian.Uint32(encoded[checksumOffset:]) {
		return header{}, false
	}
	fields := encoded[len(headerMagic):]
	return header{keyID: KeyID(fields), salt: [saltBytes]byte(fields[len(h.keyID):])}, true
}

// readHeader returns the first intact copy. Without one, an I/O error takes precedence over errNoHeader.
//
// No plain file starts like a header, but clients choose its later bytes. So the second copy counts only if it names one
// of keys and has its whole sector to itself.
func readHeader(file io.ReaderAt, keys []Key) (header, error) {
	sector := make([]byte, sectorBytes)
	count, firstErr := file.ReadAt(sector[:headerBytes], 0)
	if h, isValid := parseHeader(sector[:count]); isValid {
		return h, nil
	}
	count, secondErr := file.ReadAt(sector, sectorBytes)
	if h, isValid := parseHeader(sector[:headerBytes]); isValid && bytes.Equal(sector[:count], h.encodeSectors()[sectorBytes:]) {
		if _, err := findKey(keys, h.keyID); err == nil {
			return h, nil
		}
	}
	for _, err := range []error{secondErr, firstErr} {
		if err != nil && !errors.Is(err, io.EOF) {
			return header{}, err
		}
	}
	return header{}, errNoHeader
}
