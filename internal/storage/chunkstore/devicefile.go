package chunkstore

import (
	"context"
	"path/filepath"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/iosched"
)

// The methods in this file are those of disk.FileSystem, disk.Directory and disk.File, as operations of a device.
// A name is relative to the device's directory. A method without a context ends early only if the device hangs.

func (d *device) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d *device) makeDirectory(class Class) error {
	return d.runAction(context.Background(), operation{class: class, kind: operationAlter},
		func() error { return d.fileSystem.MakeDirectory(d.directory) })
}

func (d *device) listFiles(class Class) ([]string, error) {
	return runInDirectory(context.Background(), d, operation{class: class, kind: operationInspect}, disk.Directory.List)
}

func (d *device) syncDirectory(class Class) error {
	return d.runDirectoryAction(context.Background(), operation{class: class, kind: operationSync}, disk.Directory.Sync)
}

func (d *device) getUsage(class Class) (disk.Usage, error) {
	return runOperation(context.Background(), d, operation{class: class, kind: operationInspect},
		func() (disk.Usage, error) { return d.fileSystem.GetUsage(d.directory) })
}

func (d *device) getFileSize(ctx context.Context, class Class, name string) (int64, error) {
	return runInDirectory(ctx, d, operation{class: class, kind: operationInspect},
		func(directory disk.Directory) (int64, error) { return directory.GetSize(name) })
}

func (d *device) renameFile(class Class, oldName, newName string) error {
	return d.runDirectoryAction(context.Background(), operation{class: class, kind: operationAlter},
		func(directory disk.Directory) error { return directory.Rename(oldName, newName) })
}

func (d *device) removeFile(class Class, name string) error {
	return d.runDirectoryAction(context.Background(), operation{class: class, kind: operationFree},
		func(directory disk.Directory) error { return directory.Remove(name) })
}

func (d *device) createFile(class Class, name string) (*deviceFile, error) {
	return d.openFile(context.Background(), operation{class: class, kind: operationAlter}, name, disk.Directory.Create)
}

func (d *device) openWritable(class Class, name string) (*deviceFile, error) {
	return d.openFile(context.Background(), operation{class: class, kind: operationInspect, opensWritable: true}, name, disk.Directory.Open)
}

func (d *device) openReadOnly(ctx context.Context, class Class, name string) (*deviceFile, error) {
	return d.openFile(ctx, operation{class: class, kind: operationInspect}, name, disk.Directory.OpenReadOnly)
}

