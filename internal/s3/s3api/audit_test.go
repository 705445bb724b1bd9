package s3api

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/audit"
)

func TestAuditLogNamesTheOperationOfAFailedSignature(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	log, err := audit.Open(audit.Config{Open: func() (io.WriteCloser, error) { return audit.OpenFile(path) }})
	require.NoError(t, err)
	f := newFixture(t, func(config *Config) { config.AuditLog = log })
	f.signer.Secret = "wrong"
	f.requireCode("SignatureDoesNotMatch", "DELETE", "/photos/a", "")
	// The record follows the response.
	require.NoError(t, f.server.Shutdown(t.Context()))
	require.NoError(t, log.Close(t.Context()))
	lines, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(lines), `"operation":"DeleteObject","bucket":"photos","key":"a","status":403`)
	require.NotContains(t, string(lines), "access_key_id")
}
