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

func newTestConsole() *Console {
	return New("node", []Credential{rootCredential}, map[string]http.HandlerFunc{"GET /console/overview": func(http.ResponseWriter, *http.Request) {}})
}

func sendRequest(c *Console, method, path, session string, form url.Values) *http.Response {
	request := httptest.NewRequest(method, path, strings.NewReader(form.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	request.AddCookie(&http.Cookie{Name: c.cookieName, Value: session})
	recorder := httptest.NewRecorder()
	c.ServeHTTP(recorder, request)
	return recorder.Result()
}

func postLogin(c *Console, session string, credential Credential) *http.Response {
	return sendRequest(c, http.MethodPost, "/console/session", session, url.Values{"access_key": {credential.AccessKey}, "secret_key": {credential.SecretKey}})
}

func postLink(c *Console, link string) *http.Response {
	return sendRequest(c, http.MethodPost, "/console/session", "", url.Values{"token": {link}})
}

func getOverviewCode(c *Console, session string) int {
	return sendRequest(c, http.MethodGet, "/console/overview", session, nil).StatusCode
}

func TestLoginRefusesOtherKeys(t *testing.T) {
	for _, credential := range []Credential{{}, {"root", ""}, {"root", "other"}, {"other", "root-secret"}} {
		response := postLogin(newTestConsole(), "", credential)
		require.Equal(t, http.StatusForbidden, response.StatusCode, credential)
		require.Empty(t, response.Cookies())
	}
}

func TestSessionEndsOnExpiryAndRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestConsole()
		session := postLogin(c, "", rootCredential).Cookies()[0].Value
		require.Equal(t, http.StatusOK, getOverviewCode(c, session))
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(c, ""))
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(newTestConsole(), session))
		time.Sleep(sessionLifetime)
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(c, session))
	})
}

func TestLogoutEndsEverySessionOfItsBrowserAndNoOther(t *testing.T) {
	c := newTestConsole()
	other, first := postLogin(c, "", rootCredential).Cookies()[0].Value, postLogin(c, "", rootCredential).Cookies()[0].Value
	second := postLogin(c, first, rootCredential).Cookies()[0].Value
	require.Equal(t, http.StatusNoContent, sendRequest(c, http.MethodDelete, "/console/session", second, nil).StatusCode)
	require.Equal(t, http.StatusUnauthorized, getOverviewCode(c, first))
	require.Equal(t, http.StatusUnauthorized, getOverviewCode(c, second))
	require.Equal(t, http.StatusOK, getOverviewCode(c, other))
}

func TestLinkStartsOneSessionUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestConsole()
		link, unusedLink := c.IssueLinkFragment("root")[1:], c.IssueLinkFragment("root")[1:]
		require.Equal(t, http.StatusUnauthorized, getOverviewCode(c, link))
		session := postLink(c, link).Cookies()[0].Value
		for _, value := range []string{link, session, newTestConsole().IssueLinkFragment("root")[1:]} {
			require.Equal(t, http.StatusForbidden, postLink(c, value).StatusCode, value)
		}
		time.Sleep(linkLifetime)
		require.Equal(t, http.StatusForbidden, postLink(c, unusedLink).StatusCode)
		require.Equal(t, http.StatusOK, getOverviewCode(c, session))
	})
}

func TestTokenSetDropsItsOldestToken(t *testing.T) {
	var set tokenSet
	oldest, second := set.issueToken(time.Hour, Session{}), set.issueToken(time.Hour, Session{})
	for range maxTokenCount - 1 {
		set.issueToken(time.Hour, Session{})
	}
	_, hasOldest := set.getSession(oldest)
	_, hasSecond := set.getSession(second)
	require.False(t, hasOldest)
	require.True(t, hasSecond)
}

func TestAssetsAreServedWithPolicyAndWriteNoMarkup(t *testing.T) {
	paths, err := fs.Glob(assets, "assets/*.js")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range append(paths, "") {
		recorder := httptest.NewRecorder()
		newTestConsole().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/"+path, nil))
		require.Equal(t, http.StatusOK, recorder.Code, path)
		require.Contains(t, recorder.Header().Get("Content-Security-Policy"), "default-src 'none'")
		require.NotRegexp(t, `innerHTML|outerHTML|insertAdjacentHTML|document\.write`, recorder.Body.String(), path)
	}
}
