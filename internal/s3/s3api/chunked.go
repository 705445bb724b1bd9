package s3api

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// chunkBufferBytes bounds a chunk header and the trailer. Larger reads of chunk data bypass the buffer.
const chunkBufferBytes = 1024

// chunkedReader decodes an aws-chunked body with chunks of any size. It yields a chunk's data before it has checked
// the chunk's signature, so the data is authentic only once Read has returned io.EOF. Errors are not sticky.
type chunkedReader struct {
	source *bufio.Reader
	// verifier and chunkHash are nil for unsigned chunks.
	verifier  *sigv4.ChunkVerifier
	chunkHash hash.Hash
	// trailerName is the lower-case name of the required trailer, or "". trailerValue is set at io.EOF.
	trailerName  string
	trailerValue string

	isInChunk          bool
	remainingByteCount uint64
	signature          []byte
	digestBuffer       [sha256.Size]byte
}

func newChunkedReader(source io.Reader, verifier *sigv4.ChunkVerifier) *chunkedReader {
	reader := &chunkedReader{source: bufio.NewReaderSize(source, chunkBufferBytes), verifier: verifier}
	if verifier != nil {
		reader.chunkHash = sha256.New()
	}
	return reader
}

func (c *chunkedReader) Read(buffer []byte) (int, error) {
	if c.remainingByteCount == 0 {
		if err := c.startNextChunk(); err != nil {
			return 0, err
		}
	}
	count, err := c.source.Read(buffer[:min(uint64(len(buffer)), c.remainingByteCount)])
	c.remainingByteCount -= uint64(count)
	if c.chunkHash != nil {
		c.chunkHash.Write(buffer[:count])
	}
	if err == io.EOF {
		err = errIncompleteBody
	}
	return count, err
}

// startNextChunk ends the current chunk and parses the next header. It returns io.EOF after the trailer.
func (c *chunkedReader) startNextChunk() error {
	if c.isInChunk {
		line, err := c.readLine()
		if err != nil {
			return err
		}
		if len(line) > 0 {
			return newChunkError("a chunk is longer than its header declares")
		}
		if err := c.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := c.readLine()
	if err != nil {
		return err
	}
	sizeText, signature, _ := bytes.Cut(line, []byte(";chunk-signature="))
	if c.remainingByteCount, err = strconv.ParseUint(string(sizeText), 16, 63); err != nil {
		return newChunkError("a chunk size is not a hexadecimal number")
	}
	c.isInChunk, c.signature = true, append(c.signature[:0], signature...)
	if c.remainingByteCount > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	if err := c.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

// readLine returns the next line without its CRLF. The slice is valid until the next read.
func (c *chunkedReader) readLine() ([]byte, error) {
	line, err := c.source.ReadSlice('\n')
	switch {
	case err == io.EOF:
		return nil, errIncompleteBody
	case err != nil && !errors.Is(err, bufio.ErrBufferFull):
		return nil, err
	}
	line, hasLineEnd := bytes.CutSuffix(line, []byte("\r\n"))
	if !hasLineEnd {
		return nil, newChunkError("a line is too long or does not end with CRLF")
	}
	return line, nil
}

func (c *chunkedReader) verifyChunk() error {
	if c.verifier == nil {
		return nil
	}
	c.chunkHash.Sum(c.digestBuffer[:0])
	c.chunkHash.Reset()
	return c.verifier.VerifyChunk(c.digestBuffer, c.signature)
}

// readTrailer consumes the rest of the body. It accepts any line ends and empty lines, in which clients differ.
func (c *chunkedReader) readTrailer() error {
	trailer, err := c.source.Peek(chunkBufferBytes)
	if err == nil {
		return errMalformedTrailer
	} else if err != io.EOF {
		return err
	}
	var signature string
	for line := range strings.Lines(string(trailer)) {
		name, value, hasColon := strings.Cut(strings.TrimSpace(line), ":")
		switch name = strings.ToLower(name); {
		case name == "" && !hasColon:
		case name == c.trailerName && c.trailerValue == "":
			c.trailerValue = strings.TrimSpace(value)
		case name == "x-amz-trailer-signature":
			signature = strings.TrimSpace(value)
		default:
			return errMalformedTrailer
		}
	}
	if (c.trailerName == "") != (c.trailerValue == "") {
		return errMalformedTrailer
	}
	if c.verifier == nil || c.trailerName == "" {
		return nil
	}
	return c.verifier.VerifyTrailer(sha256.Sum256([]byte(c.trailerName+":"+c.trailerValue+"\n")), []byte(signature))
}

func newChunkError(reason string) error {
	return object.ErrInvalidRequest.WithMessage("The aws-chunked body is malformed: %s.", reason)
}
