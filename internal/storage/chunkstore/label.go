package chunkstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const labelName = "kavrel-disk.json"

// label names a directory's disk and its owner.
type label struct {
	// Version is zero in a result of inferLabel, which is never written.
	Version  int            `json:"version"`
	Disk     DiskID         `json:"disk"`
	Node     cluster.NodeID `json:"node"`
	NodeName string         `json:"nodeName"`
	// Cluster is zero before the node has joined one, and in a label that a release before cluster version 3 wrote.
	Cluster cluster.ID `json:"cluster,omitempty"`
}

func (l label) isInferred() bool { return l.Version == 0 }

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
		json.Unmarshal(file.Label, &parsed) == nil && !parsed.isInferred()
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

// readLabel returns the label of the directory, or nil if there is no intact one.
func (v *volume) readLabel() (*label, error) {
	var block *buffer.Buffer
	file, err := v.device.openReadOnly(context.Background(), classMaintenance, labelName)
	if err == nil {
		defer file.release()
		block, err = readWithRetry(context.Background(), classMaintenance, file, 0, blockSize)
	}
	if isFileDamage(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer block.Release()
	if parsed, isValid := parseLabel(block.Bytes()); isValid {
		return &parsed, nil
	}
	return nil, nil
}

// checkLabel returns the label of the directory, and an error unless it names the disk of the volume.
func (v *volume) checkLabel() (*label, error) {
	found, err := v.readLabel()
	if err == nil && (found == nil || found.Disk != v.getDiskID()) {
		err = fmt.Errorf("%s is absent or does not name disk %s", v.device.getPath(labelName), v.getDiskID())
	}
	return found, err
}

// checkWritable fails on a read-only mount. It modifies nothing.
func (v *volume) checkWritable() error {
	file, err := v.device.openWritable(classMaintenance, labelName)
	if err == nil {
		file.release()
	}
	return err
}

// writeLabel atomically and durably labels the directory.
func (v *volume) writeLabel(content label) error {
	const temporaryName = labelName + ".new"
	data, err := content.encode()
	if err != nil {
		return err
	}
	block := buffer.Copy(data)
	defer block.Release()
	if err := v.device.removeFile(classMaintenance, temporaryName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := v.device.createFile(classMaintenance, temporaryName)
	if err != nil {
		return err
	}
	defer file.release()
	if err := file.writeBufferDurably(0, block); err != nil {
		return err
	}
	if err := v.device.renameFile(classMaintenance, temporaryName, labelName); err != nil {
		return err
	}
	return v.device.syncDirectory(classMaintenance)
}
