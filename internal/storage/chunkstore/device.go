package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/iosched"
)

const (
	// stallTimeout is the age at which a running operation is stalled, so that writes prefer other disks.
	stallTimeout = 500 * time.Millisecond
	// hangTimeout is how long a device may have stalled operations without finishing one of them.
	// An overloaded device keeps finishing them, however long each takes.
	hangTimeout = 30 * time.Second
	// maxAbandonedBytes bounds the memory of the running reads and inspections whose callers have left, and which
	// no caller's budget counts any longer. Each also counts abandonedThreadBytes.
	maxAbandonedBytes    = 16 << 20
	abandonedThreadBytes = 128 << 10
)

var errHung = fmt.Errorf("the disk finished no stalled operation in %s", hangTimeout)

// deviceError distinguishes an error of a body disk from one of the metadata.
type deviceError struct{ error }

func (e deviceError) Unwrap() error { return e.error }

func isDeviceError(err error) bool { return err != nil && errors.As(err, new(deviceError)) }

// isResourceError reports whether err is a limit of the process or the volume, and so no evidence of a bad disk.
func isResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) ||
		errors.Is(err, disk.ErrNoSpace)
}

// isFileDamage reports whether err means that a file is absent or short.
func isFileDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF)
}

// isMediaError reports whether err is an I/O error that the disk returned for one operation.
func isMediaError(err error) bool {
	return isDeviceError(err) && !isResourceError(err) && !isFileDamage(err) && !errors.Is(err, errHung) &&
		!errors.Is(err, disk.ErrNotMounted)
}

// isWriteRefusal reports whether err means that the file system did not attempt a write.
func isWriteRefusal(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)
}

type operationKind uint8

const (
	operationRead operationKind = iota
	// operationInspect opens a file or queries the file system. All later kinds modify the disk.
	operationInspect
	operationWrite
	// operationSync may write before it syncs.
	operationSync
	// operationFree punches a hole or removes a file.
	operationFree
	// operationAlter creates, resizes or renames a file.
	operationAlter
)

// operation describes one call of the file system.
type operation struct {
	class Class
	kind  operationKind
	// size is the number of bytes that are read or written.
	size int64
	// isOverwrite means that the blocks were written and synced before.
	isOverwrite bool
	// hasSuccessor and isSuccessor are those of iosched.Request.
	hasSuccessor, isSuccessor bool
	// opensWritable marks an operationInspect that requires the bound directory.
	opensWritable bool
	// file and directory, which may be nil, and buffers stay referenced until the call returns, even if its caller has left.
	file      *deviceFile
	directory *sharedDirectory
	buffers   []*buffer.Buffer
	// rows are the copies that an operationRead covers.
	rows []indexRow
}

// makeRequest returns nil for the kinds that the kernel usually serves from memory, which are not scheduled.
func (o operation) makeRequest() *iosched.Request {
	request := &iosched.Request{
		Class: o.class, Size: o.size, IOCount: int((o.size + iosched.MaxPieceSize - 1) / iosched.MaxPieceSize),
		IsOverwrite: o.isOverwrite, HasSuccessor: o.hasSuccessor, IsSuccessor: o.isSuccessor,
	}
	switch o.kind {
	case operationRead:
		request.Kind = iosched.Read
	case operationWrite:
		request.Kind = iosched.Write
	case operationSync:
		request.Kind = iosched.DurableWrite
		// A sync writes the inode and flushes. After new blocks it also writes the extent tree or the journal.
		if request.IOCount += 2; !o.isOverwrite {
			request.IOCount++
		}
	case operationFree:
		request.Kind, request.IOCount = iosched.Free, 1
	default:
		return nil
	}
	return request
}

// device is the only user of the file system of one body directory. Every call passes through runOperation.
type device struct {
	fileSystem disk.FileSystem
	directory  string
	metrics    *metrics
	admission  admission
	detached   *detachedCalls
	workers    *async.Pool
	lateErrors lateErrors

	mutex sync.Mutex
	// bound is nil while the disk is drained or out of service. directoryID outlasts it.
	bound       *sharedDirectory
	directoryID disk.DirectoryID
	running     map[*runningOperation]struct{}
	// stalledCount is written under mutex.
	stalledCount atomic.Int32
	// hangTimer is set while stalledCount is positive.
	hangTimer *time.Timer
	// hung is closed while isHung is true, which lasts until every running call has returned or is detached.
	hung                         chan struct{}
	isHung, isProbing, isClosing bool
	abandonedBytes               int
	// readsResumed is nil unless abandonedBytes has reached maxAbandonedBytes. It is closed when that ends.
	readsResumed chan struct{}
	// writeError is the first I/O error of an operation that modifies the disk.
	writeError error
}

func newDevice(e *environment, directory string) *device {
	return &device{
		fileSystem: e.config.FileSystem, directory: directory, metrics: e.metrics, detached: &e.detached, workers: &e.workers,
		running: map[*runningOperation]struct{}{}, hung: make(chan struct{}),
	}
}

// runningOperation is an admitted operation. Its flags are guarded by device.mutex.
type runningOperation struct {
	operation
	// request is nil unless the operation is scheduled.
	request               *iosched.Request
	hung                  <-chan struct{}
	stallTimer            *time.Timer
	isStalled, isFinished bool
	abandonedBytes        int
}

