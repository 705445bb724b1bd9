package simcluster

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// Paths on a machine's disks.
const (
	DataDirectory    = "/data"
	runtimeDirectory = "/run"
)

// GetBodyDirectory returns the path of a machine's body disk at index.
func GetBodyDirectory(index int) string { return fmt.Sprintf("/bodies/%d", index) }

// Disks are the persistent file systems of a machine.
type Disks struct {
	// Metadata holds DataDirectory, and Bodies every body directory.
	Metadata *vfs.MemFS
	Bodies   *disktest.FileSystem
	// birthTime is that of every file of Metadata.
	birthTime time.Time
}

// CopyFiles returns d as a tool such as cp or tar restores it. Without it, an image is a snapshot of the volumes.
func (d Disks) CopyFiles() Disks {
	d.birthTime = time.Unix(0, rand.Int64())
	return d
}

// NewDisks returns empty disks.
func NewDisks() Disks { return Disks{Metadata: vfs.NewCrashableMem(), Bodies: disktest.New()} }

// clone returns a durable copy of everything that was written.
func (d Disks) clone() Disks {
	return Disks{Metadata: cloneFileSystem(d.Metadata), Bodies: d.Bodies.Clone(), birthTime: d.birthTime}
}

// cloneAfterPowerLoss returns a copy in which each unsynced block and directory entry survives with
// probability unsyncedPercent/100.
func (d Disks) cloneAfterPowerLoss(seed uint64, unsyncedPercent int) Disks {
	return Disks{
		Metadata:  d.Metadata.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))}),
		Bodies:    d.Bodies.CrashClone(seed, unsyncedPercent),
		birthTime: d.birthTime,
	}
}

// cloneFileSystem differs from CrashClone in that an unsynced removal stays in effect.
func cloneFileSystem(source *vfs.MemFS) *vfs.MemFS {
	clone := vfs.NewCrashableMem()
	if _, err := vfs.Clone(source, clone, "/", "/", vfs.CloneSync); err != nil {
		panic(fmt.Errorf("clone an in-memory file system: %w", err))
	}
	return clone
}
