package simulation

import (
	"context"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// receiptLifetime exceeds the time between a receipt and the commit of its reference in this workload.
	// A disk that is lost in between has lost a copy of a chunk that no status can show yet.
	receiptLifetime     = requestTimeout + time.Second
	damageCheckInterval = 2 * time.Second
)

// damageRecord limits the destruction of data to one machine until the cluster has healed.
type damageRecord struct {
	host *host
	time time.Time
}

// beginDamage reports whether the target may lose data now. It may change the target to the damaged machine.
func (f *fault) beginDamage() bool { return f.beginVolumeDamage(simcluster.VolumeMetadata) }

func (f *fault) beginVolumeDamage(volume simcluster.Volume) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.damage.host != nil {
		f.target = f.damage.host
	}
	if f.target.isRetired.Load() {
		return false
	}
	if volume == simcluster.VolumeMetadata {
		f.target.hadMetadataDamage.Store(true)
	}
	f.damage = damageRecord{host: f.target, time: time.Now()}
	return true
}

// holdDamage keeps the damage record of the target until release is called.
func (f *fault) holdDamage() (release func()) {
	decrement := increment(&f.target.bodyFaultCount)
	return func() {
		f.beginDamage()
		decrement()
	}
}

func (r *run) getDamage() damageRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damage
}

// watchDamage clears the damage record once every copy has been read and found good.
func (r *run) watchDamage(ctx context.Context) {
	for async.Sleep(ctx, damageCheckInterval) {
		damage := r.getDamage()
		if damage.host == nil || time.Since(damage.time) < receiptLifetime || damage.host.bodyFaultCount.Load() > 0 {
			continue
		}
		if status, err := r.cluster.GetStatus(ctx); err != nil || !isSettled(status) || r.cluster.Verify(ctx) != nil || damage.host.hasDamagedTable() {
			continue
		}
		r.mutex.Lock()
		if r.damage == damage {
			r.damage = damageRecord{}
			r.cluster.Logf("the damage of %s has healed", damage.host)
		}
		r.mutex.Unlock()
	}
}

func isSettled(status *adminapi.Status) bool {
	return status.IsHealed && status.IsMapCurrent && status.MovingShardCount == 0 && !status.Control.IsMoving
}

// restoreVolumes replaces both volumes of the target, or one of them, and may also remove the marker.
func (f *fault) restoreVolumes(image simcluster.Disks) {
	switch f.random.IntN(4) {
	case 0:
		image.Metadata = nil
		f.target.recordReplacedBodies()
	case 1:
		image.Bodies = nil
	}
	if f.random.IntN(2) == 0 {
		f.target.CutPower(0)
	}
	f.target.RestoreImage(choose(f.random, image, image.CopyFiles()))
}

func (f *fault) wipeDisks() {
	if f.beginDamage() {
		defer increment(&f.target.downCount)()
		f.restoreVolumes(simcluster.NewDisks())
		f.wait()
	}
}

func (f *fault) rollBackDisks() {
	images := map[*host]simcluster.Disks{}
	for _, h := range f.listHosts() {
		images[h] = h.CaptureImage()
	}
	f.wait()
	if !f.beginDamage() {
		return
	}
	if image, isCaptured := images[f.target]; isCaptured {
		f.target.hasOldIndex.Store(true)
		f.restoreVolumes(image)
	}
}

// rollBackWhileHostLags leaves acknowledged writes on a single node, and then forces an election.
func (f *fault) rollBackWhileHostLags() {
	lagging := choose(f.random, f.listHosts()...)
	defer f.block(func(from, to int) bool { return from == lagging.Index || to == lagging.Index })()
	f.rollBackDisks()
	for _, h := range f.listHosts() {
		f.drawCrash()(h)
	}
}

