package cluster

// The types of this file are part of a map only at Version3, whose log entries still have to apply as they did.

// Epoch is a range of map versions that one control leader committed. A control group that has lost changes assigns
// their versions again, but in an epoch with another ID. Versions before the first epoch have the zero Epoch.
type Epoch struct {
	// ID is random.
	ID uint64 `cbor:"1,keyasint,omitempty"`
	// Term is the Raft term of the changes, or zero for a recovery.
	Term uint64 `cbor:"2,keyasint,omitempty"`
	// StartUnixMilli only bounds the duration of an epoch. It does not order epochs, which are of different clocks.
	StartUnixMilli int64 `cbor:"3,keyasint,omitempty"`
}

// RecordChange is the latest creation, update or deletion of a bucket, an access key or the settings.
type RecordChange struct {
	MapVersion uint64 `cbor:"1,keyasint,omitempty"`
	// CreationMapVersion is the version that added a bucket, or zero if that is not recorded.
	CreationMapVersion uint64 `cbor:"2,keyasint,omitempty"`
}
