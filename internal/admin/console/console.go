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

func (c *console) logIn(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxLoginBytes)
	offered := Credential{strings.TrimSpace(r.PostFormValue("access_key")), strings.TrimSpace(r.PostFormValue("secret_key"))}
	token := makeToken(offered, time.Now().Add(sessionLifetime).Unix())
	if !c.isTokenValid(token) {
		http.Error(w, "The access key or secret key is not the root key.", http.StatusForbidden)
		return
	}
	setSessionCookie(w, r, token, int(sessionLifetime.Seconds()))
}

func (c *console) hasSession(r *http.Request) bool {
	cookie, err := r.Cookie(sessionCookieName)
	return err == nil && c.isTokenValid(cookie.Value)
}

func (c *console) isTokenValid(token string) bool {
	expiry, _, _ := strings.Cut(token, ".")
	expiryUnix, err := strconv.ParseInt(expiry, 10, 64)
	if err != nil || time.Now().Unix() >= expiryUnix {
		return false
	}
	for _, credential := range c.credentials {
		if hmac.Equal([]byte(token), []byte(makeToken(credential, expiryUnix))) {
			return true
		}
	}
	return false
}

func makeToken(credential Credential, expiryUnix int64) string {
	expiry := strconv.FormatInt(expiryUnix, 10)
	mac := hmac.New(sha256.New, []byte("kavrel console session\n"+credential.SecretKey))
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
