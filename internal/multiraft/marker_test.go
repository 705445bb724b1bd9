package multiraft

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCopyOfAMarkerIsNotOriginal(t *testing.T) {
	readMarker := func(t *testing.T, path string) (m *marker, position syncPosition, isOriginal bool) {
		file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		m = &marker{file: file, bootID: "boot"}
		t.Cleanup(func() { require.NoError(t, m.close()) })
		if position, isValid, isOriginal := m.read(); isValid {
			return m, position, isOriginal
		}
		return m, syncPosition{}, false
	}
	for name, restore := range map[string]func(t *testing.T, path string, content []byte){
		"new file": func(t *testing.T, path string, content []byte) {
			require.NoError(t, os.WriteFile(path+".copy", content, 0o600))
			require.NoError(t, os.Rename(path+".copy", path))
		},
		"same file": func(t *testing.T, path string, content []byte) {
			time.Sleep(2 * maxChangeTimeError)
			require.NoError(t, os.WriteFile(path, content, 0o600))
		},
		"earlier release": func(t *testing.T, path string, content []byte) {
			require.NoError(t, os.WriteFile(path, content[:bytes.IndexByte(content, '\n')+1], 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "marker")
			m, _, _ := readMarker(t, path)
			m.position = syncPosition{Series: 5, Count: 7}
			// A write that the scheduler delays is not original either.
			for delay := maxChangeTimeError; delay > maxChangeTimeError/2; {
				startTime := time.Now()
				require.NoError(t, m.write())
				delay = time.Since(startTime)
			}
			_, _, isOriginal := readMarker(t, path)
			require.True(t, isOriginal)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			restore(t, path, content)
			_, position, isOriginal := readMarker(t, path)
			require.False(t, isOriginal)
			require.Equal(t, m.position, position, "a copy still exposes a disk that is behind it")
		})
	}
}

// stallingFile delays its first write, as a busy scheduler does.
type stallingFile struct {
	vfs.File
	hasStalled bool
}

func (f *stallingFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.hasStalled {
		f.hasStalled = true
		time.Sleep(2 * maxChangeTimeError)
	}
	return f.File.WriteAt(data, offset)
}

func TestMarkerIsOriginalAfterAStalledWrite(t *testing.T) {
	file, err := vfs.Default.OpenReadWrite(filepath.Join(t.TempDir(), "marker"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	m := &marker{file: &stallingFile{File: file}, bootID: "boot"}
	defer m.close()
	m.read()
	require.NoError(t, m.write())
	_, _, isOriginal := m.read()
	require.True(t, isOriginal)
}
