package chunk_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/blake3"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

func sealRandomContent(size int) (reference chunk.Reference, content, body []byte) {
	content, body = make([]byte, size), make([]byte, chunk.GetSealedSize(size))
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return chunk.SealBody(chunk.NewID(1, 2, 3), body, content), content, body
}

func TestEachBlockOfASealedBodyOpensAlone(t *testing.T) {
	sizes := []int{1, 1023, 1025, 4_000_000, 4 << 20, chunk.MaxSize - 1025, chunk.MaxSize}
	for _, blockCount := range []int{1, 2, 3, 4, 21, 22, 32} {
		for _, delta := range []int{-3000, -1025, -1024, -1, 0, 1, 1024, 1025, 21 << 10} {
			sizes = append(sizes, blockCount*chunk.BlockSize+delta)
		}
	}
	for _, size := range sizes {
		reference, content, body := sealRandomContent(size)
		require.Equal(t, chunk.Hash(blake3.Sum256(body)), reference.Hash, "size %d", size)
		require.NoError(t, reference.RemoveSeal().Verify(body))
		require.Equal(t, size, reference.GetContentSize())
		require.Equal(t, size <= chunk.BlockSize, len(body) == size)
		require.LessOrEqual(t, len(body), chunk.MaxStoredSize)
		opener, err := chunk.NewOpener(reference, body[reference.GetTableOffset():])
		require.NoError(t, err)
		for offset := (size - 1) / chunk.BlockSize * chunk.BlockSize; offset >= 0; offset -= chunk.BlockSize {
			require.NoError(t, opener.OpenBlocks(body[offset:min(offset+chunk.BlockSize, size)], offset))
		}
		require.True(t, bytes.Equal(content, body[:size]), "size %d", size)
	}
}

func TestSealerWorksIncrementallyAndInPlace(t *testing.T) {
	other, content, otherBody := sealRandomContent(3*chunk.BlockSize + 5)
	body, sealer := slices.Clone(content), chunk.NewSealer()
	for blocks := range slices.Chunk(body, 2*chunk.BlockSize) {
		sealer.SealBlocks(blocks, blocks)
	}
	require.Panics(t, func() { sealer.SealBlocks(body, body) })
	reference, trailer := sealer.Finish(other.ID)
	body = append(body, trailer...)
	require.NotEqual(t, other.Seal.Key, reference.Seal.Key)
	require.NotEqual(t, otherBody[:32], body[:32])
	require.NoError(t, openBody(reference, body))
	require.Equal(t, content, body[:len(content)])
}

func TestEqualBlocksHaveDifferentCiphertexts(t *testing.T) {
	body := make([]byte, chunk.GetSealedSize(2*chunk.BlockSize))
	reference := chunk.SealBody(chunk.ID{}, body, body[:2*chunk.BlockSize])
	require.NotEqual(t, body[:32], body[chunk.BlockSize:][:32])
	require.False(t, bytes.Contains(body, reference.Seal.Key[:]))
	require.Contains(t, fmt.Sprintf("%+v", reference), "Key:[redacted]")
}

func TestKeyIsRedactedInAJSONLog(t *testing.T) {
	reference, _, _ := sealRandomContent(100)
	var output bytes.Buffer
	slog.New(slog.NewJSONHandler(&output, nil)).Info("read chunk", "reference", reference)
	require.Contains(t, output.String(), `"Key":"[redacted]"`)
}

func TestOpenerRefusesAnotherHashKeyOrOffset(t *testing.T) {
	for _, size := range []int{100, 3 * chunk.BlockSize} {
		reference, _, body := sealRandomContent(size)
		wrongHash, wrongKey := reference, reference
		wrongHash.Hash[0]++
		wrongKey.Seal.Key[0]++
		require.ErrorIs(t, openBody(wrongHash, slices.Clone(body)), chunk.ErrCorrupt)
		require.ErrorIs(t, openBody(wrongKey, slices.Clone(body)), chunk.ErrCorrupt)
		require.ErrorIs(t, openBody(reference, body[1:]), chunk.ErrCorrupt)
	}
	reference, _, body := sealRandomContent(3 * chunk.BlockSize)
	opener, err := chunk.NewOpener(reference, body[reference.GetTableOffset():])
	require.NoError(t, err)
	require.ErrorContains(t, opener.OpenBlocks(body[:chunk.BlockSize], chunk.BlockSize), "does not match the reference")
	require.ErrorIs(t, opener.OpenBlocks(body[:chunk.BlockSize], 3*chunk.BlockSize), chunk.ErrCorrupt)
	require.ErrorIs(t, opener.OpenBlocks(body[:1024], 0), chunk.ErrCorrupt)
}

