package multiraft

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const logFileSize = 16 << 20

// logFile is the write path of a dedicated log: checksummed batches in a file that is written over in a circle.
// It has no index and no recovery, so it gives an upper bound of the gain and loses entries at a restart.
type logFile struct {
	file   vfs.File
	offset int64
	record []byte
}

func createLogFile(fileSystem vfs.FS, directory string) (*logFile, error) {
	file, err := fileSystem.Create(fileSystem.PathJoin(directory, "raft-log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	for offset := int64(0); offset < logFileSize && err == nil; offset += 256 << 10 {
		_, err = file.WriteAt(make([]byte, 256<<10), offset)
	}
	return &logFile{file: file}, errors.Join(err, file.Sync())
}

func (l *logFile) commit(batch *pebble.Batch) error {
	data := batch.Repr()
	l.record = binary.BigEndian.AppendUint32(l.record[:0], uint32(len(data)))
	l.record = append(binary.BigEndian.AppendUint32(l.record, crc32.ChecksumIEEE(data)), data...)
	if l.offset+int64(len(l.record)) > logFileSize {
		l.offset = 0
	}
	_, err := l.file.WriteAt(l.record, l.offset)
	l.offset += int64(len(l.record))
	return errors.Join(err, l.file.SyncData())
}
