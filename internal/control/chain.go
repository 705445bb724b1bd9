package control

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// maxRecentLinkCount bounds the chain of a node's copy of the map, and that of a message.
	maxRecentLinkCount = 4096
	// maxReplicaLinkCount bounds the chain of a control replica from cluster.Version5 on, to 16 MiB.
	maxReplicaLinkCount = 1 << 20
	// maxDroppedLinkCount bounds the rows that one change deletes from a longer chain of an earlier version.
	maxDroppedLinkCount = 64
)

// chain lists the hashes of consecutive maps by ascending version. A link also covers the versions before the next
// one, which a recovery has skipped or an epoch of cluster.Version3 has had. Shared elements are immutable.
type chain []cluster.MapLink

// findIndex returns the index of the link that covers version, or -1 if the chain begins later.
func (c chain) findIndex(version uint64) int {
	index, isFound := slices.BinarySearchFunc(c, version, func(link cluster.MapLink, version uint64) int { return cmp.Compare(link.Version, version) })
	if isFound {
		return index
	}
	return index - 1
}

// listRecent returns the links that cover the versions from firstVersion on, up to the last maxRecentLinkCount.
func (c chain) listRecent(firstVersion uint64) chain {
	return slices.Clip(c[max(c.findIndex(firstVersion), len(c)-maxRecentLinkCount, 0):])
}

// dropExcessLinks returns c without some of the links that precede the last maxReplicaLinkCount.
func (c chain) dropExcessLinks() chain {
	return c[min(max(len(c)-maxReplicaLinkCount, 0), maxDroppedLinkCount):]
}

// extend returns c and the later links of next, which continues c. It returns next if links are missing between them.
func (c chain) extend(next chain) chain {
	if len(c) == 0 {
		return next
	}
	if index := next.findIndex(c[len(c)-1].Version); index >= 0 {
		return append(c, next[index+1:]...)
	}
	return next
}

// ancestry says whether one map descends from another, or is equal to it.
type ancestry uint8

const (
	// ancestryUnknown means that the other map is older than the first link.
	ancestryUnknown ancestry = iota
	ancestryProven
	ancestryDisproven
)

// compareLink returns the ancestry of the map at link. The chain must end with a version of at least link.Version.
func (c chain) compareLink(link cluster.MapLink) ancestry {
	switch index := c.findIndex(link.Version); {
	case index < 0:
		return ancestryUnknown
	case c[index].Hash == link.Hash:
		return ancestryProven
	default:
		return ancestryDisproven
	}
}

// Branch is a map with the hashes of its ancestors.
type Branch struct {
	Map *cluster.Map `cbor:"1,keyasint,omitempty"`
	// Chain ends with Map.Hash. It is empty if that is zero.
	Chain chain `cbor:"2,keyasint,omitempty"`
}

// getChain returns Chain, or its equivalent for a map without a hash.
func (b Branch) getChain() chain {
	if b.Map.Hash == 0 {
		return convertEpochs(b.Map.Epochs)
	}
	return b.Chain
}

// Includes reports whether b.Map is the map at position or descends from it. It assumes so for one that precedes the chain.
func (b Branch) Includes(position cluster.MapPosition) bool {
	link := position.GetLink()
	return link.Version <= b.Map.Version && (link.Hash == b.Map.GetPosition().GetLink().Hash || b.getChain().compareLink(link) != ancestryDisproven)
}

// isForkedFrom reports whether b proves that neither its map nor that at position descends from the other.
// Only the map with the higher version can prove that.
func (b Branch) isForkedFrom(position cluster.MapPosition) bool {
	return position.Version != 0 && position.Version <= b.Map.Version && !b.Includes(position)
}

// coversPosition reports whether b includes the map at position, or has a recovery which that map lacks.
func (b Branch) coversPosition(position cluster.MapPosition) bool {
	return hasMoreRecoveries(b.Map.Version, position.Version) || position.RecoveryID != b.Map.RecoveryID && b.Map.HasRecovery(position.RecoveryID) ||
		b.Includes(position)
}

// makeFullDelta returns the whole map, with the recent part of its chain.
func (b Branch) makeFullDelta() *delta {
	full := newFullDelta(b.Map)
	full.Chain = b.Chain.listRecent(0)
	return full
}

// applyDelta returns the branch after change, which continues b unless it is full. b may be zero then.
func (b Branch) applyDelta(change *delta) Branch {
	if change.isFull() {
		return Branch{change.applyTo(nil), change.Chain}
	}
	return Branch{change.applyTo(b.Map), b.Chain.extend(change.Chain)}
}

// appendHash returns change, the successor of b at cluster.Version4 or later, with its hash. cause identifies the
// change: it is the log entry or the ID of a recovery. If the result is full, it has the whole chain.
func (b Branch) appendHash(change *delta, cause []byte) *delta {
	if b.Map.ClusterVersion < cluster.Version4 {
		change = newFullDelta(convertVersion3Map(change.applyTo(b.Map)))
	}
	previous := b.Map.GetPosition().GetLink()
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, previous.Version), previous.Hash))
	hash.Write(cause)
	change.Header.Hash = max(binary.BigEndian.Uint64(hash.Sum(nil)), 1)
	links := b.getChain()
	if !change.isFull() {
		links = links[len(links)-1:]
	}
	change.Chain = append(slices.Clip(links), cluster.MapLink{Version: previous.Version + 1, Hash: change.Header.Hash})
	return change
}

// compareBase returns the ancestry of current, whose version is at least d.BaseVersion, for the result of d.
func (d *delta) compareBase(current *cluster.Map) ancestry {
	link := current.GetPosition().GetLink()
	switch {
	case link.Version > d.Header.Version:
		return ancestryDisproven
	case d.Ancestor.Version == link.Version:
		return chain{d.Ancestor}.compareLink(link)
	case d.Header.Hash != 0:
		return d.Chain.compareLink(link)
	default:
		return d.listEpochLinks().compareLink(link)
	}
}

// addAncestor sets d.Ancestor if only the chain of b, which includes the result of d, reaches back to version.
func (d *delta) addAncestor(b Branch, version uint64) {
	if index := b.Chain.findIndex(version); index >= 0 && d.Header.Hash != 0 && d.Chain.findIndex(version) < 0 {
		d.Ancestor = cluster.MapLink{Version: version, Hash: b.Chain[index].Hash}
	}
}
