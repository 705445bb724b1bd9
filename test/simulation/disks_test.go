package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// hangDetectionTime exceeds the time after which a node takes a hung disk out of service.
	hangDetectionTime = 35 * time.Second
	reattachTimeout   = time.Minute
)

// impairBodyDisks applies injector to one body disk of the target, or to all, while during runs.
// It then waits for the disks, which must return to service without a restart.
func (f *fault) impairBodyDisks(injector disktest.Injector, during func()) {
	defer increment(&f.target.bodyFaultCount)()
	prefix := choose(f.random, simcluster.GetBodyDirectory(0), "/")
	remove := f.target.addInjector(func(volume simcluster.Volume, operation disktest.Operation, path string) error {
		if volume != simcluster.VolumeBodies || !strings.HasPrefix(path, prefix) {
			return nil
		}
		return injector(operation, path)
	})
	during()
	remove()
	f.waitForBodyDisks()
}

func (f *fault) waitForBodyDisks() {
	ctx, cancel := context.WithTimeout(f.run.ctx, reattachTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, restartInterval, func() bool {
		n := f.target.GetNode()
		return n != nil && !slices.ContainsFunc(n.Bodies.ListDisks(), func(status chunkstore.DiskStatus) bool {
			return status.State == chunkstore.DiskFailed
		})
	})
}

// waitForAllDisks is needed because a node with two disks heals although one of them stays out of service.
func (r *run) waitForAllDisks() (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, reattachTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, restartInterval, func() bool {
		err = nil
		for _, h := range r.listHosts() {
			if n := h.GetNode(); n != nil {
				for _, status := range n.Bodies.ListDisks() {
					if status.State == chunkstore.DiskFailed {
						err = fmt.Errorf("a disk of %s is out of service: %s", h, status.Error)
					}
				}
			}
		}
		return err == nil
	})
	return err
}

func (f *fault) makeBodyDiskReadOnly() { f.impairBodyDisks(disktest.RefuseWrites("/"), f.wait) }

func (f *fault) exhaustFileDescriptors() {
	f.impairBodyDisks(func(operation disktest.Operation, _ string) error {
		if operation == disktest.OpInspect || operation == disktest.OpOpenWritable {
			return syscall.EMFILE
		}
		return nil
	}, f.wait)
}

func (f *fault) bootWithoutBodyDisk() {
	f.impairBodyDisks(func(disktest.Operation, string) error { return disk.ErrNotMounted }, func() {
		f.target.CutPower(choose(f.random, 0, 50))
		f.wait()
	})
}

// hangBodyDisk blocks all operations or those of one kind. They take effect when it ends, except that the reads may
// then fail, as at a bad sector. The process may be stopped meanwhile.
func (f *fault) hangBodyDisk() {
	released := make(chan struct{})
	kind, isTotal := choose(f.random, disktest.OpRead, disktest.OpWrite, disktest.OpSync), f.random.IntN(2) == 0
	hangTime, shouldStop := choose(f.random, 0, hangDetectionTime), f.random.IntN(3) == 0
	failsReads := f.random.IntN(2) == 0 && f.beginVolumeDamage(simcluster.VolumeBodies)
	f.impairBodyDisks(func(operation disktest.Operation, _ string) error {
		if isTotal || operation == kind {
			if <-released; failsReads && operation == disktest.OpRead {
				return disktest.ErrInjected
			}
		}
		return nil
	}, func() {
		f.wait()
		time.AfterFunc(hangTime, func() { close(released) })
		if shouldStop {
			f.target.Stop()
		}
		<-released
	})
}

// mountForeignDisk mounts a copy of another node's body disk, with or without its label, over that of the target.
// The target must not modify it, whether it keeps running or starts.
func (f *fault) mountForeignDisk() {
	directory, other := simcluster.GetBodyDirectory(0), choose(f.random, f.listHosts()...)
	foreign, labelPath := other.GetDisks().Bodies.Clone(), directory+"/kavrel-disk.json"
	if other.Name == f.target.Name || len(foreign.ListFiles(labelPath)) == 0 {
		return
	}
	namesOwner := func(path string) bool { return strings.HasPrefix(path, directory) && strings.Contains(path, "-") }
	if slices.ContainsFunc(foreign.ListFiles(".segment"), namesOwner) && f.random.IntN(2) == 0 {
		foreign.DeleteAll(labelPath)
	}
	foreign.SetInjector(func(operation disktest.Operation, path string) error {
		if operation == disktest.OpWrite || operation == disktest.OpOpenWritable {
			f.fail("%s modified %s on the disk of %s", f.target, path, other)
		}
		return nil
	})
	defer increment(&f.target.bodyFaultCount)()
	f.target.hadForeignDisk.Store(true)
	if f.random.IntN(3) == 0 {
		f.target.Kill()
	}
	bodies := f.target.GetDisks().Bodies
	bodies.Mount(directory, foreign)
	f.wait()
	bodies.Mount(directory, nil)
	f.waitForBodyDisks()
}
