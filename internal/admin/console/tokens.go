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
	session    Session
}

// tokenSet holds random tokens in memory, so only the process that issued a token accepts it.
type tokenSet struct {
	mutex  sync.Mutex
	tokens []token
}

func (s *tokenSet) issueToken(lifetime time.Duration, session Session) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	issued := token{rand.Text(), time.Now().Add(lifetime), session}
	s.tokens = append(s.tokens[max(len(s.tokens)+1-maxTokenCount, 0):], issued)
	return issued.value
}

func (s *tokenSet) getSession(value string) (session Session, isValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findToken(value)
	if index >= 0 {
		session = s.tokens[index].session
	}
	return session, index >= 0
}

// removeToken returns what getSession returned before the removal.
func (s *tokenSet) removeToken(value string) (session Session, wasValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findToken(value)
	if index >= 0 {
		session = s.tokens[index].session
		s.tokens = slices.Delete(s.tokens, index, index+1)
	}
	return session, index >= 0
}

// findToken returns the index of value, or -1 if it is absent or expired.
func (s *tokenSet) findToken(value string) int {
	return slices.IndexFunc(s.tokens, func(t token) bool { return isSameSecret(t.value, value) && time.Now().Before(t.expiryTime) })
}

func isSameSecret(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
