package erasure

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

var productionCode = Code{CodecCauchy, 8, 4}

func makeBody(seed byte, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body)
	return body
}

func describeBody(body []byte) Fragment {
	if len(body) == 0 {
		return Fragment{}
	}
	return Fragment{uint32(len(body)), chunk.ComputeHash(body)}
}

func listSlots(code Code) (slots []int) {
	for slot := range code.GetSlotCount() {
		slots = append(slots, slot)
	}
	return slots
}

// encodeStripe returns the stripe of members and the body of each slot.
func encodeStripe(t require.TestingT, code Code, members [][]byte) (Stripe, [][]byte) {
	var fragments []Fragment
	for _, member := range members {
		fragments = append(fragments, describeBody(member))
	}
	encoder, err := NewEncoder(code, fragments)
	require.NoError(t, err)
	defer encoder.Release()
	for slot, member := range slices.Backward(members) {
		if len(member) > 0 {
			body := buffer.Copy(member)
			require.NoError(t, encoder.AddMember(slot, body))
			body.Release()
		}
	}
	stripe, parity, err := encoder.Finish()
	require.NoError(t, err)
	defer buffer.ReleaseAll(parity)
	bodies := append(slices.Clone(members), make([][]byte, code.DataCount-len(members))...)
	for _, body := range parity {
		bodies = append(bodies, bytes.Clone(body.Bytes()))
	}
	return stripe, bodies
}

func drawStripe(t *rapid.T) (Stripe, [][]byte) {
	code := Code{Codec: CodecCauchy, DataCount: rapid.IntRange(2, 16).Draw(t, "dataCount")}
	code.ParityCount = rapid.IntRange(1, code.DataCount).Draw(t, "parityCount")
	sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 200), rapid.IntRange(0, 20_000)), 1, code.DataCount).
		Filter(func(sizes []int) bool { return slices.Max(sizes) > 0 }).Draw(t, "sizes")
	var members [][]byte
	for slot, size := range sizes {
		members = append(members, makeBody(byte(slot), size))
	}
	return encodeStripe(t, code, members)
}

func drawStoredSlot(t *rapid.T, stripe Stripe) int {
	return rapid.SampledFrom(slices.DeleteFunc(listSlots(stripe.Code), func(slot int) bool { return stripe.getSize(slot) == 0 })).Draw(t, "slot")
}

// supplyReads answers the reads of a from bodies, and returns the first error.
func supplyReads(a *accumulator, bodies [][]byte) error {
	for _, read := range a.ListReads() {
		var parts []*buffer.Buffer
		if read.Ranges == nil {
			parts = append(parts, buffer.Copy(bodies[read.Slot]))
		}
		for _, part := range read.Ranges {
			parts = append(parts, buffer.Copy(bodies[read.Slot][part.Start:part.End]))
		}
		err := a.AddSource(read.Slot, parts...)
		buffer.ReleaseAll(parts)
		if err != nil {
			return err
		}
	}
	return nil
}

func rebuildFragment(stripe Stripe, bodies [][]byte, slot int, available []int) ([]byte, error) {
	rebuilder, err := NewRebuilder(stripe, slot, available)
	if err != nil {
		return nil, err
	}
	defer rebuilder.Release()
	if err := supplyReads(rebuilder.accumulator, bodies); err != nil {
		return nil, err
	}
	body, err := rebuilder.Finish()
	if err != nil {
		return nil, err
	}
	defer body.Release()
	return bytes.Clone(body.Bytes()), nil
}

func verifyParity(t require.TestingT, stripe Stripe, bodies [][]byte) error {
	verifier, err := NewParityVerifier(stripe)
	require.NoError(t, err)
	defer verifier.Release()
	if err := supplyReads(verifier.accumulator, bodies); err != nil {
		return err
	}
	return verifier.Finish()
}

// multiplyElements multiplies in GF(2^8) modulo x^8+x^4+x^3+x^2+1, without the library.
func multiplyElements(a, b byte) (product byte) {
	for ; b != 0; a, b = a<<1^a>>7*0x1d, b>>1 {
		product ^= b & 1 * a
	}
	return product
}

func computeReferenceParity(members [][]byte, paritySlot, size int) []byte {
	parity := make([]byte, size)
	for slot, member := range members {
		inverse := byte(1)
		for multiplyElements(inverse, byte(paritySlot^slot)) != 1 {
			inverse++
		}
		for offset, value := range member {
			parity[offset] ^= multiplyElements(value, inverse)
		}
	}
	return parity
}

