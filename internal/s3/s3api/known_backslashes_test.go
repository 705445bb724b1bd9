package s3api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
)

// A browser does not escape the backslashes of a file name.
func TestKnownIssueFormReadsTwoBackslashesAsOne(t *testing.T) {
	expectWrongFileName(t, `a\\b`, `a\\b`)
}

func TestKnownIssueFormKeepsAWindowsPath(t *testing.T) {
	expectWrongFileName(t, `C:\Users\anna\a.jpg`, "a.jpg")
}

func expectWrongFileName(t *testing.T, sent, expected string) {
	upload, err := readForm("multipart/form-data; boundary=b",
		strings.NewReader("--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\""+sent+"\"\r\n\r\ndata\r\n--b--\r\n"))
	require.NoError(t, err)
	var violation error
	if actual := upload.file.FileName(); actual != expected {
		violation = fmt.Errorf("file name %s, expected %s", actual, expected)
	}
	knownissues.ExpectFailure(t, violation)
}
