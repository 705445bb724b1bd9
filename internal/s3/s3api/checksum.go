package s3api

import (
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	checksumPrefix     = "X-Amz-Checksum-"
	algorithmHeader    = "X-Amz-Checksum-Algorithm"
	checksumModeHeader = "X-Amz-Checksum-Mode"
	checksumTypeHeader = "X-Amz-Checksum-Type"
	sdkAlgorithmHeader = "X-Amz-Sdk-Checksum-Algorithm"
	trailerHeader      = "X-Amz-Trailer"

	fullObjectChecksum = "FULL_OBJECT"
	compositeChecksum  = "COMPOSITE"
)

// getChecksumHeader returns the canonical name of the header that carries a checksum, or "" for no algorithm.
func getChecksumHeader(algorithm object.ChecksumAlgorithm) string {
	return [...]string{
		object.ChecksumCRC32:     checksumPrefix + "Crc32",
		object.ChecksumCRC32C:    checksumPrefix + "Crc32c",
		object.ChecksumCRC64NVME: checksumPrefix + "Crc64nvme",
		object.ChecksumSHA1:      checksumPrefix + "Sha1",
		object.ChecksumSHA256:    checksumPrefix + "Sha256",
	}[algorithm]
}

// getHeaderAlgorithm is the inverse of getChecksumHeader, in any case. It returns zero for another name.
func getHeaderAlgorithm(name string) object.ChecksumAlgorithm {
	for _, algorithm := range object.ListChecksumAlgorithms() {
		if strings.EqualFold(name, getChecksumHeader(algorithm)) {
			return algorithm
		}
	}
	return 0
}

// parseChecksumHeader returns the one checksum in header, or zero.
func parseChecksumHeader(header http.Header) (checksum object.Checksum, err error) {
	for _, algorithm := range object.ListChecksumAlgorithms() {
		values := header[getChecksumHeader(algorithm)]
		if len(values) == 0 {
			continue
		}
		if checksum.Algorithm != 0 || len(values) > 1 {
			return checksum, object.ErrInvalidRequest.WithMessage("The request has more than one x-amz-checksum-* value.")
		}
		if checksum, err = parseChecksum(algorithm, values[0]); err != nil {
			return checksum, err
		}
	}
	return checksum, nil
}

func parseChecksum(algorithm object.ChecksumAlgorithm, text string) (object.Checksum, error) {
	checksum, err := object.ParseChecksum(algorithm, text)
	if err != nil {
		return checksum, object.ErrBadDigest.WithMessage("Value %q is not a %s checksum.", text, algorithm)
	}
	return checksum, nil
}

// parseOptionalAlgorithm returns zero for an empty name.
func parseOptionalAlgorithm(name string) (object.ChecksumAlgorithm, error) {
	if name == "" {
		return 0, nil
	}
	return object.ParseChecksumAlgorithm(name)
}

// formatChecksumType returns "" for no algorithm.
func formatChecksumType(algorithm object.ChecksumAlgorithm, isFullObject bool) string {
	switch {
	case algorithm == 0:
		return ""
	case isFullObject:
		return fullObjectChecksum
	}
	return compositeChecksum
}

func getChecksumType(checksum object.Checksum) string {
	return formatChecksumType(checksum.Algorithm, checksum.PartCount == 0)
}

func (r *response) setChecksumHeader(checksum object.Checksum) {
	if checksum.Algorithm != 0 {
		r.setHeader(getChecksumHeader(checksum.Algorithm), checksum.String())
	}
}

// checksumElement is an element such as <ChecksumCRC32>.
type checksumElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// newChecksumElement returns nil for the zero checksum.
func newChecksumElement(checksum object.Checksum) *checksumElement {
	if checksum.Algorithm == 0 {
		return nil
	}
	return &checksumElement{xml.Name{Local: "Checksum" + checksum.Algorithm.String()}, checksum.String()}
}

// objectChecksum holds the elements that describe the checksum of a whole object.
type objectChecksum struct {
	Element      *checksumElement
	ChecksumType string `xml:",omitempty"`
}

func newObjectChecksum(checksum object.Checksum) objectChecksum {
	return objectChecksum{newChecksumElement(checksum), getChecksumType(checksum)}
}
