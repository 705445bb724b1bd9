package object

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"
)

// ChecksumAlgorithm is an S3 checksum algorithm. Zero means "none".
type ChecksumAlgorithm uint8

// Checksum algorithms. The values are stored.
const (
	ChecksumCRC32 ChecksumAlgorithm = iota + 1
	ChecksumCRC32C
	ChecksumCRC64NVME
	ChecksumSHA1
	ChecksumSHA256
)

type algorithmProperties struct {
	name    string
	size    int
	newHash func() hash.Hash
	// polynomial is the bit-reversed generator of a CRC, and zero for other algorithms.
	polynomial uint64
}

func (a ChecksumAlgorithm) getProperties() algorithmProperties {
	switch a {
	case ChecksumCRC32:
		return algorithmProperties{"CRC32", crc32.Size, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE}
	case ChecksumCRC32C:
		newHash := func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }
		return algorithmProperties{"CRC32C", crc32.Size, newHash, crc32.Castagnoli}
	case ChecksumCRC64NVME:
		return algorithmProperties{"CRC64NVME", crc64nvme.Size, func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME}
	case ChecksumSHA1:
		return algorithmProperties{"SHA1", sha1.Size, sha1.New, 0}
	case ChecksumSHA256:
		return algorithmProperties{"SHA256", sha256.Size, sha256.New, 0}
	}
	return algorithmProperties{}
}

// ListChecksumAlgorithms returns every algorithm.
func ListChecksumAlgorithms() []ChecksumAlgorithm {
	return []ChecksumAlgorithm{ChecksumCRC32, ChecksumCRC32C, ChecksumCRC64NVME, ChecksumSHA1, ChecksumSHA256}
}

// ParseChecksumAlgorithm returns the algorithm with the given name in any case, or ErrInvalidRequest.
func ParseChecksumAlgorithm(name string) (ChecksumAlgorithm, error) {
	for _, algorithm := range ListChecksumAlgorithms() {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm, nil
		}
	}
	return 0, ErrInvalidRequest.WithMessage("Checksum algorithm %q is not supported.", name)
}

// String returns the upper-case S3 name, which is empty for zero.
func (a ChecksumAlgorithm) String() string { return a.getProperties().name }

// IsCRC reports whether the checksums of parts can be combined into the checksum of the full object.
func (a ChecksumAlgorithm) IsCRC() bool { return a.getProperties().polynomial != 0 }

// NewHash returns a hash whose Sum is a Checksum.Value. It panics unless a is one of ListChecksumAlgorithms.
func (a ChecksumAlgorithm) NewHash() hash.Hash { return a.getProperties().newHash() }

// Checksum is an S3 checksum. The zero value means "none".
type Checksum struct {
	Algorithm ChecksumAlgorithm `cbor:"1,keyasint,omitempty"`
	Value     []byte            `cbor:"2,keyasint,omitempty"`
	// PartCount is above zero for a composite checksum, and zero for a checksum of the full object.
	PartCount int `cbor:"3,keyasint,omitempty"`
}

// ParseChecksum is the inverse of Checksum.String. It returns ErrInvalidRequest for any other text.
func ParseChecksum(algorithm ChecksumAlgorithm, text string) (Checksum, error) {
	encoded, suffix, _ := strings.Cut(text, "-")
	checksum := Checksum{Algorithm: algorithm}
	checksum.Value, _ = base64.StdEncoding.DecodeString(encoded)
	checksum.PartCount, _ = strconv.Atoi(suffix)
	if algorithm == 0 || !checksum.IsValid() || checksum.String() != text {
		return Checksum{}, ErrInvalidRequest.WithMessage("Value %q is not a %s checksum.", text, algorithm)
	}
	return checksum, nil
}

// String returns the base64 value, followed by "-" and the part count for a composite checksum.
func (c Checksum) String() string {
	text := base64.StdEncoding.EncodeToString(c.Value)
	if c.PartCount > 0 {
		text += "-" + strconv.Itoa(c.PartCount)
	}
	return text
}

// IsValid reports whether the algorithm is known or zero, and the value has the size of that algorithm.
func (c Checksum) IsValid() bool {
	return c.Algorithm <= ChecksumSHA256 && len(c.Value) == c.Algorithm.getProperties().size
}

// HasSameValue reports whether c and other have the same algorithm and value. It ignores PartCount.
func (c Checksum) HasSameValue(other Checksum) bool {
	return c.Algorithm == other.Algorithm && bytes.Equal(c.Value, other.Value)
}

// ComputeMultipartETag returns the MD5 of the parts' binary MD5s, followed by "-" and the part count.
func ComputeMultipartETag(parts []Part) string {
	digest := md5.New()
	for index := range parts {
		// An ETag that is not hexadecimal contributes the bytes that precede its first invalid digit.
		decoded, _ := hex.DecodeString(parts[index].ETag)
		digest.Write(decoded)
	}
	return hex.EncodeToString(digest.Sum(nil)) + "-" + strconv.Itoa(len(parts))
}

// ComputeMultipartChecksum returns the checksum of the object that consists of parts. It returns the zero
// Checksum if upload has no algorithm or a part has no checksum of that algorithm.
func ComputeMultipartChecksum(upload Upload, parts []Part) Checksum {
	properties := upload.ChecksumAlgorithm.getProperties()
	if properties.size == 0 {
		return Checksum{}
	}
	for index := range parts {
		if checksum := parts[index].Checksum; checksum.Algorithm != upload.ChecksumAlgorithm || !checksum.IsValid() {
			return Checksum{}
		}
	}
	if upload.IsFullObjectChecksum && properties.polynomial != 0 {
		return Checksum{Algorithm: upload.ChecksumAlgorithm, Value: combineCRCs(properties, parts)}
	}
	digest := properties.newHash()
	for index := range parts {
		digest.Write(parts[index].Checksum.Value)
	}
	return Checksum{Algorithm: upload.ChecksumAlgorithm, Value: digest.Sum(nil), PartCount: len(parts)}
}

// combineCRCs uses CRC(a || b) = CRC(a) * x^(8 * len(b)) + CRC(b), modulo the generator polynomial.
func combineCRCs(properties algorithmProperties, parts []Part) []byte {
	ring := polynomialRing{generator: properties.polynomial, one: 1 << (8*properties.size - 1)}
	// powers[n] is x^(8 * 2^n).
	powers := [63]uint64{ring.one >> 8}
	for bit := 1; bit < len(powers); bit++ {
		powers[bit] = ring.multiply(powers[bit-1], powers[bit-1])
	}
	var combined uint64
	var buffer [8]byte
	value := buffer[len(buffer)-properties.size:]
	for index := range parts {
		for bit, size := 0, parts[index].Size; size > 0; bit, size = bit+1, size>>1 {
			if size&1 != 0 {
				combined = ring.multiply(combined, powers[bit])
			}
		}
		copy(value, parts[index].Checksum.Value)
		combined ^= binary.BigEndian.Uint64(buffer[:])
	}
	binary.BigEndian.PutUint64(buffer[:], combined)
	return value
}

// polynomialRing is GF(2)[x] modulo generator, in bit-reversed form: the bit that is set in one stands for x^0.
type polynomialRing struct{ generator, one uint64 }

func (r polynomialRing) multiply(left, right uint64) (product uint64) {
	for mask := r.one; mask != 0; mask >>= 1 {
		if left&mask != 0 {
			product ^= right
		}
		right = right>>1 ^ r.generator&-(right&1)
	}
	return product
}
