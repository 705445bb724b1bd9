package object

import (
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// versionMarker starts a log entry whose second byte is its version. No CBOR item starts with it, so a release
// that knows only version 1 stops at such an entry instead of skipping its unknown fields.
const versionMarker = 0xff

// ErrUnknownVersion means that a later release wrote a log entry or a shard's state.
var ErrUnknownVersion = errors.New("version is newer than this release supports")

// CheckVersion returns an error wrapping ErrUnknownVersion unless this release implements version.
func CheckVersion(version uint32) error {
	if version > cluster.SupportedVersion {
		return fmt.Errorf("version %d, expected at most %d: %w", version, cluster.SupportedVersion, ErrUnknownVersion)
	}
	return nil
}

// EncodeEntry returns the log entry of command, whose version is at least minVersion.
func EncodeEntry(command *Command, minVersion uint32) []byte {
	encoded := codec.Marshal(command)
	if version := max(command.Version, minVersion); version > cluster.Version1 {
		return append([]byte{versionMarker, byte(version)}, encoded...)
	}
	return encoded
}

// DecodeEntry returns the command of a log entry, with the entry's version.
func DecodeEntry(entry []byte) (*Command, error) {
	var version uint32
	if len(entry) > 1 && entry[0] == versionMarker {
		version, entry = uint32(entry[1]), entry[2:]
	}
	if err := CheckVersion(version); err != nil {
		return nil, err
	}
	command := &Command{}
	err := codec.Unmarshal(entry, command)
	command.Version = version
	return command, err
}