func (d *device) openFile(ctx context.Context, o operation, name string, open func(disk.Directory, string) (disk.File, error)) (*deviceFile, error) {
	opened := &deviceFile{device: d, class: o.class}
	o.file = opened.retain()
	err := d.runDirectoryAction(ctx, o, func(directory disk.Directory) (err error) {
		opened.file, err = open(directory, name)
		return err
	})
	if err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

// deviceFile is an open file with a reference count. A running call holds a reference,
// so that its descriptor is never reused for another file.
type deviceFile struct {
	device *device
	// class applies to every operation except readAt, since the readers of all classes share a cached file.
	class          Class
	file           disk.File
	referenceCount atomic.Int32
	// badBlockCount is the number of blocks that readIndexBytes has skipped.
	badBlockCount int
}

func (f *deviceFile) retain() *deviceFile {
	f.referenceCount.Add(1)
	return f
}

// release never blocks, although closing a file of a hung disk may.
func (f *deviceFile) release() {
	if f.referenceCount.Add(-1) == 0 && f.file != nil {
		go f.file.Close()
	}
}

func (f *deviceFile) describeOperation(kind operationKind, size int64, buffers ...*buffer.Buffer) operation {
	return operation{class: f.class, kind: kind, size: size, file: f, buffers: buffers}
}

// readAt fills buffers, including their padding. After an error the caller may only release them.
func (f *deviceFile) readAt(ctx context.Context, class Class, offset int64, buffers ...*buffer.Buffer) error {
	return f.readRows(ctx, class, nil, offset, buffers...)
}

// readRows is readAt for bytes of the copies that rows name, in ascending order. It reports to device.lateErrors.
func (f *deviceFile) readRows(ctx context.Context, class Class, rows []indexRow, offset int64, buffers ...*buffer.Buffer) error {
	vectors := make([][]byte, len(buffers))
	for index, data := range buffers {
		vectors[index] = data.AlignedBytes()
	}
	for isSuccessor := false; len(vectors) > 0; isSuccessor = true {
		piece, rest := f.splitVectors(class, iosched.Read, vectors)
		o, pieceOffset := f.describeOperation(operationRead, sumLengths(piece), buffers...), offset
		o.class, o.hasSuccessor, o.isSuccessor = class, len(rest) > 0, isSuccessor
		o.rows = selectRows(rows, offset, offset+o.size)
		if err := f.device.runAction(ctx, o, func() error { return f.file.ReadAt(pieceOffset, piece...) }); err != nil {
			return err
		}
		f.device.metrics.readBytes[class].Add(float64(o.size))
		vectors, offset = rest, offset+o.size
	}
	return nil
}

// writeDurably writes vectors, which are parts of owners, syncs the file and returns the result of getSize.
// After an error the caller must not modify either slice.
func (f *deviceFile) writeDurably(offset int64, vectors [][]byte, isOverwrite bool, owners ...*buffer.Buffer) (int64, error) {
	return f.write(offset, vectors, writeDurable, isOverwrite, owners)
}

type writeMode uint8

const (
	writeDurable writeMode = iota
	// Both other modes omit the sync. writeNextStep takes the disk before other background work can make it seek.
	writeFirstStep
	writeNextStep
)

// write is writeDurably in the given mode. Without a sync, the size that it returns is zero.
func (f *deviceFile) write(offset int64, vectors [][]byte, mode writeMode, isOverwrite bool, owners []*buffer.Buffer) (int64, error) {
	for isSuccessor := mode == writeNextStep; ; isSuccessor = true {
		piece, rest := f.splitVectors(f.class, iosched.Write, vectors)
		o, pieceOffset := f.describeOperation(operationWrite, sumLengths(piece), owners...), offset
		if o.hasSuccessor, o.isSuccessor = len(rest) > 0 || mode != writeDurable, isSuccessor; !o.hasSuccessor {
			o.kind, o.isOverwrite = operationSync, isOverwrite
		}
		fileSize, err := runOperation(context.Background(), f.device, o, func() (int64, error) {
			if err := f.file.WriteAt(pieceOffset, piece...); err != nil || o.kind != operationSync {
				return 0, err
			}
			if err := f.file.Sync(); err != nil {
				return 0, err
			}
			return f.file.GetSize()
		})
		if err != nil || len(rest) == 0 {
			return fileSize, err
		}
		vectors, offset = rest, offset+o.size
	}
}

// writeBufferDurably writes data, including its padding, and syncs the file.
func (f *deviceFile) writeBufferDurably(offset int64, data *buffer.Buffer) error {
	_, err := f.writeDurably(offset, [][]byte{data.AlignedBytes()}, false, data)
	return err
}

// splitVectors splits off the vectors of one operation. The transfer of a client is not split.
func (f *deviceFile) splitVectors(class Class, kind iosched.Kind, vectors [][]byte) (piece, rest [][]byte) {
	if class == ClassClient {
		return vectors, nil
	}
	size := int(f.device.admission.getPieceSize(kind))
	for index, vector := range vectors {
		if len(vector) > size {
			return append(vectors[:index:index], vector[:size]), append([][]byte{vector[size:]}, vectors[index+1:]...)
		}
		size -= len(vector)
	}
	return vectors, nil
}

func sumLengths(vectors [][]byte) (size int64) {
	for _, vector := range vectors {
		size += int64(len(vector))
	}
	return size
}

func (f *deviceFile) sync() error {
	return f.device.runAction(context.Background(), f.describeOperation(operationSync, 0), f.file.Sync)
}

func (f *deviceFile) allocate(offset, length int64) error {
	return f.device.runAction(context.Background(), f.describeOperation(operationAlter, 0),
		func() error { return f.file.Allocate(offset, length) })
}

func (f *deviceFile) truncate(size int64) error {
	return f.device.runAction(context.Background(), f.describeOperation(operationAlter, 0),
		func() error { return f.file.Truncate(size) })
}

func (f *deviceFile) punchHole(offset, length int64) error {
	return f.device.runAction(context.Background(), f.describeOperation(operationFree, 0),
		func() error { return f.file.PunchHole(offset, length) })
}

func (f *deviceFile) runQuery(call func() (int64, error)) (int64, error) {
	return runOperation(context.Background(), f.device, f.describeOperation(operationInspect, 0), call)
}

func (f *deviceFile) findData(offset int64) (int64, error) {
	return f.runQuery(func() (int64, error) { return f.file.FindData(offset) })
}

func (f *deviceFile) findHole(offset int64) (int64, error) {
	return f.runQuery(func() (int64, error) { return f.file.FindHole(offset) })
}

func (f *deviceFile) getSize() (int64, error) { return f.runQuery(f.file.GetSize) }
