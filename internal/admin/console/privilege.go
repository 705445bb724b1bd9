package console

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const (
	// privilegeLifetime is how long after its login a session may read objects and make changes.
	privilegeLifetime = 30 * time.Minute

	// The response to a login has both headers, and a privileged request returns the first.
	privilegeTokenHeader   = "Kavrel-Privilege-Token"
	privilegeSecondsHeader = "Kavrel-Privilege-Seconds"
	signatureParameter     = "signature"
)

// Session is one login. Its cookie grants no privilege, because browsers also send it to the other ports of the
// host, where S3 serves uploaded pages. The page keeps privilegeToken in storage that only its own origin can read.
type Session struct {
	// AccessKey is the root key that logged in, or that signed the request for the link.
	AccessKey string
	// privilegeToken is empty after a login that an observer of the network could read.
	privilegeToken      string
	privilegeExpiryTime time.Time
}

// PrivilegedHandler serves a request that session has authorized.
type PrivilegedHandler func(w http.ResponseWriter, r *http.Request, session Session)

func (s *Session) grantPrivilege(header http.Header) {
	s.privilegeToken, s.privilegeExpiryTime = rand.Text(), time.Now().Add(privilegeLifetime)
	header.Set(privilegeTokenHeader, s.privilegeToken)
	header.Set(privilegeSecondsHeader, strconv.Itoa(int(privilegeLifetime.Seconds())))
}

// SignQuery returns query, encoded and with the signature that a route of HandleSigned requires of this session.
func (s Session) SignQuery(query url.Values) string {
	return query.Encode() + "&" + signatureParameter + "=" + s.computeSignature(query)
}

func (s Session) computeSignature(query url.Values) string {
	mac := hmac.New(sha256.New, []byte(s.privilegeToken))
	mac.Write([]byte(query.Encode()))
	return hex.EncodeToString(mac.Sum(nil))
}

// HandlePrivileged adds a route for requests that have the privilege token in a header.
func (c *Console) HandlePrivileged(pattern string, handler PrivilegedHandler) {
	c.addPrivilegedRoute(pattern, handler, func(r *http.Request, session Session) bool {
		return isSameSecret(session.privilegeToken, r.Header.Get(privilegeTokenHeader))
	})
}

// HandleSigned adds a route for queries of Session.SignQuery. Images and downloads need it, since they cannot send a header.
func (c *Console) HandleSigned(pattern string, handler PrivilegedHandler) {
	c.addPrivilegedRoute(pattern, handler, func(r *http.Request, session Session) bool {
		query := r.URL.Query()
		signature := query.Get(signatureParameter)
		query.Del(signatureParameter)
		return isSameSecret(session.computeSignature(query), signature)
	})
}

func (c *Console) addPrivilegedRoute(pattern string, handler PrivilegedHandler, hasProof func(*http.Request, Session) bool) {
	c.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		session, isLoggedIn := c.sessions.getSession(c.getSessionToken(r))
		switch {
		case !isLoggedIn:
			http.Error(w, "Log in first.", http.StatusUnauthorized)
		case session.privilegeToken == "" || !c.IsConfidential(r):
			http.Error(w, "Browsing and changes need HTTPS or localhost.", http.StatusForbidden)
		case !hasProof(r, session):
			http.Error(w, "The request is not from the page that logged in. Log in again.", http.StatusForbidden)
		case !time.Now().Before(session.privilegeExpiryTime):
			http.Error(w, fmt.Sprintf("Browsing and changes end %.0f minutes after a login. Log in again.", privilegeLifetime.Minutes()), http.StatusForbidden)
		default:
			handler(w, r, session)
			return
		}
		c.OnAuthentication(r, false)
	})
}
