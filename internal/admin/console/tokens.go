package console

import (
	"crypto/rand"
	"crypto/subtle"
	"slices"
	"sync"
	"time"
)

// maxTokenCount bounds a tokenSet. A further token replaces the oldest.
const maxTokenCount = 1024

type token struct {
	value      string
	expiryTime time.Time
}

// tokenSet holds random tokens in memory, so only the process that issued a token accepts it.
type tokenSet struct {
	mutex  sync.Mutex
	tokens []token
}

func (s *tokenSet) issueToken(lifetime time.Duration) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	issued := token{rand.Text(), time.Now().Add(lifetime)}
	s.tokens = append(s.tokens[max(len(s.tokens)+1-maxTokenCount, 0):], issued)
	return issued.value
}

func (s *tokenSet) hasToken(value string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findToken(value) >= 0
}

// removeToken reports whether value was valid.
func (s *tokenSet) removeToken(value string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findToken(value)
	if index >= 0 {
		s.tokens = slices.Delete(s.tokens, index, index+1)
	}
	return index >= 0
}

// findToken returns the index of value, or -1 if it is absent or expired.
func (s *tokenSet) findToken(value string) int {
	return slices.IndexFunc(s.tokens, func(t token) bool { return isSameSecret(t.value, value) && time.Now().Before(t.expiryTime) })
}

func isSameSecret(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
