package simulation

import (
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// sleepHalfOfRemainingTime divides a fault into phases.
func (f *fault) sleepHalfOfRemainingTime() {
	deadline, _ := f.ctx.Deadline()
	async.Sleep(f.ctx, time.Until(deadline)/2)
}

// killOtherHost keeps a machine other than the target down until restart is called.
func (f *fault) killOtherHost() (restart func()) {
	other := choose(f.random, slices.DeleteFunc(slices.Clone(f.listHosts()), func(h *host) bool { return h == f.target })...)
	restart = increment(&other.downCount)
	other.Kill()
	return restart
}

// rebootCleanly stops the target, usually while another machine is down, and starts it without its marker.
func (f *fault) rebootCleanly() {
	if f.random.IntN(4) > 0 {
		defer f.killOtherHost()()
	}
	restart := increment(&f.target.downCount)
	f.target.Stop()
	choose(f.random, func() { f.target.CutPower(0) }, f.target.SwapRuntimeDirectory)()
	f.sleepHalfOfRemainingTime()
	restart()
	f.wait()
}

// rollBackToOldMarker runs the target with another runtime directory, and then restores the disks that the marker
// in the first one matches.
func (f *fault) rollBackToOldMarker() {
	if !f.beginDamage() {
		return
	}
	restart := increment(&f.target.downCount)
	choose(f.random, f.target.Stop, f.target.Kill)()
	image := f.target.CaptureImage()
	f.target.SwapRuntimeDirectory()
	restart()
	f.rollBackAfterLaggingWrites(image, f.target.SwapRuntimeDirectory)
}

// rollBackWithMarker restores the disks together with a copy of the marker that matched them.
func (f *fault) rollBackWithMarker() {
	if f.beginDamage() {
		choose(f.random, f.target.Stop, f.target.Kill, func() {})()
		f.rollBackAfterLaggingWrites(f.target.CaptureImage(), f.target.CaptureMarkers())
	}
}

// rollBackToCleanStop restores disks whose tokens an earlier start has used.
func (f *fault) rollBackToCleanStop() {
	if !f.beginDamage() {
		return
	}
	target, restartOther, restart := f.target, f.killOtherHost(), increment(&f.target.downCount)
	target.Stop()
	image := target.CaptureImage()
	restart()
	restartOther()
	f.rollBackAfterLaggingWrites(image, func() { target.CutPower(0) })
}

// rollBackAfterLaggingWrites lets the target acknowledge writes that one machine misses. It then restores image
// while a machine that may have the only other copy is down.
func (f *fault) rollBackAfterLaggingWrites(image simcluster.Disks, changeMarker func()) {
	target := f.target
	f.sleepHalfOfRemainingTime()
	restartLagging := f.killOtherHost()
	f.sleepHalfOfRemainingTime()
	defer f.killOtherHost()()
	if f.beginDamage() && f.target == target {
		restart := increment(&target.downCount)
		changeMarker()
		target.hasOldIndex.Store(true)
		target.RestoreImage(image)
		restart()
	}
	restartLagging()
	f.wait()
}
