package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/erasure/holderplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// getDefaultSettings returns the settings of a new cluster.
func getDefaultSettings() cluster.Settings {
	return cluster.Settings{ScrubBytesPerSecond: cluster.DefaultScrubBytesPerSecond, ReplaceAfter: 5 * time.Minute, SpreadAfter: 20 * time.Second}
}

// UpdateSettings stores what modify makes of the newest settings, and returns the result once every live node
// has it. modify runs again after a lost race; its error is returned as it is.
func (c *Client) UpdateSettings(ctx context.Context, modify func(*cluster.Settings) error) (cluster.Settings, error) {
	var settings cluster.Settings
	err := c.compareAndSwap(ctx, func(m *cluster.Map) (*command, error) {
		settings = m.Settings
		if err := modify(&settings); err != nil {
			return nil, err
		}
		return &command{SetSettings: &settingsChange{Expected: m.Settings, Next: settings}}, nil
	})
	return settings, err
}

// PreviewDrain returns the moves that DrainNode would cause, or the error with which it would be refused.
func (c *Client) PreviewDrain(ctx context.Context, name string) ([]placement.Transfer, error) {
	m, err := c.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	node, refused := findNode(m, name)
	if refused == nil {
		refused = checkDrain(m, node)
	}
	if refused != nil {
		return nil, refused
	}
	usages := c.fetchUsages(ctx, m, callTimeout)
	fragmentErr := holderplan.CheckDrainSpace(m, listHolderSets(m, usages), node.ID, listFreeBytes(usages, true))
	if err := cmp.Or(placement.CheckDrainSpace(m, node.ID, usages), fragmentErr); err != nil {
		return nil, newRefusal(ErrUnsafe, "drain %q: %v", name, err)
	}
	return placement.PreviewDrain(m, node.ID, usages), nil
}

// DrainNode starts to move all replicas off a node; placement.GetDrainProgress tells when it is safe to remove.
// It returns ErrNoSuchNode, or ErrUnsafe if too few nodes or zones, or too little space, would remain.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	if _, err := c.PreviewDrain(ctx, name); err != nil {
		return err
	}
	return c.execute(ctx, &command{SetDraining: &nodeFlag{Name: name, IsSet: true}})
}

// CancelDrain makes a draining node active again and reverts its moves in progress.
func (c *Client) CancelDrain(ctx context.Context, name string) error {
	return c.execute(ctx, &command{SetDraining: &nodeFlag{Name: name}})
}

// SetMaintenance sets whether a node may stay down beyond Settings.ReplaceAfter without losing its replicas.
func (c *Client) SetMaintenance(ctx context.Context, name string, isInMaintenance bool) error {
	return c.execute(ctx, &command{SetMaintenance: &nodeFlag{Name: name, IsSet: isInMaintenance}})
}

// RemoveNode marks a node as gone permanently. Unless isForced, it returns ErrUnsafe for a node that is up and
// hosts replicas, or without which a group would lack a majority.
func (c *Client) RemoveNode(ctx context.Context, name string, isForced bool) error {
	err := c.execute(ctx, &command{RemoveNode: &nodeRemoval{Name: name, IsForced: isForced}})
	if name == c.self.Name && c.IsRemoved() {
		// The node cannot install the map that confirms its own removal.
		return nil
	}
	return err
}

// ResetPlacement records that voters are the only members of shard after recovery from a lost majority.
// The reconciler then adds voters up to the normal count.
func (c *Client) ResetPlacement(ctx context.Context, shard cluster.GroupID, voters []cluster.NodeID) error {
	return c.executeAndConfirm(ctx, &command{ResetPlacement: &placementReset{Group: shard, Voters: voters}})
}

// Export returns the newest map, with buckets, keys and their secrets, settings and placement, for Import.
// While the control group is unavailable, GetMap gives this node's copy instead.
func (c *Client) Export(ctx context.Context) (*cluster.Map, error) { return c.SyncMap(ctx) }

// Import restores the settings of an exported map and adds the buckets and keys that the cluster lacks.
// Buckets get the IDs in exported, and so any objects of those IDs. Where recovery rolled the placement of a shard back behind an
// export of the same cluster, the exported voters become its targets again if all of them are active.
func (c *Client) Import(ctx context.Context, exported *cluster.Map) error {
	return c.executeAndConfirm(ctx, newImportCommand(exported))
}

// PreviewImport returns the shards that Import would move in m, or the error with which it would be refused.
func PreviewImport(m, exported *cluster.Map) ([]cluster.GroupID, error) {
	change, refused := newImportCommand(exported).computeDelta(m)
	if refused != nil {
		return nil, refused
	}
	if change == nil {
		return nil, nil
	}
	return slices.Sorted(maps.Keys(change.Placements)), nil
}

func newImportCommand(exported *cluster.Map) *command {
	// A replica of an earlier release would drop the newer fields, such as a key's limits.
	return &command{Import: exported, RequiredVersion: exported.ClusterVersion}
}
