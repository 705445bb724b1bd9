// Package console serves the read-only web console and its login.
package console

import (
	"crypto/hmac"
	"crypto/sha256"
	"embed"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	sessionCookieName = "kavrel_session"
	sessionLifetime   = 12 * time.Hour
	maxLoginBytes     = 4 << 10
	// linkLifetime is how long the token of a login link starts sessions.
	linkLifetime = 15 * time.Minute

	// A token is valid for one purpose, so that a session cannot be extended as if it were a link.
	sessionPurpose = "kavrel console session"
	linkPurpose    = "kavrel console link"

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

// Credential is a key that may log in.
type Credential struct{ AccessKey, SecretKey string }

// console keeps no session state. A session is an expiry time with a MAC under the secret that logged in, so it is
// valid on every node, ends when that secret is retired, and grants nothing but the overview.
type console struct{ credentials []Credential }

// NewHandler returns the handler of /, /assets/ and /console/. It passes requests with a valid session to overview.
func NewHandler(credentials []Credential, overview http.Handler) http.Handler {
	c := &console{credentials: credentials}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/index.html")
	})
	mux.Handle("GET /assets/{name}", http.FileServerFS(assets))
	mux.HandleFunc("POST /console/session", c.logIn)
	mux.HandleFunc("DELETE /console/session", func(w http.ResponseWriter, r *http.Request) {
		setSessionCookie(w, r, "", -1)
	})
	mux.HandleFunc("GET /console/overview", func(w http.ResponseWriter, r *http.Request) {
		if !c.hasSession(r) {
			http.Error(w, "Log in first.", http.StatusUnauthorized)
			return
		}
		overview.ServeHTTP(w, r)
	})
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		protected.ServeHTTP(w, r)
	})
}

// MakeLinkFragment returns the URL fragment that logs a browser in without giving it the secret key.
func MakeLinkFragment(credential Credential) string {
	return "#" + makeToken(linkPurpose, credential, time.Now().Add(linkLifetime).Unix())
}

// logIn takes the token of a link, or the root key, which the page offers to send only from a secure context.
func (c *console) logIn(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxLoginBytes)
	token, refusal := r.PostFormValue("token"), "The link has expired, or was not made with the root key."
	if token == "" {
		offered := Credential{strings.TrimSpace(r.PostFormValue("access_key")), strings.TrimSpace(r.PostFormValue("secret_key"))}
		token, refusal = makeToken(linkPurpose, offered, time.Now().Add(linkLifetime).Unix()), "The access key or secret key is not the root key."
	}
	credential, isValid := c.verifyToken(linkPurpose, token)
	if !isValid {
		http.Error(w, refusal, http.StatusForbidden)
		return
	}
	setSessionCookie(w, r, makeToken(sessionPurpose, credential, time.Now().Add(sessionLifetime).Unix()), int(sessionLifetime.Seconds()))
}

func (c *console) hasSession(r *http.Request) bool {
	cookie, err := r.Cookie(sessionCookieName)
	if err != nil {
		return false
	}
	_, isValid := c.verifyToken(sessionPurpose, cookie.Value)
	return isValid
}

// verifyToken returns the credential that made token, and reports whether there is one and token has not expired.
func (c *console) verifyToken(purpose, token string) (Credential, bool) {
	expiry, _, _ := strings.Cut(token, ".")
	expiryUnix, err := strconv.ParseInt(expiry, 10, 64)
	if err != nil || time.Now().Unix() >= expiryUnix {
		return Credential{}, false
	}
	for _, credential := range c.credentials {
		if hmac.Equal([]byte(token), []byte(makeToken(purpose, credential, expiryUnix))) {
			return credential, true
		}
	}
	return Credential{}, false
}

func makeToken(purpose string, credential Credential, expiryUnix int64) string {
	expiry := strconv.FormatInt(expiryUnix, 10)
	mac := hmac.New(sha256.New, []byte(purpose+"\n"+credential.SecretKey))
	mac.Write([]byte(expiry + "\n" + credential.AccessKey))
	return expiry + "." + hex.EncodeToString(mac.Sum(nil))
}

func setSessionCookie(w http.ResponseWriter, r *http.Request, token string, maxAgeSeconds int) {
	http.SetCookie(w, &http.Cookie{
		Name: sessionCookieName, Value: token, MaxAge: maxAgeSeconds,
		HttpOnly: true, Secure: strings.HasPrefix(r.Header.Get("Origin"), "https://"), SameSite: http.SameSiteStrictMode,
	})
	w.WriteHeader(http.StatusNoContent)
}
