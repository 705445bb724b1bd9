package control

import (
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// command is an entry of the control log. Exactly one of the pointer and slice fields after Epoch is set.
type command struct {
	// RequestID is the same in every retry, which then gets the result of the first attempt.
	RequestID uint64 `cbor:"1,keyasint,omitempty"`
	// RequiredVersion is the lowest cluster version at which every replica understands the command.
	RequiredVersion uint32 `cbor:"2,keyasint,omitempty"`
	// UnixMilli is the proposer's time. It decides when the records of gone nodes are pruned, and whether the fence of the
	// call records lies in the future. With a Call or DeleteBucket, it is at least the time of the voters.
	UnixMilli int64 `cbor:"3,keyasint,omitempty"`
	// Call, unless nil, is the S3 client's call that a CreateBucket, UpdateBucket or RecordCall finishes.
	Call *object.Call `cbor:"60,keyasint,omitzero"`
	// MinIndex, unless zero, is not above the log index of any copy of the request.
	MinIndex uint64 `cbor:"110,keyasint,omitempty" since:"5"`
	// Caller is the access key of the S3 request that has caused the command.
	Caller object.Caller `cbor:"120,keyasint,omitzero" since:"5"`
	// EarliestUnixMilli and LatestUnixMilli are the voters' cluster.TimeInterval. From cluster.Version5 on, the leader sets them
	// if needsClusterTime is true.
	EarliestUnixMilli int64 `cbor:"170,keyasint,omitempty"`
	LatestUnixMilli   int64 `cbor:"171,keyasint,omitempty"`
	// Epoch begins with the command, unless that continues the map's. It is set only at cluster.Version3.
	Epoch cluster.Epoch `cbor:"70,keyasint,omitzero"`

	Initialize      *cluster.Map       `cbor:"4,keyasint,omitempty"`
	Register        *registration      `cbor:"5,keyasint,omitempty"`
	SetLiveness     []livenessChange   `cbor:"6,keyasint,omitempty"`
	SetDraining     *nodeFlag          `cbor:"7,keyasint,omitempty"`
	SetMaintenance  *nodeFlag          `cbor:"8,keyasint,omitempty"`
	RemoveNode      *nodeRemoval       `cbor:"9,keyasint,omitempty"`
	PruneNodes      []cluster.NodeID   `cbor:"10,keyasint,omitempty"`
	Moves           []placement.Move   `cbor:"11,keyasint,omitempty"`
	Settle          *settlement        `cbor:"12,keyasint,omitempty"`
	ResetPlacement  *placementReset    `cbor:"13,keyasint,omitempty"`
	CreateBucket    *cluster.Bucket    `cbor:"14,keyasint,omitempty"`
	UpdateBucket    *cluster.Bucket    `cbor:"15,keyasint,omitempty"`
	DeleteBucket    *cluster.Bucket    `cbor:"16,keyasint,omitempty"`
	CreateAccessKey *cluster.AccessKey `cbor:"17,keyasint,omitempty"`
	RevokeAccessKey *string            `cbor:"18,keyasint,omitempty"`
	SetSettings     *settingsChange    `cbor:"19,keyasint,omitempty"`
	RaiseVersion    *uint32            `cbor:"20,keyasint,omitempty"`
	Import          *cluster.Map       `cbor:"21,keyasint,omitempty"`

	SettleMany        []settlement             `cbor:"195,keyasint,omitempty"`
	ChangeHolders     []holderChange           `cbor:"200,keyasint,omitempty"`
	SetOrphanDeletion *orphanDeletionChange    `cbor:"40,keyasint,omitempty"`
	SetCapacities     map[cluster.NodeID]int64 `cbor:"45,keyasint,omitempty"`
	DeleteExpiredKeys *keyExpiry               `cbor:"185,keyasint,omitempty"`
	RecordCall        *CallResult              `cbor:"61,keyasint,omitzero"`
	SetWebhook        *webhookChange           `cbor:"215,keyasint,omitempty"`
	SetRemote         *remoteChange            `cbor:"222,keyasint,omitempty"`

	RequestSplits []cluster.GroupID `cbor:"245,keyasint,omitempty"`
	AdvanceSplit  *SplitStep        `cbor:"246,keyasint,omitempty"`
	// ConfirmRecovery is proposed only by the release of cluster.Version3.
	ConfirmRecovery *recoveryConfirmation `cbor:"72,keyasint,omitempty"`
	RecordRecovery  *recoveryRecord       `cbor:"150,keyasint,omitempty"`
}

// registration adds a node or updates what it says about itself.
type registration struct {
	Node cluster.Node `cbor:"1,keyasint"`
	// Predecessor is the holder of the name that the leader found unreachable, or zero.
	Predecessor cluster.NodeID `cbor:"2,keyasint,omitempty"`
	// HasJoined says that the node has persisted a map, so it must not be added as a new node.
	HasJoined bool `cbor:"3,keyasint,omitempty"`
}

type livenessChange struct {
	Node   cluster.NodeID `cbor:"1,keyasint,omitempty"`
	IsDown bool           `cbor:"2,keyasint,omitempty"`
	IsLost bool           `cbor:"3,keyasint,omitempty"`
}

type nodeFlag struct {
	Name  string `cbor:"1,keyasint,omitempty"`
	IsSet bool   `cbor:"2,keyasint,omitempty"`
}

type nodeRemoval struct {
	Name     string `cbor:"1,keyasint,omitempty"`
	IsForced bool   `cbor:"2,keyasint,omitempty"`
}

type settlement struct {
	Group   cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Version uint64          `cbor:"2,keyasint,omitempty"`
}

type placementReset struct {
	Group           cluster.GroupID  `cbor:"1,keyasint,omitempty"`
	Voters          []cluster.NodeID `cbor:"2,keyasint,omitempty"`
	KnownMapVersion uint64           `cbor:"3,keyasint,omitempty"`
}

type settingsChange struct {
	Expected cluster.Settings `cbor:"1,keyasint"`
	Next     cluster.Settings `cbor:"2,keyasint"`
}

// update applies one command to a map by recording the changed records in a delta. It is deterministic.
type update struct {
	*delta
	m         *cluster.Map
	unixMilli int64
}

// getAction returns the function that applies c, or nil if this release does not know the command.
func (c *command) getAction() func(*update) *refusal {
	switch {
	case c.Initialize != nil:
		return bindAction((*update).initialize, c.Initialize)
	case c.Register != nil:
		return bindAction((*update).register, c.Register)
	case c.SetLiveness != nil:
		return bindAction((*update).setLiveness, c.SetLiveness)
	case c.SetDraining != nil:
		return bindAction((*update).setDraining, c.SetDraining)
	case c.SetMaintenance != nil:
		return bindAction((*update).setMaintenance, c.SetMaintenance)
	case c.RemoveNode != nil:
		return bindAction((*update).removeNode, c.RemoveNode)
	case c.PruneNodes != nil:
		return bindAction((*update).pruneNodes, c.PruneNodes)
	case c.Moves != nil:
		return bindAction((*update).startMoves, c.Moves)
	case c.Settle != nil:
		return bindAction((*update).settle, c.Settle)
	case c.SettleMany != nil:
		return bindAction((*update).settleMany, c.SettleMany)
	case c.ResetPlacement != nil:
		return bindAction((*update).resetPlacement, c.ResetPlacement)
	case c.CreateBucket != nil:
		return bindAction((*update).createBucket, c.CreateBucket)
	case c.UpdateBucket != nil:
		return bindAction((*update).updateBucket, c.UpdateBucket)
	case c.DeleteBucket != nil:
		return bindAction((*update).deleteBucket, c.DeleteBucket)
	case c.CreateAccessKey != nil:
		return bindAction((*update).createAccessKey, c.CreateAccessKey)
	case c.RevokeAccessKey != nil:
		return bindAction((*update).revokeAccessKey, *c.RevokeAccessKey)
	case c.DeleteExpiredKeys != nil:
		return bindAction((*update).deleteExpiredKeys, c.DeleteExpiredKeys)
	case c.SetRemote != nil:
		return bindAction((*update).setRemote, c.SetRemote)
	case c.SetWebhook != nil:
		return bindAction((*update).setWebhook, c.SetWebhook)
	case c.SetSettings != nil:
		return bindAction((*update).setSettings, c.SetSettings)
	case c.RaiseVersion != nil:
		return bindAction((*update).raiseVersion, *c.RaiseVersion)
	case c.SetOrphanDeletion != nil:
		return bindAction((*update).setOrphanDeletion, c.SetOrphanDeletion)
	case c.ChangeHolders != nil:
		return bindAction((*update).changeHolders, c.ChangeHolders)
	case c.RequestSplits != nil:
		return bindAction((*update).requestSplits, c.RequestSplits)
	case c.AdvanceSplit != nil:
		return bindAction((*update).advanceSplit, c.AdvanceSplit)
	case c.SetCapacities != nil:
		return bindAction((*update).setCapacities, c.SetCapacities)
	case c.ConfirmRecovery != nil:
		return bindAction((*update).confirmRecovery, c.ConfirmRecovery)
	case c.RecordRecovery != nil:
		return bindAction((*update).recordRecovery, c.RecordRecovery)
	case c.Import != nil:
		return bindAction((*update).importMap, c.Import)
	case c.RecordCall != nil:
		return func(*update) *refusal { return nil }
	default:
		return nil
	}
}

func bindAction[Argument any](method func(*update, Argument) *refusal, argument Argument) func(*update) *refusal {
	return func(u *update) *refusal { return method(u, argument) }
}

// checkSupported refuses a command that not every replica of m can apply. m is nil before initialization.
func (c *command) checkSupported(m *cluster.Map) *refusal {
	switch {
	case m == nil && c.Initialize == nil:
		return newRefusal(ErrNotInitialized, "the control group has no map yet")
	case m != nil && c.RequiredVersion > m.ClusterVersion:
		return newRefusal(ErrUnsupported, "it needs version %d, and the cluster has %d", c.RequiredVersion, m.ClusterVersion)
	case c.getAction() == nil:
		return newRefusal(ErrUnsupported, "this release does not know it")
	}
	return nil
}

// needsClusterTime reports whether the effect of c depends on a time that no single clock may decide.
func (c *command) needsClusterTime() bool {
	return c.Call != nil || c.Caller.ExpiresUnixMilli != 0 || c.CreateBucket != nil || c.DeleteBucket != nil || c.CreateAccessKey != nil
}

// checkCaller refuses a command whose access key has ended. m may be nil.
func (c *command) checkCaller(m *cluster.Map) *refusal {
	switch {
	case c.Caller.HasEnded(m, c.EarliestUnixMilli):
		return newRefusal(ErrCallerEnded, "ID %q", c.Caller.AccessKeyID)
	case c.Caller.HasEnded(m, c.LatestUnixMilli):
		return newRefusal(ErrCallerMayHaveEnded, "ID %q", c.Caller.AccessKeyID)
	}
	return nil
}

// computeDelta returns the effect of c on m, which is nil if c is refused or changes nothing.
func (c *command) computeDelta(m *cluster.Map) (*delta, *refusal) {
	if refused := c.checkSupported(m); refused != nil {
		return nil, refused
	}
	var base header
	if m != nil {
		base = getHeader(m)
	}
	u := &update{delta: newDelta(base.Version, base), m: m, unixMilli: c.UnixMilli}
	u.BaseEpochID = base.Epoch.ID
	if refused := c.getAction()(u); refused != nil || u.Header == base && u.countRecords() == 0 {
		return nil, refused
	}
	u.Header.Version = max(u.Header.Version, base.Version+1)
	return u.delta, nil
}
