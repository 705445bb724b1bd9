package headerlimit

import (
	"net/http"
	"unicode"
)

// The first byte of these patterns occurs nowhere else in them, so a failed match needs no backtracking.
const (
	protocolPattern     = " http/1."
	cacheControlPattern = "\ncache-control:"
)

// fieldScanner records whether a header has a Cache-Control field.
type fieldScanner struct {
	// These count the bytes of each pattern that have matched. A complete match is final.
	protocolLength, cacheControlLength int
	hasText, isPastFirstLine           bool
}

func (s *fieldScanner) scanByte(value byte) {
	value = byte(unicode.ToLower(rune(value)))
	s.isPastFirstLine = s.isPastFirstLine || s.hasText && value == '\n'
	s.hasText = s.hasText || value > ' '
	if s.isPastFirstLine {
		s.cacheControlLength = advanceMatch(cacheControlPattern, s.cacheControlLength, value)
	} else {
		s.protocolLength = advanceMatch(protocolPattern, s.protocolLength, value)
	}
}

// ignoresRestOfLine reports whether no byte before the next line feed can change s.
func (s *fieldScanner) ignoresRestOfLine() bool {
	return s.isPastFirstLine && (s.cacheControlLength == 0 || s.cacheControlLength == len(cacheControlPattern))
}

func advanceMatch(pattern string, length int, value byte) int {
	switch {
	case length == len(pattern):
		return length
	case value == pattern[length]:
		return length + 1
	case value == pattern[0]:
		return 1
	}
	return 0
}

// RemoveImpliedCacheControl removes the Cache-Control that net/http adds to a request with "Pragma: no-cache". header is
// that of the connection's current request. If net/http has read its start ahead, with an earlier request, it stays unchanged
// and isCertain is false.
func (c *Connection) RemoveImpliedCacheControl(header http.Header) (isCertain bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fields := c.header.fields
	if isCertain = fields.protocolLength == len(protocolPattern); isCertain && fields.cacheControlLength < len(cacheControlPattern) {
		delete(header, "Cache-Control")
	}
	return isCertain
}
