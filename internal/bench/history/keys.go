package history

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
)

// The checker's time is exponential in a key's concurrent mutations, and one with an unknown outcome stays
// concurrent with all later ones. So the clients move to a new directory of hot keys at these limits.
const (
	maxOpenMutationsPerKey    = 8
	maxUnknownMutationsPerKey = 3
	maxOperationsPerDirectory = 1000
)

// hotKey is what the clients remember of one contended key.
type hotKey struct {
	// lastETag is the most recently observed value, which If-Match uses.
	lastETag     string
	pendingCount int
	unknownCount int
}

// keySelector chooses operations and their keys. It is safe for concurrent use.
type keySelector struct {
	prefix      string
	hotKeyCount int

	mutex          sync.Mutex
	directoryCount int
	directory      string
	operationCount int
	hotKeys        map[string]*hotKey
	writeOnceCount int
	// removable has the acknowledged versions of write-once keys that no removal has named.
	removable []Operation
}

func newKeySelector(prefix string, hotKeyCount int) *keySelector {
	selector := &keySelector{prefix: strings.TrimSuffix(prefix, "/"), hotKeyCount: hotKeyCount}
	selector.startDirectory()
	return selector
}

func (s *keySelector) startDirectory() {
	s.directoryCount++
	s.directory, s.operationCount, s.hotKeys = fmt.Sprintf("%s/hot-%d/", s.prefix, s.directoryCount), 0, map[string]*hotKey{}
}

func (s *keySelector) getWriteOnceDirectory() string { return s.prefix + "/once/" }

// chooseOperation returns the next operation. The caller must pass it to recordResult when it has completed.
func (s *keySelector) chooseOperation(random *rand.Rand) Operation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.operationCount++; s.operationCount > maxOperationsPerDirectory {
		s.startDirectory()
	}
	operation := Operation{Kind: KindPut, Key: fmt.Sprintf("%skey-%d", s.directory, random.IntN(s.hotKeyCount))}
	state := s.hotKeys[operation.Key]
	if state == nil {
		state = &hotKey{}
		s.hotKeys[operation.Key] = state
	}
	switch percentile := random.IntN(100); {
	case percentile < 4 && len(s.removable) > 0:
		index, lastIndex := random.IntN(len(s.removable)), len(s.removable)-1
		operation = s.removable[index]
		s.removable[index], s.removable = s.removable[lastIndex], s.removable[:lastIndex]
		return operation
	case percentile < 15:
		// No PUT overwrites these keys, so the final read-back checks each of these writes.
		s.writeOnceCount++
		return Operation{Kind: KindPut, Key: s.getWriteOnceDirectory() + strconv.Itoa(s.writeOnceCount)}
	case percentile < 22:
		return Operation{Kind: KindList, Key: s.directory}
	case percentile < 32 && len(s.removable) > 0:
		// These versions live long enough to be coded.
		return Operation{Kind: KindGet, Key: s.removable[random.IntN(len(s.removable))].Key}
	case percentile < 55 || state.pendingCount+state.unknownCount >= maxOpenMutationsPerKey:
		return Operation{Kind: KindGet, Key: operation.Key}
	case percentile < 65:
		operation.Kind = KindDelete
	case percentile < 85:
		operation.Condition.IfMatch, operation.Condition.IfAbsent = state.lastETag, state.lastETag == ""
	}
	state.pendingCount++
	return operation
}

func (s *keySelector) recordResult(operation *Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if operation.Kind == KindPut && operation.VersionID != "" && strings.HasPrefix(operation.Key, s.getWriteOnceDirectory()) {
		s.removable = append(s.removable, Operation{Kind: KindRemove, Key: operation.Key, VersionID: operation.VersionID})
	}
	state := s.hotKeys[operation.Key]
	if state == nil {
		return
	}
	if operation.isMutation() {
		state.pendingCount--
	}
	switch operation.Outcome {
	case OutcomeOK:
		state.lastETag = operation.ETag
	case OutcomeUnknown:
		if state.unknownCount++; state.unknownCount >= maxUnknownMutationsPerKey {
			s.startDirectory()
		}
	}
}
