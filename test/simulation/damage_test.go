package simulation

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/buffer"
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
	// isSilent means that only a read or the scrub finds the damage.
	isSilent bool
}

// beginDamage reports whether the target may lose data now. It may change the target to the damaged machine.
func (f *fault) beginDamage(isSilent bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.damage.host != nil {
		f.target = f.damage.host
	}
	if f.target.isRetired.Load() {
		return false
	}
	f.damage = damageRecord{host: f.target, time: time.Now(), isSilent: isSilent || f.damage.isSilent}
	return true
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
		if damage.host == nil || time.Since(damage.time) < receiptLifetime {
			continue
		}
		if status, err := r.cluster.GetStatus(ctx); err != nil || !isSettled(status) || r.cluster.Verify(ctx) != nil {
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
	case 1:
		image.Bodies = nil
	}
	if f.random.IntN(2) == 0 {
		f.target.CutPower(0)
	}
	f.target.RestoreImage(image)
}

func (f *fault) wipeDisks() {
	if f.beginDamage(false) {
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
	if !f.beginDamage(true) {
		return
	}
	if image, isCaptured := images[f.target]; isCaptured {
		f.restoreVolumes(image)
	}
}

// damageSegments corrupts, truncates or deletes body files under the running node.
func (f *fault) damageSegments() {
	if !f.beginDamage(true) {
		return
	}
	bodies := f.target.GetDisks().Bodies
	if f.random.IntN(8) == 0 {
		f.cluster.Logf("delete the first body directory of %s", f.target)
		bodies.DeleteAll(simcluster.GetBodyDirectory(0))
	}
	for _, path := range bodies.ListFiles(".segment") {
		const usedBytes = 64 * buffer.Alignment
		switch f.random.IntN(6) {
		case 0:
			f.cluster.Logf("delete %s of %s", path, f.target)
			bodies.DeleteAll(path)
		case 1:
			size := f.random.Int64N(usedBytes)
			f.cluster.Logf("truncate %s of %s to %d bytes", path, f.target, size)
			bodies.TruncateFile(path, size)
		case 2, 3, 4:
			f.cluster.Logf("corrupt %s of %s", path, f.target)
			for range 16 {
				bodies.CorruptByte(path, f.random.Int64N(usedBytes))
			}
		}
	}
}
