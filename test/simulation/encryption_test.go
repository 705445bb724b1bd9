package simulation

import (
	"sync"

	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// encryptionRatio is that of upgradeRatio, so that no schedule with an upgrade has keys.
const encryptionRatio = upgradeRatio

// metadataKeys are shared by all machines, because faults copy disks between them.
var metadataKeys = []cryptfs.Key{cryptfs.Key("first simulated metadata key"), cryptfs.Key("second simulated metadata key")}

// encryptionPlan gives the second machine its key at its second start, and rotates the key at every second start.
type encryptionPlan struct {
	mutex       sync.Mutex
	startCounts map[*simcluster.Machine]int
}

// newEncryptionPlan returns nil for most seeds.
func newEncryptionPlan(seed uint64) *encryptionPlan {
	if seed%encryptionRatio != 1 {
		return nil
	}
	return &encryptionPlan{startCounts: map[*simcluster.Machine]int{}}
}

func (p *encryptionPlan) getNextKeys(machine *simcluster.Machine) []cryptfs.Key {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	startCount := p.startCounts[machine]
	p.startCounts[machine]++
	if startCount == 0 && machine.Index == 1 {
		return nil
	}
	return []cryptfs.Key{metadataKeys[startCount/2%2], metadataKeys[1-startCount/2%2]}
}
