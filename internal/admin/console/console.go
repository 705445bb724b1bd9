// Package console serves the read-only web console and its login.
package console

import (
	"embed"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	sessionLifetime = 12 * time.Hour
	maxFormBytes    = 8 << 10
	// linkLifetime is how long the token of a login link can start its one session.
	linkLifetime = 15 * time.Minute

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

// Credential is a key that may log in.
type Credential struct{ AccessKey, SecretKey string }

// Console is the handler of /, /assets/ and /console/. Its links and sessions are valid only in this process,
// so a logout needs no other node.
type Console struct {
	credentials     []Credential
	cookieName      string
	handler         http.Handler
	links, sessions tokenSet
}

// New returns the console of the named node. routes maps http.ServeMux patterns to the handlers that need a session.
func New(nodeName string, credentials []Credential, routes map[string]http.HandlerFunc) *Console {
	// Browsers share cookies between the ports of a host, which may belong to different nodes.
	c := &Console{credentials: credentials, cookieName: fmt.Sprintf("kavrel_session_%08x", crc32.ChecksumIEEE([]byte(nodeName)))}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/index.html")
	})
	mux.Handle("GET /assets/{name}", http.FileServerFS(assets))
	mux.HandleFunc("POST /console/session", c.logIn)
	mux.HandleFunc("DELETE /console/session", c.logOut)
	for pattern, handler := range routes {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if !c.sessions.hasToken(c.getSessionToken(r)) {
				http.Error(w, "Log in first.", http.StatusUnauthorized)
				return
			}
			handler(w, r)
		})
	}
	c.handler = http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxFormBytes))
	return c
}

func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cache-Control", "no-store")
	c.handler.ServeHTTP(w, r)
}

// IssueLinkFragment returns a URL fragment that logs one browser in without giving it the secret key.
func (c *Console) IssueLinkFragment() string { return "#" + c.links.issueToken(linkLifetime) }

// logIn takes the token of a link, or the root key, which the page offers to send only from a secure context.
func (c *Console) logIn(w http.ResponseWriter, r *http.Request) {
	isOffered := func(credential Credential) bool {
		return credential.AccessKey == strings.TrimSpace(r.PostFormValue("access_key")) &&
			isSameSecret(credential.SecretKey, strings.TrimSpace(r.PostFormValue("secret_key")))
	}
	switch link := r.PostFormValue("token"); {
	case link != "" && !c.links.removeToken(link):
		http.Error(w, "The link has expired, was used already, or is from another node. Run `kavrel console` again.", http.StatusForbidden)
	case link == "" && !slices.ContainsFunc(c.credentials, isOffered):
		http.Error(w, "The access key or secret key is not the root key.", http.StatusForbidden)
	default:
		c.replaceSession(w, r, c.sessions.issueToken(sessionLifetime), int(sessionLifetime.Seconds()))
	}
}

func (c *Console) logOut(w http.ResponseWriter, r *http.Request) { c.replaceSession(w, r, "", -1) }

func (c *Console) getSessionToken(r *http.Request) string {
	if cookie, err := r.Cookie(c.cookieName); err == nil {
		return cookie.Value
	}
	return ""
}

// replaceSession ends the session of r, if it has one, and sets the cookie to session.
func (c *Console) replaceSession(w http.ResponseWriter, r *http.Request, session string, maxAgeSeconds int) {
	c.sessions.removeToken(c.getSessionToken(r))
	http.SetCookie(w, &http.Cookie{
		Name: c.cookieName, Value: session, MaxAge: maxAgeSeconds,
		HttpOnly: true, Secure: strings.HasPrefix(r.Header.Get("Origin"), "https://"), SameSite: http.SameSiteStrictMode,
	})
	w.WriteHeader(http.StatusNoContent)
}
