package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// loseHoles drops the punches of the target, and then restarts it, as after a return to an image without them.
func (f *fault) loseHoles() {
	bodies := f.target.GetDisks().Bodies
	bodies.SetIgnoresPunches(true)
	f.wait()
	bodies.SetIgnoresPunches(false)
	f.drawCrash()(f.target)
}

// waitForFreedRanges requires that the sealed segments of each undamaged node hold no data of deleted bodies.
func (r *run) waitForFreedRanges() (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	simcluster.WaitUntil(ctx, 5*time.Second, func() bool {
		err = nil
		for _, h := range r.listHosts() {
			err = errors.Join(err, h.findDeadRanges())
		}
		return err == nil
	})
	return err
}

func (h *host) findDeadRanges() error {
	h.mutex.Lock()
	hadRot := len(h.damagedRanges) > 0
	h.mutex.Unlock()
	n := h.GetNode()
	if n == nil || hadRot || h.hadMetadataDamage.Load() {
		return nil
	}
	// Each body may keep its own header, and that of a deleted body which has not yet made an audit due.
	maxBytesBySuffix := map[string]int64{}
	err := metastore.ScanPrefix(n.Metadata, []byte{byte(metastore.SpaceBodyIndex)}, func(_, value []byte) error {
		entry, err := chunkstore.ParseIndexValue(value)
		suffix, start, end := entry.GetLocation()
		maxBytesBySuffix[suffix] += end - start + 2*buffer.Alignment
		return err
	})
	bodies := h.GetDisks().Bodies.Clone()
	for suffix, maxBytes := range maxBytesBySuffix {
		for _, path := range bodies.ListFiles(suffix) {
			err = errors.Join(err, checkSegmentSpace(bodies, path, maxBytes))
		}
	}
	return err
}

func checkSegmentSpace(bodies *disktest.FileSystem, path string, maxBytes int64) error {
	size, err := bodies.GetSize(path)
	if isSealed := size/buffer.Alignment%2 == 1; err != nil || !isSealed {
		return err
	}
	maxFooterBytes := size/63 + 2*buffer.Alignment
	if usedBytes := bodies.GetUsedBytes(path); usedBytes > maxBytes+maxFooterBytes {
		return fmt.Errorf("%s occupies %d bytes, expected at most %d", path, usedBytes, maxBytes+maxFooterBytes)
	}
	return nil
}
