package admin

import (
	"crypto/rand"
	"net/http"
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// maxNonceCount bounds the nonces that were issued and not yet used. The oldest is dropped first.
const maxNonceCount = 4096

// nonceSet keeps a recorded change from being repeated, on this node or on another, while its signature is valid.
type nonceSet struct {
	mutex  sync.Mutex
	unused []string
}

func (s *nonceSet) issueNonce() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nonce := rand.Text()
	s.unused = append(s.unused[max(len(s.unused)+1-maxNonceCount, 0):], nonce)
	return nonce
}

// consumeNonce returns a refusal with a new nonce, unless the query of request, which its signature covers,
// has an unused one.
func (s *nonceSet) consumeNonce(request *http.Request) error {
	s.mutex.Lock()
	index := slices.Index(s.unused, request.URL.Query().Get(adminapi.NonceParameter))
	if index >= 0 {
		s.unused = slices.Delete(s.unused, index, index+1)
	}
	s.mutex.Unlock()
	if index >= 0 {
		return nil
	}
	return &adminapi.Error{
		StatusCode: http.StatusPreconditionRequired, Nonce: s.issueNonce(),
		Message: "a change needs an unused nonce of the node that receives it; check that --admin-addr names a single node",
	}
}
