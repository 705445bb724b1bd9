package metastore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

const (
	manifestMarkerName = "manifest"
	formatMarkerName   = "format-version"
	optionsPrefix      = "OPTIONS-"
	// pebbleFormat is that of every release. restoreMarkers relies on that.
	pebbleFormat = pebble.FormatValueSeparation
)

// restoreMarkers creates directory if it is absent. It replaces a lost or outdated marker file of Pebble, and returns ErrCorrupt if the other files do not
// determine it. Without its manifest marker, Pebble would create a database, delete the tables and replay the logs.
//
// The newest manifest with a checksum is the current one, even if a crash preceded its marker: its first sync includes
// the whole state.
func restoreMarkers(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = createDirectory(fileSystem, directory)
	}
	if err != nil {
		return err
	}
	var syncedName string
	for _, name := range names {
		if checksum, isChecksum := parseChecksumName(name); isChecksum && compareManifestNames(checksum.manifestName, syncedName) > 0 {
			syncedName = checksum.manifestName
		}
	}
	err = updateMarker(fileSystem, directory, manifestMarkerName, func(markedName string) (string, error) {
		switch {
		case markedName != "":
			return slices.MaxFunc([]string{markedName, syncedName}, compareManifestNames), nil
		case compareManifestNames(syncedName, findNewestManifest(names)) >= 0 && syncedName != "":
			return syncedName, nil
		case slices.ContainsFunc(names, isCreatedAfterManifestMarker):
			return "", fmt.Errorf("no marker or checksum names the current manifest: %w", ErrCorrupt)
		}
		return "", nil
	})
	if err != nil {
		return err
	}
	// A new database needs the marker too. Pebble would create its first log in an earlier format, without sync offsets.
	return updateMarker(fileSystem, directory, formatMarkerName, func(version string) (string, error) {
		if number, _ := strconv.ParseUint(version, 10, 64); number > uint64(pebbleFormat) {
			return version, nil
		}
		return pebbleFormat.String(), nil
	})
}

// updateMarker passes the marker's value, which is empty if there is none, to getValue, and durably stores another result.
func updateMarker(fileSystem vfs.FS, directory, markerName string, getValue func(string) (string, error)) error {
	marker, stored, err := atomicfs.LocateMarker(fileSystem, directory, markerName)
	if err != nil {
		return err
	}
	value, err := getValue(stored)
	if err != nil || value == stored {
		return errors.Join(err, marker.Close())
	}
	// Marker.Move would panic after a failed sync. Pebble removes the previous marker when it opens the database.
	file, err := fileSystem.Create(fileSystem.PathJoin(directory, formatMarkerFileName(markerName, marker.NextIter(), value)), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Close(), SyncDirectory(fileSystem, directory))
	}
	return errors.Join(err, marker.Close())
}

func formatMarkerFileName(markerName string, iteration uint64, value string) string {
	return fmt.Sprintf("marker.%s.%06d.%s", markerName, iteration, value)
}

// compareManifestNames orders names by their zero-padded numbers, and the empty name first.
func compareManifestNames(first, second string) int {
	return cmp.Or(cmp.Compare(len(first), len(second)), cmp.Compare(first, second))
}

// findNewestManifest returns the empty string if names has no manifest.
func findNewestManifest(names []string) (newest string) {
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) && compareManifestNames(name, newest) > 0 {
			newest = name
		}
	}
	return newest
}

func isOptionsName(name string) bool { return strings.HasPrefix(name, optionsPrefix) }

func isCreatedAfterManifestMarker(name string) bool {
	return isOptionsName(name) || strings.HasPrefix(name, logRecordPrefix) || strings.HasSuffix(name, logSuffix) || strings.HasSuffix(name, tableSuffix)
}
