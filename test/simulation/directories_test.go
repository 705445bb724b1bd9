package simulation

import (
	"strings"
	"time"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// holderReplacementTime covers the detection of a silent copy, and the restart with which the original replaces it.
const holderReplacementTime = 5 * time.Second

// runCopyOfNode starts a copy of the target's disks on another machine, while the target runs, is isolated or is down.
// The copy is then destroyed, so the target continues without the writes that the copy has acknowledged.
func (f *fault) runCopyOfNode() {
	if !f.beginDamage() {
		return
	}
	original := f.target
	defer f.holdDamage()()
	copied := f.createMachine()
	if copied == nil {
		return
	}
	original.hadCopy.Store(true)
	defer increment(&original.copyCount)()
	resumeOriginal := func() {}
	switch f.random.IntN(3) {
	case 0:
		resumeOriginal = increment(&original.downCount)
		original.Stop()
	case 1:
		resumeOriginal = f.block(f.isTargetLink)
	}
	f.overrides.nodeNames.Store(copied, original.Name)
	f.cluster.Logf("%s is a copy of %s", copied, original)
	image := original.CaptureImage()
	copied.RestoreImage(choose(f.random, image, image.CopyFiles()))
	// A failed start is also the exit error.
	_ = copied.Start()
	f.sleepHalfOfRemainingTime()
	restartLagging := f.killOtherHost()
	f.sleepHalfOfRemainingTime()
	defer f.killOtherHost()()
	if f.random.IntN(2) == 0 {
		copied.CutPower(0)
	}
	resumeOriginal()
	restartLagging()
	f.wait()
	if err := copied.GetExitError(); err != nil && !original.isExpectedExit(err) {
		f.fail("%v", err)
	}
	copied.CutPower(0)
	time.Sleep(holderReplacementTime)
}

// startWithEmptyDirectory runs the target with an empty data directory, and then with its own again.
func (f *fault) startWithEmptyDirectory() {
	if !f.beginDamage() {
		return
	}
	defer f.holdDamage()()
	choose(f.random, f.target.Stop, f.target.Kill)()
	image, empty := f.target.CaptureImage(), simcluster.NewDisks()
	if areBodiesShared := f.random.IntN(2) == 0; areBodiesShared {
		image.Bodies, empty.Bodies = nil, nil
	}
	f.target.RestoreImage(empty)
	f.wait()
	f.target.hasOldIndex.Store(true)
	f.target.RestoreImage(image)
}

// startWithForeignDirectory starts a new machine with a copy of the target's disks under another name, and requires a refusal.
func (f *fault) startWithForeignDirectory() {
	n := f.target.getInspectableNode()
	if n == nil {
		return
	}
	machine := f.createMachine()
	if machine == nil {
		return
	}
	machine.RestoreImage(f.target.CaptureImage())
	if err := machine.Start(); err == nil || !strings.Contains(err.Error(), "belongs to node") {
		f.fail("the start of %s with the disks of %s returned %v, expected a refusal", machine, f.target, err)
	}
}
