package process

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueAppendedPathRuleOfNginxMissesTheSDKForCpp(t *testing.T) {
	runEditedNginx(t, appendNginxRule("if ($uri ~ ^/absent/) { return 410; }"), func(endpoint string) {
		var violation error
		if status := fetchStatusAsSDKForCpp(t, http.DefaultClient, http.MethodGet, endpoint+"/absent/key"); status != http.StatusGone {
			violation = fmt.Errorf("the request passed the rule and got status %d", status)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

func TestKnownIssueBreakInTheLocationOfNginxSkipsTheRuleForTheSDKForCpp(t *testing.T) {
	runEditedNginx(t, []string{"location / {", "location / { if ($request_method = DELETE) { break; }"}, func(endpoint string) {
		var violation error
		if response := sendRequestAsSDKForCpp(t, http.DefaultClient, http.MethodDelete, endpoint+"/absent/key"); !response.isClosed {
			violation = fmt.Errorf("the connection stays open after status %d, so libcurl can resend a write", response.status)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