func FuzzOpenBodyDetectsDamage(f *testing.F) {
	for _, size := range []uint32{0, 65535, 65536, 150_000} {
		for _, index := range []uint32{0, 65536, 149_999, 150_001, 150_530, 150_700} {
			f.Add(size, index)
		}
	}
	f.Fuzz(func(t *testing.T, size, index uint32) {
		reference, content, body := sealRandomContent(int(size%(1<<19)) + 1)
		damagedIndex := int(index) % len(body)
		body[damagedIndex]++
		require.ErrorIs(t, reference.Verify(body), chunk.ErrCorrupt)
		if err := openBody(reference, body); damagedIndex >= len(content) && damagedIndex < reference.GetTableOffset() {
			require.NoError(t, err, "a reader does not need the padding")
			require.Equal(t, content, body[:len(content)])
		} else {
			require.ErrorIs(t, err, chunk.ErrCorrupt)
		}
	})
}

func TestReferenceEncodingKeepsFormat1(t *testing.T) {
	type releasedReference struct {
		_    struct{} `cbor:",toarray"`
		ID   chunk.ID
		Size uint32
		Hash chunk.Hash
	}
	sealed, _, _ := sealRandomContent(100)
	plain := sealed.RemoveSeal()
	require.Equal(t, codec.Marshal(releasedReference{ID: plain.ID, Size: plain.Size, Hash: plain.Hash}), codec.Marshal(&plain))
	require.Error(t, codec.Unmarshal(codec.Marshal(&sealed), &releasedReference{}))
	for _, reference := range []chunk.Reference{plain, sealed} {
		decoded := sealed
		require.NoError(t, codec.Unmarshal(codec.Marshal(reference), &decoded))
		require.Equal(t, reference, decoded)
		// The library, not the plan, handles the elements of a map.
		var decodedMap map[int]chunk.Reference
		require.NoError(t, codec.Unmarshal(codec.Marshal(map[int]chunk.Reference{1: reference}), &decodedMap))
		require.Equal(t, reference, decodedMap[1])
	}
	require.NoError(t, codec.UnmarshalByPlan(codec.Marshal(&chunk.Stored{Reference: sealed}), &chunk.Stored{}))
}

func BenchmarkSealAndOpen(b *testing.B) {
	for _, size := range []int{4 << 10, 160_000, 4 << 20} {
		reference, content, body := sealRandomContent(size)
		output := slices.Clone(body)
		b.Run(fmt.Sprint("seal/", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				chunk.SealBody(reference.ID, output, content)
			}
		})
		b.Run(fmt.Sprint("copy-and-open/", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				copy(output, body)
				require.NoError(b, openBody(reference, output))
			}
		})
	}
}

func TestFormat1BodyYieldsAnOpenerOnlyIfItIsIntact(t *testing.T) {
	for _, size := range []int{1, chunk.BlockSize, chunk.BlockSize + 1, 3 * chunk.BlockSize, 1_000_000} {
		_, body, _ := sealRandomContent(size)
		reference := chunk.NewReference(chunk.ID{}, body)
		opener, err := chunk.NewOpenerFromBody(reference, body)
		require.NoError(t, err)
		require.NoError(t, opener.OpenBlocks(body, 0))
		body[size-1]++
		require.ErrorIs(t, opener.OpenBlocks(body, 0), chunk.ErrCorrupt)
		_, err = chunk.NewOpenerFromBody(reference, body)
		require.ErrorIs(t, err, chunk.ErrCorrupt)
	}
}

