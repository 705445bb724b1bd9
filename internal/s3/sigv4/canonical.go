package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"
)

// Stack buffer sizes that hold the strings of a typical request. Longer strings move to the heap.
const (
	canonicalRequestCapacity = 1024
	stringToSignCapacity     = 384
)

func (a *Authorization) appendCanonicalRequest(output []byte, request *http.Request, escapedPath string, query Query) []byte {
	output = appendLines(output, request.Method, cmp.Or(escapedPath, "/"))
	output = append(query.appendCanonical(output), '\n')
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		output = append(append(output, name...), ':')
		output = append(appendHeaderValue(output, request, name, a.preservesTabs), '\n')
	}
	return append(appendLines(output, "", a.signedHeaders), a.PayloadHash...)
}

func (a *Authorization) appendStringToSign(output, canonicalRequest []byte) []byte {
	digest := sha256.Sum256(canonicalRequest)
	return hex.AppendEncode(appendLines(output, Algorithm, a.timestamp, a.scope), digest[:])
}

func (a *Authorization) computeSignature(key *signingKey, request *http.Request, escapedPath string, query Query) hexSignature {
	canonicalRequest := a.appendCanonicalRequest(make([]byte, 0, canonicalRequestCapacity), request, escapedPath, query)
	return key.sign(a.appendStringToSign(make([]byte, 0, stringToSignCapacity), canonicalRequest))
}

func appendLines(output []byte, lines ...string) []byte {
	for _, line := range lines {
		output = append(append(output, line...), '\n')
	}
	return output
}

// appendHeaderValue appends the canonical value of the header with the given lower-case name.
func appendHeaderValue(output []byte, request *http.Request, name string, preservesTabs bool) []byte {
	mapKey := append(make([]byte, 0, 64), name...)
	for index, character := range mapKey {
		if 'a' <= character && character <= 'z' && (index == 0 || mapKey[index-1] == '-') {
			mapKey[index] -= 'a' - 'A'
		}
	}
	values := request.Header[string(mapKey)]
	if len(values) == 0 {
		// net/http removes these headers from the map.
		switch name {
		case "host":
			return append(output, cmp.Or(request.Host, request.URL.Host)...)
		case "content-length":
			return strconv.AppendInt(output, request.ContentLength, 10)
		case "expect":
			return append(output, "100-continue"...)
		case "transfer-encoding":
			values = request.TransferEncoding
		}
	}
	for index, value := range values {
		if index > 0 {
			output = append(output, ',')
		}
		output = appendCollapsed(output, value, preservesTabs)
	}
	return output
}

// appendCollapsed appends value without outer white space and with each inner run of it as one space.
// With preservesTabs, an inner tab is not white space.
func appendCollapsed(output []byte, value string, preservesTabs bool) []byte {
	whiteSpace := " \t"
	value = strings.Trim(value, whiteSpace)
	if preservesTabs {
		whiteSpace = " "
	}
	for strings.IndexByte(value, ' ') >= 0 || !preservesTabs && strings.IndexByte(value, '\t') >= 0 {
		index := strings.IndexAny(value, whiteSpace)
		output = append(append(output, value[:index]...), ' ')
		value = strings.TrimLeft(value[index:], whiteSpace)
	}
	return append(output, value...)
}
