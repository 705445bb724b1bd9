package headerlimit

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// net/http is the reference: without Pragma, it reports the Cache-Control that was sent.
func FuzzCacheControlIsRemovedOnlyIfNotSent(f *testing.F) {
	for _, fields := range []string{
		"", "Cache-Control: no-cache\r\n", "cACHE-cONTROL:no-cache\n", "X-Cache-Control: a\r\n", "A: b\r\n Cache-Control: a\r\n",
		"\r\nCache-Control: body\r\n", "Cache-Control-Extension: a\r\n",
	} {
		f.Add(fields, uint8(0))
		f.Add(fields, uint8(1))
		f.Add(fields, uint8(20))
	}
	f.Fuzz(func(t *testing.T, fields string, readAheadCount uint8) {
		message := "PUT /cache-control: HTTP/1.1\r\n" + fields + "\r\n"
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(message)))
		if err != nil || request.Header["Pragma"] != nil || strings.Contains(strings.ToLower(fields), protocolPattern) {
			return
		}
		var connection Connection
		connection.header.scanBytes([]byte(message[min(int(readAheadCount), len(message)):]))
		header := http.Header{"Cache-Control": {"no-cache"}}
		connection.RemoveImpliedCacheControl(header)
		isScanned := int(readAheadCount) <= strings.Index(message, " HTTP")
		require.Equal(t, isScanned && request.Header["Cache-Control"] == nil, len(header) == 0)
	})
}