// Stored stripes depend on these values. A library that changes them needs another Codec.
func TestParityMatchesFixedVectors(t *testing.T) {
	members := bytes.Split([]byte("a,stripe,of,,whole,bodies,in,order"), []byte(","))
	for _, test := range []struct {
		code     Code
		members  [][]byte
		expected []string
	}{
		{productionCode, members, []string{"c6730ad9cead", "79ee147f7497", "fb8b0e07748a", "33687180079a"}},
		{Code{CodecCauchy, 5, 4}, members[:3], []string{"5ed9925d1c5e", "7b55797c1017", "4008179de39f", "94badcdffb0d"}},
	} {
		_, bodies := encodeStripe(t, test.code, test.members)
		for index, expected := range test.expected {
			slot := test.code.DataCount + index
			require.Equal(t, expected, hex.EncodeToString(bodies[slot]), "code %s, slot %d", test.code, slot)
			require.Equal(t, expected, hex.EncodeToString(computeReferenceParity(test.members, slot, len(expected)/2)))
		}
	}
}

// The library has other code paths for long inputs than for short ones.
func TestLongParityMatchesAnIndependentImplementation(t *testing.T) {
	var members [][]byte
	for slot, size := range []int{700_001, 63, 0, 1 << 19, 300_037, 4097} {
		members = append(members, makeBody(byte(slot), size))
	}
	stripe, bodies := encodeStripe(t, productionCode, members)
	for slot := productionCode.DataCount; slot < len(bodies); slot++ {
		require.Equal(t, describeBody(computeReferenceParity(members, slot, 700_001)), stripe.Fragments[slot])
		rebuilt, err := rebuildFragment(stripe, bodies, slot, []int{11, 10, 9, 8, 5, 4, 3})
		require.NoError(t, err)
		require.True(t, bytes.Equal(bodies[slot], rebuilt))
	}
	require.NoError(t, verifyParity(t, stripe, bodies))
}

func TestEveryLossOfFourFragmentsIsRebuiltAndNoLossOfFive(t *testing.T) {
	var members [][]byte
	for slot := range productionCode.DataCount {
		members = append(members, makeBody(byte(slot), 100+slot))
	}
	stripe, bodies := encodeStripe(t, productionCode, members)
	for lostMask := range uint(1) << len(bodies) {
		available := slices.DeleteFunc(listSlots(stripe.Code), func(slot int) bool { return lostMask>>slot&1 == 1 })
		for slot := range bodies {
			if lostCount := bits.OnesCount(lostMask); lostMask>>slot&1 == 1 && lostCount <= 5 {
				rebuilt, err := rebuildFragment(stripe, bodies, slot, available)
				if lostCount == 5 {
					require.ErrorIs(t, err, ErrTooFewFragments)
				} else {
					require.NoError(t, err)
					require.Equal(t, bodies[slot], rebuilt)
				}
			}
		}
	}
}

func TestAnyFragmentAndRangeIsDecodedFromAnySources(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stripe, bodies := drawStripe(t)
		slot := drawStoredSlot(t, stripe)
		others := slices.Delete(listSlots(stripe.Code), slot, slot+1)
		available := rapid.Permutation(others).Draw(t, "available")[:stripe.Code.DataCount]
		rebuilt, err := rebuildFragment(stripe, bodies, slot, available)
		require.NoError(t, err)
		require.Equal(t, bodies[slot], rebuilt)

		var ranges []chunk.Range
		size := len(bodies[slot])
		for _, start := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, size-1), 1, min(size, 4), rapid.ID).Draw(t, "starts"))) {
			ranges = append(ranges, chunk.Range{Start: start, End: rapid.IntRange(start+1, size).Draw(t, "end")})
		}
		decoder, err := NewRangeDecoder(stripe, slot, ranges, available)
		require.NoError(t, err)
		require.NoError(t, supplyReads(decoder.accumulator, bodies))
		parts, err := decoder.Finish()
		require.NoError(t, err)
		require.Len(t, parts, len(ranges))
		for index, part := range ranges {
			require.Equal(t, bodies[slot][part.Start:part.End], parts[index].Bytes())
		}
		buffer.ReleaseAll(parts)
	})
}

func TestSlotsThatStoreNothingOfARangeAreNotRead(t *testing.T) {
	stripe, _ := encodeStripe(t, productionCode, [][]byte{makeBody(0, 900), makeBody(1, 500), makeBody(2, 650)})
	ranges := []chunk.Range{{Start: 500, End: 700}, {Start: 800, End: 900}}
	decoder, err := NewRangeDecoder(stripe, 0, ranges, []int{0, 2, 2, 9, 10})
	require.NoError(t, err)
	defer decoder.Release()
	require.Equal(t, []Read{{2, []chunk.Range{{Start: 500, End: 650}}}, {9, ranges}}, decoder.ListReads())
}

