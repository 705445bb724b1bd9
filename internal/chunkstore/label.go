package chunkstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/cluster"
)

const labelName = "kavrel-disk.json"

// label names a directory's disk and its owner.
type label struct {
	Version  int            `json:"version"`
	Disk     DiskID         `json:"disk"`
	Node     cluster.NodeID `json:"node"`
	NodeName string         `json:"nodeName"`
}

// labelFile is the content of the label file.
type labelFile struct {
	Label    json.RawMessage `json:"label"`
	Checksum uint32          `json:"checksum"`
}

func generateID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:])
}

// parseLabel decodes a label file and reports whether it is intact.
func parseLabel(data []byte) (parsed label, isValid bool) {
	var file labelFile
	isValid = json.Unmarshal(data, &file) == nil && file.Checksum == crc32.ChecksumIEEE(file.Label) &&
		json.Unmarshal(file.Label, &parsed) == nil
	return parsed, isValid
}

// encode returns the label file, padded with spaces to one block.
func (l label) encode() ([]byte, error) {
	content, err := json.Marshal(l)
	if err != nil {
		return nil, err
	}
	data, err := json.Marshal(labelFile{content, crc32.ChecksumIEEE(content)})
	if len(data) > blockSize {
		return nil, fmt.Errorf("label of node %q has %d bytes, expected at most %d", l.NodeName, len(data), blockSize)
	}
	return append(data, bytes.Repeat([]byte{' '}, blockSize-len(data))...), err
}

// readLabel returns the label of directory, and reports whether there is an intact one.
func (s *Store) readLabel(directory string) (label, bool, error) {
	block := buffer.Get(blockSize)
	defer block.Release()
	file, err := s.config.FileSystem.Open(filepath.Join(directory, labelName))
	if err == nil {
		err = errors.Join(file.ReadAt(0, block.Bytes()), file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) {
		return label{}, false, nil
	}
	if err != nil {
		return label{}, false, err
	}
	parsed, isValid := parseLabel(block.Bytes())
	return parsed, isValid, nil
}

// writeLabel atomically and durably labels v as a disk of this node.
func (s *Store) writeLabel(v *volume) error {
	data, err := label{formatVersion, v.id, s.config.Node, s.config.NodeName}.encode()
	if err != nil {
		return err
	}
	block := buffer.Copy(data)
	defer block.Release()
	fileSystem, path := s.config.FileSystem, filepath.Join(v.directory, labelName)
	temporaryPath := path + ".new"
	if err := fileSystem.MakeDirectory(v.directory); err != nil {
		return err
	}
	if err := fileSystem.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(file.WriteAt(0, block.Bytes()), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(v.directory)
}
