package scrub

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// verdict is the result of comparing a replica's whole state with those of the voters.
type verdict uint8

const (
	verdictUndecided verdict = iota
	verdictConfirmed
	verdictRefuted
)

func (c Comparison) filter(predicate func(Digest) bool) Comparison {
	return slices.DeleteFunc(slices.Clone(c), func(digest Digest) bool { return !predicate(digest) })
}

func (c Comparison) listAnswers() Comparison {
	return c.filter(func(digest Digest) bool { return digest.Error == "" })
}

// listIntact returns the answers of the voters that have not found their own rows to be wrong.
func (c Comparison) listIntact() Comparison {
	return c.listAnswers().filter(func(digest Digest) bool { return !digest.HasWrongRows })
}

func (c Comparison) countEqual(digest Digest) int {
	return len(c.listAnswers().filter(func(other Digest) bool { return other.Hash == digest.Hash }))
}

func (c Comparison) findDigest(replica cluster.ReplicaID) *Digest {
	if index := slices.IndexFunc(c, func(digest Digest) bool { return digest.Replica == replica }); index >= 0 {
		return &c[index]
	}
	return nil
}

// hasWitnessMajority reports whether the witnesses that equal digest are a majority of the voters. A voter with wrong
// rows counts, because its sum is that of the rows that it should have.
func (c Comparison) hasWitnessMajority(digest Digest) bool {
	return c.filter(Digest.isWitness).countEqual(digest) > len(c)/2
}

// ListSuspects returns the voters with wrong rows, and those that differ from an intact voter and equal no majority of witnesses.
func (c Comparison) ListSuspects() (suspects []cluster.ReplicaID) {
	intact := c.listIntact()
	for _, digest := range c.listAnswers() {
		if digest.HasWrongRows || intact.countEqual(digest) < len(intact) && !c.hasWitnessMajority(digest) {
			suspects = append(suspects, digest.Replica)
		}
	}
	return suspects
}

// isSufficient reports whether the digests so far are equal, and include a majority of witnesses and each voter among required.
func (c Comparison) isSufficient(voters []cluster.ReplicaID, required ...cluster.ReplicaID) bool {
	return c.countEqual(c[0]) == len(c) && len(c.filter(Digest.isWitness)) > len(voters)/2 &&
		!slices.ContainsFunc(required, func(replica cluster.ReplicaID) bool {
			return slices.Contains(voters, replica) && c.findDigest(replica) == nil
		})
}

// isUncontradicted reports whether own equals every intact voter that answered, and none of them has a mismatch.
func (c Comparison) isUncontradicted(own Digest) bool {
	return !slices.ContainsFunc(c.listIntact(), func(digest Digest) bool { return digest.Hash != own.Hash || digest.MismatchIndex != 0 })
}

// decideVerdict judges the replica whose digest is own, which need not be a voter. A majority on one page decides
// nothing: the leader may be wrong on another page, and a rebuilt replica would copy that.
func (c Comparison) decideVerdict(own Digest) verdict {
	intact := c.listIntact()
	switch {
	case len(intact) == 0 || len(c.GetNext()) > 0:
	case own.HasWrongRows:
		if intact.countEqual(intact[0]) == len(intact) {
			return verdictRefuted
		}
	case len(c.listAnswers()) == len(c) && intact.countEqual(own) == len(intact), c.hasWitnessMajority(own):
		return verdictConfirmed
	case slices.ContainsFunc(intact, c.hasWitnessMajority):
		return verdictRefuted
	}
	return verdictUndecided
}

// hasMajorityWithout reports whether a majority of the voters answers and stays if replica is quarantined.
func (c Comparison) hasMajorityWithout(replica cluster.ReplicaID) bool {
	return len(c.listAnswers().filter(func(digest Digest) bool { return digest.Replica != replica && !digest.IsLeaving })) > len(c)/2
}

// chooseLeader returns the voter that should lead in place of suspect: one without a mismatch, which can serve,
// or else a witness, so that a rebuilt replica copies a state that the operator has kept. Any intact voter is better
// than one with wrong rows, which sends no snapshot.
func (c Comparison) chooseLeader(suspect Digest) cluster.ReplicaID {
	intact := c.listIntact()
	witnesses := intact.filter(Digest.isWitness)
	for _, digest := range witnesses {
		if digest.MismatchIndex == 0 {
			return digest.Replica
		}
	}
	if len(witnesses) > 0 && witnesses.findDigest(suspect.Replica) == nil {
		return witnesses[0].Replica
	} else if len(intact) > 0 && suspect.HasWrongRows {
		return intact[0].Replica
	}
	return suspect.Replica
}
