package simulation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	maxMachineCount      = 12
	commandTimeout       = 15 * time.Second
	commandRetryInterval = time.Second
)

// nodeOverrides holds the flags that the operator changes during a run.
type nodeOverrides struct {
	// nodeNames maps each *simcluster.Machine that runs a copy of another one to its node name.
	nodeNames sync.Map
	// addressSource is set once a stable seed is retired. Every --join list then has the current addresses.
	addressSource atomic.Pointer[simcluster.Cluster]
	// hasPreviousRelease makes a node that starts support only the result of getInitialVersion.
	hasPreviousRelease atomic.Bool
	// encryption is nil in a schedule without metadata keys.
	encryption *encryptionPlan
}

func (o *nodeOverrides) configureNode(machine *simcluster.Machine, config *node.Config) {
	if name, isCopy := o.nodeNames.Load(machine); isCopy {
		config.Name, config.Zone = name.(string), name.(string)
	}
	if o.hasPreviousRelease.Load() {
		config.MaxClusterVersion = getInitialVersion(*firstSeed)
	}
	if o.encryption != nil {
		config.MetadataKeys = o.encryption.getNextKeys(machine)
	}
	if source := o.addressSource.Load(); source != nil {
		for index := range config.JoinAddresses {
			config.JoinAddresses[index] = source.GetMachine(index).GetPeerAddress()
		}
	}
}

// runCommand runs an admin operation on a random node.
func runCommand[Input, Output any](ctx context.Context, r *run, operation adminapi.Operation[Input, Output], input Input) (*Output, error) {
	machine, err := r.cluster.SelectRunningMachine()
	if err != nil {
		return nil, err
	}
	return runCommandOn(ctx, r, machine, operation, input)
}

func runCommandOn[Input, Output any](ctx context.Context, r *run, machine *simcluster.Machine, operation adminapi.Operation[Input, Output], input Input) (*Output, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	output, err := simcluster.CallAdmin(ctx, machine, operation, &input)
	if !errors.Is(err, context.Canceled) {
		r.cluster.Logf("%s %+v on %s: %+v, error %v", operation.Path, input, machine, output, err)
	}
	return output, err
}

func (f *fault) addNode() { f.addMachine() }

// createMachine returns a machine without a supervisor, or nil at maxMachineCount.
func (r *run) createMachine() *simcluster.Machine {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.cluster.ListMachines()) >= maxMachineCount {
		return nil
	}
	return r.cluster.AddMachine()
}

func (r *run) addMachine() (isAdded bool) {
	machine := r.createMachine()
	if machine != nil {
		r.addHost(machine)
	}
	return machine != nil
}

// drainNode cancels the drain when the fault ends, unless the node has been removed by then.
func (f *fault) drainNode() {
	// A cancellation would race with the removal in another drain of the same node.
	if f.isDraining.Swap(true) {
		return
	}
	defer f.isDraining.Store(false)
	_, _ = runCommand(f.ctx, f.run, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: f.target.Name, IsSet: true})
	for async.Sleep(f.ctx, commandRetryInterval) {
		progress, err := runCommand(f.ctx, f.run, adminapi.GetDrainProgress, adminapi.NodeRequest{Node: f.target.Name})
		if err == nil && progress.IsDraining && progress.IsSafeToRemove && len(f.listHosts()) > 3 {
			f.retireHost(f.target)
			return
		}
	}
	if f.random.IntN(2) == 0 {
		_, _ = runCommand(f.run.ctx, f.run, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: f.target.Name})
	}
}

// replaceMachine destroys a machine permanently and adds one with another name.
func (f *fault) replaceMachine() {
	if f.beginDamage() && f.addMachine() {
		f.target.isRetired.Store(true)
		f.target.CutPower(0)
		f.wait()
		f.retireHost(f.target)
	}
}

// retireHost does what the documentation asks of an operator whose machine will never return.
// It continues in the background until the node is removed.
func (r *run) retireHost(h *host) {
	h.isRetired.Store(true)
	h.Kill()
	if h.Index < stableSeedCount {
		r.overrides.addressSource.Store(r.cluster)
	}
	r.services.Go(func() {
		for isRunning := true; isRunning; isRunning = async.Sleep(r.ctx, commandRetryInterval) {
			r.cluster.RedirectS3Clients(h.Machine, slices.MaxFunc(r.listHosts(), func(first, second *host) int { return first.Index - second.Index }).Machine)
			if clusterMap := r.cluster.GetMap(); clusterMap != nil && clusterMap.FindNode(h.Name) != nil {
				r.removeNode(h.Name)
			}
		}
	})
}

func (r *run) removeNode(name string) {
	if _, err := runCommand(r.ctx, r, adminapi.RemoveNode, adminapi.RemoveRequest{Node: name}); err != nil {
		_, _ = runCommand(r.ctx, r, adminapi.SkipNode, adminapi.NodeRequest{Node: name})
	}
}

func (f *fault) drainDisk() {
	if f.schedule.cluster.BodyDirectoryCount > 1 {
		_, _ = runCommand(f.ctx, f.run, adminapi.DrainDisk, adminapi.DiskRequest{Node: f.target.Name, Directory: simcluster.GetBodyDirectory(0)})
	}
}
