// Package erasure codes stripes of whole bodies with Reed-Solomon (docs/erasure-coding.md). It performs no I/O.
package erasure

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/klauspost/reedsolomon"
)

// MaxSlotCount bounds the fragments of a stripe, and so the nodes that one decode reads from.
const MaxSlotCount = 32

// Codec identifies the field and the matrix of a code. It is stored, so the meaning of a value never changes.
type Codec uint8

// CodecCauchy works in GF(2^8) with the polynomial 0x11d. Parity slot p is the sum over the data slots d of
// fragment d divided by (p XOR d).
const CodecCauchy Codec = 1

// Code describes stripes of DataCount data slots, followed by ParityCount parity slots.
type Code struct {
	Codec                  Codec
	DataCount, ParityCount int
}

// NewCode is the inverse of GetID.
func NewCode(id cluster.CodeID) Code {
	return Code{Codec(id.GetCodec()), id.GetDataCount(), id.GetParityCount()}
}

// GetID returns the form in which a valid code is stored.
func (c Code) GetID() cluster.CodeID {
	return cluster.NewCodeID(uint8(c.Codec), c.DataCount, c.ParityCount)
}

// ParseCode parses K+M, and returns that code with the codec for new stripes.
func ParseCode(text string) (Code, error) {
	dataText, parityText, _ := strings.Cut(text, "+")
	dataCount, dataErr := strconv.ParseUint(dataText, 10, 16)
	parityCount, parityErr := strconv.ParseUint(parityText, 10, 16)
	if dataErr != nil || parityErr != nil {
		return Code{}, fmt.Errorf("erasure code %q: expected K+M with at most %d fragments, such as 8+4", text, MaxSlotCount)
	}
	code := Code{CodecCauchy, int(dataCount), int(parityCount)}
	if err := code.Validate(); err != nil {
		return Code{}, err
	}
	return code, nil
}

// String returns K+M.
func (c Code) String() string { return fmt.Sprintf("%d+%d", c.DataCount, c.ParityCount) }

// Validate returns an error unless this release can encode and decode c.
func (c Code) Validate() error {
	switch {
	case c.Codec != CodecCauchy:
		return fmt.Errorf("erasure code %s: codec %d is unknown, expected %d", c, c.Codec, CodecCauchy)
	case c.DataCount < 2:
		return fmt.Errorf("erasure code %s: %d data fragments, expected at least 2", c, c.DataCount)
	case c.ParityCount < 1 || c.ParityCount > c.DataCount:
		// NewParityVerifier needs a data slot for each parity slot.
		return fmt.Errorf("erasure code %s: %d parity fragments, expected 1 to %d", c, c.ParityCount, c.DataCount)
	case c.DataCount > MaxSlotCount-c.ParityCount:
		return fmt.Errorf("erasure code %s: expected at most %d fragments", c, MaxSlotCount)
	}
	return nil
}

// GetSlotCount returns K+M.
func (c Code) GetSlotCount() int { return c.DataCount + c.ParityCount }

// GetOverhead returns the stored bytes per byte of a full stripe whose members have equal sizes.
func (c Code) GetOverhead() float64 { return float64(c.GetSlotCount()) / float64(c.DataCount) }

// newReedSolomon returns the implementation of a valid code. It runs on the calling goroutine, so that the caller's
// limits on background work hold.
func (c Code) newReedSolomon() (reedsolomon.Extensions, error) {
	encoder, err := reedsolomon.New(c.DataCount, c.ParityCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, err
	}
	return encoder.(reedsolomon.Extensions), nil
}
