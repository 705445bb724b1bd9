package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/token"
)

const sessionTokenHeader = "X-Amz-Security-Token"

var (
	errExpiredToken = newError("ExpiredToken", http.StatusBadRequest, "The session has expired.")
	errInvalidToken = newError("InvalidToken", http.StatusBadRequest, "The session token is malformed, or belongs to other credentials.")
)

// getSessionToken returns the token in the request's headers or query, or "".
func (r *request) getSessionToken() string {
	return cmp.Or(r.getHeader(sessionTokenHeader), r.query.Get(sessionTokenHeader))
}

// findAccessKey returns a key of the cluster map, and what a shard's leader needs to check it again.
func (r *request) findAccessKey(id string) (key *cluster.AccessKey, caller object.Caller, err error) {
	key, err = findInMap(r, object.ErrInvalidAccessKeyID, func(m *cluster.Map) *cluster.AccessKey {
		caller = object.Caller{AccessKeyID: id, MapVersion: m.Version}
		return m.AccessKeys[id]
	})
	if err == nil {
		caller.ExpiresUnixMilli = key.ExpiresUnixMilli
	}
	return key, caller, err
}

// verifySession is verifyAccessKey for temporary credentials. It makes their parent r.accessKey.
func (r *request) verifySession(id, tokenText string, verifySignature func(secret string) error) error {
	parsed, err := token.Parse(tokenText)
	if err != nil {
		return errInvalidToken
	}
	parent, caller, err := r.findAccessKey(parsed.ParentID)
	if err != nil {
		return err
	}
	var session token.Session
	var secret string
	err = r.checkAtStartTime(func(now time.Time) (err error) {
		session, secret, err = parsed.Open(parent, id, now.UnixMilli())
		return err
	})
	if errors.Is(err, token.ErrExpired) {
		return errExpiredToken
	} else if err != nil {
		return errInvalidToken
	}
	if err := verifySignature(secret); err != nil {
		return err
	}
	caller.ExpiresUnixMilli = session.ExpiresUnixMilli
	return r.acceptAccessKey(parent, caller, &session)
}

// getSubject returns the user of a session, or "" without one.
func (r *request) getSubject() string {
	if r.session == nil {
		return ""
	}
	return r.session.Subject
}

// isRoot reports whether the request is signed with a root key.
func (r *request) isRoot() bool { return r.accessKey != nil && r.caller.AccessKeyID == "" }
