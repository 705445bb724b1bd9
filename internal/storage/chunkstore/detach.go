package chunkstore

import "sync"

// detachedCalls holds the calls that hung disks have not finished, and whose devices have gone on to other directories.
// Such a call can reach only its own directory.
type detachedCalls struct {
	// disks maps each *runningOperation to its DiskID.
	disks sync.Map
}

// checkDisk refuses a disk that such a call may still modify, in whichever directory it has returned.
func (c *detachedCalls) checkDisk(id DiskID) error {
	for _, hungDisk := range c.disks.Range {
		if hungDisk == id {
			return deviceError{errHung}
		}
	}
	return nil
}

// probeIfHung makes a hung device usable again if its path names another directory than the one whose calls hang.
// It does not wait. The probe may hang too, so only one runs at a time.
func (d *device) probeIfHung(hungDisk DiskID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isHung || d.isProbing {
		return
	}
	d.isProbing = true
	hung := d.hung
	go func() {
		id, err := d.fileSystem.GetDirectoryID(d.directory)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.isProbing = false; err != nil || id == d.directoryID || d.hung != hung || d.isClosing {
			return
		}
		d.directoryID = id
		for running := range d.running {
			if running.kind > operationInspect {
				d.detached.disks.Store(running, hungDisk)
			}
			d.endCall(running, errHung)
		}
	}()
}
