package object

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func computeChecksum(algorithm ChecksumAlgorithm, data []byte) Checksum {
	digest := algorithm.NewHash()
	digest.Write(data)
	return Checksum{Algorithm: algorithm, Value: digest.Sum(nil)}
}

func TestChecksumsHaveStandardCheckValues(t *testing.T) {
	for name, expected := range map[string]string{
		"crc32":     "y/Q5Jg==",
		"crc32c":    "4waSgw==",
		"crc64nvme": "rosUhgp5mIg=",
		"sha1":      "98O8HYCOBHMq32eZZczDTKeuNEE=",
		"sha256":    "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
	} {
		algorithm, err := ParseChecksumAlgorithm(name)
		require.NoError(t, err)
		parsed, err := ParseChecksum(algorithm, expected)
		require.NoError(t, err)
		require.Equal(t, parsed, computeChecksum(algorithm, []byte("123456789")))
	}
	_, err := ParseChecksumAlgorithm("md4")
	require.ErrorIs(t, err, ErrInvalidRequest)
}

func TestMultipartChecksum(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, algorithm := range ListChecksumAlgorithms() {
		var parts []Part
		var data, joinedChecksums []byte
		for _, size := range []int{1000, 1, 5<<20 + 77, 255, 0} {
			body := make([]byte, size)
			_, _ = source.Read(body)
			part := Part{Size: int64(size), Checksum: computeChecksum(algorithm, body)}
			parts, data, joinedChecksums = append(parts, part), append(data, body...), append(joinedChecksums, part.Checksum.Value...)
		}
		upload := Upload{ChecksumAlgorithm: algorithm}
		require.Equal(t, computeChecksum(algorithm, joinedChecksums).String()+"-5", ComputeMultipartChecksum(upload, parts).String())
		if upload.IsFullObjectChecksum = true; algorithm.IsCRC() {
			require.Equal(t, computeChecksum(algorithm, data), ComputeMultipartChecksum(upload, parts))
		}
		require.Zero(t, ComputeMultipartChecksum(upload, append(parts, Part{})))
	}
}

func TestMultipartETag(t *testing.T) {
	parts := []Part{{ETag: "0cc175b9c0f1b6a831c399e269772661"}, {ETag: "92eb5ffee6ae2fec3ad71c777531578f"}}
	require.Equal(t, "96e024ba2074fe77e8e965ba43a704be-2", ComputeMultipartETag(parts))
}

func FuzzParseChecksum(f *testing.F) {
	for _, text := range []string{"y/Q5Jg==", "y/Q5Jg==-12", "y/Q5Jg==--1", "y/Q5Jg==-0", "y/Q5", ""} {
		f.Add(uint8(ChecksumCRC32), text)
	}
	f.Fuzz(func(t *testing.T, algorithm uint8, text string) {
		if checksum, err := ParseChecksum(ChecksumAlgorithm(algorithm), text); err == nil {
			require.Equal(t, text, checksum.String())
			require.Len(t, checksum.Value, checksum.Algorithm.NewHash().Size())
			require.GreaterOrEqual(t, checksum.PartCount, 0)
		}
	})
}
