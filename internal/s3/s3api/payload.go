package s3api

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	decodedLengthHeader = "X-Amz-Decoded-Content-Length"
	// maxUploadBytes bounds one PUT, part or copy.
	maxUploadBytes = 5 << 30

	streamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	streamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	streamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// payloadReader is an object.ChecksumReader. It hashes the data in the caller's buffer and never copies it.
type payloadReader struct {
	source io.Reader
	// size is the exact size, or object.UnknownSize. minSize and maxSize apply in both cases.
	size, minSize, maxSize int64
	byteCount              int64
	// err is sticky, because io.ReadFull drops an error that comes with the last bytes.
	err error

	// payloadHash is nil unless expectedPayloadHash is set.
	payloadHash         hash.Hash
	expectedPayloadHash [sha256.Size]byte
	// checksumHash is nil unless checksum has an algorithm. Its value is the expected one, if any, until the end.
	checksumHash hash.Hash
	checksum     object.Checksum
	// trailerSource, unless nil, provides the expected checksum at the end.
	trailerSource *chunkedReader
	digestBuffer  [sha256.Size]byte
}

// openPayload returns the decoded request body. checksumHeader holds its x-amz-checksum-* header, and is nil if
// that header describes something else.
func (r *request) openPayload(maxSize int64, checksumHeader http.Header) (*payloadReader, error) {
	payload := &payloadReader{source: &r.body, size: r.http.ContentLength, maxSize: maxSize}
	if err := payload.expectHeaderChecksum(checksumHeader); err != nil {
		return nil, err
	}
	// Clients disagree about Content-Encoding, so only the payload hash selects the decoder.
	switch payloadHash := cmp.Or(r.authorization.PayloadHash, r.getHeader(sigv4.PayloadHashHeader)); payloadHash {
	case "", sigv4.UnsignedPayload:
	case streamingUnsignedTrailer, streamingSigned, streamingSignedTrailer:
		if err := r.addChunkDecoder(payload, payloadHash); err != nil {
			return nil, err
		}
	default:
		if strings.HasPrefix(payloadHash, "STREAMING-") {
			return nil, errNotImplemented.WithMessage("Payload form %q is not implemented.", payloadHash)
		}
		digest, err := hex.AppendDecode(payload.expectedPayloadHash[:0], []byte(payloadHash))
		if err != nil || len(digest) != sha256.Size {
			return nil, object.ErrInvalidArgument.WithMessage("Value %q of x-amz-content-sha256 is invalid.", payloadHash)
		}
		payload.payloadHash = sha256.New()
	}
	switch {
	case payload.source == io.Reader(&r.body) && r.declaresChunkFraming():
		return nil, object.ErrInvalidRequest.WithMessage("An aws-chunked body needs an x-amz-content-sha256 that starts with STREAMING-.")
	case payload.trailerSource == nil && r.getHeader(trailerHeader) != "":
		return nil, object.ErrInvalidRequest.WithMessage("x-amz-trailer needs an x-amz-content-sha256 that ends in -TRAILER.")
	case payload.size > maxSize:
		return nil, payload.newTooLargeError()
	}
	return payload, nil
}

// declaresChunkFraming reports whether the headers say that the body is not the data itself.
func (r *request) declaresChunkFraming() bool {
	if size := r.getHeader(decodedLengthHeader); size != "" {
		return size != strconv.FormatInt(r.http.ContentLength, 10)
	}
	return r.http.ContentLength != 0 && slices.ContainsFunc(splitList(r.http.Header["Content-Encoding"]...), isChunkedEncoding)
}

func isChunkedEncoding(name string) bool { return strings.EqualFold(name, "aws-chunked") }

