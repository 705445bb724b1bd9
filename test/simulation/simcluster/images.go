package simcluster

import (
	"bytes"

	"github.com/stretchr/testify/assert"
)

// CaptureMemoryImage kills the process and copies the disks and the marker, as a snapshot of a virtual machine whose
// server is not running does. restore kills the process and returns the machine to that state. It is called once.
func (m *Machine) CaptureMemoryImage() (restore func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killLocked()
	disks, runtime, bootCount := m.disks.clone(), cloneFileSystem(m.runtime), m.bootCount
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.killLocked()
		m.cluster.Logf("%s returns to a memory image", m)
		m.disks, m.runtime, m.bootCount = disks, runtime, bootCount
	}
}

// CaptureMarkers copies the files of the runtime directory. restore kills the process and puts the copies in their place.
// The file system has no inodes, so the copies have an invalid inode number instead of that of another file.
func (m *Machine) CaptureMarkers() (restore func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	runtime := cloneFileSystem(m.runtime)
	names, _ := runtime.List(runtimeDirectory) // A rebooted machine has none.
	for _, name := range names {
		content, err := runtime.UnsafeGetFileDataBuffer(runtime.PathJoin(runtimeDirectory, name))
		assert.NoError(m.cluster.t, err)
		_, inodeLine, _ := bytes.Cut(content, []byte("\n"))
		clear(inodeLine)
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.killLocked()
		m.cluster.Logf("%s gets copies of its earlier markers", m)
		m.runtime = runtime
	}
}

// EditDisks kills the process and calls edit before the next one starts. The changes are durable.
func (m *Machine) EditDisks(edit func(Disks)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killLocked()
	edit(m.disks)
	m.disks = m.disks.clone()
}