// openBody verifies a whole body of either format, and replaces its first GetContentSize bytes with the content.
// An error wraps chunk.ErrCorrupt.
func openBody(r chunk.Reference, body []byte) error {
	if !r.IsSealed() || len(body) != int(r.Size) {
		return r.Verify(body)
	}
	opener, err := chunk.NewOpener(r, body[r.GetTableOffset():])
	if err != nil {
		return err
	}
	return opener.OpenBlocks(body[:r.GetContentSize()], 0)
}

func TestDamageToAnyBlockOrTagIsDetected(t *testing.T) {
	reference, content, body := sealRandomContent(5*chunk.BlockSize + 100)
	opener, err := chunk.NewOpener(reference, body[reference.GetTableOffset():])
	require.NoError(t, err)
	for index := range body {
		if index < reference.GetTableOffset() && (index >= len(content) || index%chunk.BlockSize != 77) {
			continue
		}
		damaged := slices.Clone(body)
		damaged[index] ^= 1
		if index < chunk.BlockSize {
			require.ErrorIs(t, opener.OpenBlocks(slices.Clone(damaged[:chunk.BlockSize]), 0), chunk.ErrCorrupt)
		}
		require.ErrorIs(t, openBody(reference, damaged), chunk.ErrCorrupt, "index %d", index)
	}
	_, _, otherBody := sealRandomContent(len(content))
	require.ErrorIs(t, opener.OpenBlocks(otherBody[:chunk.BlockSize], 0), chunk.ErrCorrupt)
}

// The holder of a key can find other bytes with a given tag. A reference that commits to their tag stands for that search.
func TestBlockThatMatchesOnlyItsTagIsRefused(t *testing.T) {
	const blockCount, tagSize = 3, 16
	for index := range blockCount {
		reference, _, body := sealRandomContent(blockCount * chunk.BlockSize)
		blockCipher, err := aes.NewCipher(reference.Seal.Key[:])
		require.NoError(t, err)
		aead, err := cipher.NewGCM(blockCipher)
		require.NoError(t, err)
		forged := aead.Seal(nil, append(make([]byte, 11), byte(index)), make([]byte, chunk.BlockSize), nil)
		copy(body[len(body)-(blockCount-index)*tagSize:], forged[chunk.BlockSize:])
		reference.Hash = blake3.Sum256(body)
		opener, err := chunk.NewOpener(reference, body[reference.GetTableOffset():])
		require.NoError(t, err)
		require.ErrorIs(t, opener.OpenBlocks(forged[:chunk.BlockSize], index*chunk.BlockSize), chunk.ErrCorrupt)
	}
	reference, _, _ := sealRandomContent(blockCount * chunk.BlockSize)
	firstBlock := chunk.NewWindow(reference, 0, 1)
	require.True(t, firstBlock.NeedsTable())
}

func TestBodyThatWasHashedOnArrivalIsVerifiedExactly(t *testing.T) {
	for _, size := range []int{1, chunk.MaxPieceSize - 1, chunk.MaxPieceSize, 3 * chunk.MaxPieceSize, 4_000_000, 4 << 20} {
		_, content, _ := sealRandomContent(size)
		reference, received := chunk.Reference{Size: uint32(size), Hash: blake3.Sum256(content)}, buffer.Get(size)
		require.Error(t, chunk.ReadAndHash(bytes.NewReader(content[:size/2]), received))
		require.Nil(t, received.GetHash())
		require.NoError(t, chunk.ReadAndHash(iotest.HalfReader(bytes.NewReader(content)), received))
		require.NoError(t, reference.VerifyBuffer(received))
		require.True(t, bytes.Equal(content, received.Bytes()))

		received.Release()
		received = buffer.Get(size)
		require.Nil(t, received.GetHash(), "a reused buffer has the hash of its former contents")
		content[size/2]++
		require.NoError(t, chunk.ReadAndHash(bytes.NewReader(content), received))
		require.ErrorIs(t, reference.VerifyBuffer(received), chunk.ErrCorrupt)
	}
}
