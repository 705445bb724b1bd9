package console

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// privilegeFixture is a console whose privileged route answers with a signed query.
type privilegeFixture struct {
	*Console
	isEncrypted  bool
	refusalCount int
}

type login struct{ cookie, privilegeToken string }

func newPrivilegeFixture() *privilegeFixture {
	f := &privilegeFixture{Console: newTestConsole(), isEncrypted: true}
	f.IsConfidential = func(*http.Request) bool { return f.isEncrypted }
	f.OnAuthentication = func(_ *http.Request, isAccepted bool) {
		if !isAccepted {
			f.refusalCount++
		}
	}
	f.HandlePrivileged("POST /console/sign", func(w http.ResponseWriter, _ *http.Request, session Session) {
		w.Header().Set("Location", "/console/content?"+session.SignQuery(url.Values{"key": {"a&b=c"}, "signer": {session.AccessKey}}))
	})
	f.HandleSigned("GET /console/content", func(http.ResponseWriter, *http.Request, Session) {})
	return f
}

func readLogin(response *http.Response) login {
	return login{response.Cookies()[0].Value, response.Header.Get(privilegeTokenHeader)}
}

func (f *privilegeFixture) requestSignature(l login, fetchSite string) *http.Response {
	request, recorder := httptest.NewRequest(http.MethodPost, "/console/sign", nil), httptest.NewRecorder()
	request.AddCookie(&http.Cookie{Name: f.cookieName, Value: l.cookie})
	request.Header.Set(privilegeTokenHeader, l.privilegeToken)
	request.Header.Set("Sec-Fetch-Site", fetchSite)
	f.ServeHTTP(recorder, request)
	return recorder.Result()
}

func TestPrivilegeNeedsTheCookieAndTheTokenOfOneRecentLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPrivilegeFixture()
		own, other := readLogin(postLink(f.Console, f.IssueLinkFragment("signer")[1:])), readLogin(postLogin(f.Console, "", rootCredential))
		target := f.requestSignature(own, "same-origin").Header.Get("Location")
		require.Contains(t, target, "signer=signer&")
		require.Contains(t, f.requestSignature(other, "same-origin").Header.Get("Location"), "signer=root&")
		getContentCode := func(cookie, target string) int {
			return sendRequest(f.Console, http.MethodGet, target, cookie, nil).StatusCode
		}
		require.Equal(t, http.StatusOK, getContentCode(own.cookie, target))

		for _, token := range []string{"", own.cookie, other.privilegeToken} {
			require.Equal(t, http.StatusForbidden, f.requestSignature(login{own.cookie, token}, "same-origin").StatusCode)
		}
		require.Equal(t, http.StatusUnauthorized, f.requestSignature(login{"", own.privilegeToken}, "same-origin").StatusCode)
		require.Equal(t, 4, f.refusalCount)
		for _, site := range []string{"same-site", "cross-site"} {
			require.Equal(t, http.StatusForbidden, f.requestSignature(own, site).StatusCode, site)
		}
		for _, changed := range []string{strings.Replace(target, "key=a", "key=b", 1), target + "&key=b", "/console/content?key=a"} {
			require.Equal(t, http.StatusForbidden, getContentCode(own.cookie, changed), changed)
		}
		require.Equal(t, http.StatusForbidden, getContentCode(other.cookie, target))
		require.Equal(t, http.StatusUnauthorized, getContentCode("", target))

		time.Sleep(privilegeLifetime - time.Second)
		require.Equal(t, http.StatusOK, f.requestSignature(own, "same-origin").StatusCode)
		time.Sleep(time.Second)
		require.Equal(t, http.StatusForbidden, f.requestSignature(own, "same-origin").StatusCode)
		require.Equal(t, http.StatusForbidden, getContentCode(own.cookie, target))
		require.Equal(t, http.StatusOK, getOverviewCode(f.Console, own.cookie))
	})
}

func TestPrivilegeNeedsAConfidentialLoginAndRequest(t *testing.T) {
	f := newPrivilegeFixture()
	encrypted := readLogin(postLogin(f.Console, "", rootCredential))
	f.isEncrypted = false
	require.Equal(t, http.StatusForbidden, f.requestSignature(encrypted, "same-origin").StatusCode)
	plain := readLogin(postLogin(f.Console, "", rootCredential))
	require.Empty(t, plain.privilegeToken)

	f.isEncrypted = true
	require.Equal(t, http.StatusForbidden, f.requestSignature(plain, "same-origin").StatusCode)
	forgedTarget := "/console/content?" + Session{}.SignQuery(url.Values{"key": {"a"}})
	require.Equal(t, http.StatusForbidden, sendRequest(f.Console, http.MethodGet, forgedTarget, plain.cookie, nil).StatusCode)
}