// runOperation admits o and runs call on another goroutine, because a system call cannot be interrupted.
// It returns without the result if ctx ends or the device hangs. The call may then still take effect.
func runOperation[Value any](ctx context.Context, d *device, o operation, call func() (Value, error)) (value Value, err error) {
	running, err := d.admit(ctx, o)
	if err != nil {
		return value, err
	}
	var result struct {
		value Value
		err   error
	}
	done := make(chan struct{})
	d.workers.Go(func() {
		if result.value, result.err = call(); result.err != nil {
			result.err = deviceError{result.err}
		}
		d.finishCall(running, result.err)
		close(done)
	})
	select {
	case <-done:
		return result.value, result.err
	case <-running.hung:
		err = deviceError{errHung}
	case <-ctx.Done():
		d.markAbandoned(running)
		err = ctx.Err()
	}
	if rows := o.rows; len(rows) > 0 {
		go func() {
			<-done
			d.lateErrors.record(rows, result.err)
		}()
	}
	return value, err
}

func (d *device) markAbandoned(running *runningOperation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if running.isFinished || running.kind > operationInspect {
		return
	}
	running.abandonedBytes = abandonedThreadBytes
	for _, data := range running.buffers {
		running.abandonedBytes += len(data.Bytes())
	}
	d.addAbandonedBytes(running.abandonedBytes)
}

// addAbandonedBytes requires d.mutex.
func (d *device) addAbandonedBytes(byteCount int) {
	d.abandonedBytes += byteCount
	if isFull := d.abandonedBytes >= maxAbandonedBytes; isFull && d.readsResumed == nil {
		d.readsResumed = make(chan struct{})
	} else if !isFull && d.readsResumed != nil {
		close(d.readsResumed)
		d.readsResumed = nil
	}
}

// runAction is runOperation for a call that returns no value.
func (d *device) runAction(ctx context.Context, o operation, call func() error) error {
	_, err := runOperation(ctx, d, o, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// admit waits until the scheduler starts o.
func (d *device) admit(ctx context.Context, o operation) (*runningOperation, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	hung, readsResumed := d.hung, d.readsResumed
	d.mutex.Unlock()
	if readsResumed != nil && o.kind <= operationInspect {
		select {
		case <-readsResumed:
		case <-hung:
			return nil, deviceError{errHung}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	request := o.makeRequest()
	if request != nil {
		if err := d.admission.waitForDispatch(ctx, request, hung); err != nil {
			return nil, err
		}
	}
	if running := d.beginCall(o, request); running != nil {
		return running, nil
	}
	if request != nil {
		d.admission.cancelRequest(request)
	}
	return nil, deviceError{errHung}
}

// beginCall returns nil if the device hangs.
func (d *device) beginCall(o operation, request *iosched.Request) *runningOperation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isHung {
		return nil
	}
	if o.directory != nil {
		o.directory.referenceCount.Add(1)
	}
	if o.file != nil {
		o.file.retain()
	}
	for _, data := range o.buffers {
		data.Retain()
	}
	running := &runningOperation{operation: o, request: request, hung: d.hung}
	d.running[running] = struct{}{}
	running.stallTimer = time.AfterFunc(stallTimeout, func() { d.markStalled(running) })
	return running
}

func (d *device) finishCall(running *runningOperation, err error) {
	buffer.ReleaseAll(running.buffers)
	if running.file != nil {
		running.file.release()
	}
	running.directory.release()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if running.isFinished {
		d.detached.disks.Delete(running)
	} else {
		d.endCall(running, err)
	}
}

// endCall removes running from the state of the device. It requires d.mutex.
func (d *device) endCall(running *runningOperation, err error) {
	running.stallTimer.Stop()
	if running.request != nil && err == nil {
		d.admission.finishRequest(running.request)
	} else if running.request != nil {
		d.admission.cancelRequest(running.request)
	}
	if running.kind > operationInspect && d.writeError == nil && isMediaError(err) && !isWriteRefusal(err) {
		d.writeError = err
	}
	d.addAbandonedBytes(-running.abandonedBytes)
	if running.isFinished = true; running.isStalled {
		d.stalledCount.Add(-1)
		d.restartHangTimer()
	}
	if delete(d.running, running); d.isHung && len(d.running) == 0 {
		d.isHung, d.hung = false, make(chan struct{})
	}
}

func (d *device) markStalled(running *runningOperation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if running.isStalled = !running.isFinished; running.isStalled && d.stalledCount.Add(1) == 1 {
		d.restartHangTimer()
	}
}

// restartHangTimer requires d.mutex.
func (d *device) restartHangTimer() {
	if d.hangTimer != nil {
		d.hangTimer.Stop()
		d.hangTimer = nil
	}
	if !d.isStalled() {
		return
	}
	timeout := hangTimeout
	if d.isClosing {
		timeout = 0
	}
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.hangTimer == timer && !d.isHung {
			d.isHung = true
			close(d.hung)
		}
	})
	d.hangTimer = timer
}

func (d *device) isStalled() bool { return d.stalledCount.Load() > 0 }

// beginClose makes a stall count as a hang, so that no caller waits for the disk longer than stallTimeout.
func (d *device) beginClose() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosing = true
	d.restartHangTimer()
}

func (d *device) getWriteError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.writeError
}

// clearWriteError is called when another disk is in the directory.
func (d *device) clearWriteError() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writeError = nil
}