// The wrong byte has a matching hash, as it would after a fault in the encoder's memory.
func TestAnyWrongParityByteIsFound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stripe, bodies := drawStripe(t)
		require.NoError(t, verifyParity(t, stripe, bodies))
		slot := rapid.IntRange(stripe.Code.DataCount, len(bodies)-1).Draw(t, "slot")
		bodies[slot][len(bodies[slot])-1-rapid.IntRange(0, len(bodies[slot])-1).Draw(t, "distanceFromEnd")] ^= rapid.ByteMin(1).Draw(t, "error")
		var corrupt *FragmentError
		require.ErrorAs(t, verifyParity(t, stripe, bodies), &corrupt)
		require.Equal(t, slot, corrupt.Slot)
		stripe.Fragments[slot] = describeBody(bodies[slot])
		require.ErrorIs(t, verifyParity(t, stripe, bodies), ErrInconsistent)
		_, err := rebuildFragment(stripe, bodies, slot, listSlots(stripe.Code))
		require.ErrorIs(t, err, ErrInconsistent)
	})
}

func TestDegradedReadOfASealedChunkFindsAndSurvivesCorruptFragments(t *testing.T) {
	var members [][]byte
	var references []chunk.Reference
	for slot := range productionCode.DataCount {
		content := makeBody(byte(slot), 500_000+slot*7001)
		body := make([]byte, chunk.GetSealedSize(len(content)))
		members, references = append(members, body), append(references, chunk.SealBody(chunk.ID{}, body, content))
	}
	stripe, bodies := encodeStripe(t, productionCode, members)
	const lostSlot = 3
	reference, available := references[lostSlot], listSlots(productionCode)
	window := chunk.NewWindow(reference, 70_000, 80_000)
	readWindow := func() ([]byte, error) {
		ranges := window.ListRanges(true)
		decoder, err := NewRangeDecoder(stripe, lostSlot, ranges, available)
		require.NoError(t, err)
		require.NoError(t, supplyReads(decoder.accumulator, bodies))
		parts, err := decoder.Finish()
		require.NoError(t, err)
		defer buffer.ReleaseAll(parts)
		opener, err := chunk.NewOpener(reference, parts[1].Bytes()[reference.GetTableOffset()-ranges[1].Start:])
		require.NoError(t, err)
		err = opener.OpenBlocks(parts[0].Bytes(), window.Start)
		return bytes.Clone(parts[0].Bytes()), err
	}
	corruptSlots := []int{1, 8, 9}
	for _, slot := range corruptSlots {
		bodies[slot][75_000+slot] ^= 1
	}
	for _, slot := range corruptSlots {
		_, err := readWindow()
		require.ErrorIs(t, err, chunk.ErrCorrupt)
		_, err = rebuildFragment(stripe, bodies, lostSlot, available)
		corrupt, isCorrupt := errors.AsType[*FragmentError](err)
		require.True(t, isCorrupt, "error %v", err)
		require.Equal(t, slot, corrupt.Slot)
		available = slices.DeleteFunc(available, func(other int) bool { return other == slot })
	}
	content, err := readWindow()
	require.NoError(t, err)
	require.Equal(t, makeBody(lostSlot, window.End)[window.Start:], content)
}

func TestEncoderRefusesWrongRepeatedAndMissingMembers(t *testing.T) {
	first, second := buffer.Copy([]byte("first")), buffer.Copy([]byte("other"))
	encoder, err := NewEncoder(productionCode, []Fragment{describeBody(first.Bytes()), describeBody(second.Bytes())})
	require.NoError(t, err)
	require.ErrorIs(t, encoder.AddMember(0, second), chunk.ErrCorrupt)
	require.NoError(t, encoder.AddMember(0, first))
	for _, slot := range []int{-1, 0, 2, 8} {
		require.ErrorContains(t, encoder.AddMember(slot, first), "no pending member")
	}
	_, _, err = encoder.Finish()
	require.ErrorIs(t, err, ErrTooFewFragments)
	require.NoError(t, encoder.AddMember(1, second))
	stripe, _, err := encoder.Finish()
	require.NoError(t, err)
	expected, _ := encodeStripe(t, productionCode, [][]byte{first.Bytes(), second.Bytes()})
	require.Equal(t, expected, stripe)
	for _, members := range [][]Fragment{nil, {{Size: chunk.MaxStoredSize + 1}}, slices.Repeat([]Fragment{{Size: 1}}, 9)} {
		_, err = NewEncoder(productionCode, members)
		require.Error(t, err)
	}
}

