package multiraft

// StartupState says how far a replica may take part in its group. Each state restricts it at least as much as the one before.
type StartupState uint8

const (
	// StateActive means that the start-up check has ended.
	StateActive StartupState = iota
	// StateUnconfirmed means that the replica awaits the confirmation of its lineage, and has not begun the full check.
	StateUnconfirmed
	// StateChecking means that the replica runs the full check.
	StateChecking
	// StateCopied means that the data directory is a copy. The replica continues in StateChecking if every other voter
	// answers as a copy too, and in StateRolledBack otherwise.
	StateCopied
	// StateRolledBack means that the replica has forgotten synced writes, and grants no vote until a leader has caught it up.
	StateRolledBack
	// StateQuarantined means that the replica has lost its writes to corrupt metadata, and must be replaced.
	StateQuarantined
	// StateDiverged means that the group has two histories, so only an operator's recovery ends the check.
	StateDiverged
	// StateOutdated is StateDiverged for another history that was found outside the group.
	StateOutdated
	// StateDivergedSource and StateOutdatedSource mean that an unfinished recovery has selected this replica's history.
	StateDivergedSource
	StateOutdatedSource
)

// IsChecking reports whether the start-up check has not ended.
func (s StartupState) IsChecking() bool { return s != StateActive }

// IsRolledBack reports whether the replica grants no vote until it is caught up, replaced or recovered.
func (s StartupState) IsRolledBack() bool { return s >= StateRolledBack }

// IsDiverged reports whether the group has stopped for two histories.
func (s StartupState) IsDiverged() bool { return s >= StateDiverged }

// IsOutdated reports whether StopAsOutdated has stopped the replica.
func (s StartupState) IsOutdated() bool { return s == StateOutdated || s == StateOutdatedSource }

// IsRecoverySource reports whether MarkRecoverySource has marked the replica.
func (s StartupState) IsRecoverySource() bool { return s >= StateDivergedSource }

// checkRow is the stored form of a StartupState from StateChecking on. Only encode and decode use its fields.
type checkRow struct {
	IsRolledBack     bool `cbor:"1,keyasint,omitempty"`
	IsQuarantined    bool `cbor:"2,keyasint,omitempty"`
	IsDiverged       bool `cbor:"3,keyasint,omitempty"`
	IsRecoverySource bool `cbor:"4,keyasint,omitempty"`
	IsOutdated       bool `cbor:"5,keyasint,omitempty"`
	IsCopied         bool `cbor:"160,keyasint,omitempty"`
}

func (s StartupState) encode() checkRow {
	return checkRow{
		IsRolledBack: s.IsRolledBack(), IsQuarantined: s == StateQuarantined, IsDiverged: s.IsDiverged(),
		IsRecoverySource: s.IsRecoverySource(), IsOutdated: s.IsOutdated(), IsCopied: s == StateCopied,
	}
}

// decode returns StateActive for an absent row.
func (r *checkRow) decode() StartupState {
	switch {
	case r == nil:
		return StateActive
	case r.IsRecoverySource && r.IsOutdated:
		return StateOutdatedSource
	case r.IsRecoverySource:
		return StateDivergedSource
	case r.IsOutdated:
		return StateOutdated
	case r.IsDiverged:
		return StateDiverged
	case r.IsQuarantined:
		return StateQuarantined
	case r.IsRolledBack:
		return StateRolledBack
	case r.IsCopied:
		return StateCopied
	}
	return StateChecking
}
