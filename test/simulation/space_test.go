package simulation

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/storage/freespace"
)

// writeResumptionDelay is the bound of docs/storage.md.
const writeResumptionDelay = 4 * time.Second

// fillMetadataVolumes lets another program fill the volume of the target or of every machine, and their body
// volumes too in half of the cases. A machine may then have to start on its full volume.
func (f *fault) fillMetadataVolumes() {
	hosts, areBodiesIncluded := choose(f.random, []*host{f.target}, f.listHosts()), f.random.IntN(2) == 0
	var fills sync.WaitGroup
	defer fills.Wait()
	// The fault lasts until the nodes have measured their volumes again and their reports have expired.
	defer time.Sleep(writeResumptionDelay)
	for _, h := range hosts {
		h.FillMetadataVolume(choose[int64](f.random, 0, 0, 10<<10, -freespace.BallastFileBytes, -2*freespace.BallastFileBytes))
		defer h.ClearMetadataVolume()
		if areBodiesIncluded {
			fills.Go((&fault{run: f.run, ctx: f.ctx, target: h}).fillDisk)
		}
		if f.random.IntN(3) == 0 {
			f.drawCrash()(h)
		}
	}
	f.wait()
}