func TestDecoderRefusesInvalidInput(t *testing.T) {
	stripe, bodies := encodeStripe(t, productionCode, [][]byte{makeBody(0, 100), makeBody(1, 100)})
	slots, valid := listSlots(productionCode), []chunk.Range{{End: 10}}
	for _, ranges := range [][]chunk.Range{nil, {{Start: -1, End: 1}}, {{Start: 5, End: 5}}, {{End: 101}}, {{Start: 5, End: 6}, {End: 1}}} {
		_, err := NewRangeDecoder(stripe, 0, ranges, slots)
		require.ErrorContains(t, err, "expected ascending")
	}
	for _, slot := range []int{-1, 2, 12} {
		_, err := NewRebuilder(stripe, slot, slots)
		require.ErrorContains(t, err, "no fragment in slot")
	}
	_, err := NewRebuilder(stripe, 0, []int{12})
	require.ErrorContains(t, err, "outside")
	_, err = NewParityVerifier(Stripe{productionCode, stripe.Fragments[:11]})
	require.ErrorContains(t, err, "11 slots")
	_, err = NewParityVerifier(Stripe{productionCode, append(slices.Clone(stripe.Fragments[:11]), Fragment{Size: 99})})
	require.ErrorContains(t, err, "99 bytes")

	decoder, err := NewRangeDecoder(stripe, 0, valid, slots)
	require.NoError(t, err)
	defer decoder.Release()
	for _, answer := range [][]*buffer.Buffer{nil, {nil}, {buffer.Get(9)}, {buffer.Get(10), buffer.Get(10)}} {
		require.ErrorIs(t, decoder.AddSource(1, answer...), chunk.ErrCorrupt)
	}
	require.NoError(t, decoder.AddSource(1, buffer.Copy(bodies[1][:10])))
	require.ErrorContains(t, decoder.AddSource(1, buffer.Copy(bodies[1][:10])), "no pending read")
	_, err = decoder.Finish()
	require.ErrorIs(t, err, ErrTooFewFragments)
}

func requireSuccess(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkCoding reports CPU time, with all hashes, per GiB of members (encode, verify) or of output (the others).
func BenchmarkCoding(b *testing.B) {
	for _, size := range []int{chunk.GetSealedSize(4 << 20), 64 << 10} {
		var members [][]byte
		for slot := range productionCode.DataCount {
			members = append(members, makeBody(byte(slot), size))
		}
		stripe, contents := encodeStripe(b, productionCode, members)
		var bodies []*buffer.Buffer
		for _, content := range contents {
			bodies = append(bodies, buffer.Copy(content))
		}
		addSources := func(b *testing.B, a *accumulator, err error) {
			requireSuccess(b, err)
			for _, read := range a.ListReads() {
				requireSuccess(b, a.AddSource(read.Slot, bodies[read.Slot]))
			}
		}
		measure := func(name string, byteCount int, run func(*testing.B)) {
			b.Run(fmt.Sprintf("%s/%dKiB", name, size>>10), func(b *testing.B) {
				startSeconds := getCPUSeconds(b)
				for b.Loop() {
					run(b)
				}
				b.ReportMetric((getCPUSeconds(b)-startSeconds)*(1<<30)/float64(b.N*byteCount), "CPU-s/GiB")
			})
		}
		slots := listSlots(productionCode)
		measure("encode", len(members)*size, func(b *testing.B) {
			encoder, err := NewEncoder(productionCode, stripe.Fragments[:len(members)])
			requireSuccess(b, err)
			for slot := range members {
				requireSuccess(b, encoder.AddMember(slot, bodies[slot]))
			}
			_, parity, err := encoder.Finish()
			requireSuccess(b, err)
			buffer.ReleaseAll(parity)
		})
		measure("verify", len(members)*size, func(b *testing.B) {
			verifier, err := NewParityVerifier(stripe)
			addSources(b, verifier.accumulator, err)
			requireSuccess(b, verifier.Finish())
		})
		measure("rebuild", size, func(b *testing.B) {
			rebuilder, err := NewRebuilder(stripe, 0, slots)
			addSources(b, rebuilder.accumulator, err)
			body, err := rebuilder.Finish()
			requireSuccess(b, err)
			body.Release()
		})
		measure("read", size, func(b *testing.B) {
			decoder, err := NewRangeDecoder(stripe, 0, []chunk.Range{{End: size}}, slots)
			addSources(b, decoder.accumulator, err)
			parts, err := decoder.Finish()
			requireSuccess(b, err)
			buffer.ReleaseAll(parts)
		})
	}
}

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}