func (r *request) addChunkDecoder(payload *payloadReader, payloadHash string) error {
	size, err := parseOptionalSize(r.getHeader(decodedLengthHeader))
	if size == nil {
		return cmp.Or(err, error(errMissingContentLength))
	}
	var verifier *sigv4.ChunkVerifier
	if payloadHash != streamingUnsignedTrailer {
		if r.authorization.PayloadHash == "" {
			return object.ErrInvalidRequest.WithMessage("Signed chunks need a request with a SigV4 signature.")
		}
		verifier = sigv4.NewChunkVerifier(&r.authorization)
	}
	decoder := newChunkedReader(&r.body, verifier)
	payload.source, payload.size = decoder, *size
	if name := r.getHeader(trailerHeader); name != "" && payloadHash != streamingSigned {
		algorithm := getHeaderAlgorithm(name)
		if algorithm == 0 || payload.checksum.Value != nil {
			return object.ErrInvalidRequest.WithMessage("Trailer %q is not a supported checksum, or not the only one.", name)
		}
		payload.setAlgorithm(algorithm)
		decoder.trailerName, payload.trailerSource = strings.ToLower(name), decoder
	}
	return nil
}

// expectHeaderChecksum verifies the checksum in header. If header names only an algorithm, that one is computed.
func (p *payloadReader) expectHeaderChecksum(header http.Header) (err error) {
	if p.checksum, err = parseChecksumHeader(header); err != nil {
		return err
	}
	algorithm := p.checksum.Algorithm
	if algorithm == 0 {
		algorithm, err = parseOptionalAlgorithm(cmp.Or(getFirstValue(header, sdkAlgorithmHeader), getFirstValue(header, algorithmHeader)))
	}
	p.setAlgorithm(algorithm)
	return err
}

// setAlgorithm selects the checksum to compute. Zero selects none.
func (p *payloadReader) setAlgorithm(algorithm object.ChecksumAlgorithm) {
	if algorithm != 0 && (p.checksumHash == nil || algorithm != p.checksum.Algorithm) {
		p.checksum.Algorithm, p.checksumHash = algorithm, algorithm.NewHash()
	}
}

func (p *payloadReader) Read(buffer []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	count, err := p.source.Read(buffer)
	p.byteCount += int64(count)
	switch {
	case p.size != object.UnknownSize && p.byteCount > p.size:
		count, err = 0, errIncompleteBody
	case p.byteCount > p.maxSize:
		count, err = 0, p.newTooLargeError()
	}
	if p.payloadHash != nil {
		p.payloadHash.Write(buffer[:count])
	}
	if p.checksumHash != nil {
		p.checksumHash.Write(buffer[:count])
	}
	if errors.Is(err, io.EOF) {
		err = cmp.Or(p.verifyEnd(), io.EOF)
	}
	p.err = err
	return count, err
}

func (p *payloadReader) newTooLargeError() error {
	return object.ErrEntityTooLarge.WithMessage("The body is larger than %d bytes.", p.maxSize)
}

func (p *payloadReader) verifyEnd() (err error) {
	switch {
	case p.byteCount < p.size:
		return errIncompleteBody
	case p.byteCount < p.minSize:
		return object.ErrEntityTooSmall.WithMessage("The body is smaller than %d bytes.", p.minSize)
	case p.payloadHash != nil && !bytes.Equal(p.payloadHash.Sum(p.digestBuffer[:0]), p.expectedPayloadHash[:]):
		return errContentSHA256
	case p.checksumHash == nil:
		return nil
	}
	expected := p.checksum
	if p.trailerSource != nil {
		if expected, err = parseChecksum(expected.Algorithm, p.trailerSource.trailerValue); err != nil {
			return err
		}
	}
	p.checksum = object.Checksum{Algorithm: expected.Algorithm, Value: p.checksumHash.Sum(p.digestBuffer[:0])}
	if expected.Value != nil && !expected.HasSameValue(p.checksum) {
		return object.ErrBadDigest.WithMessage("The %s of the body is %s, expected %s.", expected.Algorithm, p.checksum, expected)
	}
	return nil
}

// GetChecksum implements object.ChecksumReader.
func (p *payloadReader) GetChecksum() object.Checksum { return p.checksum }
