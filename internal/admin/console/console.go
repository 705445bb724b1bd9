// Package console serves the web console and its login.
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
	// maxBodyBytes admits two object keys that JSON escapes completely.
	maxBodyBytes = 16 << 10
	// linkLifetime is how long the token of a login link can start its one session.
	linkLifetime = 15 * time.Minute

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; media-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

// Credential is a key that may log in.
type Credential struct{ AccessKey, SecretKey string }

// Console is the handler of /, /assets/ and /console/. Its links and sessions are valid only in this process,
// so a logout needs no other node.
type Console struct {
	// OnAuthentication is called for each attempt to log in, and for each privileged request that is refused.
	OnAuthentication func(r *http.Request, isAccepted bool)
	// IsConfidential reports whether no observer of the network can read r. By default it requires r.TLS.
	IsConfidential func(r *http.Request) bool

	credentials     []Credential
	cookieName      string
	mux             *http.ServeMux
	handler         http.Handler
	links, sessions tokenSet
}

// New returns the console of the named node. routes maps http.ServeMux patterns to the handlers that need a session.
func New(nodeName string, credentials []Credential, routes map[string]http.HandlerFunc) *Console {
	// Browsers share cookies between the ports of a host, which may belong to different nodes.
	c := &Console{credentials: credentials, cookieName: fmt.Sprintf("kavrel_session_%08x", crc32.ChecksumIEEE([]byte(nodeName)))}
	c.OnAuthentication, c.IsConfidential = func(*http.Request, bool) {}, func(r *http.Request) bool { return r.TLS != nil }
	mux := http.NewServeMux()
	c.mux = mux
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/index.html")
	})
	mux.Handle("GET /assets/{name}", http.FileServerFS(assets))
	mux.HandleFunc("POST /console/session", c.logIn)
	mux.HandleFunc("DELETE /console/session", c.logOut)
	for pattern, handler := range routes {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if _, isLoggedIn := c.sessions.getSession(c.getSessionToken(r)); !isLoggedIn {
				http.Error(w, "Log in first.", http.StatusUnauthorized)
				return
			}
			handler(w, r)
		})
	}
	c.handler = http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxBodyBytes))
	return c
}

func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
	w.Header().Set("Cache-Control", "no-store")
	c.handler.ServeHTTP(w, r)
}

// IssueLinkFragment returns a URL fragment that logs one browser in as accessKey without giving it the secret key.
func (c *Console) IssueLinkFragment(accessKey string) string {
	return "#" + c.links.issueToken(linkLifetime, Session{AccessKey: accessKey})
}

// logIn takes the token of a link, or the root key, which the page offers to send only from a secure context.
func (c *Console) logIn(w http.ResponseWriter, r *http.Request) {
	session := Session{AccessKey: strings.TrimSpace(r.PostFormValue("access_key"))}
	isOffered := func(credential Credential) bool {
		return credential.AccessKey == session.AccessKey && isSameSecret(credential.SecretKey, strings.TrimSpace(r.PostFormValue("secret_key")))
	}
	isAccepted, refusal := slices.ContainsFunc(c.credentials, isOffered), "The access key or secret key is not the root key."
	if link := r.PostFormValue("token"); link != "" {
		session, isAccepted = c.links.removeToken(link)
		refusal = "The link has expired, was used already, or is from another node. Run `kavrel console` again."
	}
	c.OnAuthentication(r, isAccepted)
	if !isAccepted {
		http.Error(w, refusal, http.StatusForbidden)
		return
	}
	if c.IsConfidential(r) {
		session.grantPrivilege(w.Header())
	}
	c.replaceSession(w, r, c.sessions.issueToken(sessionLifetime, session), int(sessionLifetime.Seconds()))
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
