package holder

import (
	"errors"
	"sync"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// maxMismatchCount bounds mismatchSet. The next healing pass finds a fragment that it has dropped.
const maxMismatchCount = 1 << 14

type fragmentKey struct {
	space chunkstore.SpaceID
	id    chunk.ID
}

// mismatchSet has the latest reference of each fragment that was intact and differed from it. A holder has no
// stripe table, so nothing else keeps such a fragment in the quarantine.
type mismatchSet struct {
	mutex      sync.Mutex
	references map[fragmentKey]chunk.Reference
}

// storeReference adds a fragment only if isMismatched, and otherwise updates one that the set has.
func (m *mismatchSet) storeReference(space chunkstore.SpaceID, reference chunk.Reference, isMismatched bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := fragmentKey{space, reference.ID}
	if _, isKnown := m.references[key]; !isKnown && !isMismatched {
		return
	}
	if m.references == nil || len(m.references) > maxMismatchCount {
		m.references = map[fragmentKey]chunk.Reference{}
	}
	m.references[key] = reference
}

// CheckReference implements chunkstore.Config.CheckReference for fragments. It accepts any other body.
func (s *Service) CheckReference(space chunkstore.SpaceID, stored chunk.Reference) error {
	s.mismatches.mutex.Lock()
	defer s.mismatches.mutex.Unlock()
	if expected, isKnown := s.mismatches.references[fragmentKey{space, stored.ID}]; isKnown {
		return chunkstore.CompareReferences(stored, expected)
	}
	return nil
}

// quarantineIfMismatched is chunkstore.Store.QuarantineIfMismatched for a reference of a committed stripe.
func (s *Service) quarantineIfMismatched(space chunkstore.SpaceID, reference chunk.Reference) error {
	err := s.bodies.QuarantineIfMismatched(space, reference)
	s.mismatches.storeReference(space, reference, errors.Is(err, chunk.ErrCorrupt))
	return err
}
