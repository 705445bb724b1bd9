package metastore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestMarkerPrefix starts the name of the empty file with which Pebble selects its current manifest.
const manifestMarkerPrefix = "marker.manifest."

// orderedFileSystem makes a new manifest's directory entry durable before the marker that names it.
// Pebble syncs both entries at once, so a power loss could keep only the marker, and the database would not open.
type orderedFileSystem struct{ vfs.FS }

func (f orderedFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), manifestMarkerPrefix) {
		directory, err := f.OpenDir(f.PathDir(path))
		if err == nil {
			err = errors.Join(directory.Sync(), directory.Close())
		}
		if err != nil {
			return nil, err
		}
	}
	return f.FS.Create(path, category)
}

func (f orderedFileSystem) Unwrap() vfs.FS { return f.FS }
