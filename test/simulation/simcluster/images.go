package simcluster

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
