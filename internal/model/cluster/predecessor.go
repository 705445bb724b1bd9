package cluster

// Predecessor describes a deleted bucket, whose shards have the records of the calls on its keys.
type Predecessor struct {
	// ID is zero if the bucket was routed by its name.
	ID               BucketID `cbor:"1,keyasint,omitempty"`
	PrefixDepth      int      `cbor:"2,keyasint,omitempty"`
	DeletedUnixMilli int64    `cbor:"3,keyasint,omitempty"`
}

// MakePredecessor describes b after its deletion.
func (b *Bucket) MakePredecessor(deletedUnixMilli int64) Predecessor {
	predecessor := Predecessor{PrefixDepth: b.PrefixDepth, DeletedUnixMilli: deletedUnixMilli}
	if !b.IsRoutedByName {
		predecessor.ID = b.ID
	}
	return predecessor
}

// MakeBucket returns a bucket that routes keys as the deleted bucket with name did.
func (p Predecessor) MakeBucket(name string) *Bucket {
	return &Bucket{ID: p.ID, Name: name, PrefixDepth: p.PrefixDepth, IsRoutedByName: p.ID == 0}
}
