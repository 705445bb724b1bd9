package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var rootCredential = Credential{"root", "root-secret"}

func newTestHandler(credentials ...Credential) http.Handler {
	return NewHandler(credentials, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
}

func postLogin(handler http.Handler, credential Credential) *http.Response {
	return postForm(handler, url.Values{"access_key": {credential.AccessKey}, "secret_key": {credential.SecretKey}})
}

func postForm(handler http.Handler, form url.Values) *http.Response {
	request := httptest.NewRequest(http.MethodPost, "/console/session", strings.NewReader(form.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder.Result()
}

func getOverviewCode(handler http.Handler, token string) int {
	request := httptest.NewRequest(http.MethodGet, "/console/overview", nil)
	request.AddCookie(&http.Cookie{Name: sessionCookieName, Value: token})
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder.Code
}

func TestLoginRefusesOtherKeys(t *testing.T) {
	for _, credential := range []Credential{{}, {"root", ""}, {"root", "other"}, {"other", "root-secret"}} {
		response := postLogin(newTestHandler(rootCredential), credential)
		require.Equal(t, http.StatusForbidden, response.StatusCode, credential)
		require.Empty(t, response.Cookies())
	}
}

func TestSessionEndsOnExpiryAndRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(rootCredential)
		token := postLogin(handler, rootCredential).Cookies()[0].Value
		require.Equal(t, http.StatusOK, getOverviewCode(handler, token))
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(handler, ""))
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(handler, "9"+token), "extended expiry")

		next := Credential{"root", "next-secret"}
		require.Equal(t, http.StatusOK, getOverviewCode(newTestHandler(next, rootCredential), token))
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(newTestHandler(next), token))

		time.Sleep(sessionLifetime)
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(handler, token))
	})
}

func TestLinkStartsASessionUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, link := newTestHandler(rootCredential), MakeLinkFragment(rootCredential)[1:]
		session := postForm(handler, url.Values{"token": {link}}).Cookies()[0].Value
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(handler, link))
		for _, token := range []string{session, "9" + link, MakeLinkFragment(Credential{"root", "other"})[1:]} {
			require.Equal(t, http.StatusForbidden, postForm(handler, url.Values{"token": {token}}).StatusCode, token)
		}
		time.Sleep(linkLifetime)
		require.Equal(t, http.StatusForbidden, postForm(handler, url.Values{"token": {link}}).StatusCode)
		require.Equal(t, http.StatusOK, getOverviewCode(handler, session))
	})
}

func TestAssetsAreServedWithPolicyAndWriteNoMarkup(t *testing.T) {
	paths, err := fs.Glob(assets, "assets/*.js")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range append(paths, "") {
		recorder := httptest.NewRecorder()
		newTestHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/"+path, nil))
		require.Equal(t, http.StatusOK, recorder.Code, path)
		require.Contains(t, recorder.Header().Get("Content-Security-Policy"), "default-src 'none'")
		require.NotRegexp(t, `innerHTML|outerHTML|insertAdjacentHTML|document\.write`, recorder.Body.String(), path)
	}
}
