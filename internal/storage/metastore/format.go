package metastore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// FormatVersion is the newest format that this release opens. The format of a database is the highest
// cluster version whose rows it may contain.
const FormatVersion = cluster.SupportedVersion

func makeFormatKey() []byte { return SpaceNode.MakeNamedKey("format") }

func (s *Store) checkFormat() error {
	var version uint32
	switch isFound, err := GetRow(s, makeFormatKey(), &version); {
	case err != nil:
		return err
	case !isFound:
		return s.Set(makeFormatKey(), codec.Marshal(cluster.Version1), pebble.Sync)
	case version > FormatVersion:
		return fmt.Errorf("%s has format %d, expected at most %d: %w", s.Directory, version, FormatVersion, ErrNewerFormat)
	}
	return nil
}

// RaiseFormat adds to batch the row that makes releases before version refuse the database,
// unless the format in reader is already that high.
func RaiseFormat(reader pebble.Reader, batch *pebble.Batch, version uint32) error {
	var stored uint32
	if _, err := GetRow(reader, makeFormatKey(), &stored); err != nil || stored >= version {
		return err
	}
	return batch.Set(makeFormatKey(), codec.Marshal(version), nil)
}