// failBodyReads counts as damage, because an unreadable body leaves the index until it is repaired or read again.
func (f *fault) failBodyReads() {
	if !f.beginVolumeDamage(simcluster.VolumeBodies) {
		return
	}
	defer increment(&f.target.bodyFaultCount)()
	remove := f.target.addInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
		if volume == simcluster.VolumeBodies && operation == disktest.OpRead && rand.N(2) == 0 {
			return disktest.ErrInjected
		}
		return nil
	})
	f.wait()
	remove()
	if f.random.IntN(2) == 0 {
		f.target.Kill()
	}
	f.waitForBodyDisks()
}

// damageMetadata damages a write-ahead log or a manifest.
func (f *fault) damageMetadata() { f.damageMetadataFile(regexp.MustCompile(`\.log$|^MANIFEST`)) }

// damageMetadataFile crashes the target, and corrupts, zeroes or deletes a file whose name matches pattern.
func (f *fault) damageMetadataFile(pattern *regexp.Regexp) {
	if !f.beginDamage() {
		return
	}
	f.drawCrash()(f.target)
	image := f.target.CaptureImage()
	image.Bodies = nil
	paths := listMetadataFiles(image.Metadata, pattern)
	if len(paths) == 0 {
		return
	}
	path := choose(f.random, paths...)
	content, err := image.Metadata.UnsafeGetFileDataBuffer(path)
	// The header of an encrypted file is redundant and mostly padding, so no node would have to find its damage.
	if content = content[len(content)-len(readContent(image.Metadata, path)):]; err != nil || len(content) == 0 {
		return
	}
	offset, variant := f.random.IntN(len(content)), choose(f.random, "corrupt", "zero the tail of", "delete")
	f.cluster.Logf("%s %s of %s, offset %d of %d", variant, path, f.target, offset, len(content))
	switch variant {
	case "corrupt":
		content[offset] ^= 0xff
	case "delete":
		assert.NoError(f.t, image.Metadata.Remove(path))
	default:
		clear(content[offset:])
	}
	if strings.HasSuffix(path, ".sst") && variant != "delete" {
		f.target.recordDamagedTable(path, readContent(image.Metadata, path))
	}
	f.target.hasOldIndex.Store(true)
	f.target.RestoreImage(image)
}

// damageSegments corrupts, truncates or deletes body files under the running node.
func (f *fault) damageSegments() {
	if !f.beginVolumeDamage(simcluster.VolumeBodies) {
		return
	}
	bodies := f.target.GetDisks().Bodies
	if f.random.IntN(8) == 0 {
		f.cluster.Logf("delete the first body directory of %s", f.target)
		for _, path := range bodies.ListFiles(".segment") {
			if strings.HasPrefix(path, simcluster.GetBodyDirectory(0)) {
				f.target.recordDamagedRange(path, 0, endOfFile)
			}
		}
		bodies.DeleteAll(simcluster.GetBodyDirectory(0))
	}
	for _, path := range bodies.ListFiles(".segment") {
		const usedBytes = 64 * buffer.Alignment
		switch f.random.IntN(6) {
		case 0:
			f.cluster.Logf("delete %s of %s", path, f.target)
			bodies.DeleteAll(path)
			f.target.recordDamagedRange(path, 0, endOfFile)
		case 1:
			size := f.random.Int64N(usedBytes)
			f.cluster.Logf("truncate %s of %s to %d bytes", path, f.target, size)
			bodies.TruncateFile(path, size)
			f.target.recordDamagedRange(path, size, endOfFile)
		case 2, 3, 4:
			f.cluster.Logf("corrupt %s of %s", path, f.target)
			for range 16 {
				if offset := f.random.Int64N(usedBytes); bodies.CorruptByte(path, offset) {
					f.target.recordDamagedRange(path, offset, offset+1)
				}
			}
		}
	}
}

// damageSegmentsBeforeMove makes new replicas find rotted bodies on their disk, while another node gives up its copies.
func (f *fault) damageSegmentsBeforeMove() {
	if f.damageSegments(); f.beginDamage() {
		f.target.WipeMetadata()
		f.target = choose(f.random, f.listHosts()...)
		f.drainNode()
	}
}
